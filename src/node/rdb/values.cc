#include "node/rdb/values.h"

#include "node/commands/arguments.h"
#include "node/data/keyspace/field_deadlines.h"
#include "node/data/keyspace/string.h"
#include "node/data/types/hash.h"
#include "node/data/types/list.h"
#include "node/data/types/set.h"
#include "node/data/types/sorted_set.h"
#include "node/rdb/reader.h"

namespace lockstep::rdb {
namespace {

using keyspace::Database;

constexpr View kBadData = "ERR Bad data format";
constexpr size_t kShortNameBytesMax = 15;  // take no memory of their own

// The payload is the copy that is charged for.
void send_string(keyspace::String string, Writer& writer) {
  const std::span<const View> parts = string.read_parts();
  string.charge_for_joining(parts);
  writer.whole_string(parts);
}

void send_stream(const Database& db, View key, ValueSink& sink) {
  streams::Stream stream(db, key);
  stream.each(stream.locate(streams::Interval{}), tree::Direction::kForward,
              [&](const streams::Entry& entry) { send_entry(entry, sink); });
  sink.totals(stream.totals());
  for (const Bytes& name : stream.group_names()) {
    const streams::Group stored(stream, name);
    Group group{name, stored.progress().value_or(streams::Progress{}), {}, {}};
    const streams::PendingList pending = stored.pending({}, UINT64_MAX);
    group.pending.reserve(pending.size());
    for (streams::Pending each : pending) {
      const bool is_long = each.consumer.size() > kShortNameBytesMax;
      if (is_long && db.context().catalog.has(Feature::kStreamNamesCharged))
        db.context().txn.charge_bytes(each.consumer.size());
      group.pending.push_back(std::move(each));
    }
    for (auto& [consumer, activity] : stored.consumers()) group.consumers.push_back({std::move(consumer), activity});
    sink.group(group);
  }
}

class Adder final : public ValueSink {
 public:
  Adder(const Database& db, View key) : db_(db), key_(key) {}

  void begin(Type type) override {
    type_ = type;
    switch (type) {
      case Type::kString:
        break;
      case Type::kList:
        value_.emplace<types::List>(db_, key_);
        break;
      case Type::kSet:
        value_.emplace<types::Set>(db_, key_);
        break;
      case Type::kSortedSet:
        value_.emplace<types::SortedSet>(db_, key_);
        break;
      case Type::kHash:
        value_.emplace<types::Hash>(db_, key_);
        break;
      case Type::kStream:
        value_.emplace<streams::Stream>(db_, key_).create_if_absent();
    }
  }

  void element(View element, View detail) override {
    commands::check_value_size(std::max(element.size(), detail.size()));
    txn().charge(1);
    bool is_new = true;
    switch (type_) {
      case Type::kList:
        std::get<types::List>(value_).push(types::End::kRight, element);
        break;
      case Type::kSet:
        is_new = std::get<types::Set>(value_).add(element);
        break;
      case Type::kHash:
        is_new = std::get<types::Hash>(value_).set(element, detail);
        break;
      case Type::kSortedSet:
        std::get<types::SortedSet>(value_).update(element, [&](std::optional<double> old) {
          is_new = !old;
          return load<double>(detail.data());
        });
        break;
      default:
        keyspace::String::put(db_, key_, element);
    }
    expect(is_new);
  }

  void expect_entry(uint64_t strings, uint64_t bytes) override {
    txn().charge(strings);
    commands::check_value_size(bytes);
  }

  void entry(streams::Id id, std::span<const View> strings) override {
    expect(id > stream().totals().last);
    stream().append(id, strings);
  }

  // The length and the first id are those of all the entries, of which these may be only the latest.
  void totals(const streams::Totals& given) override {
    streams::Totals totals = stream().totals();
    totals.last = std::max(totals.last, given.last);
    totals.entries_added = std::max(totals.entries_added, given.entries_added);
    totals.greatest_deleted = std::max(totals.greatest_deleted, given.greatest_deleted);
    stream().set_totals(totals);
  }

  void group(const Group& group) override {
    txn().charge(1 + group.consumers.size() + group.pending.size());
    streams::Group stored(stream(), group.name);
    stored.set_progress(group.progress);
    for (const Consumer& consumer : group.consumers) stored.set_consumer(consumer.name, consumer.activity);
    keyspace::Effects* const effects = db_.context().effects;
    const size_t mark = effects != nullptr ? effects->mark() : 0;
    for (const streams::Pending& pending : group.pending) stored.set_pending(pending);
    // No command makes a deleted entry pending, so these may build on what is gone already.
    if (effects == nullptr || group.pending.empty()) return;
    const streams::Totals totals = stream().totals();
    const auto may_be_gone = [&](streams::Id id) {
      return totals.length == 0 || totals.length < totals.entries_added || id < totals.first ||
             id <= totals.greatest_deleted || id > totals.last;
    };
    if (std::ranges::any_of(group.pending, may_be_gone, &streams::Pending::id))
      effects->hold_until(mark, keyspace::Effects::kIncomplete);
  }

  void end() override {
    if (too_new_) refuse("ERR a hash whose fields have deadlines is not supported");
    expect(db_.find(key_) || may_have_expired_);
  }

  // Behaviour 1 reads the whole payload before it refuses.
  void begin_timed_hash() override {
    too_new_ = !db_.context().catalog.has(Feature::kRestoreOfFieldDeadlines);
    if (!too_new_) begin(Type::kHash);
  }

  void timed_field(View field, View value, UnixMs deadline) override {
    if (too_new_) return;
    may_have_expired_ = true;
    element(field, value);
    std::get<types::Hash>(value_).set_deadline(field, deadline);
  }

  void stale_length() override {
    if (!db_.context().catalog.has(Feature::kRestoreMendsStreamLength)) refuse(kBadData);
  }

  void left_out(View what) override {
    if (db_.context().catalog.has(Feature::kRestoreRefusesOmissions))
      refuse(fmt::format("ERR {} is not supported", what));
  }

 private:
  cache::Txn& txn() const { return db_.context().txn; }
  streams::Stream& stream() { return std::get<streams::Stream>(value_); }
  void expect(bool condition) const {
    if (!condition && !txn().cold()) refuse(kBadData);
  }

  Database db_;
  View key_;
  Type type_ = Type::kString;
  bool too_new_ = false;
  bool may_have_expired_ = false;  // a hash goes with its last field
  std::variant<std::monostate, types::List, types::Set, types::SortedSet, types::Hash, streams::Stream> value_;
};

}  // namespace

void send_entry(const streams::Entry& entry, ValueSink& sink) {
  std::vector<View> strings;
  entry.each_string([&](View string) { strings.push_back(string); });
  sink.entry(entry.id, strings);
}

void send_value(Database db, View key, Writer& sink) {
  const keyspace::Object object = db.find(key);
  const auto send_alone = [&](View element) { sink.element(element, {}); };
  if (has_field_deadlines(object.type(), object.body())) {
    sink.begin_timed_hash();
    types::Hash(db, key).each_with_deadline(std::bind_front(&Writer::timed_field, &sink));
    return sink.end();
  }
  sink.begin(object.type());
  switch (object.type()) {
    case Type::kString:
      send_string(keyspace::String(db, key, object), sink);
      break;
    case Type::kList:
      types::List(db, key).each({}, tree::Direction::kForward, send_alone);
      break;
    case Type::kSet:
      types::Set(db, key).each({}, send_alone);
      break;
    case Type::kHash:
      types::Hash(db, key).each({}, [&](View field, View value) { sink.element(field, value); });
      break;
    case Type::kSortedSet:
      types::SortedSet(db, key).each({}, tree::Direction::kForward,
                                     [&](View member, double score) { sink.element(member, bytes_of(score)); });
      break;
    case Type::kStream:
      send_stream(db, key, sink);
  }
  sink.end();
}

void add_value(Database db, View key, View contents) {
  Input in(contents, db.context());
  Adder adder(db, key);
  try {
    if (const std::optional<Bytes> what = read_value(in, adder)) refuse(fmt::format("ERR {} is not supported", *what));
  } catch (const Malformed&) {
    refuse(kBadData);
  }
}

}  // namespace lockstep::rdb
