// Gives heavy writes their slots: one at a time in the whole cluster, and only when every node is ready for it.
//
// A node that has one *calls*, and calls queue in log order. When a call is first, its node logs the write's footprint.
// Each node reads those records, rests for as long as the last heavy write took it, and says that it is ready. When all
// have, the caller logs the write. A node that does not answer in time is not waited for again until it does, and
// stragglers are waited for only within a budget. Nothing here decides an outcome.
//
// Nobody knows how long the write will run, and any write behind it in the log would be in doubt by then. So just
// before it, the caller *halts* its other writes and says so, and each node that hears it does the same. Halted writes
// wait outside the log, where they can still be refused.
//
// A script whose way other writes keep changing is preflighted in its slot. Before that, every node says that it is
// ready and holds *still*: it logs no write until the slot is over, or for a few hundred milliseconds.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "node/machine/admission/stragglers.h"
#include "node/machine/admission/words.h"
#include "node/machine/run/dry_run.h"

namespace lockstep::machine {

class HeavyWriteSlots {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual bool say(const Word& word) = 0;  // false if this node may not propose
    virtual feed::Incarnation incarnation() const = 0;
    virtual std::optional<Bytes> choose_heavy() = 0;  // the write for the coming slot: its footprint
    virtual bool next_needs_quiet_preflight() = 0;    // then, instead, these two are called while all hold still
    virtual void begin_quiet_preflight() = 0;
    virtual std::optional<Bytes> footprint_of_quiet_preflight() = 0;  // once it is known
    virtual bool can_take_slot() = 0;                                 // asked again and again during this node's slot
    virtual bool take_slot() = 0;  // then logs that write, unless this node may no longer propose
  };

  HeavyWriteSlots(const DryRun::Ground& ground, Owner& owner)
      : ground_(ground), owner_(owner), alarm_(ground.env.loop.alarm([this] { advance(); })) {}

  void call();  // unless this node's last call is still open

  // Whether other costly writes should hold back. A slot takes several trips through the log, and if those were slow
  // for long, no heavy write would ever be in time.
  bool has_right_of_way(Instant now) const { return now < right_of_way_until_; }
  bool is_still() const { return still_until_ != Instant() && ground_.env.loop.now() < still_until_; }
  bool is_halted(Instant now) const { return now < halted_until_; }
  bool has_halted() const { return halted_until_ != Instant(); }  // for the slot that is under way, however long ago
  bool awaits_halts() const;                                      // for this node's own slot

  // From the log.
  void on_word(feed::Incarnation origin, Word word);
  void on_slot_over(feed::Incarnation origin, Duration took);

 private:
  using Nodes = absl::flat_hash_set<feed::Incarnation>;
  struct OpenCall {
    feed::Incarnation origin = 0;
    keyspace::Version version = 0;
  };
  // How far the first call has come, as this node sees it.
  struct Slot {
    Instant heard_at;  // of it, last
    bool announced = false;
    bool stills = false;  // and its list is yet to come
    bool preflighting = false;
    std::optional<Instant> listed_at;
    std::shared_ptr<const Bytes> footprint;
    View unread;
    std::optional<cache::Hold> hold;
    bool is_read = false;
    std::optional<Instant> said_reading_at;
    bool said_ready = false;
    Nodes reading;
    Nodes ready;
    std::optional<Instant> stragglers_since;  // only they have been awaited
    Instant stragglers_until;
    bool awaits_reader = false;  // among those
    std::optional<Instant> given_at;
    std::optional<Instant> halted_at;
    Nodes halted;
    bool taken = false;
  };

  void on_list(List list, bool stills);
  void claim_right_of_way();
  void advance();
  bool go_on(const OpenCall& call, Slot& slot);
  bool read(const OpenCall& call, Slot& slot);
  bool await_others(Slot& slot);
  void announce(const OpenCall& call, Slot& slot);
  void preflight(const OpenCall& call, Slot& slot);
  void offer(const OpenCall& call, Slot& slot);
  void halt(const OpenCall& call, Slot& slot);
  bool have_all_halted(const Slot& slot);
  bool has_come(Instant time);
  bool is_first(keyspace::Version call) const { return slot_ && calls_.front().version == call; }
  Slot& begin_slot();
  void drop_first();

  DryRun::Ground ground_;
  Owner& owner_;
  std::deque<OpenCall> calls_;
  std::unique_ptr<Slot> slot_;
  Nodes absent_;
  StragglerBudget budget_;
  Instant rested_at_;
  Instant still_until_;
  Instant halted_until_;
  Instant right_of_way_until_;
  Instant right_of_way_again_at_;
  bool calling_ = false;
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::machine
