// Learns the effect of each write by applying the log to a copy of its own. It is no member, so no node waits for it.
#pragma once

#include "node/machine/machine.h"
#include "node/member/memory_budget.h"
#include "tools/follow/entry_queue.h"
#include "tools/follow/saved_copies.h"
#include "tools/transfer/log_tail.h"

namespace lockstep::follow {

using keyspace::Effects;

struct Options {
  Bytes directory = "lockstep-follower";
  uint64_t memory_bytes = kGiB;
  std::set<machine::OperationId> skipped;
};

// The data as of one position. It must be let go of before the follower next saves.
struct Copy {
  std::shared_ptr<const store::Snapshot> records;
  machine::Checkpoint state;
};

class Follower final : private transfer::LogTail::Owner, private machine::Machine::Listener {
 public:
  struct Applied {
    raft::Stamp stamp;
    UnixMs time = 0;
    std::vector<Effects::Write> writes;
    bool is_incomplete = false;  // see Effects::kIncomplete
  };

  // It gives the entries past `after`, or by default past the present.
  Follower(transfer::Origin& origin, Options options, std::optional<Position> after);
  void expect(raft::Stamp stamp);  // fails, now or then, unless the log has that entry
  // After an incomplete entry it then applies no more until the next `wait`, so that `copy` is as of that entry.
  void pause_at_incomplete() { pauses_ = true; }
  void pause_at(Position position);  // likewise after that entry

  const transfer::Origin::Head& head() const { return head_; }  // as it was at the start
  Position opened() const { return opened_; }
  std::vector<keyspace::Skips::Made> skips_up_to(Position position) const;
  uint32_t ancestry() const;  // is the same for a cluster and those restored from its backups, or 0 if not known
  const Bytes& directory() const { return copies_.directory(); }

  std::optional<Applied> next(Position at_most = UINT64_MAX);
  Position position() const { return given_; }
  Position applied() const { return machine_->state().position; }
  bool is_near_end() const { return queue_.empty() && given_ >= head_.commit; }
  void wait();  // a moment at most, until `next` has more. Fails if it never will

  Copy copy();         // as of `applied` or later
  void save_if_due();  // often, since it applies no more once a save is due
  void save();         // at its end. It applies, without giving them, the few entries that are under way

 private:
  Status take(feed::Entry entry) override;
  Status forked() const override;
  Status silent() const override;
  Status trimmed(Position first) const override;
  bool takes_entry() override;
  void on_entry_applied() override;
  void on_rest() override;
  void on_growth(size_t coming_bytes) override { memory_.fit(machine_.get(), coming_bytes); }
  void on_damage(const Status& cause) override;

  std::optional<Position> load_saved_copy(bool at_any_cost);
  Position log_first() const { return std::max(head_.first, tail_->first()); }
  uint64_t log_bytes() const { return tail_->log_bytes().value_or(head_.log_bytes); }
  bool is_lasting_copy_due() const;
  void open_machine();
  void feed();
  Status check_skips(const feed::Entry& entry) const;
  void await(Visitor<bool()> done);

  transfer::Errand& errand_;
  Options options_;
  transfer::Origin::Head head_;
  node::Options sizes_;
  node::MemoryBudget memory_{errand_.env().loop, sizes_};
  SavedCopies copies_;
  EntryQueue queue_;
  std::optional<transfer::LogTail> tail_;
  Effects effects_;
  std::deque<Applied> applied_;
  size_t applied_bytes_ = 0;
  Position opened_ = 0;                     // of the copy that it began with
  std::set<machine::OperationId> skipped_;  // by that copy, or to be by this run
  Position fed_ = 0;
  Position given_ = 0;
  std::deque<std::pair<Position, uint64_t>> queued_log_bytes_;  // of stretches of `queue_`, by their last entries
  Position quiet_since_ = 0;
  bool has_lasting_copy_ = false;  // or needs none, as the log is whole
  uint64_t bytes_past_lasting_ = 0;
  uint64_t bytes_past_save_ = 0;
  bool pauses_ = false;
  Position pause_at_ = 0;
  bool is_paused_ = false;
  Instant saved_at_;
  bool saving_ = false;  // so nothing is fed
  Status status_;
  std::unique_ptr<machine::Machine> machine_;
};

}  // namespace lockstep::follow
