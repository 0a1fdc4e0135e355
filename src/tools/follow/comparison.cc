#include "tools/follow/comparison.h"

#include "common/base/numbers.h"
#include "node/data/keyspace/field_deadlines.h"
#include "tools/follow/digest.h"
#include "tools/follow/key_commands.h"

namespace lockstep::follow {
namespace {

constexpr size_t kKeysPerQuestion = 4096;
constexpr size_t kDumpedBytesPerQuestion = kMiB;
constexpr UnixMs kSlackMs = 1000;  // a standby's nodes expire keys by the log's clock, and not by their own

View type_in(const Copy& copy, const Staging::Key& key) {
  const store::Space space = copy.state.catalog.databases[key.first].keys;
  const auto record = transfer::must(copy.records->get(store::Key::of(space, key.second)));
  return record ? keyspace::name_of(keyspace::Header::read(*record).type) : "none";
}

bool is_sure_to_last(View record, UnixMs until) {
  const auto header = keyspace::Header::read(record);
  return !header.expired(until) && !has_field_deadlines(header.type, record.substr(header.size()));
}

// Keys of one database, which are asked for together.
class Question {
 public:
  Question(Target& target, const Copy& copy, int database) : target_(target), copy_(copy), database_(database) {}

  // Returns whether to ask now. The record of a large value does not tell its size.
  bool add(View key, View record) {
    keys_.emplace_back(key);
    records_.emplace_back(record);
    const auto header = keyspace::Header::read(record);
    bytes_ += header.paged ? kDumpedBytesPerQuestion : key.size() + record.size();
    return bytes_ >= kDumpedBytesPerQuestion || keys_.size() == kKeysPerQuestion;
  }

  void ask(Differences& differences) {
    const std::vector<std::optional<Target::Dump>> dumps = target_.dumps_of(database_, keys_);
    const UnixMs until = std::max(target_.time(), copy_.state.time) + kSlackMs;
    for (size_t index = 0; index < keys_.size(); ++index) {
      const std::optional<bool> is_equal = equals(records_[index], dumps[index], until);
      if (is_equal.value_or(false)) continue;
      if (differences.changed == 0) differences.first = keys_[index];
      ++(is_equal ? differences.changed : differences.unread);
    }
    keys_.clear();
    records_.clear();
    bytes_ = 0;
  }

 private:
  std::optional<bool> equals(View record, const std::optional<Target::Dump>& dump, UnixMs until) const {
    const auto header = keyspace::Header::read(record);
    if (header.expired(until)) return true;
    const std::optional<uint64_t> digest = dump ? digest_of_dump(dump->payload, until) : std::nullopt;
    if (!digest) return std::nullopt;
    return *digest == digest_of_record(copy_, database_, record, until) &&
           (*digest == 0 || dump->deadline.value_or(keyspace::kNoDeadline) == header.deadline);
  }

  Target& target_;
  const Copy& copy_;
  int database_;
  std::vector<Bytes> keys_;
  std::vector<Bytes> records_;
  size_t bytes_ = 0;
};

}  // namespace

Differences compare_values(transfer::Errand& errand, Target& target, const Copy& copy) {
  Differences differences;
  uint64_t keys = 0;
  for (int database = 0; database < copy.state.catalog.database_count(); ++database) {
    Question question(target, copy, database);
    scan(copy, copy.state.catalog.databases[database].keys, [&](View key, View record) {
      if (key != target.bookmark_key() && question.add(key, record)) question.ask(differences);
      ++keys;
      errand.progress([&] { return fmt::format("comparing with {}: {} keys", target.address(), keys); });
    });
    question.ask(differences);
  }
  return differences;
}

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
  const UnixMs time = std::max({told, target.time(), copy.state.time}) + kSlackMs;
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
