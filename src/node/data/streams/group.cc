#include "node/data/streams/group.h"

#include "node/data/streams/spelling.h"

namespace lockstep::streams {
namespace {

constexpr uint64_t kPendingPerPart = 4096;
constexpr size_t kPendingErasedSinglyMax = 32;
constexpr size_t kBytesPerName = 64;

template <typename T>
std::optional<T> decoded(std::optional<View> bytes) {
  if (!bytes) return std::nullopt;
  return Decoder(*bytes).fixed<T>();
}

}  // namespace

Pending PendingList::operator[](size_t index) const {
  const Item& item = items_[index];
  return {item.id, *item.consumer, item.delivered, item.deliveries};
}

Pending read_pending(Id id, Decoder& in) {
  Pending pending{.id = id};
  pending.delivered = static_cast<UnixMs>(in.varint());
  pending.deliveries = static_cast<int64_t>(in.varint());
  pending.consumer = in.rest();
  return pending;
}

Group::Group(Stream& stream, View name)
    : stream_(stream),
      name_(name),
      key_(ItemKey(Section::kGroup).with(name)),
      inside_(ItemKey(Section::kInGroup).with(name)) {}

std::optional<Progress> Group::progress() const { return decoded<Progress>(stream_.get(key_)); }

void Group::set_progress(const Progress& progress) {
  const bool is_new = stream_.put(key_, bytes_of(progress));
  if (!stream_.object_.is_recorded()) return;
  if (is_new) spell_new_group(stream_.key_, name_, stream_.recorder());
  spell_progress(stream_.key_, name_, progress, stream_.recorder());
}

void Group::destroy() {
  stream_.tree_.erase(stream_.locate(inside_));
  stream_.remove(key_);
  stream_.object_.record({"XGROUP", "DESTROY", stream_.key_, name_});
}

bool Group::counts_passed_gaps() const { return stream_.db_.context().catalog.has(Feature::kGroupsCountPastGaps); }

std::optional<uint64_t> Group::read_up_to(Id id) const {
  const Totals totals = stream_.totals();
  if (counts_passed_gaps() && totals.length > 0 && id != kLeastId && id < totals.greatest_deleted) return std::nullopt;
  return totals.added_up_to(id);
}

void Group::advance(Progress& progress, Id delivered) const {
  // Counting on is right only if no entry has gone between the last one delivered and this one.
  const Totals totals = stream_.totals();
  const bool next_in_line = counts_passed_gaps() ? progress.last_delivered >= totals.first &&
                                                       !totals.has_gaps_from(progress.last_delivered, true)
                                                 : !totals.has_gaps_from(delivered, false);
  if (progress.entries_read != Progress::kUnknown && next_in_line) {
    if (progress.entries_read < INT64_MAX) ++progress.entries_read;
  } else {
    progress.entries_read = static_cast<int64_t>(read_up_to(delivered).value_or(Progress::kUnknown));
  }
  progress.last_delivered = delivered;
}

std::optional<int64_t> Group::lag(const Progress& progress) const {
  const Totals totals = stream_.totals();
  const uint64_t added = totals.entries_added;
  const bool gaps = totals.has_gaps_from(progress.last_delivered, counts_passed_gaps());
  const bool counted = added > 0 && progress.entries_read != Progress::kUnknown && !gaps;
  const std::optional<uint64_t> read = counted ? progress.entries_read : read_up_to(progress.last_delivered);
  if (!read) return std::nullopt;
  return static_cast<int64_t>(added - *read);
}

std::optional<Activity> Group::consumer(View name) const {
  return decoded<Activity>(stream_.get(inside_.with(Part::kConsumer).with(name)));
}

void Group::set_consumer(View name, const Activity& activity) {
  if (stream_.put(inside_.with(Part::kConsumer).with(name), bytes_of(activity)))
    stream_.object_.record({"XGROUP", "CREATECONSUMER", stream_.key_, name_, name});
}

void Group::erase_pending_of(View consumer) {
  const ItemKey owned = pending_prefix(consumer);
  const uint64_t count = pending_count(consumer);
  if (count == pending_count(std::nullopt)) {
    stream_.tree_.erase(stream_.locate(pending_prefix()));
  } else {
    for (uint64_t done = 0; done < count; done += kPendingPerPart) {
      stream_.home_.txn().run_part([&] {
        std::vector<Id> ids;
        const Range part{stream_.locate(owned).first + done, std::min(kPendingPerPart, count - done)};
        stream_.read(part, owned, Direction::kForward, [&](Decoder& in) { ids.push_back(read_id(in)); });
        erase_from_pending(ids);
      });
    }
  }
  stream_.tree_.erase(stream_.locate(owned));
}

// A consumer reads in batches, so its entries mostly lie side by side, and can go as ranges.
void Group::erase_from_pending(std::span<const Id> ids) {
  if (ids.empty()) return;
  const Range range = stream_.locate(pending_prefix(), {ids.front(), ids.back()});
  if (range.count == ids.size()) return stream_.tree_.erase(range);
  if (ids.size() <= kPendingErasedSinglyMax) {
    for (const Id id : ids) stream_.remove(pending_prefix().with(id));
    return;
  }
  erase_from_pending(ids.first(ids.size() / 2));
  erase_from_pending(ids.subspan(ids.size() / 2));
}

void Group::erase_consumer(View name) {
  if (stream_.home_.txn().prices().large_jobs) {
    erase_pending_of(name);
  } else {
    for (const Pending& owned : pending({}, UINT64_MAX, name)) erase_pending(owned.id);
  }
  stream_.remove(inside_.with(Part::kConsumer).with(name));
  stream_.object_.record({"XGROUP", "DELCONSUMER", stream_.key_, name_, name});
}

std::vector<std::pair<Bytes, Activity>> Group::consumers() const {
  const ItemKey prefix = inside_.with(Part::kConsumer);
  std::vector<std::pair<Bytes, Activity>> found;
  stream_.read(stream_.locate(prefix), prefix, Direction::kForward, [&](Decoder& in) {
    Bytes name = read_name(in);
    stream_.home_.txn().charge_bytes(sizeof found[0] + name.size());
    found.emplace_back(std::move(name), in.fixed<Activity>());
  });
  return found;
}

ItemKey Group::pending_prefix(std::optional<View> consumer) const {
  return consumer ? inside_.with(Part::kOwned).with(*consumer) : inside_.with(Part::kPending);
}

uint64_t Group::pending_count(std::optional<View> consumer) const {
  return stream_.locate(pending_prefix(consumer)).count;
}

PendingList Group::pending(Interval interval, uint64_t limit, std::optional<View> consumer) const {
  const ItemKey prefix = pending_prefix(consumer);
  Range range = stream_.locate(prefix, interval);
  range.count = std::min(range.count, limit);
  cache::Txn& txn = stream_.home_.txn();
  txn.charge_bytes(range.count * sizeof(Pending));
  PendingList found;
  found.items_.reserve(range.count);
  const bool charges_names = stream_.db_.context().catalog.has(Feature::kStreamNamesCharged);
  const auto item_of = [&](Pending pending) {
    const auto [name, is_new] = found.names_->insert(std::move(pending.consumer));
    if (is_new && charges_names) txn.charge_bytes(kBytesPerName + name->size());
    return PendingList::Item{pending.id, &*name, pending.delivered, pending.deliveries};
  };
  stream_.read(range, prefix, Direction::kForward, [&](Decoder& in) {
    const Id id = read_id(in);
    found.items_.push_back(item_of(read_pending(id, in)));
  });
  // A consumer's own list has only the ids.
  if (consumer) {
    for (PendingList::Item& owned : found.items_) {
      if (std::optional<Pending> pending = find_pending(owned.id)) owned = item_of(*std::move(pending));
    }
  }
  return found;
}

Id Group::last_pending() const {
  const ItemKey prefix = pending_prefix();
  const Range all = stream_.locate(prefix);
  Id last;
  if (all.count > 0) {
    stream_.read({all.first + all.count - 1, 1}, prefix, Direction::kForward, [&](Decoder& in) { last = read_id(in); });
  }
  return last;
}

std::optional<Pending> Group::find_pending(Id id) const {
  const std::optional<View> bytes = stream_.get(pending_prefix().with(id));
  if (!bytes) return std::nullopt;
  Decoder in(*bytes);
  return read_pending(id, in);
}

void Group::set_pending(const Pending& pending) {
  const std::optional<Pending> before = find_pending(pending.id);
  if (!before || before->consumer != pending.consumer) {
    if (before) stream_.remove(pending_prefix(before->consumer).with(pending.id));
    stream_.put(pending_prefix(pending.consumer).with(pending.id), {});
  }
  Bytes value;
  Encoder(value).varint(pending.delivered).varint(pending.deliveries).raw(pending.consumer);
  stream_.put(pending_prefix().with(pending.id), value);
  if (stream_.object_.is_recorded()) spell_pending(stream_.key_, name_, pending, stream_.recorder());
}

bool Group::erase_pending(Id id) {
  const std::optional<Pending> pending = find_pending(id);
  if (!pending) return false;
  if (stream_.object_.is_recorded()) stream_.object_.record({"XACK", stream_.key_, name_, id_text(id)});
  stream_.remove(pending_prefix(pending->consumer).with(id));
  return stream_.remove(pending_prefix().with(id));
}

}  // namespace lockstep::streams
