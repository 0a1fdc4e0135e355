// The log's own replicated state, which is who the replicas and the data nodes are, and the entries that change it.
#pragma once

#include "log/raft/types.h"

namespace lockstep::raft {

using AddressTag = int64_t;  // stands for a node's address. It is positive and odd
AddressTag tag_of(View address);

// A leader's first entry. After a recovery, each of the voters is trusted once it stores this.
struct Lead {
  // Stands among the voters of a recovery that an operator has ordered. No replica has it.
  static constexpr Incarnation kOperator = 0;

  std::vector<Incarnation> voters;
  FIELDS(voters)

  bool is_ordered() const { return std::ranges::count(voters, kOperator) > 0; }
};
// This incarnation is trusted once it stores this entry and hears that it is committed.
struct Rejoin {
  Incarnation incarnation = 0;
  FIELDS(incarnation)
};
// Takes effect when it is stored. Differs from the set before by one replica at most.
struct SetReplicas {
  std::vector<Address> replicas;
  FIELDS(replicas)
};
// A start's nonce is random, but for its top bits. Those are equal for starts that lock the same directory, of which
// the earlier has therefore ended.
constexpr int kRandomNonceBits = 40;
constexpr uint64_t make_nonce(uint64_t directory_id, uint64_t random) {
  return (directory_id << kRandomNonceBits) | (random >> (64 - kRandomNonceBits));
}
constexpr bool share_directory(uint64_t nonce, uint64_t other) { return (nonce ^ other) >> kRandomNonceBits == 0; }
// One start of a data node. It replaces the member at that address, and the entry's position is its incarnation.
struct Join {
  Address address;
  uint64_t nonce = 0;  // by which the node knows the entry for its own
  Bytes description;   // opaque to consensus
  FIELDS(address, nonce, description)
};
// No later recovery can go on without the entries up to this position, so the nodes that joined by then may serve.
struct Admit {
  Position through = 0;
  FIELDS(through)
};
// These members have held a copy of the data, so from now on trimming waits for a majority that counts them.
// If an empty address is among them, those before it enter the crew. Those after it leave, which only 0.6.0 logs.
// With no address at all: enough nodes have had the data with which a rebuilt or restored log begins.
struct CountCopies {
  std::vector<Address> addresses;
  FIELDS(addresses)
};
CountCopies enter_crew(std::vector<Address> entering);
struct Remove {
  Address address;
  bool by_operator = false;
  FIELDS(address, by_operator)
};
// An operator has declared the log lost beyond the entry before this one. Every data node must join again.
struct Rebuild {
  std::vector<Address> replicas;
  FIELDS(replicas)
};
using Control = std::variant<Lead, Rejoin, SetReplicas, Join, Admit, CountCopies, Remove, Rebuild>;

struct Seat {
  Position incarnation = 0;
  uint64_t nonce = 0;
  Bytes description;
  bool admitted = false;  // this and `holder` outlast the node's restarts
  bool holder = false;
  // It took the address from a process that may still run, and testify for a log that lacks this start. So it waits to
  // be admitted like a new member. A base has no need of this: what is trimmed has been seen by other nodes.
  bool usurper = false;
  FIELDS(incarnation, nonce, description, admitted, holder)

  bool may_serve() const { return admitted && !usurper; }
};

struct Membership {
  std::vector<Address> replicas;
  std::map<Address, Seat, std::less<>> seats;
  std::vector<Stamp> rebuilds;  // and ordered recoveries: where entries that nodes had seen may have been given up
  // Of the last members that an operator removed. For a replica, the tag of its address. For a node, its last nonce,
  // and a mark of its address until a node joins there or the log is rebuilt. They are stored and sent apart.
  std::vector<uint64_t> removed;
  // The nodes that count with or without a seat (crew.h). It is stored and sent apart too.
  std::vector<Address> crew;                        // sorted
  bool base_is_shared = false;                      // a base has no need of this, since only such a one is ever trimmed
  std::map<Address, Seat, std::less<>> last_seats;  // of the dropped nodes, if known. Stored and sent apart as well
  FIELDS(replicas, seats, rebuilds)

  void apply(Stamp stamp, const Control& control);
  // For a rebuild that cannot know them. It stands among the `rebuilds` as one that gave up all from earlier epochs.
  void forget_orders_before(uint32_t epoch);
  std::optional<Stamp> last_rebuild_without_log() const;  // the last that did so
  bool has_replica(View address) const;
  bool had_replica(View address) const;
  const Seat* find_seat(View address) const;
  bool was_removed(View address) const;  // by an operator, and no node has joined there since
  bool in_crew(View address) const;
  void set_in_crew(const Address& address, bool in);
  std::vector<Address> dropped() const;  // those of the crew that have no seat
};

// What stands in for the entries that were trimmed.
struct Base {
  Stamp stamp;
  UnixMs time = 0;  // no earlier than that entry's
  Membership membership;
  FIELDS(stamp, time, membership)
};

}  // namespace lockstep::raft
