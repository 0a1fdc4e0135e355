// LOCKSTEP DIGEST: a checkpoint at the position asked for, read through in the background.
#pragma once

#include <map>

#include "node/machine/machine.h"

namespace lockstep::node {

class Digests {
 public:
  using Done = Callback<void(Result<machine::Backend::Digest>)>;

  Digests(machine::Machine& machine, std::unique_ptr<io::Worker> worker, Callback<void(const Status&)> on_damage);
  ~Digests();  // those unanswered get an error

  void request(std::optional<Position> at, Done done);
  void on_entry_applied();

 private:
  void start(Position position);

  machine::Machine& machine_;
  Callback<void(const Status&)> on_damage_;
  std::map<Position, std::vector<Done>> waiters_;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace lockstep::node
