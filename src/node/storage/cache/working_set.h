// Decides which of a long transaction's records count as being in memory, and charges for them.
//
// A record is *in use* from its opening until it is let go, or the command that opened it ends. Only then does its
// value count toward the limit on bytes. Afterwards it is *idle*, and stays at hand in what room is left. When there is
// none, those that have been idle for longest are *shed*, and using one of them again costs a disk read.
//
// All this follows from the log and the data alone, since it decides charges. A Shedder moves the values.
// A process with less memory than the nodes, such as a follower, *stows* idle records sooner: they leave its memory,
// but are charged as before.
#pragma once

#include <boost/intrusive/list.hpp>
#include <deque>

#include "node/storage/cache/shedder.h"

namespace lockstep::cache {

class WorkingSet {
 public:
  // An operation that is charged so much when all its records count in full has shed nothing, and is within its limit.
  static uint64_t surely_within(uint64_t limit_bytes) { return limit_bytes / 4; }

  struct Room {
    uint64_t memory_bytes = 0;  // for all that the transaction holds, and its idle records
    uint64_t disk_bytes = 0;    // for its overflow file
  };

  WorkingSet(Cache& cache, WorkMeter& meter, Fetcher& fetcher, ReadSet& opened)
      : cache_(cache), meter_(meter), opened_(opened), fetcher_(fetcher), shedder_(cache, fetcher) {}

  // Around a transaction that has no open record yet. `write` is null if it can only read.
  void begin(const Room& room, Snapshot& snapshot, Write* write);
  void end();
  void stop();  // from here on nothing becomes idle or is shed
  bool is_begun() const { return begun_; }

  // The first two may suspend the transaction, and end all views of idle records.
  void shed_excess();
  void reopen(Slot& slot);
  void add(Slot& slot);  // that has just been opened, and charged for its value
  void let_go(Slot& slot);
  size_t mark() const { return in_use_.size(); }
  void release(size_t mark);  // lets go of all that has come into use since

  Shedder& shedder() { return shedder_; }

 private:
  enum class State : uint8_t { kInUse, kIdle, kShed };
  struct Entry : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>> {
    Slot* slot = nullptr;
    uint32_t bytes = 0;  // the most that its value has had when it was opened or became idle
    State state = State::kInUse;
    bool paid_for_change = false;
    bool is_stowed = false;
  };

  Entry& entry_of(const Slot& slot) { return entries_[slot.entry - 1]; }
  bool is_changed(const Slot& slot) const { return write_ != nullptr && write_->has_changed(slot); }
  bool rest(Entry& entry);
  void forget(Entry& entry);
  void end_idleness(Entry& entry);
  void become_large();
  void stow_excess();

  const Cache& cache_;
  WorkMeter& meter_;
  ReadSet& opened_;
  Fetcher& fetcher_;
  Shedder shedder_;
  std::optional<Itinerary> itinerary_;
  Snapshot* snapshot_ = nullptr;
  Write* write_ = nullptr;
  Room room_;
  bool begun_ = false;
  bool stopped_ = false;
  bool is_large_ = false;
  std::deque<Entry> entries_;
  std::vector<uint32_t> unused_entries_;  // as slots number them
  std::vector<Entry*> in_use_;            // in the order in which they came into use. Some have been let go since
  boost::intrusive::list<Entry> idle_;    // but for the stowed, which have been idle for longer
  boost::intrusive::list<Entry> stowed_;
  uint64_t stowed_bytes_ = 0;
  uint64_t opened_bytes_ = 0;
  uint64_t overflow_bytes_ = 0;
};

}  // namespace lockstep::cache
