// The data nodes whose disks count. No minority of them may have the only copies of a write, and trimming, removal and
// recovery all go by this one list.
//
// A node is of the crew from when it has held a copy. One that is still fetching its first is not, but until the first
// trim every node has one, though it may die before it can say so. It leaves only when an operator removes it: not by
// stopping, by silence, or by being dropped. A node at a new address is a new member, whatever its directory.
#pragma once

#include "log/raft/log.h"

namespace lockstep::raft {

// As of the log's last entry. It points into the log, and is good until the next control entry.
class Crew {
 public:
  explicit Crew(const Log& log);

  // One that was dropped has no seat here, until it has returned and holds a copy again.
  const std::map<View, const Seat*>& members() const { return members_; }
  bool has(View address) const { return members_.contains(address); }
  size_t size() const { return members_.size(); }
  size_t seated() const { return seated_; }

  // So many must have checkpointed an entry before it is trimmed. They are no minority, and one of them is among any
  // half of the seated members, which is what a recovery hears.
  size_t quorum() const { return std::max(half_of(size()), majority_of(seated_)); }

 private:
  std::map<View, const Seat*> members_;
  size_t seated_ = 0;
};

}  // namespace lockstep::raft
