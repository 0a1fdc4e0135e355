#include "node/server/round_trips.h"

#include "node/server/roll_call.h"

namespace lockstep::server {
namespace {

constexpr Duration kPeriod = 500ms;
constexpr Duration kPrecision = 100ms;  // well within the grace that every node has
constexpr Duration kLongest = 2s;       // a node that lags by more does not serve

}  // namespace

Duration RoundTrips::of(feed::Incarnation node) const {
  const auto found = by_node_.find(node);
  return found == by_node_.end() ? Duration() : found->second;
}

Instant RoundTrips::heard_at(feed::Incarnation node, Instant since) {
  const auto [place, is_new] = activities_.try_emplace(node);
  Activity& activity = place->second;
  const uint64_t proposals = backend_.proposals_of(node);
  const bool has_sent = std::exchange(activity.proposals, proposals) != proposals;
  if (std::exchange(activity.looked_at, loop_.now()) >= since && has_sent) activity.heard_at = activity.looked_at;
  const Instant heard_at = activity.heard_at;
  if (is_new) forget_former_members(activities_, backend_);
  return heard_at;
}

void RoundTrips::measure() {
  if (timed_barrier_ || loop_.now() - requested_at_ < kPeriod) return;
  requested_at_ = loop_.now();
  timed_barrier_ = backend_.request_barrier();
}

void RoundTrips::on_barrier(uint64_t number) {
  passed_ = number;
  if (!timed_barrier_ || number < *timed_barrier_) return;
  timed_barrier_.reset();
  if (std::exchange(told_as_, backend_.incarnation()) != backend_.incarnation()) tell_again();
  const Duration length = std::min(loop_.now() - requested_at_, kLongest);
  if (std::chrono::abs(length - told_) > kPrecision && announcer_.post(RoundTrip{static_cast<uint32_t>(length / 1ms)}))
    told_ = length;
}

void RoundTrips::on_note(feed::Incarnation origin, const RoundTrip& note) {
  by_node_[origin] = std::chrono::milliseconds(note.ms);
  forget_former_members(by_node_, backend_);
}

}  // namespace lockstep::server
