#include "tools/follow/comparison.h"

#include "common/base/numbers.h"
#include "node/data/keyspace/field_deadlines.h"
#include "tools/follow/key_commands.h"

namespace lockstep::follow {
namespace {

constexpr size_t kKeysPerQuestion = 4096;

View type_in(const Copy& copy, const Staging::Key& key) {
  const store::Space space = copy.state.catalog.databases[key.first].keys;
  const auto record = transfer::must(copy.records->get(store::Key::of(space, key.second)));
  return record ? keyspace::name_of(keyspace::Header::read(*record).type) : "none";
}

bool is_sure_to_last(View record, UnixMs until) {
  const auto header = keyspace::Header::read(record);
  return !header.expired(until) && !has_field_deadlines(header.type, record.substr(header.size()));
}

}  // namespace

StaleKeys::Keys keys_of_other_types(Target& target, const Copy& copy, const StaleKeys::Keys& keys) {
  StaleKeys::Keys others;
  for (auto next = keys.begin(); next != keys.end();) {
    std::vector<Staging::Key> some;
    while (next != keys.end() && some.size() < kKeysPerQuestion) some.push_back(*next++);
    const std::vector<Bytes> types = target.types_of(some);
    for (size_t index = 0; index < some.size(); ++index) {
      if (types[index] != type_in(copy, some[index])) others.insert(some[index]);
    }
  }
  return others;
}

int64_t count_missing_keys(Target& target, const Copy& copy, int64_t scanned_keys_max) {
  const Bytes info = target.keyspace();
  const UnixMs told = parse_integer(transfer::info_field(info, "server_time_usec")).value_or(INT64_MAX) / 1000;
  const UnixMs time = std::max({told, target.time(), copy.state.time}) + kExpirySlackMs;
  int64_t missing = 0;
  for (int database = 0; database < copy.state.catalog.database_count(); ++database) {
    const keyspace::Contents& contents = copy.state.catalog.databases[database];
    const View counts = transfer::info_field(info, fmt::format("db{}", database));
    const int64_t found = transfer::number_in(counts, "keys") - (database == 0 ? 1 : 0);  // but for the bookmark
    const auto size = copy.state.sizes.find(contents.keys);
    const int64_t held = size != copy.state.sizes.end() ? static_cast<int64_t>(size->second.records) : 0;
    const bool lacks_lasting_keys =
        found - transfer::number_in(counts, "expires") < held - static_cast<int64_t>(contents.deadlines);
    if (found >= held || (held > scanned_keys_max && !lacks_lasting_keys)) continue;
    int64_t expected = 0;
    scan(copy, contents.keys, [&](View key, View record) {
      if (key != target.bookmark_key() && is_sure_to_last(record, time)) ++expected;
    });
    missing += std::max<int64_t>(expected - found, 0);
  }
  return missing;
}

}  // namespace lockstep::follow
