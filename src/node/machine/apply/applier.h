// Applies entries in log order, and shares the loop's time between that and the node's clients. It never waits for the
// disk with the loop held.
//
//   entries ─▶ OperationQueue ─▶ Preparer (decodes, looks up, reads ahead) ─▶ PlainExecutor, or else Executor
#pragma once

#include "node/machine/apply/plain_executor.h"
#include "node/machine/instruments/sample_gaps.h"

namespace lockstep::machine {

class Applier {
 public:
  using Listener = ApplyListener;
  using Counters = ApplyCounters;

  // The state is kept current: whole at each boundary between entries, except for its `sizes` and `fingerprint`.
  Applier(const DryRun::Ground& ground, Admission& admission, Listener& listener);

  void receive(feed::Entry entry, Outbox* outbox);
  void resume() { pump_->this_turn(); }  // after the cache has become less congested
  // After much has come into the cache: what was asked for ahead may no longer be needed.
  void prepare_afresh() { preparer_.start_afresh(); }
  void skip(std::set<OperationId> ids) { suspects_.skip(std::move(ids)); }
  // Tells `watch` whenever that operation starts or stops running. Neither it nor any behind it is run dry.
  void watch_suspect(OperationId id, Callback<void(bool running)> watch) {
    suspects_.watch_suspect(id, std::move(watch));
  }
  // A node that is smaller than all the members applies what was logged under their limits. It stops for good at an
  // operation that it has no room for.
  void set_memory(uint64_t bytes) { executor_.set_memory(bytes); }
  bool outgrown() const { return outgrown_; }
  void record_into(keyspace::Effects& effects) { executor_.record_into(effects); }
  void follow(FirstRun* first_run) { replay_.follow(first_run); }  // null: every fate is decided here

  Position shown() const { return in_entry_ ? state_.position + 1 : state_.position; }
  bool between_entries() const { return !in_entry_; }
  bool suspended() const { return executor_.suspended(); }
  std::optional<Instant> heavy_write_began_at() const { return executor_.heavy_write_began_at(); }
  uint64_t units_so_far() const { return executor_.units_so_far(); }  // of the suspended operation
  bool waits_in_sweep_of_another() const;                             // node, for the disk
  std::optional<UnixMs> next_time() const {
    return queue_.entry_count() == 0 ? std::nullopt : std::optional(queue_.first_entry().time);
  }
  std::optional<Bytes> take_trail() { return executor_.trail().take(); }
  Voucher voucher() const { return queue_.voucher(); }
  Vouchers vouchers(feed::Incarnation self) const { return queue_.vouchers(self); }
  size_t backlog_operations() const { return queue_.size(); }
  size_t backlog_bytes() const { return queue_.memory_bytes() + preparer_.memory_bytes(); }
  uint64_t capacity_bytes() const { return state_.catalog.capacity.limit_bytes(cache_.total()); }
  bool full() const { return executor_.full(); }
  bool needs_checkpoint() const { return executor_.needs_checkpoint(); }
  const Counters& counters() const { return counters_; }

  // What is being applied, for a report of a crash. Position 0: nothing is.
  static OperationId running() { return CrashSuspects::running(); }

 private:
  void pump_soon();
  void pump();
  bool apply_until(Instant deadline, bool is_behind);  // returns whether it should go on in the loop's next turn
  bool may_go_on();
  bool prepare_while_waiting(Instant deadline);  // likewise
  void begin_entry();
  void end_entry();
  Executor::Parts parts_of_executors();
  Executor::Progress apply_next(int& steps);  // one operation or a few, which it adds
  Executor::Progress apply_first();
  void note_wait_over();
  void note_reply(size_t bytes);
  Observer::Backlog reply_backlog() const;

  io::Env& env_;
  cache::Cache& cache_;
  Checkpoint& state_;
  Admission& admission_;
  Listener& listener_;
  std::unique_ptr<io::Alarm> pump_;

  Counters counters_;
  CrashSuspects suspects_;
  Replay replay_{state_};
  OperationQueue queue_;
  Preparer preparer_;
  Executor executor_;
  PlainExecutor plain_executor_;

  SampleGaps sample_gaps_;
  keyspace::Version next_sampled_ = state_.version + 1;
  bool in_entry_ = false;
  bool outgrown_ = false;
  Instant rested_at_;
  bool replies_pile_up_ = false;          // as of the last large one
  std::optional<Instant> waiting_since_;  // for the disk, by the first operation
  keyspace::Version late_until_ = 0;      // the last operation that was queued behind a long wait
  int late_replies_ = 0;                  // in this slice
};

}  // namespace lockstep::machine
