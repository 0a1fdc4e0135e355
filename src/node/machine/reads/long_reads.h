// Reads that are too long to be answered at once: each runs on a snapshot, beside apply and the other reads.
//
// One that writes have overtaken, or whose reply leaves at its client's pace, runs on a frozen copy instead. All that
// wait for a checkpoint together share one.
//
// They run in slices, and since each may take as much memory as the work limit allows, only a few have a *read slot* at
// once. A long reply of a lone command is handed over in parts as it is made; such a read has no limit on its size. It
// holds little, so it gives up its slot after each slice and whenever it waits for the disk or its client.
//
// A node has one of these for all its copies in turn, so a reply that has begun to leave outlasts the copy that it is
// of.
#pragma once

#include <boost/intrusive/list.hpp>

#include "node/machine/backend.h"
#include "node/machine/reads/frozen_copy.h"
#include "node/machine/run/sliced.h"

namespace lockstep::machine {

class LongReads {
 public:
  explicit LongReads(io::Env& env);
  ~LongReads() { end(); }
  void end();  // of every read. It waits for the disk

  // The copy that new reads are of.
  struct Source {
    cache::Cache& cache;
    Checkpoint& state;
    keyspace::KeyCounts& counts;
    Task freeze;  // starts a checkpoint, after which `on_frozen` is to be called
    Callback<void(const Status&)> on_damage;
    Callback<void(size_t)> on_growth;
  };
  void attach(Source source);
  void detach();  // ends every read but those whose replies have begun to leave

  // Whether a read that has got so far is long for what it reads, and not only for how often it has waited. It then
  // has no deadline.
  static bool is_huge(const Request& request, const cache::Txn& txn, uint64_t reply_bytes = 0);

  // Takes a snapshot now or soon, unless the waiter has one, and puts a hold there. `how` has the clocks and the seed.
  void begin(const Request& request, const Runner::Run& how, Backend::Waiter& waiter);
  void on_revoked();  // of some snapshot that a waiter may have brought

  enum class Progress : uint8_t {
    kWaiting,
    kPart,  // of the reply has been written
    kDone,
    kNeedsTime,  // as a runner's ends
    kNeedsSweep,
    kLost,    // its snapshot has been revoked
    kBroken,  // it has failed after a part
  };
  // The outcome's views last as long as the waiter's hold.
  static Progress collect(resp::Reply& reply, Backend::Waiter& waiter, Outcome& outcome);
  // For a reply that has begun to leave, which needs no source.
  static Backend::Read collect_rest(resp::Reply& reply, Backend::Waiter& waiter, Outcome& outcome);

  void on_frozen(std::shared_ptr<const store::Snapshot> snapshot, bool (*allocated_much)());
  bool holds_checkpoints() const { return frozen_copies() > 0; }
  void give_up_checkpoints();
  // Whether a node that does not serve should rather wait for the disk space of replies from an earlier copy. While
  // they move they get a time that grows with the data, as that of a catch-up does.
  bool are_worth_waiting_for() const;
  uint64_t frozen_steps() const { return frozen_steps_; }  // counts the headway of the reads that hold them

  uint64_t begun() const { return begun_; }

 private:
  using Hook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  class Read;
  struct Place : Hook {
    Read* read = nullptr;
  };
  using Places = boost::intrusive::list<Place, boost::intrusive::constant_time_size<false>>;

  void abandon_if(Visitor<bool(const Read&)> is_lost);
  size_t budget_bytes() const { return source_ ? source_->cache.budget_bytes() : 0; }
  void schedule(Read& read);
  void run_some();
  size_t frozen_copies() const;
  bool frozen_copies_are_taken() const;
  void freeze_if_wanted();
  bool lanes_are_taken() const;
  bool take_read_slot(Read& read);
  void free_read_slot(Read& read);
  std::unique_ptr<Lane> take_lane(FrozenCopy* frozen);
  void give_back(std::unique_ptr<Lane> lane, const FrozenCopy* frozen);

  io::Env& env_;
  std::optional<Source> source_;
  uint64_t sources_gone_ = 0;
  FrozenCopy::Workers workers_;
  Places all_;
  Places ready_;
  Places awaiting_read_slot_;
  Places awaiting_memory_;
  Places wanting_checkpoint_;
  Places awaiting_checkpoint_;  // the one under way
  bool freezing_ = false;
  std::vector<std::weak_ptr<FrozenCopy>> frozen_;
  uint64_t frozen_steps_ = 0;
  Instant moved_at_;  // a part has left, or a source has gone
  Instant patient_until_;
  size_t read_slots_taken_ = 0;
  size_t lanes_in_use_ = 0;
  std::vector<std::unique_ptr<Lane>> idle_lanes_;
  Instant rested_at_;
  uint64_t begun_ = 0;
  std::unique_ptr<io::Alarm> runner_;
  std::unique_ptr<io::Alarm> memory_poll_;
  std::unique_ptr<io::Alarm> damage_;  // to the checkpoint of a source that is gone
};

}  // namespace lockstep::machine
