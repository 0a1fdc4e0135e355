// Finds a node a parent. It picks a replica from the lobby's offers; a parent with no room sends it on to its lightest
// child. So the tree stays balanced, and nobody needs to know its shape.
#pragma once

#include "log/feed/lobby.h"
#include "log/feed/uplink.h"

namespace lockstep::feed {

class Placer final : private Uplink::Listener {
 public:
  // `describe` gives the request as of now. `placed` gets an attached uplink, and must give it a listener.
  Placer(Identity& self, Lobby& lobby, Callback<Attach()> describe, Callback<void(std::unique_ptr<Uplink>)> placed);

  void seek(Address avoid);  // until it succeeds
  // One try, without leaving the present parent. It begins at `first`, or at a replica if that is empty.
  void improve(uint32_t depth_below, Address avoid, Address first = {});
  void stop();
  bool active() const { return active_; }
  bool seeking() const { return active_ && depth_below_ == 0; }
  bool insisted() const { return insisting_; }  // for the last place found
  void on_offers() { step_->this_turn(); }

 private:
  void on_route(Uplink& uplink) override;
  void on_lost(Uplink& uplink, const Address& redirect) override;
  void on_answer(const Answer& /*answer*/) override {}
  void on_uncongested() override {}

  void begin(uint32_t depth_below, Address avoid);
  void end_search();
  void step();
  Address choose();
  bool has_only_full_leader() const;
  bool has_nowhere_else() const;
  void dial(Address parent);
  void fail();

  Identity& self_;
  Lobby& lobby_;
  Callback<Attach()> describe_;
  Callback<void(std::unique_ptr<Uplink>)> placed_;
  std::unique_ptr<io::Alarm> step_;
  std::unique_ptr<io::Alarm> close_lobby_;
  Duration dial_patience_;
  std::unique_ptr<Uplink> attempt_;
  bool active_ = false;
  bool insisting_ = false;
  bool attempt_insists_ = false;
  std::optional<Instant> at_full_leader_since_;  // if it has had no other place since then
  uint32_t depth_below_ = 0;
  Address avoid_;
  Address chosen_;  // the replica at which the last try began
  int failures_ = 0;
  uint32_t hops_ = 0;
  Instant began_;
  Instant retry_at_;
};

}  // namespace lockstep::feed
