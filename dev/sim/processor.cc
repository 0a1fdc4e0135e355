#include "sim/processor.h"

#include <algorithm>

namespace lockstep::sim {
namespace {

Duration times(Duration time, double factor) {
  return Duration(static_cast<int64_t>(static_cast<double>(time.count()) * factor));
}

}  // namespace

void Processor::set_costs(const Costs& costs) {
  costs_ = costs;
  period_ends_ = timeline_.now() + timeline_.draw({0us, kQuotaPeriod});
}

void Processor::limp(Duration stall, Duration every) {
  limp_from_ = timeline_.now() - timeline_.draw({0us, every});
  limp_stall_ = stall;
  limp_every_ = every;
}

void Processor::lose_time(double share, Duration slice_max) {
  if (share <= 0) return;
  const Duration slice = timeline_.draw({0us, slice_max});
  const Duration gap = timeline_.draw({0us, times(slice_max, (1 - share) / share)});
  timeline_.after(std::max(thaws_at_ - timeline_.now(), 0us) + gap, [this, share, slice, slice_max] {
    freeze(slice);
    lose_time(share, slice_max);
  });
}

Duration Processor::thawed(Duration time) const {
  time = std::max(time, thaws_at_);
  return time + std::max(limp_stall_ - ((time - limp_from_) % limp_every_), 0us);
}

// Returns how long it takes on this machine.
Duration Processor::charge(Duration time) {
  time = times(time, 1 / costs_.speed);
  used_ += time;
  if (costs_.quota_cores == 0) return time;
  const Duration quota = times(kQuotaPeriod, costs_.quota_cores);
  for (; period_ends_ <= timeline_.now(); period_ends_ += kQuotaPeriod) {
    used_in_period_ -= std::min(used_in_period_, quota);
  }
  used_in_period_ += time;
  if (used_in_period_ >= quota) thaws_at_ = std::max(thaws_at_, period_ends_);
  return time;
}

void Processor::work(Duration time) {
  if (time > 0us) loop_free_at_ = std::max(loop_free_at_, timeline_.now()) + charge(time);
}

void Processor::work_beside(Duration time) { charge(time); }

Duration Processor::look() {
  if (costs_.look == 0us) return 0us;
  work(costs_.look);
  return loop_free_at_ - timeline_.now();
}

Duration Processor::carry(size_t bytes) {
  ++packets_;
  const Duration start = thawed(std::max(carrier_free_at_, timeline_.now()));
  carrier_free_at_ = start + charge(costs_.packet + times(1us, costs_.byte_ns * static_cast<double>(bytes) / 1000));
  return carrier_free_at_ - timeline_.now();
}

Duration Processor::free_at() { return thawed(std::max(loop_free_at_, timeline_.now())); }

}  // namespace lockstep::sim
