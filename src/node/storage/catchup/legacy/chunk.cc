#include "node/storage/catchup/legacy/chunk.h"

namespace lockstep::catchup::legacy {
namespace {

constexpr size_t kRecordsMax = 4096;
constexpr size_t kBytesOfOneHashMax = 4 * kMiB;  // each further chunk reads past those before it

}  // namespace

// A chunk with records lies within one space. Across spaces, two names that differ in a few bits can have the same full
// sum, since the space is only added to the hash's seed.
void Chunk::read(const store::Snapshot& snapshot, const Start& start, uint64_t salt) {
  const Point from = start.records;
  Point previous = from;
  std::optional<Bytes> cut_after;
  status_ = snapshot.scan(from.space, from.hash, [&](const store::Key& key, View value) {
    if (start.after && Point::of(key) == from && key.name <= *start.after) return true;
    if (key.space != from.space) {
      last_ = {key.space - 1, UINT64_MAX};
      return false;
    }
    const bool enough = records_.size() >= kBytesEnough || items_.size() >= kRecordsMax;
    if (enough && (Point::of(key) != previous || records_.size() >= kBytesOfOneHashMax)) {
      last_ = previous;
      if (Point::of(key) == previous) cut_after = name_of(items_.back());
      return false;
    }
    previous = Point::of(key);
    const auto offset = static_cast<uint32_t>(records_.size());
    Encoder(records_).varint(key.space).string(key.name).string(value);
    items_.push_back({offset, static_cast<uint32_t>(records_.size() - offset), key.hash, sum_of(key, value, salt)});
    return true;
  });
  if (!items_.empty()) last_ = std::min(last_, Point{from.space, UINT64_MAX});
  if (!cut_after && last_ >= start.range) return;
  const Point records = cut_after ? last_ : last_.next();
  last_ = std::max(last_, start.range);
  behind_ = {last_.next(), records, std::move(cut_after)};
}

View Chunk::name_of(const Item& item) const {
  Decoder in(View(records_).substr(item.start));
  in.varint();
  return in.string();
}

std::optional<Chunk::Start> Chunk::next() const {
  if (behind_ || last_ == kLastPoint) return behind_;
  return Start{last_.next(), last_.next()};
}

Bytes Chunk::marks() const {
  Bytes marks;
  for (const Item& item : items_) Encoder(marks).fixed(static_cast<Mark>(item.sum));
  return marks;
}

std::optional<Records> Chunk::pick(const Want& want) {
  if (!want.bits.fits(items_.size())) return std::nullopt;
  uint64_t kept_sum = 0;
  size_t place = 0;
  for (Item& item : items_) {
    item.wanted = want.bits.test(place++);
    kept_sum += item.wanted ? 0 : item.sum;
  }
  if (kept_sum != want.kept_sum) return Records{true, std::move(records_)};
  size_t end = 0;
  for (const Item& item : items_) {
    if (!item.wanted) continue;
    std::memmove(&records_[end], &records_[item.start], item.size);
    end += item.size;
  }
  records_.resize(end);
  return Records{false, std::move(records_)};
}

}  // namespace lockstep::catchup::legacy
