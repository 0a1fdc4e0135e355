#include "log/replica/forwarder.h"

namespace lockstep::log {
namespace {

constexpr Duration kWatchInterval = 500ms;
constexpr Duration kRedialAfter = 20ms;

}  // namespace

Forwarder::Forwarder(io::Loop& loop, wire::Endpoint& endpoint, feed::Branches& branches, feed::Attach self,
                     feed::Address leader, Task changed, Callback<void(Instant, UnixMs)> timed,
                     Callback<UnixMs()> no_later_than)
    : loop_(loop),
      endpoint_(endpoint),
      branches_(branches),
      self_(std::move(self)),
      leader_(std::move(leader)),
      changed_(std::move(changed)),
      timed_(std::move(timed)),
      no_later_than_(std::move(no_later_than)),
      watch_(loop.alarm([this] { watch(); })) {
  watch();
}

Forwarder::~Forwarder() { branches_.reroute(nullptr, 0, 0); }

void Forwarder::set_reading_counts(bool counts) {
  if (std::exchange(reading_counts_, counts) != counts && upward() != nullptr) route_children();
}

void Forwarder::route_children() {
  uplink_->set_clock(reading_counts_ ? Callback<UnixMs()>([this] { return no_later_than_(); }) : nullptr);
  branches_.reroute(uplink_.get(), 0, feed::kFollowerFanout);
}

void Forwarder::watch() {
  watch_->after(kWatchInterval);
  if (!uplink_) {
    uplink_ =
        std::make_unique<feed::Uplink>(loop_, endpoint_, leader_, self_, static_cast<feed::Uplink::Listener&>(*this));
    watches_failing_ = 0;
    return;
  }
  // A silent leader is for consensus to notice. Twice in a row, with no election, means that this link is stuck.
  watches_failing_ = uplink_->failing() ? watches_failing_ + 1 : 0;
  if (watches_failing_ >= (uplink_->attached() ? 2 : 1)) return on_lost(*uplink_, {});
  if (uplink_->attached()) ask();
}

void Forwarder::ask() {
  const uint64_t ticket = uplink_->ask(true);
  if (!asked_) asked_.emplace(ticket, loop_.now());
}

void Forwarder::on_answer(const feed::Answer& answer) {
  branches_.answer(answer);
  // The nodes of a follower that limps move to the others, and come back when those have no room for them any more.
  uplink_->set_stalls(pulse_.stalls_per_mille());
  branches_.set_limping(uplink_->verdict().limps, {});
  branches_.set_fanout((uplink_->verdict().sibling_limps ? 2 : 1) * feed::kFollowerFanout);
  if (!asked_ || answer.ask < asked_->first) return;
  timed_(asked_->second, answer.present);
  asked_.reset();
}

void Forwarder::on_route(feed::Uplink& uplink) {
  // It leads no more, or its address led to a data node. Either might forward to this replica.
  if (uplink.to_follower() || uplink.depth() != 1) return on_lost(uplink, {});
  route_children();
  asked_.reset();
  ask();
  changed_();
}

void Forwarder::on_lost(feed::Uplink& /*uplink*/, const feed::Address& /*redirect*/) {
  branches_.reroute(nullptr, 0, 0);
  uplink_.reset();
  watch_->after(kRedialAfter);
  changed_();
}

}  // namespace lockstep::log
