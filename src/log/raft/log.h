// What consensus knows of a replica's log without reading the disk: each entry's term, every control entry since the
// base, and the newest records.
#pragma once

#include <set>

#include "log/raft/membership.h"
#include "log/raft/record.h"

namespace lockstep::raft {

constexpr Position kTimeKeptEvery = 1024;

class Log {
 public:
  explicit Log(Base base);

  const Base& base() const { return base_; }
  Stamp last() const { return stamp_at(tail_.end() - 1); }
  UnixMs latest_time() const { return latest_time_; }
  Position commit() const { return commit_; }
  const Tail& tail() const { return tail_; }

  Stamp stamp_at(Position position) const;  // from the base to the last
  // Only entries that a data node has seen are trimmed, and those are in every history: so all below the base are held,
  // unless a rebuild gave them up.
  bool holds(Stamp stamp) const;
  // Whether it has an entry with that stamp, but not with that time. Replicas that all went back use terms again.
  bool contradicts(Stamp stamp, UnixMs time) const;
  // The last entry that is after neither `bound`'s position nor its term; the base if there is none.
  Stamp last_within(Stamp bound) const;

  const Membership& latest() const { return latest_; }
  const Membership& committed() const { return committed_; }
  bool controls_settled() const { return controls_.empty() || controls_.rbegin()->first <= commit_; }
  uint64_t controls_committed() const { return controls_committed_; }  // changes whenever `committed` may have
  Membership membership_at(Position position) const;
  Base base_at(Position position) const { return {stamp_at(position), latest_time_, membership_at(position)}; }
  std::set<Address> replicas_named() const;  // at any time since the base
  Position replicas_changed_at() const;      // or 0, if not since the base
  Position recovery_ordered_at() const;      // likewise
  // Each is the last such entry, or the base if there was none since.
  Stamp replica_admitted_at() const;
  Position node_left_at() const;
  // The members as of `shown`, and all that join later: those who must testify before a recovery.
  std::vector<NodeStart> witnesses_needed(Position shown) const;
  bool has_admitted() const;  // any node, ever
  // As far as the log itself shows, no recovery can go on without the entries up to here. This outlasts an epoch.
  Position lasts_through() const;
  bool is_recovery_order(Stamp stamp) const;  // since the base
  // If no member may serve: the last one that could, as it was when it lost its seat.
  std::optional<std::pair<Address, Seat>> last_witness_removed() const;

  // Returns the entry's control, if it has one.
  const Control* append(LogRecord record);
  // The entries before `next` are on disk only. Any not yet appended are of the last term, and have no control.
  void skip_to(Position next) { tail_.restart(next); }
  void drop_from(Position position);
  void commit_through(Position position);
  void forget_commit();
  // Those of another replica whose log is this one's that far. Release 0.4.0 trimmed an order without a trace.
  void recall_rebuilds(std::span<const Stamp> rebuilds, Position through);
  void trim_through(Position position);
  void evict(size_t bytes_max, Position through) { tail_.shrink(bytes_max, through); }

 private:
  Position last_control(bool (*wanted)(const Control&), Position otherwise) const;
  size_t replay(Membership& membership, Position after, Position through) const;

  Base base_;
  std::vector<Stamp> runs_;  // the first entry of each term, beginning with the base
  std::map<Position, Control> controls_;
  std::map<Position, UnixMs> times_;  // of each term's first entry, and of some others
  Tail tail_;
  UnixMs latest_time_;
  Position commit_;
  uint64_t controls_committed_ = 0;
  Membership latest_;
  Membership committed_;
};

}  // namespace lockstep::raft
