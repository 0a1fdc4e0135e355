// What data nodes and replicas say to each other (docs/formats/wire.md).
#pragma once

#include "log/feed/log_client.h"
#include "log/raft/state.h"

namespace lockstep::feed {

using raft::Address;

struct Vitals {
  Incarnation incarnation = 0;
  Report report;
  raft::Stamp seen;    // the last committed entry that has reached it
  uint32_t depth = 0;  // in the tree
  FIELDS(incarnation, report, seen, depth)
};

struct Register {
  raft::Join join;
  Incarnation replaces = 0;  // void unless this holds the address, so that a late copy cannot unseat a later start
  FIELDS(join, replaces)
};

// ---- The tree (Service::kFeed). Every node has one parent: a replica or another node. A follower's is the leader.

struct Attach {
  Address address;
  Bytes zone;
  Position next = 0;         // the first entry wanted
  uint32_t weight = 1;       // the nodes in its subtree
  uint32_t depth_below = 0;  // if not 0, it wants only a place less deep than this
  Address avoid;             // a parent that has just failed it
  bool insist = false;       // it cannot reach the places that it was sent to
  bool up_only = false;      // it gets its entries otherwise: a follower, or a shortcut
  FIELDS(address, zone, next, weight, depth_below, avoid, insist, up_only)
};
// All that a subtree has gathered. Its bulk is runs of proposals.
struct Up {
  uint64_t ask = 0;  // a barrier's number, or 0
  bool urgent = false;
  bool sluggish = false;  // this hop is slow
  bool suspect = false;   // a hop just below was; either way the sender may make a poor parent
  uint32_t weight = 1;
  std::vector<Vitals> vitals;
  std::vector<Register> registrations;
  Added<UnixMs> reading;  // from a follower: the latest that it can be by its clocks, now that it has these proposals
  FIELDS(ask, urgent, sluggish, suspect, weight, vitals, registrations, reading)
};
// How often the sender stalls (pulse.h), whenever that changes.
struct Stalls {
  uint32_t per_mille = 0;
  FIELDS(per_mille)
};
using ToParent = std::variant<Attach, Up, Stalls>;

// Accepts a child. Sent again whenever the way to the leader has changed, since all that was on it may be lost.
struct Route {
  uint32_t depth = 0;  // the child's; a replica's is 0
  bool from_leader = false;
  Added<bool> adds_reading;  // so proposals that go through this follower wait for no round
  FIELDS(depth, from_leader, adds_reading)
};
// Refuses a newcomer. To a child it means that the parent limps, and that the child should move if it can.
struct Redirect {
  Address address;  // where to ask instead. Empty if there is no place below either
  FIELDS(address)
};
// What the leader tells every node.
struct Outlook {
  bool full = false;  // it drops proposals, and sends a Route when it takes them again
  Position checkpoint_wanted = 0;
  uint32_t members = 0;
  uint32_t depth_enough = 1;  // a tree of this depth has room for all
  Address shortcut;           // its own address, which a node of depth 1 replaces with that node's own
  FIELDS(full, checkpoint_wanted, members, depth_enough, shortcut)
};
struct Answer {
  uint64_t ask = 0;
  Position commit = 0;
  UnixMs time = 0;
  Outlook outlook;
  uint64_t held_us = 0;          // of the child's wait, this much was not spent between it and its parent
  UnixMs present = 0;            // if later than `time`, it travels just ahead, as the time of an answer numbered 0
  bool clocks_disagree = false;  // so the log is closed. It travels as `outlook.full` of that answer
  FIELDS(ask, commit, time, outlook, held_us)
};
// Sent while a child waits, so that only the child of a failed parent looks for another.
struct Waiting {
  bool stranded = false;  // the parent has had no way up for a while
  Added<bool> leaves;     // it stops or has no room, and serves on while the child moves
  FIELDS(stranded, leaves)
};
// Its bulk is committed records. A child that is too slow is skipped ahead, and reads the gap from a replica.
struct Entries {
  uint32_t epoch = 0;
  FIELDS(epoch)
};
// Whether the child limps: it stalls far more often than its siblings. Only for one that has sent `Stalls`.
struct Verdict {
  bool limps = false;
  bool sibling_limps = false;
  FIELDS(limps, sibling_limps)
  bool operator==(const Verdict&) const = default;
};
using ToChild = std::variant<Route, Redirect, Answer, Waiting, Entries, Verdict>;

constexpr uint32_t kDepthMax = 12;  // deeper means a cycle
constexpr Duration kLimpingRepeatedEvery = 1s;
constexpr size_t kLeaderFanout = 4;
constexpr size_t kFollowerFanout = 6;
constexpr size_t kNodeFanout = 4;

// Every entry costs every node a packet and a wake. So while several write at once, entries are at least this far
// apart. A leader that has stalled is *sparing*, since under a CPU quota its own packets are what stalls it.
constexpr Duration kEntrySpacingMax = 2ms;
constexpr Duration entry_spacing(uint32_t members, bool sparing) {
  return std::min<Duration>(members * (sparing ? 150us : 50us), kEntrySpacingMax);
}

// ---- A replica's node service (Service::kNodes), for all that a node needs only now and then.

struct Caller {
  Address address;
  Bytes zone;
  uint64_t nonce = 0;
  Incarnation incarnation = 0;  // 0 until it has joined
  uint32_t epoch = 0;
  raft::Stamp seen;
  Bookmark bookmark;  // of the last entry delivered
  UnixMs time = 0;    // of its last barrier, which replicas forget when they restart
  FIELDS(address, zone, nonce, incarnation, epoch, seen, bookmark, time)

  uint32_t epoch_as_member() const { return incarnation != 0 ? epoch : 0; }
  raft::NodeStart start() const { return {address, nonce}; }
  raft::Stamp claim() const { return std::max(seen, bookmark.stamp); }  // a log without this entry is not its log
};
// Repeated while the node is without a place. Answered by an Offer, and by another whenever that changes.
struct Hello {
  Caller caller;
  Vitals vitals;
  raft::AddressTag origin = 0;  // the address at which its directory last served, or 0
  Added<uint64_t> ended;        // the nonce of an earlier start, which has said farewell
  FIELDS(caller, vitals, origin, ended)
};
struct Testimony {
  raft::Incarnation candidate = 0;
  raft::Witness witness;
  FIELDS(candidate, witness)
};
struct Read {
  Caller caller;  // without an address: a reader that is no member
  Position from = 0;
  Added<uint64_t> bytes;  // how much is wanted, if more than usual
  FIELDS(caller, from, bytes)
};
constexpr size_t kHistoryBytesUsual = 1 * kMiB;
constexpr size_t kHistoryBytesMax = 8 * kMiB;  // but for a single entry
struct FindDonors {
  Caller caller;
  FIELDS(caller)
};
using ToService = std::variant<Hello, Register, Testimony, Read, FindDonors>;

struct Offer {
  bool routed = false;  // it has a way to the leader
  bool leader = false;
  Bytes zone;
  uint32_t room = 0;     // for children like this caller
  Incarnation seat = 0;  // who holds the caller's address
  std::vector<Address> replicas;
  Added<bool> limps;                   // so it is the last choice
  Added<std::vector<Address>> former;  // replicas. Only for a node that has yet to join
  FIELDS(routed, leader, zone, room, seat, replicas, limps, former)
};
struct Registered {
  Incarnation incarnation = 0;
  raft::Witness witness;  // a committed entry at or after its admission
  FIELDS(incarnation, witness)
};
struct Dismissed {
  enum class Cause : uint8_t {
    kDropped,   // it may join again
    kReplaced,  // by another process at its address
    kRemoved,   // by an operator
    kForked,    // its copy has entries that the log lacks
  };
  Cause cause = Cause::kDropped;
  FIELDS(cause)
};
struct Summon {
  uint32_t epoch = 0;
  raft::Incarnation candidate = 0;
  FIELDS(epoch, candidate)
};
// Its bulk is committed records from the position asked for, if this replica has any.
struct History {
  uint32_t epoch = 0;
  Position first = 0;
  Position commit = 0;  // the caller is a member as of here; for one that is none, no recovery drops this
  bool routed = false;  // a replica has a way to the leader; a node has children
  FIELDS(epoch, first, commit, routed)
};
struct Donors {
  bool from_leader = false;  // only the leader knows who serves
  std::vector<Address> addresses;
  FIELDS(from_leader, addresses)
};
// A `Caller` is a data node's own answer to a `Hello` (ring_service.h).
using FromService = std::variant<Offer, Registered, Dismissed, Summon, History, Donors, Caller>;

}  // namespace lockstep::feed
