#include "node/member/own_lag.h"

#include "common/base/logging.h"

namespace lockstep::node {
namespace {

constexpr Duration kClosedIn = 250ms;
constexpr size_t kUnappliedSignalsMax = 1024;

}  // namespace

// A lease that ends although the log has lately answered has ended because this node is behind. One that stays just
// within its lease is no better for its clients, and nothing else would move them.
void OwnLag::review(Copy* usable_copy, bool was_serving) {
  const Instant now = loop_.now();
  const bool is_current = usable_copy != nullptr && lease_.is_current(now);
  if (probation_.is_on()) {
    probation_.observe(now, is_current, is_current ? usable_copy->lag() : 0us, is_current && usable_copy->is_needed());
  } else if (was_serving && usable_copy != nullptr &&
             (is_current ? usable_copy->stays_behind(now, lease_.is_vouched())
                         : usable_copy->lag() > Lease::kLength / 2) &&
             lease_.hears_log(now + Lease::kLength / 2)) {
    log_warning("this node applies the log too slowly, and serves no clients until it keeps up");
    probation_.begin(now);
  }
}

void OwnLag::say_if_too_slow(machine::Outbox* outbox) {
  const Instant now = loop_.now();
  if (!probation_.is_on() || now < said_too_slow_at_ + Throttle::kTooSlowPeriod) return;
  said_too_slow_at_ = now;
  if (outbox != nullptr && outbox->operations() < kUnappliedSignalsMax) outbox->add_signal(machine::strain::TooSlow{});
}

void OwnLag::ask_for_slowdown(const Copy* copy, uint64_t steps, machine::Outbox* outbox) {
  const Instant now = loop_.now();
  const bool closed_in = copy != nullptr && lease_.is_current(now) && copy->lag() < kClosedIn;
  if (closed_in || !lease_.hears_log(now)) slowdown_.end();
  // A return may bring a lease for a moment, and so probation, before the node has closed in. It then goes on asking.
  if (!probation_.is_on() && (copy == nullptr || !lease_.hears_log(now))) slowdown_.begin(now);
  if (!slowdown_.asks(now, steps) || outbox == nullptr) return;
  ++slowdown_requests_;
  outbox->add_signal(machine::strain::Returning{});
}

}  // namespace lockstep::node
