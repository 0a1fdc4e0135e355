// Guards watches during a rolling upgrade from 0.4.0, while the log cannot keep a watch table. Each node announces its
// watches by notes, and remembers the others'. No note tells whether a key has changed, so each counts as changed.
//
// Nodes of that release announce those of cluster clients *by slot*, and this class takes part in that. Those notes
// tell neither a client's address nor whether its connection is whole. So a transaction waits a moment for the watches
// that it meets, and is discarded by one that does not end.
//
// This release also announces the watches of both ports *by address*, in notes that older nodes pass over. They say
// when a watch is finished or left behind, so one whose connection is whole discards nothing.
#pragma once

#include <set>

#include "node/server/notes.h"

namespace lockstep::server {

class AnnouncedWatches {
 public:
  static constexpr uint64_t kIdsMax = uint64_t{1} << 56;

  AnnouncedWatches(io::Loop& loop, machine::Backend& backend, Announcer& announcer)
      : loop_(loop), backend_(backend), announcer_(announcer) {}

  // This node's own, by the ids that HeldWatches gives them.
  Bytes announce(uint64_t id, uint64_t address, int database, resp::Args keys);  // to be logged before the reply
  void announce_slots(uint64_t id, resp::Args keys);
  void finish(uint64_t id, uint64_t commands);
  void leave_behind(uint64_t id);
  void withdraw(uint64_t id);
  void withdraw_slots(uint64_t id);
  void disown(uint64_t id) { own_.erase(id); }

  bool may_guard() const { return backend_.behaviour() < 4 || inquiry_ || !watches_.empty(); }
  bool is_informed() const { return !inquiry_; }  // of what was announced before this node began to follow the log

  struct Met {
    uint64_t number = 0;  // counts up with the watches that this node learns of
    feed::Incarnation holder = 0;
    uint64_t id = 0;
    bool is_finished = false;  // these two only by address
    bool is_left_behind = false;
  };
  // Those of a key that the transaction uses and does not watch itself.
  std::vector<Met> met_by_slot(const machine::Request& request) const;
  // Likewise, but a finished one is met only by the same commands.
  std::vector<Met> met_by_address(const machine::Request& request, uint64_t address, uint64_t commands,
                                  bool uses_any_key) const;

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
    Duration announced_at{0};  // by `uptime_`
  };
  struct Own {
    std::vector<uint64_t> marks;  // what a note by address has in place of keys
    bool has_slots = false;
  };
  struct Inquiry {
    std::optional<Instant> asked_at;
    std::set<feed::Incarnation> awaited;
    std::set<Watcher> withdrawn;  // an answer that was on its way may still list these
  };

  Watching note_by_address(uint64_t id, const std::vector<uint64_t>& marks);  // with these added
  void remember(const Watching& note, Duration announced_at);
  void pursue_inquiry();

  io::Loop& loop_;
  machine::Backend& backend_;
  Announcer& announcer_;
  std::map<Watcher, Watch> watches_;
  std::map<uint64_t, Own> own_;
  uint64_t last_number_ = 0;
  std::optional<Inquiry> inquiry_;
  std::optional<feed::Incarnation> informed_as_;
  Instant pruned_at_;
  Duration uptime_{0};  // counted in short steps, so that a jump of the clock ends no watch
};

}  // namespace lockstep::server
