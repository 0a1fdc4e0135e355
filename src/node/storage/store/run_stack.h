// The runs as they are now, and every table in use. For the loop only, unless it says otherwise.
//
// Spilled runs lie on top of those of the last checkpoint, and no merge takes some of each. So the checkpoint's runs
// can be saved after any step of a merge, and the space that it freed comes back at once.
#pragma once

#include <map>
#include <mutex>
#include <utility>

#include "node/storage/store/run.h"

namespace lockstep::store {

class RunStack {
 public:
  RunStack(Runs runs, History history, const Tables& lent, size_t joined_tables_max);  // `lent` are in no run
  RunStack(const RunStack&) = delete;
  RunStack& operator=(const RunStack&) = delete;

  const std::shared_ptr<const Runs>& runs() const { return runs_; }
  const std::shared_ptr<const Runs>& runs_with(Space space) const;  // none, once a spill has dropped it
  std::shared_ptr<const Runs> runs_from_any_thread() const;
  RunSpan spilled() const { return RunSpan(*runs_).first(spilled_count_); }
  RunSpan checkpointed() const { return RunSpan(*runs_).subspan(spilled_count_); }
  uint64_t spilled_bytes() const;
  bool has_spilled_drops() const { return !spilled_drops_.empty(); }
  size_t index_of(uint64_t run_id) const;

  // Tables that begin where the newest run ends become part of it, so a load in key order needs no merges until it has
  // made very many.
  void spill(Tables tables, std::span<const Space> dropped);
  void checkpoint(Mark mark);  // of all that was spilled

  const History& history() const { return history_; }  // of the checkpoint's runs
  void forget_before(Mark mark) { history_.horizon.raise_to(mark); }
  void forget_erasures_of(uint64_t run_id);  // a merge has left some out

  // A merge's output is an empty run at first, just above its inputs. It grows by a table at a time, while the floor
  // of the inputs rises to where it ends. So the stack is whole at every step, and inputs leave the disk early.
  uint64_t begin_merge(uint64_t newest_input_id);  // returns the output's id
  // Takes the run at this index as the output of a merge that a restart broke off. Returns how many inputs that has.
  size_t resume_merge(size_t index);
  // With no `floor` the merge is complete. `table` may be null.
  void advance_merge(uint64_t output_id, size_t input_count, std::shared_ptr<Table> table, std::optional<Point> floor);

  Tables take_unused();                                     // those that nothing refers to any more
  Tables take_all() { return std::exchange(tables_, {}); }  // before its end
  size_t table_count() const { return tables_.size(); }
  uint64_t disk_bytes() const { return disk_bytes_; }
  uint64_t leaving_bytes() const;  // on disk but in no run: held by a snapshot or the manifest
  uint64_t memory_bytes() const { return memory_bytes_; }
  uint64_t leaving_memory_bytes() const;

 private:
  bool join_newest(Runs& runs) const;
  void adopt(const Tables& tables);
  void replace(Runs runs);

  mutable std::mutex mutex_;  // held to change `runs_`, and by other threads to copy it
  std::shared_ptr<const Runs> runs_;
  std::shared_ptr<const Runs> no_runs_ = std::make_shared<const Runs>();
  History history_;
  bool spills_lack_erasures_ = false;
  size_t spilled_count_ = 0;
  std::vector<Space> spilled_drops_;
  // By the output's id: spaces dropped since the merge began, whose records its next table may still bring along.
  std::map<uint64_t, std::vector<Space>> merge_drops_;
  uint64_t next_run_id_;
  const size_t joined_tables_max_;

  Tables tables_;
  uint64_t disk_bytes_ = 0;
  uint64_t memory_bytes_ = 0;
};

}  // namespace lockstep::store
