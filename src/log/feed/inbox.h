// A node's committed entries. The tree's stream goes into a ring whatever the node is doing, so its children never wait
// for it. The node reads from the ring, or from a replica when it has fallen behind that.
#pragma once

#include "log/feed/backfill.h"

namespace lockstep::feed {

// OK if the node may join again.
Status dismissal(const Dismissed& dismissed, View address);

class Inbox final : private Backfill::Listener {
 public:
  // `ended` is told that this incarnation is over: with OK if the node may join again.
  Inbox(Identity& self, LogClient::Listener& listener, Callback<void(Status)> ended);

  void begin();  // once joined
  const raft::Tail& ring() const { return ring_; }
  uint32_t epoch() const { return epoch_; }
  Position next() const { return next_; }  // to be delivered; 0 while delivery has stopped

  // This node's proposals through here are in the entries that were delivered, or were settled.
  uint64_t logged() const { return logged_; }
  uint64_t repeated() const { return repeated_; }  // the highest of them that came a second time
  void on_settled(uint64_t sequence) { logged_ = std::max(logged_, sequence); }

  // False if they come from an epoch that this node has disowned.
  bool receive(uint32_t epoch, raft::Records records);
  void deliver();
  // Keeps at least what children need from `wanted` on, and `spare_bytes` for those that may come; within the ring's
  // bound.
  void release(Position wanted, size_t spare_bytes, size_t bytes_max);  // that is beyond the newest entry
  void expect(Position committed);                                      // the stream should have brought this by now

  void read_from(Position next);
  void pause(bool paused);
  void stop();

 private:
  void on_history(const History& history, raft::Records records) override;
  void on_gone(const History& history) override;
  void on_dismissed(const Dismissed& dismissed) override { ended_(dismissal(dismissed, self_.caller.address)); }
  void check_membership(const raft::LogRecord& record);
  bool in_ring(Position position) const;
  void plan_backfill();

  Identity& self_;
  LogClient::Listener& listener_;
  Callback<void(Status)> ended_;
  Backfill backfill_;
  std::unique_ptr<io::Alarm> deliver_;

  raft::Tail ring_;
  uint32_t epoch_ = 0;  // of all that is in the ring
  // No entry up to here removes this node. Past a gap it might no longer be a witness, and then nothing it sees is
  // final.
  Position member_through_ = 0;
  Position expected_ = 0;
  std::deque<raft::LogRecord> fetched_;  // from `next_` on; two batches at most
  Position next_ = 0;
  uint64_t logged_ = 0;
  uint64_t repeated_ = 0;
  bool paused_ = false;
  bool stopped_ = false;
};

}  // namespace lockstep::feed
