// Reads that are too long to be answered at once: each pins the state, and runs on it beside apply and the other reads.
//
// They run in slices, and since each may take
// as much memory as the work limit allows, only a few have a *turn* at once. A long reply of a lone command is handed
// over in parts as it is made; such a read has no limit on its size. It holds little, so it gives up its turn after
// each slice and whenever it waits for the disk or its client.
#pragma once

#include <boost/intrusive/list.hpp>

#include "node/machine/backend.h"
#include "node/machine/sliced.h"

namespace lockstep::machine {

class PinnedReads {
 public:
  PinnedReads(io::Env& env, cache::Cache& cache, Checkpoint& state, keyspace::KeyCounts& counts);
  ~PinnedReads();

  // Pins the state as it is, and puts a hold into the waiter. `how` has the clocks and the seed.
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
  bool lanes_are_taken() const;
  bool take_turn(Read& read);
  void end_turn(Read& read);
  std::unique_ptr<Lane> take_lane();
  void give_back(std::unique_ptr<Lane> lane);

  io::Env& env_;
  cache::Cache& cache_;
  Checkpoint& state_;
  keyspace::KeyCounts& counts_;
  Places all_;
  Places ready_;
  Places awaiting_turn_;
  Places awaiting_memory_;
  size_t turns_ = 0;
  size_t lanes_in_use_ = 0;
  std::vector<std::unique_ptr<Lane>> idle_lanes_;
  Instant rested_at_;
  uint64_t begun_ = 0;
  std::unique_ptr<io::Alarm> runner_;
  std::unique_ptr<io::Alarm> memory_poll_;
};

}  // namespace lockstep::machine
