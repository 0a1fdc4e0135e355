// What replicas say to each other. Any of it may be lost, repeated or late, but a loss is reported as a disconnection.
#pragma once

#include "common/base/added.h"
#include "log/raft/membership.h"
#include "log/raft/roll.h"

namespace lockstep::raft {

// "Would an election succeed?" It changes nobody's term.
struct PreVote {};
struct Opinion {
  bool led = false;  // it hears a leader, or an election is under way
  bool trusted = false;
  Stamp last;
  std::optional<Stamp> lost;
  std::optional<Stamp> vouched;  // it travels as an `Extra`
  std::vector<Stamp> rebuilds;   // likewise
  FIELDS(led, trusted, last, lost)
};

// A recovery asks twice: the second time is after the witnesses.
struct VoteRequest {
  Stamp last;
  bool confirming = false;
  FIELDS(last, confirming)
};
struct Vote {
  bool confirming = false;
  bool damaged = false;  // it may have lost entries that the candidate lacks
  UnixMs time_floor = 0;
  UnixMs time_reckoned = 0;
  FIELDS(confirming, damaged, time_floor, time_reckoned)
};

// The leader's heartbeat. It does not depend on its order among appends.
struct Beat {
  uint64_t round = 0;  // acknowledged by a majority, it proves that the sender still led
  Position commit = 0;
  // Where two replicas are a majority, the leader's disk holds this much; else 0. What a trusted follower has synced of
  // that is committed, and its nodes need not wait a round trip to be told so.
  Position synced = 0;
  Position trimmable = 0;
  Position shown = 0;
  UnixMs time = 0;
  FIELDS(round, commit, synced, trimmable, shown, time)
};
// Travels with the records that follow `previous`, perhaps none.
struct Append {
  Beat beat;
  Stamp previous;
  uint64_t attempt = 0;
  FIELDS(beat, previous, attempt)
};
// For a follower whose next entry has been trimmed.
struct Rebase {
  Base base;
  FIELDS(base)
};
struct Ack {
  bool trusted = false;
  uint64_t round = 0;
  Position stored = 0;            // on its disk, and known to match the leader's log
  uint64_t rejected_attempt = 0;  // or 0
  Stamp hint;                     // after a rejection: its last entry that could match
  bool operator==(const Ack&) const = default;
  FIELDS(trusted, round, stored, rejected_attempt, hint)
};
// From the leader: "stand now", for the receiver has its whole log. To the leader: "you limp, and I do not".
struct Handover {};

// For how many milliseconds a leader has not heard from its absent members.
struct Silences {
  std::map<Address, uint64_t> replicas;
  std::map<Position, uint64_t> nodes;  // by incarnation
  FIELDS(replicas, nodes)
};

// The end of every message.
struct Extra {
  Stamp admitted;                 // the entry by which the sender is trusted, if it is
  Roll roll;                      // the leader's, with a base or with any control entry
  UnixMs no_later_than = 0;       // if it knows its wall clock to be fast
  std::vector<uint64_t> removed;  // of the base's membership
  std::optional<uint64_t> room;   // for entries on its disk, once that has been full
  std::optional<Stamp> vouched;
  std::vector<Address> crew;                               // of the base's membership
  Added<std::vector<Stamp>> rebuilds;                      // of the sender's log, if it has any
  Added<std::map<Address, Seat, std::less<>>> last_seats;  // of the base's membership
  Added<Silences> silences;                                // with a leader's handover
  FIELDS(admitted, roll, removed, no_later_than, room, vouched, crew, rebuilds, last_seats, silences)
};

struct Message {
  using Body = std::variant<PreVote, Opinion, VoteRequest, Vote, Beat, Append, Rebase, Ack, Handover>;

  Term term;
  Incarnation sender = 0;
  Incarnation asker = 0;  // in a reply, the incarnation that it answers; 0 in a request
  UnixMs wall = 0;
  Body body;
  Added<Extra> extra;
  FIELDS(term, sender, asker, wall, body, extra)
};

}  // namespace lockstep::raft
