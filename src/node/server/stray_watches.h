// In cluster mode, several libraries send WATCH and EXEC each by the map of the moment, and ioredis sends either to
// any node once the right one has failed it. So EXEC may come to a node that does not hold its watch, and nothing links
// a client's connections to two nodes. Their watches are therefore announced through the log, and a transaction is
// discarded if another node holds one that may be its own. That is an error, not nil: it may never have watched.
#pragma once

#include <list>

#include "node/server/slot_map.h"
#include "node/server/watch_inquiry.h"

namespace lockstep::server {

class StrayWatches {
 public:
  StrayWatches(io::Loop& loop, machine::Backend& backend, Announcer& announcer, const SlotMap& map)
      : loop_(loop), backend_(backend), announcer_(announcer), map_(map), inquiry_(loop, backend, announcer) {}

  // Who uses the map.

  // Returns whether it has sent a note, which must have been through the log before the map is given.
  bool on_map_wanted(const Session& session);
  void on_map_user(const MapUser& note);
  bool is_map_user(Library library) const { return map_fetched_at_.contains(library); }
  bool concern(const Session& session) const;  // it may be of such a library

  // This node's watches.

  Bytes note_for(Session& session, resp::Args keys) const;  // to go through the log before WATCH is answered
  void repeat(const Session& session);                      // at a new deal, for nodes that have joined since
  void withdraw(Session& session);                          // its transaction has ended

  // The others'.

  void on_note(feed::Incarnation origin, const Watching& note);
  void on_new_deal();
  // Whether the transaction writes, and has a key that it does not watch. It may then run only if `claim`, asked
  // behind a barrier, finds nothing.
  bool may_lack_watch(const Session& session, std::span<const machine::Step> steps) const;
  // A watch counts once for each connection, so one that was abandoned stops nobody for good. It does not count if
  // the transaction watches all of its keys here too. After a minute it has most likely been abandoned, and counts
  // only for its very keys, for a few connections, and if a map may have changed since.
  bool claim(const Session& session, std::span<const machine::Step> steps);

  // What this node has missed.

  bool is_informed() const { return inquiry_.is_over(); }  // until then, `claim` has to wait
  void on_progress();
  void on_gap() { inquiry_.begin_again(); }
  void on_question(feed::Incarnation origin, const WatchesWanted& question);
  void on_answer(feed::Incarnation origin, const KnownWatches& answer);

 private:
  using Watcher = std::pair<feed::Incarnation, uint64_t>;
  struct Watch {
    Watcher watcher;
    uint16_t slot = 0;
    Library library = Library::kOther;
    bool is_relayed = false;  // its node has gone, and its library uses the map
    Instant since;
    std::vector<uint64_t> keys;  // as in Watching
    std::set<uint64_t> claimed_by;
    std::set<uint64_t> taken_as_own_by;
  };
  using Place = std::list<Watch>::iterator;

  bool is_old(const Watch& watch) const;
  bool may_have_strayed(const Watch& watch) const;
  bool counts(const Watch& watch, const std::set<uint64_t>& watched, const std::set<uint64_t>& unwatched) const;
  void remember(const Watching& note, bool is_relayed, Instant since, bool is_repeated);
  void forget(Place watch);
  void forget_excess();

  io::Loop& loop_;
  machine::Backend& backend_;
  Announcer& announcer_;
  const SlotMap& map_;
  WatchInquiry inquiry_;
  Instant dealt_at_ = Instant::min();
  std::map<Library, Instant> map_fetched_at_;  // Instant::min(), if this node has only been told that it was
  std::set<Library> untold_;                   // they have asked here before behaviour 3
  std::list<Watch> watches_;                   // oldest first, with those of this node
  std::map<std::pair<Watcher, uint16_t>, Place> by_watcher_;
  std::map<std::pair<uint16_t, Watcher>, Place> by_slot_;
};

}  // namespace lockstep::server
