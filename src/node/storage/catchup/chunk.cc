#include "node/storage/catchup/chunk.h"

namespace lockstep::catchup {
namespace {

constexpr size_t kRecordsMax = 4096;
constexpr size_t kSmallRecordBytes = 160;
constexpr size_t kRecordsPerGroup = 10;  // near the least traffic when one record in a hundred differs

}  // namespace

// A chunk with records lies within one space. Across spaces, two names that differ in a few bits can have the same full
// sum, since the space is only added to the hash's seed.
void Chunk::read(const store::Snapshot& snapshot, Slice slice, Point from, uint64_t salt) {
  Point previous = from;
  status_ = slice.scan(snapshot, from, [&](const store::Key& key, View value) {
    if (key.space != from.space) {
      last_ = {key.space - 1, UINT64_MAX};
      return false;
    }
    if ((records_.size() >= kBytesEnough || items_.size() >= kRecordsMax) && Point::of(key) != previous) {
      last_ = previous;
      return false;
    }
    previous = Point::of(key);
    const auto start = static_cast<uint32_t>(records_.size());
    Encoder(records_).varint(key.space).string(key.name).string(value);
    items_.push_back({start, static_cast<uint32_t>(records_.size() - start), key.hash, sum_of(key, value, salt)});
    return true;
  });
  if (!items_.empty()) last_ = std::min(last_, Point{from.space, UINT64_MAX});
}

bool Chunk::worth_grouping() const { return group_count() > 1 && records_.size() < items_.size() * kSmallRecordBytes; }

size_t Chunk::group_count() const { return items_.size() / kRecordsPerGroup; }

Sums Chunk::sums() const {
  std::vector<Mark> groups(group_count());
  for (const Item& item : items_) groups[item.hash % groups.size()] += static_cast<Mark>(item.sum);
  Sums sums{.last = last_};
  for (const Mark sum : groups) Encoder(sums.sums).fixed(sum);
  return sums;
}

bool Chunk::narrow(const Groups& differing) {
  if (differing.count != group_count() || !differing.bits.fits(differing.count)) return false;
  for (Item& item : items_) item.marked = differing.hold(item.hash);
  return true;
}

Bytes Chunk::marks() const {
  Bytes marks;
  for (const Item& item : items_) {
    if (item.marked) Encoder(marks).fixed(static_cast<Mark>(item.sum));
  }
  return marks;
}

std::optional<Records> Chunk::pick(const Want& want) {
  if (!want.bits.fits(std::ranges::count_if(items_, &Item::marked))) return std::nullopt;
  Records picked;
  uint64_t kept_sum = 0;
  size_t place = 0;
  for (const Item& item : items_) {
    if (item.marked && want.bits.test(place++)) {
      picked.records.append(records_, item.start, item.size);
    } else {
      kept_sum += item.sum;
    }
  }
  return kept_sum == want.kept_sum ? picked : Records{true, std::move(records_)};
}

}  // namespace lockstep::catchup
