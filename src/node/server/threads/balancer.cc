#include "node/server/threads/balancer.h"

#include <algorithm>
#include <vector>

#include "common/base/knobs.h"

namespace lockstep::server {
namespace {

// Shares of a thread's time.
constexpr double kBusy = 0.6;   // if all in use are, one more is taken
constexpr double kFull = 0.9;   // or twice as many
constexpr double kLight = 0.4;  // one is given up, if that leaves the others no busier than this
constexpr double kUneven = 0.1;
constexpr double kUnevenMin = 0.01;
constexpr int kLightPeriodsMin = 20;  // a lull, as when the log stalls, is no reason to move connections

// The gap that is worth moving connections for. A thread with long turns spends less on each request, so one that has
// hardly any idle time left may still take on a fifth more. Near that point a small gap stands for a large one.
double uneven_beside(double load) { return knobs::get(knobs::wide) ? kUneven : std::clamp((1 - load) / 2, kUnevenMin, kUneven); }

}  // namespace

void Balancer::resize(std::span<const double> loads) {
  const size_t count = in_use_;
  double least = 1;
  double sum = 0;
  for (size_t rank = 0; rank < count; ++rank) {
    least = std::min(least, loads[at_rank(rank)]);
    sum += loads[at_rank(rank)];
  }
  light_periods_ = sum < kLight * static_cast<double>(count - 1) ? light_periods_ + 1 : 0;
  if (least > kBusy) {
    in_use_ = std::min(least > kFull ? 2 * count : count + 1, count + 1 < threads_ ? threads_ - 1 : threads_);
  } else if (light_periods_ >= kLightPeriodsMin) {
    in_use_ = count - 1;
  }
}

void Balancer::review(std::span<const double> loads) {
  resize(loads);
  std::vector<size_t> busiest_first(in_use_);
  for (size_t rank = 0; rank < busiest_first.size(); ++rank) busiest_first[rank] = at_rank(rank);
  std::ranges::sort(busiest_first, std::greater(), [&](size_t thread) { return loads[thread]; });

  auto heir = busiest_first.rbegin();
  for (const size_t number : busiest_first) {
    Thread& thread = all_[number];
    // One period alone may have held a burst of apply, or a stall of one core.
    const double gap = std::min(loads[number] - loads[*heir], last_loads_[number] - last_loads_[*heir]);
    const bool hands_over = gap > uneven_beside(loads[*heir]) && thread.busy_connections > (number == 0 ? 0 : 1);
    thread.heir = *heir;
    thread.surplus = hands_over ? std::chrono::duration_cast<Duration>(kPeriod * gap / 2) : 0us;
    thread.busy_connections = 0;
    if (hands_over) ++heir;
  }
  std::ranges::copy(loads, last_loads_.begin());
  period_ += 1;
}

size_t Balancer::choose(Account& account, size_t here) {
  Thread& thread = all_[here];
  if (!is_in_use(account.thread_)) account.thread_ = at_rank(thread.turn++ % in_use_);
  const uint64_t period = period_;
  if (account.period_ == period) return account.thread_;

  account.period_ = period;
  const Duration cost = std::exchange(account.cost_, 0us);
  if (account.thread_ != here) return account.thread_;
  thread.busy_connections += 1;
  // At twice the surplus, the two threads would only change places.
  if (const Duration surplus = thread.surplus; 2 * cost < 3 * surplus) {
    thread.surplus = surplus - cost;
    account.thread_ = thread.heir;
  }
  return account.thread_;
}

}  // namespace lockstep::server
