// Plans merges and runs them a step at a time, no faster than the writes make necessary, since every byte
// that they move competes with reads. For the loop only.
//
// A long merge of old runs does not hold up short ones above it. Each write puts the merges in debt by a multiple of
// its own size, and the debt sets their pace. Long ones get what the short ones leave of that, so the disk has about
// the same work in every second. Only if that has not been enough does a write wait, and then just for the share of the
// one before it, so that writes slow down evenly and never stop for long.
//
// The newest of the checkpoint's runs, the *recent* ones, are merged only with each other while there is room for that.
// So a peer that has been away for a short while can be given its changes without a read of the large runs.
#pragma once

#include "node/storage/store/merge_policy.h"
#include "node/storage/store/run_stack.h"
#include "node/storage/store/sizing.h"
#include "node/storage/store/table_jobs.h"

namespace lockstep::store {

class Merger {
 public:
  // Four merges at once are possible, but two are usual.
  static constexpr size_t kMemoryBytes = 8 * kMiB;

  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_checkpointed_runs_changed() = 0;
    virtual void on_progress() = 0;  // `admits` may have changed, or tables become unused
    virtual void on_merge_failure(const Status& cause) = 0;
  };

  Merger(io::Env& env, const Options& options, RunStack& stack, TableFactory& factory, Owner& owner);

  // Whether a write may start now. After a no, merges run flat out until the yes.
  bool admits(uint64_t write_bytes);
  void on_write(uint64_t stored_bytes, uint64_t index_bytes);
  void on_write_ended();  // of each that was admitted
  void on_second();
  void on_snapshot(std::weak_ptr<const Snapshot> snapshot);
  void resume();  // disk space has come back
  // Merges the runs that there are now, none of them spilled, as soon as those that are being merged are free.
  void merge_all(Callback<void(RunSpan inputs)> on_begun);

  uint64_t live_bytes() const { return live_bytes_; }  // of the last checkpoint, as last estimated
  uint64_t table_bytes() const;
  uint64_t spare_bytes_max() const;
  uint64_t spilled_bytes_max() const;  // past which a checkpoint is due
  uint64_t disk_bytes() const { return stack_.disk_bytes() + factory_.spares.bytes(); }
  bool short_of_disk() const { return disk_bytes() + waiting_write_bytes_.value_or(0) > usual_bytes_max(options_); }
  bool short_of_memory() const;
  bool is_idle() const { return merges_.empty(); }

 private:
  struct Merge {
    uint64_t output_id = 0;
    size_t input_count = 0;
    bool forgets = false;  // the erasures that hide nothing in this store, though they may at a peer
    uint64_t input_bytes = 0;
    uint64_t output_bytes = 0;      // still to come, as estimated
    uint64_t debt_bytes = 0;        // of its own, so that it ends before the memory is full
    uint64_t overdue_bytes = 0;     // to be read before the next write
    io::Worker* stepper = nullptr;  // while a step is under way
    std::unique_ptr<MergeLeg> leg;
    std::unique_ptr<ReadAhead> ahead;  // between legs
  };

  struct Survey;

  void plan();
  void on_surveyed(const Survey& survey);
  void consider(RunSpan side, std::span<const RunWeight> weights, uint64_t garbage_bytes_max);
  void merge_reserved(const Survey& survey);
  size_t recent_count() const;
  void add_merge(uint64_t output_id, std::span<const RunWeight> inputs);
  size_t width() const { return always_wide_ ? kWidthMax : width_for(live_bytes_, options_.memory_bytes); }
  uint64_t newer_index_bytes_max() const;
  uint64_t garbage_room() const;
  uint64_t garbage_goal() const;   // while writes go on
  uint64_t garbage_limit() const;  // past which a merge is due now
  uint64_t leaving_bytes() const { return stack_.leaving_bytes() + factory_.spares.bytes(); }
  bool waits_for_snapshot(const Merge& merge) const;
  double pressure() const;  // of garbage and runs, from 0 to 1
  bool behind() const { return pressure() >= 1 || short_of_memory(); }
  bool hurries() const { return behind() || waiting_write_bytes_; }
  double lateness() const { return hurries() ? 1 : pressure(); }
  bool has_room_to_spare() const { return garbage_room() > 2 * live_bytes_ && !short_of_disk(); }
  bool spreads_merges() const;
  bool waits_for_write() const;
  uint64_t debt_for(uint64_t written_bytes) const;
  uint64_t overdue_for(uint64_t written_bytes) const;
  uint64_t debt_bytes() const;
  bool any_overdue() const;

  Merge* most_urgent() const;
  void step();
  void begin_step(Merge& merge, io::Worker& worker);
  void on_step(Merge& merge, const Status& status, uint64_t bytes_read, Instant started);
  void end_leg(Merge& merge);
  Duration time_for(uint64_t bytes) const;
  bool is_merging(const Run& run) const;

  io::Env& env_;
  const Options& options_;
  RunStack& stack_;
  TableFactory& factory_;
  Owner& owner_;

  const Instant opened_at_ = env_.loop.now();
  uint64_t live_bytes_ = 0;
  uint64_t garbage_bytes_ = 0;
  uint64_t erasure_bytes_ = 0;
  uint64_t recent_write_bytes_ = 0;  // of about the last ten seconds
  std::optional<uint64_t> waiting_write_bytes_;
  uint64_t debt_bytes_ = 0;  // of all merges together
  bool writing_ = false;
  bool planning_ = false;
  bool plan_is_stale_ = false;
  size_t steps_ = 0;  // under way
  const bool always_wide_;
  bool failed_ = false;

  // Each with the number of the first table that was made after it.
  std::vector<std::pair<std::weak_ptr<const Snapshot>, uint64_t>> snapshots_;
  std::vector<std::unique_ptr<Merge>> merges_;  // oldest first
  std::optional<uint64_t> reserved_id_;         // this run and all older ones wait for `merge_all`
  Callback<void(RunSpan)> on_reserved_begun_;
  Duration patience_;
  std::unique_ptr<io::Alarm> patience_alarm_;
  std::unique_ptr<io::Alarm> next_step_;
  std::array<std::unique_ptr<io::Worker>, kWidthMax> workers_;
};

}  // namespace lockstep::store
