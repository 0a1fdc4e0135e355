// Proposals and strict barriers need not climb the tree. A node that a follower feeds sends them straight to the
// leader, and a deep node to its ancestor at the top, so they reach the leader in two hops at most, over as many
// connections as the top has nodes. Whenever that fails, they go through the parent again. Proposals may also
// go through a follower that adds its reading of the time, since that hop spares them a round.
#pragma once

#include "log/feed/identity.h"
#include "log/feed/uplink.h"

namespace lockstep::feed {

class Shortcut final : private Uplink::Listener {
 public:
  // After `changed`, what was sent up before may be lost or overtaken.
  Shortcut(Identity& self, Task changed, Callback<void(const Answer&)> answered, Task uncongested)
      : self_(self),
        changed_(std::move(changed)),
        answered_(std::move(answered)),
        uncongested_(std::move(uncongested)) {}

  Uplink* get() { return uplink_ && uplink_->attached() ? uplink_.get() : nullptr; }
  void aim(const Address& target);   // empty: none is wanted
  void close() { uplink_.reset(); }  // without a call to `changed`
  void watch(bool suspect);          // a few times a second

 private:
  void on_route(Uplink& /*uplink*/) override { changed_(); }
  void on_lost(Uplink& uplink, const Address& redirect) override;
  void on_answer(const Answer& answer) override { answered_(answer); }
  void on_uncongested() override { uncongested_(); }

  Identity& self_;
  Task changed_;
  Callback<void(const Answer&)> answered_;
  Task uncongested_;
  std::unique_ptr<Uplink> uplink_;
  Address target_;
  Instant dial_at_;
  Duration dial_wait_{};
  Instant asked_at_;
};

}  // namespace lockstep::feed
