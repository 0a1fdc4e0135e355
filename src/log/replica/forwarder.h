// A follower's way up: it passes its children's proposals and barriers to the leader, as any relay does.
#pragma once

#include "log/feed/branches.h"
#include "log/feed/pulse.h"

namespace lockstep::log {

class Forwarder final : private feed::Uplink::Listener {
 public:
  // `changed` is called when it gains or loses the way. `timed` is told the latest that the time can have been when it
  // asked. `no_later_than` reads this replica's clocks.
  Forwarder(io::Loop& loop, wire::Endpoint& endpoint, feed::Branches& branches, feed::Attach self, feed::Address leader,
            Task changed, Callback<void(Instant, UnixMs)> timed, Callback<UnixMs()> no_later_than);
  ~Forwarder() override;

  const feed::Address& leader() const { return leader_; }
  feed::Upward* upward() { return uplink_ && uplink_->attached() ? uplink_.get() : nullptr; }
  void set_reading_counts(bool counts);  // it makes a majority with the leader's
  void on_entry() { pulse_.sample(); }

 private:
  void on_route(feed::Uplink& uplink) override;
  void on_lost(feed::Uplink& uplink, const feed::Address& redirect) override;
  void on_answer(const feed::Answer& answer) override;
  void on_uncongested() override { branches_.on_uncongested(); }
  void route_children();
  void watch();
  void ask();

  io::Loop& loop_;
  wire::Endpoint& endpoint_;
  feed::Branches& branches_;
  feed::Attach self_;
  feed::Address leader_;
  Task changed_;
  Callback<void(Instant, UnixMs)> timed_;
  Callback<UnixMs()> no_later_than_;
  bool reading_counts_ = false;
  std::optional<std::pair<uint64_t, Instant>> asked_;  // its own barrier, until that is answered
  std::unique_ptr<feed::Uplink> uplink_;
  std::unique_ptr<io::Alarm> watch_;
  feed::Pulse pulse_{loop_};
  int watches_failing_ = 0;
};

}  // namespace lockstep::log
