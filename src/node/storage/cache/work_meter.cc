#include "node/storage/cache/work_meter.h"

namespace lockstep::cache {
namespace {

constexpr uint64_t kUncopiedBytesMax = 16 * kMiB;
constexpr uint64_t kBytesBetweenPauses = 4 * kKiB;  // a pause reads the clock, which costs more than a small edit
constexpr uint64_t kScatteredRecordsFree = 8;
constexpr uint64_t kUnitsPerScatteredRecord = 32;  // so the log holds about 4,096

}  // namespace

void WorkMeter::check() {
  if (units_ > limit_.units) throw OverWorkLimit{};
  if (units_ > patience_.units) give_up();
  apply_limits();
  grow(0);
}

void WorkMeter::take(size_t bytes) {
  on_bytes_charged();
  const auto passes_multiple_of = [&](uint64_t step) { return bytes_ / step != (bytes_ - bytes) / step; };
  if (!passes_multiple_of(kBytesBetweenPauses)) return expect_growth(bytes);
  // Much scratch memory lies in buffers that are copied when they double, so now and then room is made for that.
  const bool may_double = scratch_bytes_ > kUncopiedBytesMax && passes_multiple_of(kMiB);
  grow(bytes + (may_double ? scratch_bytes_ / 4 : 0));
}

void WorkMeter::grow(size_t bytes) {
  expect_growth(bytes);  // Lua has a heap of its own, which the allocator does not count
  pause();
}

void WorkMeter::expect_growth(size_t bytes) {
  if (!make_room(bytes)) give_up();
}

void WorkMeter::exceed_bytes() {
  if (bytes_ <= limit_.bytes || overcounts_) give_up();
  throw OverWorkLimit{};
}

void WorkMeter::exceed_records() {
  records_met_ = limit_.records + 1;
  throw OverWorkLimit{};
}

void WorkMeter::charge_scattered(uint64_t met_before) {
  const uint64_t met = records_met_ - met_before;
  if (prices_.huge_records && met > kScatteredRecordsFree)
    charge_allowance((met - kScatteredRecordsFree) * kUnitsPerScatteredRecord);
}

void WorkMeter::give_up() {
  abandon();
  throw OverWorkLimit{};
}

void WorkMeter::pause() {
  if (pause_ && !gave_up_ && !pause_()) give_up();
}

void WorkMeter::pause_owing(uint64_t units) {
  if (units_ + units > patience_.units) give_up();
  pause();
}

void WorkMeter::pause_and_carry_on() {
  if (pause_) pause_();
}

}  // namespace lockstep::cache
