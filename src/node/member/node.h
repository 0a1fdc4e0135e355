// A data node behind its server: it joins the log, keeps a copy current, and replaces the copy when it must.
//
// Node connects the parts that decide: Recovery says how to get a sound copy, Lease whether it is current enough to
// serve, OwnLag what to do when it is behind, MemoryBudget and DiskBudget how its room is shared out, Choice what
// follows from a tied audit, and Skipper what to do about --skip. All run on the loop but ClientThreadReads.
#pragma once

#include "node/machine/instruments/instruments.h"
#include "node/member/choice.h"
#include "node/member/client_thread_reads.h"
#include "node/member/copy.h"
#include "node/member/disk_budget.h"
#include "node/member/file_jobs.h"
#include "node/member/hot_keys.h"
#include "node/member/identity.h"
#include "node/member/memory_budget.h"
#include "node/member/own_copy_check.h"
#include "node/member/own_lag.h"
#include "node/member/purger.h"
#include "node/member/recovery.h"
#include "node/member/resignation.h"
#include "node/member/seeker.h"
#include "node/member/size_check_mark.h"
#include "node/member/skipper.h"
#include "node/member/slow_replay.h"
#include "node/storage/catchup/tail.h"

namespace lockstep::node {

class Node final : public machine::Backend,
                   private feed::LogClient::Listener,
                   private Copy::Owner,
                   private Recovery::Driver {
 public:
  // `on_fatal` is called if the node must not go on, with the reason: Cancelled, if it must not come back either.
  Node(io::Env& env, wire::Endpoint& endpoint, Options options, Callback<void(const Status&)> on_fatal);
  ~Node() override;

  Status start();
  void stop(Task done);                             // after a last checkpoint
  void leave(Task done);                            // at once, after `on_fatal`. Writes under way end in doubt
  void detach();                                    // from the server, before that is destroyed
  void make_room_for_clients(size_t unseen_bytes);  // see server::Options::on_memory

  void attach(machine::Submitter& submitter, machine::Observer& observer) override;
  feed::NodeState state() override;
  // That it has been asked, and has said so. A lapse can be too short to count among its lost leases.
  uint64_t times_out_of_service() const { return counters_.times_out_of_service; }
  Read read(const machine::Request& request, resp::Reply& reply, Waiter& waiter, machine::Outcome& outcome) override;
  machine::SnapshotPtr snapshot() override { return copy_ ? copy_->machine().snapshot() : nullptr; }
  void publish() override {
    if (copy_) copy_->machine().publish();
  }
  size_t confirm(machine::ReadStamps stamps, bool timely) override;
  size_t confirm_on_client_thread(machine::ReadStamps stamps, bool timely, Instant now, size_t thread) override {
    return thread_reads_.confirm(stamps, timely, now, thread);
  }
  bool serves_on_client_thread(Instant now, size_t thread) override { return thread_reads_.serves(now, thread); }
  Read read_plain(machine::PlainRead& read, resp::Reply& reply, Waiter& waiter) override;
  Read read_on_client_thread(const machine::Request& request, Instant now, resp::Reply& reply, size_t thread,
                             machine::ColdReads* cold_reads, Waiter& waiter, machine::Outcome& outcome) override {
    return thread_reads_.read(request, now, reply, thread, cold_reads, waiter, outcome);
  }
  std::shared_ptr<machine::ColdReads> cold_reads(io::Loop& loop) override {
    return thread_reads_.make_cold_reads(loop);
  }
  void expect_keys(int database, std::span<const uint64_t> hashes, size_t thread) override {
    thread_reads_.expect_keys(database, hashes, thread);
  }
  std::optional<machine::Refusal> refusal() override;
  View hindrance() const override;
  bool gives_way(size_t write_bytes) override { return copy_ && copy_->gives_way(env_.loop.now(), write_bytes); }
  size_t log_room() override;
  bool submit_encoded(const machine::EncodedRequest& request, uint64_t ticket, Instant now) override;
  void submit(const machine::Request& request, uint64_t ticket) override;
  Position vouched_by(feed::Incarnation node) const override {
    return copy_ && lease_.is_vouched() ? copy_->vouched_by(node) : 0;
  }
  Duration coming_pause() const override { return copy_ ? copy_->coming_pause() : 0us; }
  uint64_t request_barrier() override;
  Position applied() const override { return copy_ ? copy_->machine().state().position : 0; }
  Position shown() const override { return copy_ ? copy_->machine().applier().shown() : 0; }
  bool has_served() const override { return lease_.until() != Instant(); }
  Instant late_write_at() const override { return late_write_at_; }
  bool has_restarted() const override { return has_restarted_; }
  void digest(std::optional<Position> at, std::weak_ptr<void> asker, Callback<void(Result<Digest>)> done) override;
  Result<std::shared_ptr<machine::Dump>> dump(Task wake) override;
  feed::Incarnation incarnation() const override { return incarnation_; }
  uint32_t behaviour() const override { return copy_ ? copy_->machine().state().catalog.behaviour : 0; }
  uint32_t epoch() const override { return copy_ ? copy_->machine().state().roster.bookmark().stamp.term.epoch : 0; }
  uint64_t least_memory_bytes() const override {
    return copy_ ? copy_->machine().state().catalog.capacity.memory_bytes : UINT64_MAX;
  }
  ClusterId cluster() const override { return cluster_; }
  std::vector<feed::Member> members() const override;
  uint64_t proposals_of(feed::Incarnation member) const override;
  MembersStamp members_stamp() const override;
  size_t member_count() const override { return copy_ ? copy_->machine().state().roster.seats().size() : 0; }
  const keyspace::Settings& settings() const override;
  const machine::WatchTable* watch_table() const override;
  Duration expiry_lag() const override;
  machine::DatabaseSize database_size(int database) const override;
  bool is_known_absent(int database, View key) const override;
  std::vector<machine::Figure> figures() const override;
  machine::Instruments& instruments() override { return instruments_; }

  machine::Machine* machine() { return copy_ ? &copy_->machine() : nullptr; }
  const Lease& lease() const { return lease_; }
  keyspace::Version answered() const { return answered_; }  // the last operation whose reply it has given

 private:
  // Of entries received and not yet applied.
  size_t backlog_bytes_max() const { return std::clamp<size_t>(options_.memory_bytes / 64, kMiB + kMiB / 2, 4 * kMiB); }

  void on_joined(ClusterId cluster, feed::Incarnation incarnation) override;
  void on_entry(feed::Entry entry) override;
  void on_barrier(const feed::Barrier& barrier) override;
  void on_trimmed(Position first) override { recovery_.on_trimmed(first); }
  void on_checkpoint_wanted(Position position) override;
  void on_expelled() override;
  const feed::Roster* roster() const override { return copy_ ? &copy_->machine().state().roster : nullptr; }
  void on_refused(const Status& cause) override {
    on_fatal_(absl::IsPermissionDenied(cause) ? cause : absl::CancelledError(cause.message()));
  }

  machine::Observer* observer() override;
  void on_own(uint64_t ticket, View reply, const machine::Outcome& outcome) override;
  void lose(uint64_t ticket) override;
  void on_entry_applied() override;
  void on_rest() override;
  void on_room() override;
  void on_vouched(Position position, Instant worked_at) override { lease_.on_vouched(position, worked_at); }
  Duration lease_left() override { return lease_.left(env_.loop.now()); }
  void on_too_large() override { refuse_as_too_small("--memory", options_.memory_bytes); }
  void on_too_much() override { refuse_as_too_small("--disk", options_.self.disk_bytes); }
  bool remember_size_check() override;
  void on_growth(size_t bytes) override { fit_memory(bytes); }
  void on_large_message(size_t bytes) override {
    memory_.on_large_message(bytes);
    fit_memory();
  }
  void on_damage(const Status& cause) override { on_drift(Identity::health_after(cause), cause); }
  void on_drift(Identity::Health health, const Status& cause) override;
  void on_divergence(Position position) override { choice_.on_divergence(copy_->machine(), position); }
  void on_choice(bool own, Position tie) override { choice_.on_choice(copy_->machine(), own, tie); }
  machine::Outbox* outbox() override;
  machine::Submitter* submitter() override { return submitter_; }
  machine::Outbox* outbox_if_current() override;
  machine::Outbox* outbox_if_joined() override { return outbox_ ? &*outbox_ : nullptr; }
  UnixMs log_time() override { return lease_.log_time(env_.loop.now()); }
  bool awaits_entries() const override { return lease_.awaits_entries(); }

  // For Recovery. Most are in replacement.cc.
  bool has_copy() const override { return copy_ != nullptr; }
  Position next_entry() const override { return received_ + 1; }
  void save_identity() override;
  void follow_log() override;
  void pause_log() override { log_->pause_entries(paused_ = true); }
  void ask_where_log_ends() override;
  void read_log_from_start() override;
  void rejoin() override;
  void start_fetch(Position log_end) override;
  void on_fetched() override { ++counters_.snapshots_installed; }
  void stop_fetch() override;
  void apply_tail() override;
  void drop_tail_if_empty() override;
  void discard_tail() override;
  void check_own_copy() override;
  void close_copy() override;
  void open_copy(Task done) override;
  void on_installed(bool repaired) override;
  void release_checkpoints() override { long_reads_->give_up_checkpoints(); }
  void erase_store(Task done) override;
  void salvage_store(std::optional<uint64_t> suspect_table, Task done) override;

  bool usable() const { return copy_ && !recovery_.is_damaged(); }
  bool disputed() const { return recovery_.is_disputed(); }
  bool is_sound() const { return !recovery_.is_damaged() && !disputed(); }
  bool owes_size_check() const { return copy_ ? copy_->owes_size_check() : owes_size_check_; }
  size_t outgoing_bytes() { return outbox_->bytes() + copy_->machine().admission().waiting_bytes(); }
  store::Options store_options() const;
  Status adopt_copy(std::shared_ptr<Gate> gate, FileJobs::Opened store);
  void adopt_records(const machine::ColdReads::Offer& offer);
  void finish_stopping();
  void work_on_files(Callback<Status()> job, Task done);
  void join();
  void pace_entries();
  void apply(feed::Entry entry);
  void go_past_skip();

  // In replacement.cc.
  bool replays();
  void watch_replay();
  void cut_replay_short(OtherCopies::Count others);
  void count_other_copies();
  void drain_tail();
  Result<store::Options> prepare_to_fill();

  // In too_small.cc.
  void seek_later_state();
  Status check_size_for(View checkpoint);
  bool fits_beside_own_copy(View checkpoint) const;
  void refuse_as_too_small(View flag, uint64_t bytes);
  void on_size_check_marked(const Status& status);

  // In pauses.cc.
  void look_for_pause();
  std::optional<machine::PauseLog::Cause> why_writes_are_held(Instant now);

  void settle();
  void announce();
  void share_copy();  // with client threads. Call it at once whenever the node may have stopped serving
  void tick();
  void fit_disk();
  void fit_memory(size_t coming_bytes = 0) { memory_.fit(machine(), coming_bytes); }

  io::Env& env_;
  wire::Endpoint& endpoint_;
  Options options_;
  Callback<void(const Status&)> on_fatal_;
  const bool lease_runs_from_receipt_;  // a planted bug
  WallClockReading wall_;               // the loop's
  machine::Submitter* submitter_ = nullptr;
  machine::Observer* observer_ = nullptr;

  machine::Instruments instruments_;
  size_t files_max_ = 0;
  std::shared_ptr<feed::Origin> origin_;
  std::shared_ptr<feed::Promise> promise_;
  ClusterId cluster_ = 0;
  Identity::Health saved_health_ = Identity::Health::kSound;
  std::optional<Instant> expelled_at_;
  feed::Incarnation incarnation_ = 0;  // 0 until joined
  bool has_restarted_ = false;
  Instant late_write_at_ = Instant::min();
  std::unique_ptr<feed::LogClient> log_;
  std::optional<machine::Outbox> outbox_;
  Skipper skipper_{options_};  // before `copy_`, which refers to it
  const std::shared_ptr<store::Loans> loans_;
  const std::shared_ptr<machine::LongReads> long_reads_ = std::make_shared<machine::LongReads>(env_);
  FileJobs file_jobs_{env_, [this] { on_fatal_(failure("the store cannot write to its disk")); }};
  std::unique_ptr<Copy> copy_;
  HotKeys hot_keys_{env_, options_};  // after `copy_`, whose cache it uses
  DumpSlot dump_;
  Lease lease_;
  // After `copy_` too: it waits for the reads that are running when it ends.
  ClientThreadReads thread_reads_{env_, options_, [this](const auto& offer) { adopt_records(offer); }};
  Instant now_;                   // as `state` last read it
  uint64_t barriers_before_ = 0;  // numbers used by earlier log clients
  uint64_t last_barrier_ = 0;     // the highest number given out or answered
  bool paused_ = false;           // entries
  Position checkpoint_wanted_ = 0;
  keyspace::Version observed_ = 0;  // the last operation that an earlier copy applied
  keyspace::Version answered_ = 0;
  Task on_stopped_;
  Task on_left_;
  std::vector<uint64_t> lost_;  // tickets submitted while there was no log to send them to

  bool refused_ = false;              // to go on: it is too small, or was told to skip what it may not
  bool owes_size_check_ = false;      // as the last copy did when it was closed, or the node's last run
  bool offered_as_newcomer_ = false;  // by the last checkpoint that a peer offered
  SizeCheckMark size_check_mark_{env_.disk, file_jobs_, options_,
                                 [this](auto& status) { on_size_check_marked(status); }};
  std::optional<Resignation> resignation_;
  std::unique_ptr<io::Worker> tail_worker_ = env_.loop.worker("tail", io::Urgency::kPrompt);
  size_t tails_leaving_ = 0;           // whose files are still there
  std::optional<catchup::Tail> tail_;  // while it exists, entries go through it
  std::optional<Seeker> seeker_;
  std::optional<OwnCopyCheck> own_copy_check_;
  OtherCopies other_copies_{env_.loop, endpoint_, options_.self.peer_address};
  SlowReplay slow_replay_{env_.loop, other_copies_, [this](auto others) { cut_replay_short(others); }};
  bool has_fetched_ = false;        // or begun to, since it last was current
  cache::SpaceSize own_copy_size_;  // when it cut a replay short
  OwnLag own_lag_{env_.loop, lease_};

  feed::NodeState announced_state_ = feed::NodeState::kCatchingUp;
  Position announced_position_ = 0;
  Position received_ = 0;  // by the copy, which may not have applied it yet
  MemoryBudget memory_{env_.loop, options_};
  DiskBudget disk_{env_.loop, options_, *long_reads_, dump_};

  struct Counters {  // for INFO
    uint64_t leases_lost = 0;
    uint64_t times_out_of_service = 0;
    uint64_t repairs = 0;
    uint64_t snapshots_installed = 0;
    uint64_t snapshot_bytes = 0;
  } counters_;

  std::unique_ptr<io::Alarm> ticker_;
  std::unique_ptr<io::Alarm> rejoiner_;
  Recovery recovery_{env_.loop, *this};
  Choice choice_{options_, recovery_};
  std::optional<Purger> purger_;
};

}  // namespace lockstep::node
