// A node's request to be removed from the cluster, as `lockstep remove-node --force` would make it.
#pragma once

#include "log/replica/admin.h"

namespace lockstep::node {

class Resignation {
 public:
  // Calls `done` once the removal is committed, or after a few seconds without a leader. The node must have left the
  // log already.
  Resignation(io::Loop& loop, wire::Endpoint& endpoint, std::vector<raft::Address> replicas, raft::Address own,
              Task done)
      : admin_(loop, endpoint, std::move(replicas)), end_(loop.alarm(std::move(done))) {
    end_->after(kPatience);
    admin_.command(
        log::RemoveNode{.address = std::move(own), .force = true}, [](View /*progress*/) {},
        [this](const Status& /*outcome*/) {
          if (end_->pending()) end_->this_turn();
        });
  }

 private:
  static constexpr Duration kPatience = 5s;

  log::Admin admin_;
  std::unique_ptr<io::Alarm> end_;
};

}  // namespace lockstep::node
