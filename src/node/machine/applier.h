// Applies entries in log order, and never waits for the disk with the loop held. While it waits, it reads ahead
// for the operations that are queued (scouting.cc).
#pragma once

#include <set>

#include "node/machine/admission.h"
#include "node/machine/checkpoint.h"
#include "node/machine/depths.h"
#include "node/machine/lookahead.h"
#include "node/machine/outbox.h"
#include "node/machine/precedent.h"
#include "node/machine/sliced.h"
#include "node/machine/vouchers.h"

namespace lockstep::machine {

class Applier {
 public:
  // None of these may destroy the applier. Only `on_own` and `on_rest` may run a local read.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual Observer* observer() { return nullptr; }
    virtual bool takes_entry() { return true; }  // if not, it calls `resume` when it does
    virtual void on_changed() {}                 // after an operation, before its events are passed on
    virtual void on_own(uint64_t /*ticket*/, View /*reply*/, const Outcome& /*outcome*/) {}
    virtual void on_signal(Kind /*kind*/, feed::Incarnation /*origin*/, View /*detail*/) {}
    virtual void on_entry_applied() {}
    // After a run of work, outside all of it.
    virtual void on_rest() {}
  };
  struct Counters {
    uint64_t operations = 0;
    uint64_t scouted = 0;
    uint64_t dry_runs = 0;
    uint64_t rehearsals = 0;
    uint64_t stalls = 0;  // times that the next operation met a cold record that had not been asked for
    uint64_t suspensions = 0;
    uint64_t sliced = 0;
    Duration busy{0};
  };

  // `state` is kept current: whole at each boundary between entries, except for its `sizes` and `fingerprint`.
  Applier(io::Env& env, cache::Cache& cache, Runner& runner, Checkpoint& state, Admission& admission,
          Listener& listener);
  ~Applier();

  void receive(feed::Entry entry, Outbox* outbox);
  void resume() { pump_->this_turn(); }  // after the cache has become less congested
  void scout_afresh();  // after much has come into the cache: what was asked for ahead may no longer be needed
  void skip(std::set<OperationId> operation_ids) { skipped_ = std::move(operation_ids); }
  // Tells `watch` whenever that operation starts or stops running. Neither it nor any behind it is run dry.
  void put_on_trial(OperationId operation_id, Callback<void(bool running)> watch);
  // A node that is smaller than all the members applies what was logged under their limits. It stops for good at an
  // operation that it has no room for.
  void set_memory(uint64_t bytes) { memory_bytes_ = bytes; }
  bool outgrown() const { return outgrown_; }
  void record_into(keyspace::Effects& effects) { effects_ = &effects; }
  void follow(Precedent* precedent) { precedent_ = precedent; }  // null: every fate is decided here

  Position shown() const { return begun_ ? state_.position + 1 : state_.position; }
  bool between_entries() const { return !begun_; }
  bool suspended() const { return lane_.running(); }  // between two slices of a long operation
  bool waits_in_sweep_of_another() const;             // node, for the disk
  std::optional<UnixMs> next_time() const {
    return entries_.empty() ? std::nullopt : std::optional(entries_.front().entry.time);
  }
  Voucher voucher() const { return {state_.version, state_.position + entries_.size()}; }
  Vouchers vouchers(feed::Incarnation self) const;
  size_t backlog_bytes() const {
    return entry_bytes_ + operations_.size() * sizeof(Queued) + lookahead_.memory_bytes();
  }
  uint64_t capacity_bytes() const { return state_.catalog.capacity.limit_bytes(cache_.total()); }
  bool full() const { return !state_.catalog.capacity.holds(cache_.total()); }
  // Whether the latest entry has changed as much as the disk can hold twice.
  bool needs_checkpoint() const { return state_.catalog.capacity.needs_checkpoint(cache_.total(), changed_in_entry_); }
  const Counters& counters() const { return counters_; }

  // What is being applied, for a report of a crash. Position 0: nothing is.
  static OperationId running();

 private:
  static constexpr int kOperationsPerClockReading = 8;
  static constexpr uint64_t kScoutedAheadMax = 4096;

  struct Queued {
    View bytes;
    feed::Incarnation origin = 0;
    Outbox::Submission* own = nullptr;
    OperationId operation_id;
    UnixMs time = 0;
    uint64_t seed = 0;
    Lookahead::Keys keys;
    std::unique_ptr<cache::Hold> hold;
    std::optional<uint16_t> kind;  // known once it has been scouted, or has stalled
    bool is_first = false;
    bool is_long = false;
    bool is_delivered = false;  // it is this node's own, and its reply is ready
    uint8_t futile_runs = 0;    // dry ones in a row, that waited only for what others had asked for
    uint8_t sweep_pass = 0;
    uint16_t lookups = 0;  // of records; known once it has been run dry, or has stalled
  };
  struct QueuedEntry {
    feed::Entry entry;
    keyspace::Version last_version = 0;
  };

  void pump();
  void begin_entry();
  void end_entry();
  bool apply(Queued& queued);
  void fetch_queue() const;
  bool step(Queued& queued);
  bool is_ready(Queued& queued);
  void set_running(OperationId operation_id);
  bool take_up(const Queued& queued);
  void recall_fate(const Queued& queued);
  bool is_current_sweep() const;
  Observer::Backlog reply_backlog() const;
  bool is_like_last_long(const Queued& queued) const;
  Precedent::Attempt attempt_of(const Queued& queued) const;
  bool is_void(const Queued& queued) const;
  bool run_in_turn(Queued& queued);
  bool settle(Queued& queued);
  void follow_watches(const Queued& queued);
  void hear(feed::Incarnation origin, View detail);
  Runner::End execute(Runner& runner, Queued& queued, keyspace::Version version, Runner::Purpose purpose);
  std::optional<Runner::End> execute_a_slice(Queued& queued, bool suspends);
  Runner::Run how_to_run(const Queued& queued, keyspace::Version version, Runner::Purpose purpose) const;
  void begin_next_pass(Queued& sweep);
  void deliver_events(const Queued& queued);
  void deliver(Queued& queued);
  void answer(Outbox::Submission& own);
  bool decode(const Queued& queued);
  cache::Hold& hold_of(Queued& queued, keyspace::Version version);

  // In scouting.cc.
  bool may_run_dry(const Queued& queued) const;
  bool was_scouted_in_vain(const Queued& queued);
  bool scout_ahead(Instant deadline);
  void look_over(Queued& queued);
  void scout(keyspace::Version version);
  void scout_near_again();
  void note_stall();
  void rehearse();

  io::Env& env_;
  cache::Cache& cache_;
  Runner& runner_;
  Checkpoint& state_;
  Admission& admission_;
  Listener& listener_;
  const bool repeats_count_;  // planted bugs
  const bool local_clock_expires_;

  feed::Roster received_roster_;  // as of the last entry received
  std::deque<QueuedEntry> entries_;
  std::deque<Queued> operations_;  // the first has version `state_.version + 1`
  Lookahead lookahead_{cache_, state_.catalog};
  Callback<size_t(View)> followers_ = [this](View key) {
    return lookahead_.count_behind(operations_.front().keys, key);
  };
  size_t entry_bytes_ = 0;
  std::set<OperationId> skipped_;
  std::optional<Instant> held_up_since_;  // by the first operation, once it has proved not to be quick
  OperationId on_trial_{UINT64_MAX};
  Callback<void(bool running)> watch_trial_;
  keyspace::Effects* effects_ = nullptr;
  Precedent* precedent_ = nullptr;

  bool begun_ = false;             // the first entry
  bool full_ = false;              // as it began, which is what counts under behaviour 1
  uint64_t changed_in_entry_ = 0;  // bytes
  keyspace::Version scouted_ = 0;
  std::deque<keyspace::Version> to_scout_again_;

  keyspace::Version delayed_ = 0;  // the last operation that was queued at the latest stall
  bool rehearsal_due_ = false;

  Instant rested_at_;
  Duration heavy_time_{0};                // that the next operation has taken so far, if it is heavy
  bool replies_pile_up_ = false;          // as of the last large one
  bool ran_long_ = false;                 // the operation just applied
  std::optional<Instant> waiting_since_;  // for the disk, by the first operation
  keyspace::Version late_until_ = 0;      // the last operation that was queued behind a long wait
  int late_replies_ = 0;                  // in this slice
  Depths depths_;
  std::optional<Instant> stalled_at_;
  Duration stall_{0};  // a moving mean

  Operation operation_;
  Bytes reply_;
  Outcome outcome_;
  keyspace::Events events_;
  Precedent::Fate fate_ = Precedent::Fate::kOpen;  // of the first operation
  Rerun rerun_;                                    // if that is kRan
  const cache::Txn* ran_in_ = nullptr;             // the operation just applied
  Instant deadline_;                               // of this slice
  size_t last_long_bytes_ = 0;  // of the last operation that was run in slices; 0 if that proved short
  uint16_t last_long_kind_ = 0;
  std::optional<cache::RetainedSnapshot> snapshot_;
  Runner::End sliced_end_ = Runner::End::kDone;
  Lane lane_{env_, cache_};

  std::unique_ptr<io::Alarm> pump_;
  Counters counters_;
  uint64_t memory_bytes_ = UINT64_MAX;
  bool outgrown_ = false;
};

}  // namespace lockstep::machine
