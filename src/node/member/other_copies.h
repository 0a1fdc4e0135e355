// Asks the log which of the other nodes have whole copies, so that this one knows whether it may give up its own.
#pragma once

#include "log/replica/admin.h"

namespace lockstep::node {

class OtherCopies {
 public:
  struct Count {  // of the other nodes that serve
    Position checkpointed_by_any = 0;
    Position checkpointed_by_most = 0;
    // A majority of all nodes, or the other one of two, has a checkpoint from which the log goes on.
    bool are_enough = false;
  };

  OtherCopies(io::Loop& loop, wire::Endpoint& endpoint, View own_address)
      : loop_(loop), endpoint_(endpoint), own_address_(own_address) {}

  // Does nothing if it has just asked. `done` is called only if the log has a leader.
  void count(const std::vector<Bytes>& replicas, Callback<void(Count)> done);

 private:
  io::Loop& loop_;
  wire::Endpoint& endpoint_;
  const Bytes own_address_;
  Instant asks_again_at_;
  std::optional<log::Admin> admin_;
};

}  // namespace lockstep::node
