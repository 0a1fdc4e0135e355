// Gets entries from elsewhere while the stream from the parent is late.
//
// One connection can stall or slow down for a few hundred milliseconds: a lost packet, a congestion probe, a follower's
// slow sync. All the node's writes would wait that long, and the reads of pooled clients behind them. So a node learns
// how fresh its newest entry usually is, and when that is overdue it asks elsewhere, for as long as the replies bring
// news. At the top of the tree it asks the other followers, and then the leader. Below that it asks leaves of the tree,
// chosen at random: only they have time to spare, and however many nodes ask at once, each is asked by a few. Its last
// resort, while its stream is silent, is a follower in its zone or, from depth 3, its ancestor at the top.
#pragma once

#include "log/feed/identity.h"
#include "log/feed/roster.h"
#include "log/feed/service_call.h"

namespace lockstep::feed {

class Detour final : private ServiceCall::Listener {
 public:
  // `take` is given records that continue `ring`, with their epoch. It may call any of the below.
  Detour(Identity& self, const raft::Tail& ring, const LogClient::Listener& node,
         Callback<void(uint32_t, raft::Records)> take);

  // With depth 0 no detours are wanted. `shortcut` is where its proposals go, or empty while that is unknown.
  void aim(uint32_t depth, const Address& parent, const Address& shortcut);
  void on_streamed(const raft::Records& records);  // by the parent, new or not
  void on_entries(bool streamed);                  // after the ring has been given any

 private:
  struct Line {
    std::unique_ptr<ServiceCall> call;
    Instant asked_at;
    bool waiting = false;
  };

  void on_reply(ServiceCall& call, FromService reply, Slice bulk) override;
  void on_hung_up(ServiceCall& call, const Status& cause) override;
  Duration patience() const;
  Instant due(Instant stamped) const;  // for the entry after one with that stamp
  bool is_last_resort(const Address& source) const;
  bool is_replica(const Address& source) const;
  bool may_ask(const Address& source) const;
  void on_overdue();
  void keep_lines_open(Instant now);
  void choose_peers();
  void ask(const Address& source, Line& line, Position from);

  Identity& self_;
  const raft::Tail& ring_;
  const LogClient::Listener& node_;
  Callback<void(uint32_t, raft::Records)> take_;
  uint32_t depth_ = 0;
  Address parent_;
  std::vector<Address> last_resorts_;
  std::map<Address, Line> lines_;
  Instant opened_at_;
  std::unique_ptr<io::Alarm> overdue_;
  Duration retry_{};
  size_t tries_ = 0;  // since the last entry
  int64_t credit_bytes_ = 0;

  Position newest_ = 0;
  Instant newest_time_;    // its stamp, as if log time were this clock
  Instant streamed_time_;  // likewise, of the newest that the parent has sent
  Instant streamed_at_;
  // How old the newest entry is when the next one comes. The mean includes the difference between the clocks.
  Duration age_{};
  Duration deviation_;
};

}  // namespace lockstep::feed
