// Applies the first operation of the queue: runs it, at one go or in slices, charges it, and passes on what it did.
#pragma once

#include "node/machine/admission/admission.h"
#include "node/machine/apply/counters.h"
#include "node/machine/apply/crash_suspects.h"
#include "node/machine/apply/listener.h"
#include "node/machine/apply/replay.h"
#include "node/machine/apply/trail.h"
#include "node/machine/request_parts.h"
#include "node/machine/run/sliced.h"

namespace lockstep::machine {

class Executor {
 public:
  struct Parts {
    OperationQueue& queue;
    CrashSuspects& suspects;
    Replay& replay;
    Admission& admission;
    ApplyListener& listener;
    ApplyCounters& counters;
    Callback<size_t(View key)> followers;  // see keyspace::Context
  };
  static constexpr uint64_t kUnitsOfLongWork = 4096;  // more than any slice, so the clock need not be read to end it

  enum class Progress : uint8_t {
    kDone,
    kDoneAfterLongWork,
    kWaits,          // for records that had been asked for already
    kStalls,         // for records that it has only just missed
    kPauses,         // until the loop has had a turn
    kShortOfMemory,  // until the store has written more
    kOutgrown,       // this node is too small for it, and must stop for good
  };
  static bool is_done(Progress progress) { return progress <= Progress::kDoneAfterLongWork; }

  Executor(const DryRun::Ground& ground, Parts parts);
  ~Executor() { lane_.give_up(); }

  // An operation takes these calls in order, and repeats the first two until it is done.
  bool is_ready(QueuedOperation& first);     // whether the disk has delivered what it has asked for so far
  Progress advance(QueuedOperation& first);  // once it is done, the state has its version
  // Returns the size of its reply, if it is this node's own.
  std::optional<size_t> finish(QueuedOperation& first);

  // These are for the PlainExecutor too.
  bool is_at_ease() const {  // it has nothing to do before the first operation, nor anything to record of it
    return !current_.has_begun && !members_have_changed_ && effects_ == nullptr && !local_clock_expires_;
  }
  void announce(QueuedOperation& own);  // to this node's clients and its admission, once, just before it is applied
  // Long operations come in runs, as in a bulk load, and beginning each of them twice would double its cost.
  bool is_like_last_long(const QueuedOperation& first) const {
    return first.bytes.size() < 2 * last_long_bytes_ && 2 * first.bytes.size() > last_long_bytes_ &&
           first.kind == last_long_kind_;
  }
  void count_changed_bytes(uint64_t bytes) { changed_in_entry_ += bytes; }

  void on_members_changed() { members_have_changed_ = true; }
  void begin_entry();
  bool has_begun() const { return current_.has_begun; }
  Trail& trail() { return trail_; }
  bool suspended() const { return lane_.running(); }  // between two slices of a long operation
  // Of the heavy write that is under way, if it will ask Listener::may_commit.
  std::optional<Instant> heavy_write_began_at() const {
    return current_.asks_to_commit ? current_.held_up_since : std::nullopt;
  }
  uint64_t units_so_far() const { return suspended() && ran_in_ != nullptr ? ran_in_->units() : 0; }
  bool full() const { return !state_.catalog.capacity.holds(cache_.total()); }
  // Whether the latest entry has changed as much as the disk can hold twice.
  bool has_changed_data();  // once after each operation that has run
  bool needs_checkpoint() const { return state_.catalog.capacity.needs_checkpoint(cache_.total(), changed_in_entry_); }

  void set_slice_deadline(Instant deadline) { slice_deadline_ = deadline; }
  void set_memory(uint64_t bytes) { memory_bytes_ = bytes; }
  void record_into(keyspace::Effects& effects) { effects_ = &effects; }

 private:
  // What is known of the first operation from one attempt to the next.
  struct Current {
    bool has_begun = false;
    bool is_long = false;
    bool is_delivered = false;
    uint8_t sweep_pass = 0;
    Observer* observer = nullptr;  // who is to hear of it, which depends on the version before it
    Duration heavy_time{0};        // that it has taken so far, if it is heavy
    bool asks_to_commit = false;
    std::optional<Instant> held_up_since;  // once it has proved not to be quick
  };

  void begin(QueuedOperation& first);
  bool was_prepared_in_vain(QueuedOperation& first);
  void note_held_up();
  std::optional<Progress> apply_part(QueuedOperation& first);  // gives none once the operation can be taken up
  const Operation* take_up(QueuedOperation& first);

  Progress run(QueuedOperation& first, const Operation& operation);
  Progress run_a_slice(QueuedOperation& first, const Operation& operation, bool suspends_at_misses);
  Runner::End run_with(Runner& runner, QueuedOperation& first, const Operation& operation);
  Progress progress_after(Runner::End end, const QueuedOperation& first) const;

  void conclude(QueuedOperation& first, const Operation& operation, bool is_void, bool has_run);
  bool settle(QueuedOperation& first, const Operation& operation);
  void follow_watches(const QueuedOperation& first, const Request& request);
  void hear(feed::Incarnation origin, View detail);
  void deliver_events(const QueuedOperation& first, const Request& request);

  io::Env& env_;
  cache::Cache& cache_;
  Runner& runner_;
  Checkpoint& state_;
  OperationQueue& queue_;
  CrashSuspects& suspects_;
  Replay& replay_;
  Admission& admission_;
  ApplyListener& listener_;
  ApplyCounters& counters_;
  Callback<size_t(View key)> followers_;
  const bool local_clock_expires_;  // a planted bug
  uint64_t memory_bytes_ = UINT64_MAX;
  keyspace::Effects* effects_ = nullptr;

  bool full_at_entry_ = false;     // which is what counts under behaviour 1
  uint64_t changed_in_entry_ = 0;  // bytes
  keyspace::Space last_space_ = 0;

  Current current_;
  bool members_have_changed_ = true;  // since the last operation, which a checkpoint does not tell
  PartJoiner joiner_;
  // The results of its latest run.
  Bytes reply_;
  Outcome outcome_;
  keyspace::Events events_;
  const cache::Txn* ran_in_ = nullptr;

  Instant slice_deadline_;
  size_t last_long_bytes_ = 0;  // of the last operation that was run in slices; 0 if that proved short
  uint16_t last_long_kind_ = 0;
  std::optional<cache::RetainedSnapshot> snapshot_;
  Runner::End sliced_end_ = Runner::End::kDone;
  Lane lane_{env_, cache_};
  Trail trail_;
};

}  // namespace lockstep::machine
