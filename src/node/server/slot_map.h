// Which node the cluster map names for each slot. Every node serves every key; the slots are dealt out only so that
// clients in cluster mode spread their load by what each node can carry, and move on from a node that has died.
//
// Such a client may read a key at another node than the one that took its write. So a map is given only when each node
// in it has applied a summons, from which on its reads are strict by default (keyspace/cluster_mode.h).
#pragma once

#include "node/server/deal.h"
#include "node/server/headroom.h"
#include "node/server/options.h"
#include "node/server/roll_call.h"
#include "node/server/session.h"

namespace lockstep::server {

class SlotMap {
 public:
  SlotMap(io::Loop& loop, machine::Backend& backend, Announcer& announcer, const Options& options);

  // For making a map.

  std::optional<RollCall::Round> recent_round() const;  // one that a map can still be made from
  std::vector<feed::Member> members_to_await() const;   // not those that were away at the last deal and still are
  // The members that `is_present` get the weight that they ask for, and the others none.
  Deal propose(Visitor<bool(feed::Incarnation)> is_present) const;
  const Deal& deal() const { return deal_; }  // without hands, if there has been none
  bool is_in_use() const { return !deal_.hands.empty() || reads_strictly(); }
  bool lacks_deal() const;  // with a hand for this node, though a map is in use. So it is after a restart
  bool is_agreed(std::span<const feed::Member> present) const;  // the deal is among just these, and all know it
  const Standing& standing_of(feed::Incarnation node) const;
  const std::map<feed::Incarnation, Standing>& standings() const { return standings_; }

  // For each command. These change only the session.

  // Returns whether reads have to be strict, for the client to see its own writes.
  bool note_keys(Session& session, const commands::Command& command, resp::Args args) const;
  // Whether the client should be made to ask for the map again, once `note_keys` has seen the command.
  bool has_old_map(const Session& session, Instant now) const;
  // node-redis never reopens a connection on which it was told, so such a one must not be closed.
  static bool is_spoiled_by_telling(const Session& session) { return session.library.starts_with("node-redis"); }
  bool may_be_in_cluster_mode(const Session& session) const;  // a map is in use, and its keys do not rule that out
  // In cluster mode, redis-py answers one node's CLUSTERDOWN or LOADING by sending a pipeline again to all of its
  // nodes. Whether the latest command may be of such a client.
  bool may_resend_to_all_nodes(const Session& session) const;
  static bool resends_for_loading(const Session& session);  // only the releases that give their name do
  // ioredis sends WATCH and EXEC each by the map of the moment, so a new map between them parts the two.
  static bool moves_watches(const Session& session) {
    return session.library.starts_with("ioredis") || session.library.starts_with("iovalkey");
  }
  // Where the latest key has to be watched, if that is not here.
  std::optional<Bytes> address_to_watch_at(const Session& session) const;
  // In cluster mode ioredis subscribes at a shard channel's new node, and leaves it to the old one to end that there.
  // Whether the session is of such a subscriber, with a channel that is another node's. A close has it start afresh.
  bool is_misplaced_subscriber(const Session& session, const std::set<View>& shard_channels) const;
  Bytes own_address(bool strict) const { return address_of(backend_.incarnation(), strict).value_or(options_.listen); }
  uint64_t deal_number() const { return deal_number_; }

  void on_summons(feed::Incarnation origin);
  void on_deal(feed::Incarnation origin, const Deal& deal);
  void on_standing(feed::Incarnation origin, const Standing& standing);
  void on_turned_away(const Session& session);  // its client comes back with the same map
  void set_has_cluster_clients(bool has) { own_.has_cluster_clients = has; }

  RollCall roll_call;

 private:
  using Share = SlotUse::Share;

  std::optional<Bytes> address_of(feed::Incarnation node, bool strict) const;
  bool reads_strictly() const;
  bool may_have_missed_map_of(const Session& session) const;
  void note_absences();
  bool has_long_absence_unknown_to(const Session& session, Instant now) const;
  void answer(Position question);
  std::optional<int> others_busy() const;
  Share share_of(bool strict) const;

  io::Loop& loop_;
  machine::Backend& backend_;
  Announcer& announcer_;
  const Options& options_;
  Headroom headroom_;
  Standing own_;
  std::map<feed::Incarnation, Standing> standings_;
  Instant summoned_at_ = Instant::min();
  uint64_t summonses_ = 0;  // since this process started

  Deal deal_;
  uint64_t deal_number_ = 0;
  Position dealt_at_ = 0;
  feed::Incarnation dealt_in_as_ = 0;  // if the deal has a hand for this node
  Instant watches_end_at_;             // those that were begun by an earlier deal are taken to be over then
  Share plain_;
  Share strict_;

  struct Absence {
    Instant since;
    Instant unknown_until;  // perhaps, to clients that connect before then
  };
  std::set<Bytes> dealt_addresses_;
  std::map<Bytes, Absence> absences_;  // of the addresses that earlier deals had, and this one lacks
};

}  // namespace lockstep::server
