// A stream is listpacks of entries, then its totals, then its groups. A listpack starts with the fields of its first
// entry, which later entries may refer to, and gives ids as differences from the id that precedes it.
#include "common/base/numbers.h"
#include "node/rdb/packed.h"
#include "node/rdb/reader.h"

namespace lockstep::rdb {
namespace {

using streams::Id;

void expect(bool condition) {
  if (!condition) throw Malformed{"a stream is damaged"};
}

Id id_from(View bytes) {
  expect(bytes.size() == sizeof(Id));
  Decoder in(bytes);
  return streams::read_id(in);
}

// The items of one listpack, which are kept so that an entry's can be passed on together.
class Items {
 public:
  explicit Items(View listpack) {
    unpack(Packing::kListpack, listpack, [&](View item) { Encoder(encoded_).string(item); });
    rest_ = Decoder(encoded_);
  }

  bool more() const { return !rest_.empty(); }
  View text() {
    expect(more());
    return rest_.string();
  }
  int64_t number() {
    const std::optional<int64_t> value = parse_integer(text());
    expect(value.has_value());
    return *value;
  }

 private:
  Bytes encoded_;
  Decoder rest_{View()};
};

class StreamReader {
 public:
  StreamReader(Input& in, Code code, ValueSink& sink) : in_(in), code_(code), sink_(sink) {}

  void read() {
    for (uint64_t left = in_.length(); left > 0; --left) {
      const Id base = id_from(in_.string(text_));
      read_entries(base, Items(in_.string(text_)));
    }
    read_totals();
    for (uint64_t left = in_.length(); left > 0; --left) read_group();
    if (code_ >= Code::kStream4) skip_producers();
  }

 private:
  Id read_numbers() { return {in_.length(), in_.length()}; }

  void read_entries(Id base, Items items) {
    items.number();  // how many entries are alive, and how many deleted
    items.number();
    std::vector<View> first_fields;
    for (int64_t left = items.number(); left > 0; --left) first_fields.push_back(items.text());
    expect(items.number() == 0);
    std::vector<View> strings;
    while (items.more()) {
      const int64_t flags = items.number();
      const Id id{base.ms + items.number(), base.sequence + items.number()};
      strings.clear();
      if ((flags & kEntryHasFirstFields) != 0) {
        for (const View field : first_fields) strings.insert(strings.end(), {field, items.text()});
      } else {
        for (int64_t left = items.number(); left > 0; --left)
          strings.insert(strings.end(), {items.text(), items.text()});
      }
      items.number();  // of its items, for walking backward
      if ((flags & kEntryDeleted) != 0) continue;
      expect(id > seen_.last && !strings.empty());
      if (seen_.length++ == 0) seen_.first = id;
      seen_.last = id;
      sink_.entry(id, strings);
    }
  }

  void read_totals() {
    if (in_.length() != seen_.length) sink_.stale_length();  // old releases of Redis could miscount
    const Id last = read_numbers();
    seen_.entries_added = seen_.length;
    if (code_ != Code::kStream1) {
      read_numbers();  // the first id, which the entries have shown
      seen_.greatest_deleted = read_numbers();
      seen_.entries_added = in_.length();
    }
    expect(last >= seen_.last && seen_.entries_added >= seen_.length && seen_.entries_added <= INT64_MAX);
    seen_.last = last;
    sink_.totals(seen_);
  }

  void read_group() {
    Group group{.name = Bytes(in_.string(text_))};
    group.progress.last_delivered = read_numbers();
    group.progress.entries_read = static_cast<int64_t>(
        code_ != Code::kStream1
            ? in_.length()
            : seen_.added_up_to(group.progress.last_delivered).value_or(streams::Progress::kUnknown));
    expect(group.progress.entries_read >= streams::Progress::kUnknown);
    for (uint64_t left = in_.length(); left > 0; --left) {
      streams::Pending pending{.id = id_from(in_.raw(sizeof(Id)))};
      pending.delivered = read_time();
      pending.deliveries = static_cast<int64_t>(std::min<uint64_t>(in_.length(), INT64_MAX));
      expect(group.pending.empty() || group.pending.back().id < pending.id);
      group.pending.push_back(std::move(pending));
    }
    std::vector<bool> owned(group.pending.size());
    for (uint64_t left = in_.length(); left > 0; --left) read_consumer(group, owned);
    if (code_ >= Code::kStream5) read_unowned(group, owned);
    expect(std::ranges::find(owned, false) == owned.end());
    sink_.group(group);
  }

  void read_consumer(Group& group, std::vector<bool>& owned) {
    Consumer consumer{.name = Bytes(in_.string(text_))};
    consumer.activity.seen = read_time();
    consumer.activity.active = code_ >= Code::kStream3 ? read_time() : consumer.activity.seen;
    read_owned(group, consumer.name, owned);
    group.consumers.push_back(std::move(consumer));
  }

  // Returns how many there are.
  uint64_t read_owned(Group& group, View consumer, std::vector<bool>& owned) {
    const uint64_t count = in_.length();
    for (uint64_t left = count; left > 0; --left) {
      const Id id = id_from(in_.raw(sizeof(Id)));
      const auto pending = std::ranges::lower_bound(group.pending, id, {}, &streams::Pending::id);
      expect(pending != group.pending.end() && pending->id == id && !owned[pending - group.pending.begin()]);
      owned[pending - group.pending.begin()] = true;
      in_.count_expansion(consumer.size());
      pending->consumer = consumer;
    }
    return count;
  }

  // Every pending entry has a consumer here, so these wait to be claimed from one with an empty name.
  void read_unowned(Group& group, std::vector<bool>& owned) {
    if (read_owned(group, "", owned) > 0 && std::ranges::count(group.consumers, "", &Consumer::name) == 0) {
      group.consumers.emplace_back();
    }
  }

  void skip_producers() {
    read_numbers();  // how long and how many ids are kept
    bool any = false;
    for (uint64_t producers = in_.length(); producers > 0; --producers) {
      in_.string(text_);
      for (uint64_t ids = in_.length(); ids > 0; --ids) {
        in_.string(text_);
        read_numbers();
        any = true;
      }
    }
    if (any) sink_.left_out("a stream's record of XADD IDMP ids");
    read_numbers();  // counts of ids and of repeats
  }

  UnixMs read_time() { return std::max(in_.fixed<UnixMs>(), streams::Activity::kNever); }

  Input& in_;
  Code code_;
  ValueSink& sink_;
  streams::Totals seen_;
  Bytes text_;
};

}  // namespace

void read_stream(Input& in, Code code, ValueSink& sink) { StreamReader(in, code, sink).read(); }

}  // namespace lockstep::rdb
