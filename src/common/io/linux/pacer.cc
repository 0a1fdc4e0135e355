#include "common/io/linux/pacer.h"

#include <thread>
#include "common/io/lab.h"

namespace lockstep::io {
namespace {

constexpr Duration kStint = CoreLoans::kLength;
constexpr Duration kRestBesideFreeCore = 500us;
constexpr Duration kRestInOverload = 1500us;  // of one job for every two cores
constexpr Duration kReviewPeriod = 5ms;       // a waiting job may have been hurried, or the loops have fallen idle

}  // namespace

void Pacer::begin_job() {
  const Instant now = loop_.now();
  slack_.on_pause(now - std::exchange(rested_at_, now));
}

void Pacer::give_way(Visitor<double()> patience) {
  if (const auto percent = static_cast<uint32_t>(100 - 100 * patience()); percent > lab::worst_lateness) lab::worst_lateness = percent;
  if (patience() <= 0) return give_core_back();
  const Instant now = loop_.now();
  if (now - rested_at_ < kStint) return;
  slack_.on_pause(now - rested_at_ - kStint);  // mostly for the disk
  if (loop_.is_short_of_cores(now) && lab::knob(lab::bg) == 0) {  // as before
    give_core_back();
    static std::mutex mutex;
    static Instant last_booked;
    std::unique_lock lock(mutex);
    const Instant booked = last_booked = std::clamp(last_booked + 1750us, now + 1500us, now + 5ms);
    lock.unlock();
    std::this_thread::sleep_for(patience() * (booked - now));
  } else if (loop_.is_short_of_cores(now) && lab::knob(lab::bg) == 2) {  // none at all, in this setting's turn
    while (lab::knob(lab::bg) == 2 && patience() > 0 && loop_.is_short_of_cores(loop_.now())) std::this_thread::sleep_for(3ms);
  } else if (loop_.is_short_of_cores(now)) {
    await_loan(now, patience);
  } else {
    give_core_back();
    if (loop_.any_busy(now)) std::this_thread::sleep_for(patience() * kRestBesideFreeCore);
  }
  rested_at_ = loop_.now();
}

void Pacer::await_loan(Instant now, Visitor<double()> patience) {
  CoreLoans& loans = loop_.core_loans();
  const auto jobs = static_cast<int>(loans.borrowers() + 1);
  slack_.on_stint(kRestInOverload * jobs / std::max(static_cast<int>(loop_.cores() / 2), 1), patience());
  while (loop_.is_short_of_cores(now)) {
    const Duration left = slack_.left(patience());
    if (left <= 0us) break;
    const bool has_loan = loans.borrow(std::min(left, kReviewPeriod));
    const Instant began = std::exchange(now, loop_.now());
    slack_.on_wait(now - began);
    if (has_loan) return void(has_borrowed_core_ = true);
  }
  ++lab::forced_stints;
  give_core_back();
}

void Pacer::give_core_back() {
  if (std::exchange(has_borrowed_core_, false)) loop_.allow_all_cores();
}

}  // namespace lockstep::io
