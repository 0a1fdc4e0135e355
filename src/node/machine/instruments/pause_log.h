// Writes a line to the process's log whenever this node's writes stand still for a second, and says why. It learns that
// from a look at the node ten times a second. A line names commands and users, and never keys or values.
#pragma once

#include <array>
#include <optional>

#include "node/machine/request.h"

namespace lockstep::machine {

class PauseLog {
 public:
  enum class Cause : uint8_t {
    // These are what a node can say of itself.
    kOutOfService,
    kClocks,
    kLogFull,
    kOwnDisk,
    kHeavyWrite,
    kOtherNodes,
    // And these follow from what has not moved between two looks.
    kStoodStill,
    kNoLeader,
    kOperation,
    kBehind,
    kNoCommit,
  };
  struct Look {
    std::optional<Cause> hold;     // why it sends no write to the log
    uint64_t oldest_proposal = 0;  // of its own that have not been applied, if any
    bool has_entries = false;      // to apply
    uint64_t applied = 0;          // these two need only change with each operation, and with each of its own
    uint64_t answered = 0;
  };

  void look(Instant now, const Look& look);
  void on_barrier(Instant now) { barrier_at_ = now; }
  void on_stall(const Request& request, Duration length);  // see Observer

 private:
  struct Pause {
    std::array<Duration, static_cast<size_t>(Cause::kNoCommit) + 1> time_by_cause{};
    Duration length{};
    Duration longest_stall{};
    Bytes staller;
    bool is_announced = false;

    void add(Cause cause, Duration time);
    Bytes explanation() const;
  };

  std::optional<Cause> cause_in(const Look& look, Instant now) const;

  Look last_;
  std::optional<Instant> looked_at_;
  Instant barrier_at_;
  Pause pause_;
};

}  // namespace lockstep::machine
