// What admin commands ask of a replica (Service::kAdmin): one request, one reply.
#pragma once

#include "log/feed/protocol.h"
#include "log/raft/campaign.h"
#include "log/replica/census.h"
#include "log/replica/room.h"

namespace lockstep::log {

struct Inquire {
  bool with_nodes = false;
  Added<UnixMs> backed_up_to;  // from a backup: it has every write that was acknowledged before this time
  FIELDS(with_nodes, backed_up_to)
};
// Begins a log, on a replica that is empty. The others learn of it from this one.
struct Form {
  ClusterId cluster = 0;
  raft::Base base;
  FIELDS(cluster, base)
};
// Makes this replica's log, or else `base`, the history from now on.
struct Restart {
  ClusterId cluster = 0;
  uint32_t epoch = 0;
  std::optional<raft::Base> base;
  raft::Rebuild order;
  Added<UnixMs> time;  // that the clocks of a majority of the replicas have reached
  FIELDS(cluster, epoch, base, order, time)
};
// A running node gets in touch with a replica within this of there being a way: it repeats a lost dial, from far away.
constexpr Duration kNodesCallWithin = 3s;
// Says that the members in touch are on the directories on which they last ran. So this replica may lead a recovery
// without the absent ones, and as the leader may admit the nodes whose machines have restarted.
struct Recover {
  ClusterId cluster = 0;
  raft::Term term;                              // as the operator saw it
  Added<std::vector<feed::Incarnation>> ended;  // members at whose addresses nothing listens
  FIELDS(cluster, term, ended)
};
// The rest are for the leader, and are answered once they are committed.
struct RemoveNode {
  raft::Address address;
  bool force = false;
  FIELDS(address, force)
};
struct ChangeReplica {
  raft::Address address;
  bool add = false;
  FIELDS(address, add)
};
struct MoveLeader {
  raft::Address address;
  FIELDS(address)
};
// What any other replica says to an order that only the leader takes.
inline Status not_the_leader() { return absl::UnavailableError("there is no leader"); }

using AdminRequest = std::variant<Inquire, Form, Restart, RemoveNode, ChangeReplica, MoveLeader, Recover>;

// Since this process began.
struct Counters {
  uint64_t terms_led = 0;
  uint64_t proposals = 0;  // received while leading, repeats too
  uint64_t entries_written = 0;
  uint64_t bytes_written = 0;
  uint64_t syncs = 0;
  uint64_t disk_reads = 0;
  uint64_t bytes_replicated = 0;
  uint64_t trims = 0;
  FIELDS(terms_led, proposals, entries_written, bytes_written, syncs, disk_reads, bytes_replicated, trims)
};

struct NodeStanding {
  feed::Member member;
  bool admitted = false;
  bool holder = false;                 // it has a seat in the crew
  std::optional<feed::Vitals> vitals;  // its last word
  uint64_t silent_ms = 0;              // since then
  FIELDS(member, admitted, holder, vitals, silent_ms)

  bool is_heard() const { return vitals && silent_ms < Census::kUnreachableAfter / 1ms; }
};

// A data node that is looking for a leader.
struct Waiter {
  raft::Address address;
  ClusterId cluster = 0;
  uint32_t epoch = 0;  // 0 if this start has not joined
  feed::Bookmark bookmark;
  Position checkpointed = 0;
  bool held = false;  // this replica's log has all that the node has
  FIELDS(address, cluster, epoch, bookmark, checkpointed, held)
};

// One replica's view.
struct Standing {
  raft::Address address;
  Bytes zone;
  ClusterId cluster = 0;  // 0 while it is empty
  std::vector<raft::Address> replicas;
  raft::Address leader;
  raft::Term term;
  bool trusted = false;
  bool full = false;
  Position first = 1;
  Position commit = 0;
  raft::Stamp last;
  UnixMs log_time = 0;
  UnixMs wall_time = 0;
  uint64_t log_bytes = 0;
  uint64_t retain_bytes = 0;
  Position checkpoint_wanted = 0;
  std::optional<raft::PreVoter::Awaited> awaited;
  Counters counters;
  std::vector<NodeStanding> nodes;
  std::vector<Waiter> waiters;
  std::vector<raft::Stamp> rebuilds;
  Added<std::vector<raft::Address>> heard;    // on the leader: the other replicas that answer it
  Added<bool> clocks_disagree;                // likewise: so it refuses writes
  Added<std::vector<raft::Address>> dropped;  // likewise: the nodes that still count toward the cluster's size
  Added<std::vector<raft::Address>> former;   // replicas
  Added<feed::Member> last_removed;           // if no member is left that may serve
  FIELDS(address, zone, cluster, replicas, leader, term, trusted, full, first, commit, last, log_time, wall_time,
         log_bytes, retain_bytes, checkpoint_wanted, awaited, counters, nodes, waiters, rebuilds, heard,
         clocks_disagree, dropped, former, last_removed)

  UnixMs backed_up_to = 0;  // the latest that it has been told. It is only for this replica's metrics

  void set_former(std::vector<raft::Address> addresses) {
    if (!heard) heard.emplace();  // no field before it may be left out
    if (!clocks_disagree) clocks_disagree = false;
    if (!dropped) dropped.emplace();
    former = std::move(addresses);
  }
  bool leads() const { return cluster != 0 && leader == address; }
};
struct Outcome {
  absl::StatusCode code = absl::StatusCode::kOk;  // kUnavailable: ask again, perhaps another replica
  Bytes message;
  FIELDS(code, message)
};
using AdminReply = std::variant<Standing, Outcome, Room>;

}  // namespace lockstep::log
