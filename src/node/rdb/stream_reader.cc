// A stream is listpacks of entries, then its totals, then its groups. A listpack starts with the fields of its first
// entry, which later entries may refer to, and gives ids as differences from the id that precedes it.
#include "node/rdb/packed.h"
#include "node/rdb/reader.h"

namespace lockstep::rdb {
namespace {

using streams::Id;

constexpr size_t kBytesPerGroupItem = 64;  // in memory, about
// The least that each takes of the input.
constexpr size_t kPendingBytesMin = sizeof(Id) + sizeof(UnixMs) + 1;
constexpr size_t kConsumerBytesMin = 1 + sizeof(UnixMs) + 1;

void expect(bool condition) {
  if (!condition) throw Malformed{"a stream is damaged"};
}

Id id_from(View bytes) {
  expect(bytes.size() == sizeof(Id));
  Decoder in(bytes);
  return streams::read_id(in);
}

int64_t read_number(ListpackReader& items) {
  const std::optional<int64_t> value = items.next_number();
  expect(value.has_value());
  return *value;
}

// Some items in a row. They are measured first and copied only if wanted, since two bytes can make an item.
struct Strings {
  static Strings pass(ListpackReader& items, int64_t count, int width = 1) {
    Strings strings{items, static_cast<uint64_t>(std::max<int64_t>(count, 0)) * width};
    strings.bytes = items.skip(strings.count);
    return strings;
  }

  ListpackReader start;
  uint64_t count = 0;
  uint64_t bytes = 0;
};

class StreamReader {
 public:
  StreamReader(Input& in, Code code, ValueSink& sink) : in_(in), code_(code), sink_(sink) {}

  void read() {
    for (uint64_t left = in_.length(); left > 0; --left) {
      const Id base = id_from(in_.string(text_));
      read_entries(base, in_.string(text_));
    }
    read_totals();
    for (uint64_t left = in_.length(); left > 0; --left) read_group();
    if (code_ >= Code::kStream4) skip_producers();
  }

 private:
  Id read_numbers() { return {in_.length(), in_.length()}; }

  void read_entries(Id base, View listpack) {
    in_.charge_walk(listpack);
    ListpackReader items(in_.trailers(), listpack);
    read_number(items);  // how many entries are alive, and how many deleted
    read_number(items);
    const Strings first_fields = Strings::pass(items, read_number(items));
    const Strings no_fields{items};
    expect(read_number(items) == 0);
    while (items.more()) {
      const int64_t flags = read_number(items);
      const Id id{base.ms + read_number(items), base.sequence + read_number(items)};
      const bool shares = (flags & kEntryHasFirstFields) != 0;
      const Strings own = shares ? Strings::pass(items, static_cast<int64_t>(first_fields.count))
                                 : Strings::pass(items, read_number(items), 2);
      read_number(items);  // of its items, for walking backward
      if ((flags & kEntryDeleted) != 0) continue;
      expect(id > seen_.last && own.count > 0);
      if (seen_.length++ == 0) seen_.first = id;
      seen_.last = id;
      send_entry(id, shares ? first_fields : no_fields, own);
    }
  }

  // Each of the shared fields, if there are any, goes before one of the entry's own strings.
  void send_entry(Id id, Strings shared, Strings own) {
    const uint64_t count = shared.count + own.count;
    const uint64_t bytes = shared.bytes + own.bytes;
    sink_.expect_entry(count, bytes);
    in_.will_hold(bytes + count * sizeof(View));
    Bytes copies(bytes, '\0');
    std::vector<View> strings;
    strings.reserve(count);
    char* end = copies.data();
    const auto keep = [&](View item) { end += strings.emplace_back(end, item.copy(end, item.size())).size(); };
    while (strings.size() < count) {
      if (shared.count > 0) shared.start.next(keep);
      own.start.next(keep);
    }
    sink_.entry(id, strings);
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
    group_bytes_ = 0;
    for (uint64_t left = read_count(group.pending, kPendingBytesMin); left > 0; --left) {
      streams::Pending pending{.id = id_from(in_.raw(sizeof(Id)))};
      pending.delivered = read_time();
      pending.deliveries = static_cast<int64_t>(std::min<uint64_t>(in_.length(), INT64_MAX));
      expect(group.pending.empty() || group.pending.back().id < pending.id);
      group.pending.push_back(std::move(pending));
    }
    std::vector<bool> owned(group.pending.size());
    for (uint64_t left = read_count(group.consumers, kConsumerBytesMin); left > 0; --left) read_consumer(group, owned);
    if (code_ >= Code::kStream5) read_unowned(group, owned);
    expect(std::ranges::find(owned, false) == owned.end());
    sink_.group(group);
  }

  // And makes room for so many, or for as many as the input can hold.
  template <typename Item>
  uint64_t read_count(std::vector<Item>& items, size_t input_bytes_each) {
    const uint64_t count = in_.length();
    const uint64_t room = std::min(count, in_.left() / input_bytes_each) + 1;
    in_.will_hold(group_bytes_ += room * kBytesPerGroupItem);
    items.reserve(room);
    return count;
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
      in_.will_hold(group_bytes_ += consumer.size());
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
  uint64_t group_bytes_ = 0;  // in memory, of the one being read
};

}  // namespace

void read_stream(Input& in, Code code, ValueSink& sink) { StreamReader(in, code, sink).read(); }

}  // namespace lockstep::rdb
