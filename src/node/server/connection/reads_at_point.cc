#include "node/server/connection/reads_at_point.h"

#include "node/server/serving_thread.h"

namespace lockstep::server {
namespace {

using Read = machine::Backend::Read;

constexpr size_t kConfirmedTogether = 16;

}  // namespace

// The reads behind it are asked about at the same time, so their cache misses overlap.
bool ReadsAtPoint::stands(EarlyRead& read, const Unanswered& unanswered, ServingThread& thread) {
  if (confirmed_ == 0 && !is_then_changed_) {
    absl::InlinedVector<const machine::ReadStamp*, kConfirmedTogether> stamps{&read.stamp};
    for (EarlyRead* next = &read; stamps.size() < kConfirmedTogether; stamps.push_back(&next->stamp)) {
      next = as_open_read(unanswered.after(*next));
      if (next == nullptr || next->is_timely != read.is_timely || next->awaits_point || next->waiter.hold) break;
    }
    confirmed_ = thread.confirm(stamps, read.is_timely);
    is_then_changed_ = confirmed_ < stamps.size();
  }
  if (confirmed_ == 0) {
    is_then_changed_ = false;
    return false;
  }
  --confirmed_;
  return true;
}

std::optional<View> ReadsAtPoint::rerun(EarlyRead& read, const Point& point, ServingThread& thread, Instant coarse_now,
                                        machine::Outcome& outcome) {
  if (units_ >= kUnitsAtOneGo || (point.is_past && !point.snapshot)) return std::nullopt;
  if (thread.rerun_budget.is_spent(coarse_now)) return std::nullopt;
  read.waiter.snapshot = point.snapshot;
  const Read result = read.run_briefly(read.kept_request(thread), thread, outcome);
  const View reply = thread.early_reply;
  read.waiter.snapshot.reset();
  read.waiter.hold.reset();  // it may be long until it is run again
  units_ += result == Read::kLong ? kUnitsAtOneGo : outcome.units + 1 + reply.size() / kKiB;
  if (thread.is_loop())
    thread.rerun_budget.spend(result == Read::kLong ? kUnitsAtOneGo : outcome.units, read.units, coarse_now);
  // By this node's clock it might tell a later time than the requests behind it.
  const bool tells_time = result == Read::kDone && outcome.valid_until == 0 && !read.is_timely;
  read.awaits_point = result == Read::kNeedsLog || tells_time;
  return result == Read::kDone && !tells_time ? std::optional(reply) : std::nullopt;
}

}  // namespace lockstep::server
