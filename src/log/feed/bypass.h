// A second way for a node's proposals, while the usual one is stalled.
//
// A node that writes keeps a link to a follower. When a proposal is overdue in the log, it sends that way a copy
// of all that is not yet logged, and of what follows until a proposal is logged twice, which shows that the usual way
// has mended. Each way carries the proposals in order and without gaps, and the roster accepts each number once, so the
// first copy to arrive counts.
#pragma once

#include "log/feed/shortcut.h"

namespace lockstep::feed {

class Bypass {
 public:
  explicit Bypass(Identity& self);

  void on_sent(uint64_t last_sequence, std::vector<Slice> run);  // the usual way
  // After entries have arrived. The log has this node's proposals through `logged`, and perhaps more unless `current`.
  // `repeated` is the highest number that it has twice.
  void on_entries(uint64_t logged, uint64_t repeated, bool current);
  void forget_through(uint64_t logged);
  // A few times a second. `usual` is null while there is no way up.
  void watch(const Uplink* usual, const Address& shortcut_target);

 private:
  struct Run {
    uint64_t last_sequence;
    std::vector<Slice> parts;
    Instant sent_at;
  };

  Duration patience() const;
  Instant due_in_silence() const;
  void plan();
  void divert();
  bool copy(const Run& run);
  Address choose(const Address& usual, const Address& shortcut_target);

  Identity& self_;
  Shortcut link_;
  Address target_;
  Instant chosen_at_;
  std::unique_ptr<io::Alarm> overdue_;
  std::deque<Run> unlogged_;  // bounded as the outbox is
  Instant wrote_at_;
  bool blameless_ = true;  // the usual way is not at fault, or another would not help

  Duration usual_{};  // from sending until the entry arrives
  Duration deviation_;
  Instant entries_at_;
  Instant flowing_since_;

  int64_t credit_bytes_;
  Instant diverted_at_;
  uint64_t first_copied_ = 0;         // the last number of that run
  std::optional<Instant> helped_at_;  // when that run was logged
  Instant futile_until_;
  bool copying_ = false;  // the link has been given every run that is unlogged
};

}  // namespace lockstep::feed
