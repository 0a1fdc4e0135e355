#include "node/storage/catchup/comparison.h"

namespace lockstep::catchup {
namespace {

Mark mark_at(View marks, size_t place) { return load<Mark>(&marks[place * sizeof(Mark)]); }

}  // namespace

void Comparison::sum_up(const store::Snapshot& base) {
  std::vector<Mark> own(sums.size() / sizeof(Mark));
  status = slice.scan(base, from, [&](const store::Key& key, View value) {
    if (Point::of(key) > last) return false;
    own[key.hash % own.size()] += static_cast<Mark>(sum_of(key, value, salt));
    return true;
  });
  groups = {own.size(), Bits::all(own.size())};
  for (size_t group = 0; group < own.size() && !keep_nothing; ++group) {
    if (own[group] == mark_at(sums, group)) groups->bits.clear(group);
  }
  sums.clear();
  summed = true;
}

void Comparison::step(const store::Snapshot& base) {
  if (const size_t count = marks.size() / sizeof(Mark); want.bits.bytes.empty()) {
    want.bits = Bits::all(count);
    for (size_t place = 0; place < count && !keep_nothing; ++place) unmatched[mark_at(marks, place)] = place;
  }
  finished = true;
  Point previous = from;
  status = slice.scan(base, from, [&](const store::Key& key, View value) {
    const Point point = Point::of(key);
    if (point > last) return false;
    if (erased.size() >= kErasedBytesPerStep && point != previous) {
      from = point;
      return finished = false;
    }
    previous = point;
    const uint64_t sum = sum_of(key, value, salt);
    bool same = groups && !groups->hold(key.hash);
    if (const auto match = same ? unmatched.end() : unmatched.find(static_cast<Mark>(sum)); match != unmatched.end()) {
      want.bits.clear(match->second);
      unmatched.erase(match);
      same = true;
    }
    Encoder(same ? kept : erased).varint(key.space).string(key.name);
    want.kept_sum += same ? sum : 0;
    return true;
  });
}

}  // namespace lockstep::catchup
