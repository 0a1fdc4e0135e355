// Reads that are too long to be answered at once: each pins the state, and runs on it beside apply and the other reads.
//
// One that writes have overtaken, or whose reply leaves at its client's pace, runs on a frozen copy instead. All that
// wait for a checkpoint together share one.
//
// They run in slices, and since each may take as much memory as the work limit allows, only a few have a *turn* at
// once. A long reply of a lone command is handed over in parts as it is made; such a read has no limit on its size. It
// holds little, so it gives up its turn after each slice and whenever it waits for the disk or its client.
#pragma once

#include <boost/intrusive/list.hpp>

#include "node/machine/backend.h"
#include "node/machine/frozen_copy.h"
#include "node/machine/sliced.h"

namespace lockstep::machine {

class PinnedReads {
 public:
  // `freeze` starts a checkpoint, after which `on_frozen` is to be called.
  PinnedReads(io::Env& env, cache::Cache& cache, Checkpoint& state, keyspace::KeyCounts& counts, Task freeze);
  ~PinnedReads();

  // Pins the state as it is, or as it will soon be, and puts a hold into the waiter. `how` has the clocks and the seed.
  void begin(const Request& request, const Runner::Run& how, Backend::Waiter& waiter);

  enum class Progress : uint8_t {
    kWaiting,
    kPart,  // of the reply has been written
    kDone,
    kNeedsTime,  // as a runner's ends
    kNeedsSweep,
    kLost,    // its version is gone
    kBroken,  // it has failed after a part
  };
  // The outcome's views last as long as the waiter's hold.
  static Progress collect(resp::Reply& reply, Backend::Waiter& waiter, Outcome& outcome);

  void on_frozen(const std::shared_ptr<FrozenCopy>& copy);
  bool holds_checkpoints() const { return frozen_copies() > 0; }
  void give_up_checkpoints();
  uint64_t frozen_steps() const { return frozen_steps_; }  // counts the headway of the reads that hold them
  // For a copy that is to be closed: how long to wait before asking again, for the sake of replies that have begun to
  // leave. From the first call they get a time that grows with the data, as that of a catch-up does.
  std::optional<Duration> wait_for_replies();

  uint64_t begun() const { return begun_; }

 private:
  using Hook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  class Read;
  struct Place : Hook {
    Read* read = nullptr;
  };
  using Places = boost::intrusive::list<Place, boost::intrusive::constant_time_size<false>>;

  void schedule(Read& read);
  void run_some();
  size_t frozen_copies() const;
  bool frozen_copies_are_taken() const;
  void freeze_if_wanted();
  bool lanes_are_taken() const;
  bool take_turn(Read& read);
  void end_turn(Read& read);
  std::unique_ptr<Lane> take_lane(FrozenCopy* frozen);
  void give_back(std::unique_ptr<Lane> lane, const FrozenCopy* frozen);

  io::Env& env_;
  cache::Cache& cache_;
  Checkpoint& state_;
  keyspace::KeyCounts& counts_;
  Task freeze_;
  Places all_;
  Places ready_;
  Places awaiting_turn_;
  Places awaiting_memory_;
  Places wanting_checkpoint_;
  Places awaiting_checkpoint_;  // the one under way
  bool freezing_ = false;
  std::vector<std::weak_ptr<FrozenCopy>> frozen_;
  uint64_t frozen_steps_ = 0;
  std::optional<Instant> closing_since_;
  Instant part_left_at_;
  size_t turns_ = 0;
  size_t lanes_in_use_ = 0;
  std::vector<std::unique_ptr<Lane>> idle_lanes_;
  Instant rested_at_;
  uint64_t begun_ = 0;
  std::unique_ptr<io::Alarm> runner_;
  std::unique_ptr<io::Alarm> memory_poll_;
};

}  // namespace lockstep::machine
