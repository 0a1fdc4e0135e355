// What a replica's roles share, and the work that they leave for the driver.
#pragma once

#include "common/base/random.h"
#include "log/raft/log.h"
#include "log/raft/log_clock.h"
#include "log/raft/messages.h"
#include "log/raft/vigil.h"

namespace lockstep::raft {

constexpr Duration kQuorumLostAfter = 600ms;
// A disk that does not count as hung stores a write within this, unless it has a backlog.
constexpr Duration kBackloggedAfter = 6s;
constexpr Duration kComplaintInterval = 200ms;
constexpr Duration kHandoverPatience = 500ms;

// A record whose position is not past the log's end replaces that entry and all after it. A base replaces the log.
using Write = std::variant<HardState, LogRecord, Base>;

struct Envelope {
  Address to;
  Message message;
  Records records;
};

// Entries that are no longer in memory, wanted for a follower.
struct Load {
  Address peer;
  Position from = 0;
};

struct Effects {
  std::vector<Write> writes;  // to be made durable in this order
  std::vector<Envelope> sends;
  std::vector<Load> loads;
  bool summon = false;  // ask every data node to testify, for this term's epoch and this incarnation
};

// What a data node knows. One that is still joining has seen nothing.
struct Witness {
  uint32_t epoch = 0;  // it ignores those before
  Stamp seen;
  FIELDS(epoch, seen)
};
using Witnesses = std::map<NodeStart, Witness>;

struct Copy {
  Stamp last;             // be it only in a checkpoint from before a restart
  AddressTag origin = 0;  // the member whose directory it is, if it knows
  Position checkpointed = 0;
  UnixMs time = 0;     // of the last entry that it has applied
  uint64_t ended = 0;  // the nonce of a start that has said farewell on its directory
};
using Copies = std::map<NodeStart, Copy>;

struct State {
  State(Address address, HardState stored_hard_state, Log stored_log, Now start, uint64_t seed);

  Address self;
  HardState hard_state;
  Log log;
  Now now;
  Rng rng;
  LogClock clock;
  Vigil vigil;
  Incarnation incarnation;
  bool trusted = false;
  Stamp admitted;  // the entry that made it trusted
  Roll roll;
  std::optional<Stamp> vouched;  // the last that it stored while trusted, if it is known still to have that
  int ways_to_make = 0;          // as a far leader
  Instant recover_from;          // it stands in no recovery before
  Instant disks_vouched_until;   // by an operator, so that a recovery needs no witness
  Position synced;               // the log is on this disk up to here
  Position trimmable = 0;        // a majority of data nodes has checkpointed this far
  Position shown = 0;            // no recovery will drop this: a data node has seen it, or every replica has it
  Witnesses in_touch;            // the data nodes that could be asked now
  Copies copies;                 // of all data nodes in touch
  std::vector<Address> listed;   // the replicas as its command line has them
  uint64_t room = UINT64_MAX;    // for entries on its disk, once that has been full
  Silences silences;             // on a leader, and on the replica that it hands over to
  bool acks_unsynced = false;    // a planted bug
  Effects effects;

  Term term() const { return hard_state.term; }
  const std::vector<Address>& replicas() const { return log.latest().replicas; }
  size_t majority() const { return majority_of(replicas().size()); }
  Duration jitter(Duration most) { return Duration(rng.below(most.count())); }

  // To a majority, or to the leader. If it becomes far, it may win once more while another replica restarts.
  void note_nearness() { ways_to_make = 2; }

  // Takes a later term. A new epoch also means a new incarnation, untrusted and with no knowledge of how far
  // the log is committed, shown or trimmable.
  void enter(Term later);
  void trust(Stamp admission);
  // It is trusted, and its disk no longer says that it has lost entries.
  bool caught_up() const { return trusted && made_good_ticket_ <= writes_synced_; }
  void save_hard_state();
  bool hard_state_synced() const { return hard_state_ticket_ <= writes_synced_; }
  const Control* append(LogRecord record);
  void rebase(Base base);
  void discard_log();  // and goes on as a new incarnation on an empty disk
  void on_synced(size_t writes);

  void send(const Address& to, Message::Body body, Incarnation asker = 0, Records records = {});
  // For a message that binds this replica: it leaves once the hard state is on disk.
  void promise(const Address& to, Message::Body body, Incarnation asker = 0);

 private:
  struct Unsynced {
    uint64_t ticket;
    Position position;
  };

  void queue(Write write);

  uint64_t writes_queued_ = 0;
  uint64_t writes_synced_ = 0;
  uint64_t hard_state_ticket_ = 0;
  uint64_t made_good_ticket_ = 0;
  std::deque<Unsynced> unsynced_;   // bounded by the leader's windows
  std::vector<Envelope> promises_;  // one a peer
};

}  // namespace lockstep::raft
