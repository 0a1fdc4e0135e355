// In some trials, an operator who stores a secret, deletes it and runs a purge, again and again and whatever else is
// going on. Some purges are killed. After one that succeeds, it searches the members' disks.
#pragma once

#include "log/replica/purge.h"
#include "sim/cluster/connection.h"

namespace lockstep::sim {

class Eraser {
 public:
  Eraser(Cluster& cluster, Verdict& verdict, uint64_t seed);

  void set_running(bool running);
  bool at_rest() const { return stage_ == Stage::kResting; }  // which takes a purge that succeeds

 private:
  enum class Stage : uint8_t { kResting, kStoring, kDeleting, kPurging };

  void step();
  void send(const Words& words, Stage next);
  void purge();
  void search(const log::Purge::Success& success);

  Cluster& cluster_;
  Verdict& verdict_;
  Rng rng_;
  const bool is_on_ = rng_.chance(0.3);
  bool running_ = false;
  Stage stage_ = Stage::kResting;
  Bytes key_;
  Bytes secret_;
  std::optional<Connection> connection_;
  std::unique_ptr<wire::Endpoint> endpoint_;
  std::optional<log::Purge> purge_;
  bool has_ended_ = false;
  std::map<const Member*, uint64_t> disks_lost_;  // when it began
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::sim
