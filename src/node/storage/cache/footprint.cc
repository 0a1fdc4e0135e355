#include "node/storage/cache/footprint.h"

#include "common/base/codec.h"

namespace lockstep::cache {
namespace {

constexpr uint64_t kRangeRecordsMax = 16'384;  // so that the parts of a long scan can be listed side by side

}  // namespace

void Footprint::add(const store::Key& key) {
  add(mark_of(key));
  if (bytes_.size() + key.name.size() < kBytesMax) Encoder(bytes_).varint(uint64_t{key.space} * 2).string(key.name);
}

void Footprint::add_once(const store::Key& key) {
  if (added_once_.insert(mark_of(key)).second) add(key);
}

void Footprint::add(const Range& range, uint64_t next) {
  // A cursor is a rounded hash, so the next step of a scan begins a little before the end of the last.
  const bool goes_on = range_ && range_->space == range.space && range_->from <= range.from && range.from <= next_;
  if (goes_on && range_->records < kRangeRecordsMax) {
    range_->records += range.records;
  } else {
    end_range();
    range_ = range;
  }
  next_ = next;
}

void Footprint::end_range() {
  if (const auto range = std::exchange(range_, std::nullopt); range && bytes_.size() < kBytesMax) {
    Encoder(bytes_).varint(uint64_t{range->space} * 2 + 1).fixed(range->from).varint(range->records);
  }
}

Bytes Footprint::take() {
  end_range();
  return std::exchange(bytes_, {});
}

View Footprint::read(View bytes, Visitor<void(const store::Key&)> on_record, Visitor<void(const Range&)> on_range) {
  Decoder in(bytes);
  const uint64_t tag = in.varint();
  const auto space = static_cast<Space>(tag / 2);
  if (tag % 2 == 0) {
    if (const View name = in.string(); in.ok()) on_record(store::Key::of(space, name));
  } else if (const Range range{space, in.fixed<uint64_t>(), in.varint()}; in.ok()) {
    on_range(range);
  }
  return in.ok() ? in.rest() : View();
}

}  // namespace lockstep::cache
