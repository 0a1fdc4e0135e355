// A node's copy of the data in service: the machine, and all that has to end with it when the copy is replaced.
#pragma once

#include "common/base/throttled_warning.h"
#include "node/member/auditor.h"
#include "node/member/backlog.h"
#include "node/member/commit_wait.h"
#include "node/member/digests.h"
#include "node/member/gate.h"
#include "node/member/inquiry.h"
#include "node/member/lease.h"
#include "node/member/options.h"
#include "node/member/pledge.h"
#include "node/member/preloader.h"
#include "node/member/shared_duty.h"
#include "node/member/size_check.h"
#include "node/member/slowdown.h"
#include "node/member/sweeper.h"
#include "node/member/throttle.h"
#include "node/storage/catchup/donor.h"

namespace lockstep::node {

class Copy final : private machine::Machine::Listener {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual machine::Observer* observer() = 0;
    virtual void on_own(uint64_t ticket, View reply, const machine::Outcome& outcome) = 0;
    virtual void lose(uint64_t ticket) = 0;
    virtual void on_entry_applied() = 0;
    virtual void on_rest() = 0;
    virtual void on_room() = 0;                                         // writes that were held back may be taken again
    virtual void on_vouched(Position position, Instant worked_at) = 0;  // see Lease
    virtual Duration lease_left() = 0;
    virtual void on_damage(const Status& cause) = 0;
    virtual void on_drift(Identity::Health health, const Status& cause) = 0;
    // From that position on, the members' data need not be what this copy gets by applying the log.
    virtual void on_divergence(Position position) = 0;
    virtual void on_choice(bool own, Position tie) = 0;  // see strain::Chosen
    virtual void on_too_large() = 0;                     // for this node's memory
    virtual void on_too_much() = 0;                      // for its disk
    // Records on disk that a size check is owed. False until that is durable, and then the applier is resumed.
    virtual bool remember_size_check() = 0;
    virtual void on_growth(size_t bytes) = 0;
    virtual void on_large_message(size_t bytes) = 0;
    // Null unless the node is serving, and so may propose.
    virtual machine::Outbox* outbox() = 0;
    virtual machine::Submitter* submitter() = 0;       // may be null
    virtual machine::Outbox* outbox_if_current() = 0;  // also while it does not serve for a cause other than its age
    virtual machine::Outbox* outbox_if_joined() = 0;
    virtual feed::Incarnation incarnation() const = 0;
    virtual UnixMs log_time() = 0;
    virtual bool awaits_entries() const = 0;  // it knows of committed ones that it has not applied
  };

  static Status check(store::Store& store);  // Aborted: it holds an unfinished copy
  // `store` is built on `gate`, and has been checked.
  static std::unique_ptr<Copy> open(std::shared_ptr<Gate> gate, std::unique_ptr<store::Store> store,
                                    const Options& options, Owner& owner,
                                    std::shared_ptr<machine::LongReads> long_reads);
  ~Copy() override;

  std::shared_ptr<Gate> close();  // to all who wait for it. Shutting its gate does the rest

  io::Worker& dump_worker() { return *dump_worker_; }
  machine::Machine& machine() { return *machine_; }
  Digests& digests() { return *digests_; }
  catchup::Donor& donor() { return *donor_; }
  Position judged_audit() const { return auditor_->position(); }
  uint64_t audits_agreed() const { return auditor_->agreed(); }
  void sweep_now_if_due() { sweeper_->sweep_now_if_due(); }
  // Whether the newest behaviour that all nodes know has been put in force, and this node's memory counted, since the
  // copy was opened. No client may be served before: its commands would run under the old rules and limits.
  bool is_introduced() const { return introduced_; }
  bool is_newcomer() const;  // see machine::is_newcomer. A node stays one until it is introduced
  // It has proposed lower limits, and has not yet found that all values written before them fit this node.
  bool owes_size_check() const;
  void inherit_size_check();  // from the copy that this one replaces, or from the node's last run
  // A write had better wait outside the log than in it, where it would end in doubt.
  bool holds_writes(Instant now) const {
    return throttle_.holds(now) || machine_->cache().nearly_congested() || machine_->admission().holds_writes(now);
  }
  bool gives_way(Instant now, size_t write_bytes) const {
    return backlog_.is_long() || slowdown_.holds(now, write_bytes);
  }
  bool holds_a_load(Instant now) const { return throttle_.holds_a_load(now); }  // for a slower node
  void on_submitted(size_t bytes) { slowdown_.on_write(bytes); }
  void receive(feed::Entry entry, machine::Outbox& outbox);
  Duration lag() const override;                      // behind the log
  Position vouched_by(feed::Incarnation node) const;  // these two as in machine::Backend
  Duration coming_pause() const;
  bool stays_behind(Instant now, bool is_vouched);  // without catching up, while other nodes keep up
  void note_unseating(Instant at);                  // all members may have lost their seats then, as by a rebuild
  bool is_needed();                                 // in service, however slow it is: see Probation

 private:
  Copy(std::shared_ptr<Gate> gate, const Options& options, Owner& owner);

  machine::Observer* observer() override { return owner_.observer(); }
  void on_own(uint64_t ticket, View reply, const machine::Outcome& outcome) override {
    pledge_.binds() && !outcome.bounced ? owner_.lose(ticket) : owner_.on_own(ticket, reply, outcome);
  }
  void on_signal(machine::Kind kind, feed::Incarnation origin, View detail) override;
  void on_entry_applied() override;
  bool may_commit(Instant began_at) override;
  void on_rest() override;
  void on_damage(const Status& cause) override { owner_.on_damage(cause); }
  void on_growth(size_t bytes) override { owner_.on_growth(bytes); }
  machine::Outbox* outbox() override { return owner_.outbox(); }
  feed::Incarnation incarnation() const override { return owner_.incarnation(); }
  bool waits_for_slower_nodes(bool in_crowd) const override {
    return backlog_.is_long() ||
           (in_crowd ? throttle_.holds_a_crowd(loop_.now()) : throttle_.holds_costly_writes(loop_.now()));
  }
  void on_refused(uint64_t ticket) override { owner_.on_own(ticket, {}, {.bounced = true}); }
  void on_lost(uint64_t ticket) override { owner_.lose(ticket); }
  void release_room(uint64_t ticket) override {
    if (owner_.submitter() != nullptr) owner_.submitter()->release_room(ticket);
  }
  std::optional<uint64_t> promise_room(uint64_t ticket, uint64_t needed) override {
    return owner_.submitter() != nullptr ? owner_.submitter()->promise_room(ticket, needed) : 0;
  }
  Instant renewed_expiry(uint64_t ticket) override {
    return owner_.submitter() != nullptr ? owner_.submitter()->renewed_expiry(ticket) : Instant::min();
  }

  void pace();
  void waive_wait_if_useless(uint64_t units_of_write);
  bool have_others_finished(Instant began_at);
  void seek_vouchers();
  void on_strain(feed::Incarnation origin, const machine::Strain& told);
  void on_lagging(feed::Incarnation node, std::optional<keyspace::Version> applied);
  void introduce();
  bool awaits_size_check();
  void audit();
  bool awaits_older_members() const;
  void warn_of_outdated_members();
  void preload_if_slow();
  bool propose(machine::Kind kind, View detail = {});
  bool tell(const machine::Strain& strain) { return propose(machine::Kind::kStrain, machine::detail_of(strain)); }
  size_t members() const { return machine_->state().roster.seats().size(); }

  std::shared_ptr<Gate> gate_;
  io::Loop& loop_ = gate_->env().loop;
  io::Chaos& chaos_ = gate_->env().chaos;
  Owner& owner_;
  Bytes address_;
  uint64_t memory_bytes_;
  uint64_t disk_bytes_;
  Duration audit_interval_;
  UnixMs audited_at_ = 0;
  std::unique_ptr<machine::Machine> machine_;
  std::unique_ptr<Auditor> auditor_;
  std::unique_ptr<Digests> digests_;
  std::unique_ptr<catchup::Donor> donor_;
  std::unique_ptr<Sweeper> sweeper_;
  std::optional<Preloader> preloader_;
  std::optional<SizeCheck> size_check_;
  std::unique_ptr<io::Worker> dump_worker_ = loop_.worker("dump", io::Urgency::kBackground);
  SharedDuty audits_;
  Inquiry inquiry_;
  std::optional<machine::Vouchers> vouchers_;  // as last sought, while it lags
  uint64_t units_seen_ = 0;                    // of the operation that holds it up
  Instant worked_at_;                          // when those last changed
  Pledge pledge_;
  std::optional<CommitWait> commit_wait_;
  keyspace::Version commit_waits_at_ = 0;  // what it had applied when that began
  keyspace::Version waived_wait_at_ = 0;   // what it had applied when it last told the others not to wait for it
  SharedDuty answers_;                     // to others' inquiries
  Speeds speeds_;
  Throttle throttle_;
  Backlog backlog_;
  UnixMs received_time_ = 0;    // of the newest entry
  Instant others_serve_until_;  // as far as their writes show
  WriteSlowdown slowdown_;
  std::unique_ptr<io::Alarm> pace_;
  uint64_t paced_operations_ = 0;
  bool audit_due_ = false;
  Position chosen_after_ = UINT64_MAX;  // for the choice that comes next
  enum class Fit : uint8_t { kGood, kBeingChecked, kTooLarge };
  Fit fit_ = Fit::kGood;      // of the data to this node's memory, as far as is known
  Position large_entry_ = 0;  // the last that may make too large a record
  Position sizes_checked_through_ = 0;
  Instant members_return_by_;    // after a rebuild
  bool lowered_limits_ = false;  // or has proposed to
  bool introduced_ = false;
  Instant introduced_at_;
  bool came_as_newcomer_ = false;
  bool upgrade_unchecked_ = false;  // since the last upgrade, or this node last asked for an audit
  bool upgrade_proposed_ = false;
  ThrottledWarning outdated_members_;
};

}  // namespace lockstep::node
