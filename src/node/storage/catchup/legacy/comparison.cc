#include "node/storage/catchup/legacy/comparison.h"

namespace lockstep::catchup::legacy {
namespace {

Mark mark_at(View marks, size_t place) { return load<Mark>(&marks[place * sizeof(Mark)]); }

}  // namespace

void Comparison::step(const store::Snapshot& base) {
  if (const size_t count = marks.size() / sizeof(Mark); want.bits.bytes.empty()) {
    want.bits = Bits::all(count);
    for (size_t place = 0; place < count; ++place) unmatched[mark_at(marks, place)] = place;
  }
  finished = true;
  Point previous = from;
  status = base.scan(from.space, from.hash, [&](const store::Key& key, View value) {
    const Point point = Point::of(key);
    if (point > last) return false;
    if (erased.size() >= kErasedBytesPerStep && point != previous) {
      from = point;
      return finished = false;
    }
    previous = point;
    const uint64_t sum = sum_of(key, value, salt);
    const auto match = unmatched.find(static_cast<Mark>(sum));
    const bool same = match != unmatched.end();
    if (same) {
      want.bits.clear(match->second);
      unmatched.erase(match);
    }
    Encoder(same ? kept : erased).varint(key.space).string(key.name);
    want.kept_sum += same ? sum : 0;
    return true;
  });
}

}  // namespace lockstep::catchup::legacy
