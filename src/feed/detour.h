// Gets entries from another replica while the stream from the parent is late.
//
// One connection can stall or slow down for a few hundred milliseconds: a lost packet, a congestion probe, a follower's
// slow sync. All the node's writes would wait that long, and the reads of pooled clients behind them. So a node at the
// top of the tree learns how fresh its newest entry usually is, and when that is overdue it asks the other replicas'
// desks, for as long as their replies bring news.
#pragma once

#include "feed/desk_call.h"
#include "feed/identity.h"

namespace lockstep::feed {

class Detour final : private DeskCall::Listener {
 public:
  // `take` is given records that continue `ring`, with their epoch. It may call any of the below.
  Detour(Identity& self, const raft::Tail& ring, Callback<void(uint32_t, raft::Records)> take);

  void aim(const Address& parent);       // empty: no detours are wanted
  void on_entries(size_t stream_bytes);  // after any have come, from the parent or with 0 from here

 private:
  struct Line {
    std::unique_ptr<DeskCall> call;
    Instant asked_at;
    bool waiting = false;
  };

  void on_reply(DeskCall& call, FromDesk reply, Slice bulk) override;
  void on_hung_up(DeskCall& call, const Status& cause) override;
  Duration patience() const;
  void on_overdue();
  void keep_lines_open(Instant now);
  void ask(const Address& replica, Line& line, Position from);

  Identity& self_;
  const raft::Tail& ring_;
  Callback<void(uint32_t, raft::Records)> take_;
  Address parent_;
  std::map<Address, Line> lines_;
  Instant opened_at_;
  std::unique_ptr<io::Alarm> overdue_;
  Duration retry_{};
  int64_t credit_bytes_ = 0;

  Position newest_ = 0;
  Instant newest_time_;  // its stamp, as if log time were this clock
  // How old the newest entry is when the next one comes. The mean includes the difference between the clocks.
  Duration age_{};
  Duration deviation_;
};

}  // namespace lockstep::feed
