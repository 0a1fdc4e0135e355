#include "tools/follow/key_commands.h"

#include "node/data/keyspace/expiry_index.h"
#include "node/data/keyspace/field_deadlines.h"
#include "node/data/keyspace/string.h"
#include "node/data/streams/spelling.h"
#include "node/data/types/any.h"
#include "node/data/values/values.h"
#include "node/script/libraries.h"
#include "node/storage/tree/whole.h"

namespace lockstep::follow {
namespace {

using keyspace::kNoDeadline;
using keyspace::Type;
using transfer::must;

// A stream's tree has its groups before its entries.
class StreamSpeller {
 public:
  StreamSpeller(View key, const streams::Totals& totals, streams::Spelled take)
      : key_(key), totals_(totals), take_(take) {
    if (totals.length == 0) streams::spell_empty_stream(key, take);
  }

  void item(Decoder in) {
    const auto section = in.fixed<streams::Section>();
    if (section == streams::Section::kEntry) return entry({streams::read_id(in), in.rest()});
    Bytes group = streams::read_name(in);
    if (section == streams::Section::kGroup) {
      streams::spell_new_group(key_, group, take_);
      groups_.emplace(std::move(group), in.fixed<streams::Progress>());
    } else if (const auto part = in.fixed<streams::Part>(); part == streams::Part::kConsumer) {
      take_(std::to_array<View>({"XGROUP", "CREATECONSUMER", key_, group, streams::read_name(in)}));
    } else if (part == streams::Part::kPending) {
      const streams::Id id = streams::read_id(in);
      pending_.emplace(id, std::pair(std::move(group), streams::read_pending(id, in)));
    }
  }

  void end() {
    make_pending();
    streams::spell_totals(key_, totals_, take_);
    for (const auto& [group, progress] : groups_) streams::spell_progress(key_, group, progress, take_);
  }

 private:
  void entry(const streams::Entry& entry) {
    make_pending();
    std::vector<View> strings;
    entry.each_string([&](View string) { strings.push_back(string); });
    streams::spell_entry(key_, entry.id, strings, take_);
  }

  // Only an entry that is there can be made pending, but it stays so once it is gone. So each pending id has a stand-in
  // for a moment, before the true entries come. Only a trim leaves the greatest deleted id alone.
  void make_pending() {
    constexpr size_t kStandInsPerTrim = 1000;
    if (pending_.empty()) return;
    for (size_t count = 1; !pending_.empty(); ++count) {
      const streams::Id id = pending_.begin()->first;
      streams::spell_entry(key_, id, std::to_array<View>({"", ""}), take_);
      while (const auto found = pending_.extract(id))
        streams::spell_pending(key_, found.mapped().first, found.mapped().second, take_);
      if (pending_.empty() || count % kStandInsPerTrim == 0) take_(std::to_array<View>({"XTRIM", key_, "MAXLEN", "0"}));
    }
    take_(std::to_array<View>({"XSETID", key_, "0-0"}));
  }

  View key_;
  streams::Totals totals_;
  streams::Spelled take_;
  std::map<Bytes, streams::Progress> groups_;
  std::multimap<streams::Id, std::pair<Bytes, streams::Pending>> pending_;  // with their groups
};

class KeySpeller {
 public:
  KeySpeller(const Copy& copy, int database, TakePart take)
      : records_(*copy.records),
        pages_(copy.state.catalog.databases[database].pages),
        database_(database),
        take_(take) {}

  void add(std::initializer_list<View> words) { add_words(words); }

  // Also an overdue one, on which the cluster's own import source may build.
  void spell(View key, View record) {
    const auto header = keyspace::Header::read(record);
    const View body = record.substr(header.size());
    if (header.type == Type::kStream) {
      spell_stream(key, body);
    } else if (has_field_deadlines(header.type, body)) {
      spell_timed_hash(key, body);
    } else if (header.type == Type::kString && (header.paged || body.size() > kPartBytes)) {
      spell_long_string(key, header.paged ? keyspace::length_in_pieces(body) : body.size(), record);
    } else {
      spell_elements(key, header.type, record);
    }
    if (header.deadline != kNoDeadline) add({"PEXPIREAT", key, fmt::to_string(header.deadline)});
  }

  void spell_expiring_fields(View key, View record, UnixMs until) {
    const auto header = keyspace::Header::read(record);
    must(
        types::walk_timed(records_, pages_, record.substr(header.size()), [&](View field, View value, UnixMs deadline) {
          if (deadline != kNoDeadline && deadline <= until)
            add({"HSETEX", key, "PXAT", fmt::to_string(deadline), "FIELDS", "1", field, value});
        }));
    if (header.deadline != kNoDeadline) add({"PEXPIREAT", key, fmt::to_string(header.deadline)});  // if they were all
  }

  void end_part(bool goes_on = false) {
    part_.commit(0);
    bytes_ = 0;
    for (Effects::Write& write : part_.take_committed()) take_(std::move(write.commands), goes_on);
  }

 private:
  static constexpr size_t kPartBytes = 256 * kKiB;

  void add_words(Effects::Words words) {
    if (bytes_ >= kPartBytes) end_part(true);
    part_.add(database_, words, keyspace::kNever);
    for (const View word : words) bytes_ += sizeof(Bytes) + word.size();
  }

  void spell_elements(View key, Type type, View record) {
    must(values::walk(records_, pages_, record, [&](View element, View detail) {
      if (type == Type::kList) return add({"RPUSH", key, element});
      if (type == Type::kSet) return add({"SADD", key, element});
      if (type == Type::kHash) return add({"HSET", key, element, detail});
      if (type == Type::kSortedSet) return add({"ZADD", key, fmt::to_string(load<double>(detail.data())), element});
      add({"SET", key, element});
    }));
  }

  // Its last byte gives it its length, so the stretches of zeros, which take no room in a cluster, need not be sent.
  void spell_long_string(View key, uint64_t length, View record) {
    constexpr size_t kSliceBytes = keyspace::String::kPieceBytes;
    add({"SETRANGE", key, fmt::to_string(length - 1), View("\0", 1)});
    uint64_t offset = 0;
    must(values::walk(records_, pages_, record, [&](View part, View /*detail*/) {
      for (size_t at = 0; at < part.size(); at += kSliceBytes) {
        const View slice = part.substr(at, kSliceBytes);
        if (slice.find_first_not_of('\0') != View::npos) add({"SETRANGE", key, fmt::to_string(offset + at), slice});
      }
      offset += part.size();
    }));
  }

  void spell_timed_hash(View key, View body) {
    must(types::walk_timed(records_, pages_, body, [&](View field, View value, UnixMs deadline) {
      add({"HSET", key, field, value});
      if (deadline != kNoDeadline) add({"HPEXPIREAT", key, fmt::to_string(deadline), "FIELDS", "1", field});
    }));
  }

  void spell_stream(View key, View body) {
    const auto take = [this](Effects::Words words) { add_words(words); };
    StreamSpeller stream(key, load<streams::Totals>(body.data()), take);
    must(tree::walk(records_, pages_, body.substr(sizeof(streams::Totals)),
                    [&](View item) { stream.item(Decoder(item)); }));
    stream.end();
  }

  const store::Snapshot& records_;
  store::Space pages_;
  int database_;
  TakePart take_;
  Effects part_;
  size_t bytes_ = 0;
};

}  // namespace

bool has_key(const Copy& copy, int database, View key) {
  return must(copy.records->get(store::Key::of(copy.state.catalog.databases[database].keys, key))).has_value();
}

void scan(const Copy& copy, store::Space space, Visitor<void(View name, View record)> visit) {
  must(copy.records->scan(space, 0, [&](const store::Key& key, View record) {
    if (key.space == space) visit(key.name, record);
    return key.space == space;
  }));
}

void spell_libraries(const Copy& copy, TakePart take) {
  scan(copy, copy.state.catalog.functions, [&](View name, View record) {
    if (const auto library = script::Libraries::in_record(name, record))
      take({{.words = {"FUNCTION", "LOAD", "REPLACE", Bytes(library->source)}}}, false);
  });
}

uint64_t spell_all(const Copy& copy, TakePart take) {
  const keyspace::Catalog& catalog = copy.state.catalog;
  spell_libraries(copy, take);
  uint64_t keys = 0;
  for (int database = 0; database < std::ssize(catalog.databases); ++database) {
    KeySpeller speller(copy, database, take);
    scan(copy, catalog.databases[database].keys, [&](View key, View record) {
      ++keys;
      speller.spell(key, record);
      speller.end_part();
    });
  }
  return keys;
}

void spell_key(const Copy& copy, int database, View key, TakePart take) {
  KeySpeller speller(copy, database, take);
  speller.add({"DEL", key});
  if (const auto record = must(copy.records->get(store::Key::of(copy.state.catalog.databases[database].keys, key))))
    speller.spell(key, *record);
  speller.end_part();
}

void spell_expiring(const Copy& copy, UnixMs until, TakePart take) {
  for (int database = 0; database < copy.state.catalog.database_count(); ++database) {
    const keyspace::Contents& contents = copy.state.catalog.databases[database];
    KeySpeller speller(copy, database, take);
    must(keyspace::ExpiryIndex::each_until(*copy.records, contents.pages, until, [&](View key) {
      const auto record = must(copy.records->get(store::Key::of(contents.keys, key)));
      const auto header = keyspace::Header::read(record.value_or(""));
      if (header.deadline != kNoDeadline && header.deadline <= until) return spell_key(copy, database, key, take);
      if (!record || !has_field_deadlines(header.type, View(*record).substr(header.size()))) return;
      speller.spell_expiring_fields(key, *record, until);
      speller.end_part();
    }));
  }
}

}  // namespace lockstep::follow
