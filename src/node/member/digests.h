// LOCKSTEP DIGEST: a checkpoint at the position asked for, read through in the background.
#pragma once

#include <atomic>
#include <map>

#include "node/machine/machine.h"

namespace lockstep::node {

class Digests {
 public:
  using Done = Callback<void(Result<machine::Backend::Digest>)>;

  Digests(machine::Machine& machine, std::unique_ptr<io::Worker> worker, Callback<void(const Status&)> on_damage);
  ~Digests() { close(); }
  void close();  // those unanswered get an error

  void request(std::optional<Position> at, std::weak_ptr<void> asker, Done done);
  void drop_unwanted();  // those whose askers have all gone
  void on_entry_applied();
  void give_way(const store::Usage& usage, uint64_t disk_bytes);  // to writes that need what their snapshots hold

 private:
  void start(Position position);

  machine::Machine& machine_;
  Callback<void(const Status&)> on_damage_;
  struct Wanted {
    std::vector<std::pair<std::weak_ptr<void>, Done>> waiters;
    std::shared_ptr<std::atomic<bool>> abandoned;  // once it has its snapshot
    uint64_t room_bytes = 0;                       // on the disk, then
  };
  static void fail(Wanted wanted, const Status& cause);

  std::map<Position, Wanted> wanted_;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace lockstep::node
