// Guards the watches of the cluster port during a rolling upgrade from 0.4.0, while the log cannot keep a watch table.
//
// Nodes of that release announce their watches by notes, and each remembers the others'. This class takes part in that.
// The notes tell neither a client's address nor whether its connection is whole. So a transaction waits a moment for
// the watches that it meets, and is discarded by one that does not end, whether or not its keys have changed.
#pragma once

#include <set>

#include "node/server/notes.h"

namespace lockstep::server {

class AnnouncedWatches {
 public:
  static constexpr uint64_t kIdsMax = uint64_t{1} << 56;

  AnnouncedWatches(io::Loop& loop, machine::Backend& backend, Announcer& announcer)
      : loop_(loop), backend_(backend), announcer_(announcer) {}

  // This node's own, by the ids that WatchKeeper gives them.
  Bytes announce(uint64_t id, resp::Args keys);  // returns the last note, which is to be logged before the reply
  void withdraw(uint64_t id);

  bool may_guard() const { return backend_.behaviour() < 4 || inquiry_ || !watches_.empty(); }
  bool is_informed() const { return !inquiry_; }  // of what was announced before this node began to follow the log

  struct Met {
    uint64_t number = 0;             // counts up with the watches that this node learns of
    std::optional<uint64_t> own_id;  // if this node holds it
  };
  // Those of a key that the transaction uses and does not watch itself.
  std::vector<Met> met_by(const machine::Request& request) const;

  void on_note(const Watching& note);
  void on_question(feed::Incarnation origin, const WatchesWanted& question);
  void on_answer(feed::Incarnation origin, const KnownWatches& answer);
  void on_gap() { informed_as_.reset(); }
  void on_progress();

 private:
  using Watcher = std::pair<feed::Incarnation, uint64_t>;
  struct Watch {
    Watching note;  // all of its notes in one
    uint64_t number = 0;
    Instant announced_at;
  };
  struct Inquiry {
    std::optional<Instant> asked_at;
    std::set<feed::Incarnation> awaited;
    std::set<Watcher> withdrawn;  // an answer that was on its way may still list these
  };

  void remember(const Watching& note, Instant announced_at);
  void pursue_inquiry();

  io::Loop& loop_;
  machine::Backend& backend_;
  Announcer& announcer_;
  std::map<Watcher, Watch> watches_;
  uint64_t last_number_ = 0;
  std::optional<Inquiry> inquiry_;
  std::optional<feed::Incarnation> informed_as_;
  Instant pruned_at_;
};

}  // namespace lockstep::server
