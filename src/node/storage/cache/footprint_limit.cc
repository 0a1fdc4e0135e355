#include "node/storage/cache/footprint_limit.h"

#include <algorithm>
#include <bit>

#include "common/base/codec.h"
#include "common/base/random.h"

namespace lockstep::cache {
namespace {

constexpr uint64_t kRecordsPerStretchMax = 32;
constexpr uint64_t kScannedMax = 1 << 21;  // more than any write may list
constexpr size_t kSaltBytes = sizeof(uint64_t);
constexpr size_t kFilterBytesMin = 64;
constexpr size_t kFilterBytesMax = 256 * kKiB;
constexpr size_t kNamesKept = 1024;

uint64_t mix(uint64_t value) { return Rng(value)(); }

uint64_t bit_of(Mark mark, View filter) {
  return mix(mark ^ Decoder(filter).fixed<uint64_t>()) % (8 * (filter.size() - kSaltBytes)) + 8 * kSaltBytes;
}

bool holds(View filter, Mark mark) {
  if (filter.size() <= kSaltBytes) return false;
  const uint64_t bit = bit_of(mark, filter);
  return (filter[bit / 8] >> bit % 8 & 1) != 0;
}

}  // namespace

Mark mark_of(const store::Key& key) { return key.hash + mix(key.space); }

void visit_marks(Space space, uint64_t records, uint64_t from, uint64_t count, Visitor<void(Mark)> visit) {
  const int bits = std::bit_width(records / kRecordsPerStretchMax);
  const uint64_t stretches = uint64_t{1} << bits;
  const uint64_t first = bits == 0 ? 0 : from >> (64 - bits);
  const uint64_t end = std::min(first + 1 + std::min(count, kScannedMax) * stretches / records, stretches);
  for (uint64_t stretch = first; stretch < end; ++stretch) visit(stretches + stretch + mix(space));
}

Bytes filter_of(std::span<const Mark> marks, uint64_t salt) {
  Bytes filter;
  Encoder(filter).fixed(salt);
  filter.resize(kSaltBytes + std::clamp(marks.size(), kFilterBytesMin, kFilterBytesMax));
  for (const Mark mark : marks) {
    const uint64_t bit = bit_of(mark, filter);
    filter[bit / 8] = static_cast<char>(filter[bit / 8] | 1 << bit % 8);
  }
  return filter;
}

void FootprintLimit::reset(Preflight preflight, bool allows_others) {
  preflight_ = preflight;
  if (named_.capacity() > kNamesKept) named_ = std::vector<Mark>();
  named_.clear();
  sorted_ = false;
  others_.clear();
  others_max_ = !allows_others ? 0 : preflight.filter.empty() ? kOthersMax : kOthersMaxIfPreflighted;
  may_excuse_ = false;
}

bool FootprintLimit::allows(Mark mark) {
  if (!std::exchange(sorted_, true)) std::ranges::sort(named_);
  if (std::ranges::binary_search(named_, mark) || holds(preflight_.filter, mark)) return true;
  others_.push_back(mark);
  may_excuse_ = true;
  return others_.size() <= others_max_;
}

void FootprintLimit::excuse_if_new(Space space, View name, uint64_t written_by) {
  if (written_by > preflight_.at && std::exchange(may_excuse_, false) &&
      others_.back() == mark_of(store::Key::of(space, name)))
    others_.pop_back();
}

}  // namespace lockstep::cache
