// A node's recovery, as a state machine: how it gets a sound and current copy of the data, whatever its disk holds.
//
// A copy is replaced if it is wrong, if the log no longer reaches back to it, or if applying the log would take too
// long. The node then keeps the log's newest entries (the *tail*), fetches a peer's checkpoint that is no older than
// those, and applies them. A whole copy of its own, even a doubted one, stays on disk until the new one is whole,
// unless enough other nodes are known to have theirs.
//
//   from              when                                                    to
//   kJoining          the log has admitted the node                           kFollowing
//   any but kJoining  the copy must be replaced                               kAwaitingBarrier, or kHalted after a tie
//   kAwaitingBarrier  the log has said where it ends                          kFetching
//   kFetching         the peer's checkpoint is whole                          kInstalling
//   kFetching         a peer offers, but damaged or old files are in the way  kClearing, and then kAwaitingBarrier
//   kFetching         no peer offers, and its own copy need not be kept       kTryingLog
//   kFetching         no member can have a copy, and the node's own is intact kInstalling
//   kFetching         an optional fetch finds no peer, or no room             kJoining
//   kFetching         the new copy does not fit beside one that must stay    kAwaitingOthers
//   kAwaitingOthers   enough others have copies, or it is time to look again  kAwaitingBarrier
//   kTryingLog        the log proves to give the data                         kClearing, and then kInstalling
//   kTryingLog        it has a choice that a doubted copy may stem from       kAwaitingBarrier
//   kInstalling       the store is open                                       kFollowing
//   any               the log has dropped the node                            kJoining
//
// This class only decides. Its Driver does all the I/O.
#pragma once

#include "common/io/loop.h"
#include "node/member/identity.h"
#include "node/member/seeker.h"

namespace lockstep::node {

class Recovery {
 public:
  using Health = Identity::Health;

  enum class Phase : uint8_t {
    kJoining,          // it waits for the log to admit it
    kFollowing,        // it applies the log to its copy. Only in this phase can it serve
    kAwaitingBarrier,  // its copy is closed, and it asks where the log ends
    kFetching,         // it keeps the tail, and copies a peer
    kAwaitingOthers,   // it may not give up its own copy to make room for theirs
    kTryingLog,        // it asks whether the log can give the data
    kClearing,         // it deletes files of its store
    kInstalling,       // it opens the new copy
    kHalted,           // its copy can be neither used nor replaced, until an operator chooses one
  };

  class Driver {
   public:
    virtual ~Driver() = default;
    virtual bool has_copy() const = 0;        // that is open
    virtual Position next_entry() const = 0;  // that the open copy needs
    virtual void save_identity() = 0;         // with the present `health`

    virtual void follow_log() = 0;  // from the copy's position, without a tail
    virtual void pause_log() = 0;
    virtual void ask_where_log_ends() = 0;   // `on_barrier` follows
    virtual void read_log_from_start() = 0;  // `on_entry_read` or `on_trimmed` follows
    virtual void rejoin() = 0;               // it calls `on_left`, and later `on_joined`

    virtual void start_fetch(Position log_end) = 0;  // and keep the tail from there
    virtual void on_fetched() = 0;
    virtual void stop_fetch() = 0;
    virtual void apply_tail() = 0;
    virtual void drop_tail_if_empty() = 0;
    virtual void discard_tail() = 0;
    virtual void check_own_copy() = 0;  // `on_no_other_copy` may follow

    // Once `close_copy` has been called, no `done` that was given before it is.
    virtual void close_copy() = 0;
    virtual void open_copy(Task done) = 0;
    virtual void on_installed(bool repaired) = 0;
    virtual void release_checkpoints() = 0;  // that long reads still hold
    virtual void erase_store(Task done) = 0;
    // Deletes the damaged files. Given a suspect, it need check no other.
    virtual void salvage_store(std::optional<uint64_t> suspect_table, Task done) = 0;

    virtual void on_too_large() = 0;  // the data, for this node's memory
    virtual void on_too_much() = 0;   // for its disk
  };

  Recovery(io::Loop& loop, Driver& driver);

  Phase phase() const { return phase_; }
  bool is_idle() const { return phase_ == Phase::kFollowing && !has_step_due(); }
  Health health() const { return health_; }
  bool is_damaged() const { return damaged_; }  // so the copy, if it is still open, is about to be closed
  bool is_disputed() const { return health_ == Health::kDisputed; }
  bool is_opening_repair() const { return phase_ == Phase::kInstalling && attempt_.is_repair; }
  bool is_outgrown() const { return attempt_.outgrown; }
  bool is_chosen() const { return chosen_; }
  bool awaits_chosen_copy() const { return attempt_.awaits_chosen_copy; }
  // Whether the peers' changes cannot be laid on top of this node's checkpoint, since theirs may not have come from it.
  bool has_wrong_checkpoint() const;
  bool must_keep_own_copy() const;  // until the fetched one is whole
  bool may_resume_replay() const { return attempt_.is_optional; }
  bool depends_on_other_copies() const;  // then call `on_other_copies` often

  // What the node's directory says, at its start.
  void on_started(Health health);
  void on_chosen(Position tie);         // by an operator, after that tie
  void save() { set_health(health_); }  // once the identity has been saved, its copy counts as chosen no longer

  // What the log says.
  void on_joined(Position position);
  void on_ready_to_follow() { follow(); }
  void read_log_again() { schedule(Step::kFollow); }  // since entries were held back, or lost with the tail
  void on_left();
  void on_barrier(Position log_end);
  void on_trimmed(Position first);
  void on_entry_read(Position position, bool has_choice);  // in kTryingLog

  // What the open copy finds.
  void on_wrong_copy(Health health, std::optional<uint64_t> suspect_table);
  void on_tie() { set_health(Health::kDisputed); }
  void on_tie_lost();  // another copy has been chosen, or this one can be no longer
  void on_outgrown();  // an operation in the log needs more memory than the node has
  void on_slow_replay(bool must_keep_own_copy);
  // From that position on, the members' data need not be what the log gives. Ask `is_news_of_divergence` first.
  bool is_news_of_divergence(Position position) const;
  void on_divergence();
  bool gives_up_replay();  // call often. True if the copy is to be replaced for that reason

  // What becomes of the fetch and the tail.
  bool accepts_offer();                                            // false if damaged files must go first
  void on_offer_does_not_fit() { schedule(Step::kResumeReplay); }  // beside the copy that it must keep
  void on_fetch_result(Seeker::Result result);
  void on_other_copies(bool are_enough);
  void on_other_nodes(bool any_serves) { attempt_.another_serves = any_serves; }
  void on_no_other_copy(bool own_is_intact);
  void on_tail_applied();

 private:
  // Most events come from inside the copy or the fetch, which the next step destroys. So that is taken later in the
  // loop's turn, and a newer one replaces one that is due.
  enum class Step : uint8_t {
    kFollow,
    kReplaceCopy,
    kSalvage,
    kEmptyStore,
    kAwaitOthers,
    kTryLog,
    kInstall,
    kResumeReplay,
    kDropTail,
  };

  enum class Source : uint8_t { kOwn, kOther };  // of a copy: what the node had, or else a peer or the log

  // What is known only until a new copy is installed.
  struct Attempt {
    bool must_salvage = false;
    bool has_emptied_store = false;  // for lack of room
    bool outgrown = false;
    bool is_optional = false;     // the node's own copy would do
    bool keeps_own_copy = false;  // in an optional fetch
    bool others_are_enough = false;
    bool another_serves = false;
    bool awaits_chosen_copy = false;  // its own, made from the log, does only if no member has another
    bool log_has_choice = false;      // so what the log gives need not be the data
    bool is_repair = false;           // in kInstalling
  };

  bool has_step_due() const { return stepper_->pending(); }
  bool has_usable_copy() const { return driver_.has_copy() && !damaged_; }
  bool doubts_own_copy() const { return damaged_ || attempt_.awaits_chosen_copy; }
  bool may_be_needed() const;
  void schedule(Step step);
  void take(Step step);
  void set_health(Health health);
  void distrust(Health health);
  void consider_own_copy();

  void follow();
  void replace_copy();
  void salvage();
  void empty_store();
  void await_others();
  void try_log();
  void install(Source source);
  void finish_install(Source source, bool repaired);
  void resume_replay();

  io::Loop& loop_;
  Driver& driver_;
  Phase phase_ = Phase::kJoining;
  Step next_step_ = Step::kFollow;
  Attempt attempt_;

  Health health_ = Health::kSound;
  bool damaged_ = false;
  std::optional<uint64_t> suspect_table_;
  std::optional<Instant> salvaged_at_;
  bool has_taken_copy_back_ = false;
  bool chosen_ = false;

  Position joined_at_ = 0;
  Position trusts_log_through_ = 0;  // whatever it shows of the members' copies
  bool log_is_trimmed_ = false;
  Position log_end_ = 0;       // when the last fetch began
  Position read_through_ = 0;  // in kTryingLog
  std::optional<Position> trimmed_while_installing_;

  std::unique_ptr<io::Alarm> stepper_;
  std::unique_ptr<io::Alarm> retry_;  // ends kAwaitingOthers
};

}  // namespace lockstep::node
