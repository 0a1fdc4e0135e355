// What a connection gathers between WATCH or MULTI and EXEC.
#pragma once

#include <atomic>
#include <map>

#include "node/machine/backend.h"

namespace lockstep::server {

// What WatchKeeper remembers of a connection from one transaction to the next.
struct TransactionHistory {
  uint64_t address = 0;  // as in machine::Guard
  uint32_t map = 0;      // likewise, once it has sent a transaction
  bool has_sent_watched = false;
  bool has_sent_unwatched = false;
  // The watches that have discarded a transaction here, and will not again.
  std::vector<uint64_t> spent_on_watched;
  std::vector<uint64_t> spent_on_unwatched;  // but they go on guarding their very keys
};

class Transaction {
 public:
  static constexpr size_t kWatchBytes = 96;  // besides its key

  ~Transaction() {
    if (oversize_) *oversize_ = false;
  }

  bool open = false;             // MULTI was sent
  bool rejected = false;         // a command could not be queued, so EXEC aborts
  bool was_turned_down = false;  // the last WATCH that has been answered
  bool bound = false;            // by a plain WATCH, whose guard no other connection would have
  bool strict = false;
  Instant refused_at = Instant::min();      // a command, first, in its node's latest outage
  std::optional<uint64_t> checked_command;  // its last WATCH, as Session::commands counts
  std::optional<int64_t>
      history;  // the ServingThread::history of the points that REWATCH has brought. 0 if they differ
  // These are for WatchKeeper.
  std::optional<uint64_t> logged_watch;
  std::optional<keyspace::Version> newest_awaited_watch;
  // Offsets in its connection's input: where its first WATCH began, and how much had come when that was answered.
  uint64_t first_watch_at = 0;
  uint64_t first_reply_at = 0;
  // MULTI came only after that. So it is a check-and-set, whose client reads its replies before it goes on.
  bool follows_replies = false;
  Bytes note;                             // of its last WATCH
  std::optional<uint64_t> noted_command;  // that WATCH, as Session::commands counts
  Bytes spent_watches;                    // as in machine::Guard

  // Each WATCH is missing from when it is sent until it, or one of the same keys, is taken. Meanwhile EXEC is refused.
  void on_watch_sent(int database, resp::Args keys);
  void on_watch_taken() { std::erase(missing_watches_, last_watch_); }
  bool lacks_watch() const { return !missing_watches_.empty(); }
  // The last one was missing already, and is not the first. So its client counts on those before it.
  bool repeats_further_watch() const { return repeats_further_watch_; }

  void queue(const commands::Command& command, resp::Args args);
  void watch(const keyspace::Watch& watch);  // a key that is watched already keeps its earlier point
  void shed();                               // gives up all that was gathered, and whatever is added later
  bool was_shed() const { return shed_; }

  // These point into the transaction and into `args`.
  std::vector<machine::Step> steps(std::vector<View>& args) const;
  std::vector<keyspace::Watch> watches() const;

  bool writes() const {
    return std::ranges::any_of(queued_, [](const Queued& one) { return one.command->has(commands::kWrite); });
  }
  uint64_t hash_of_commands(int database) const;
  size_t watched() const { return watches_.size(); }
  size_t size() const { return queued_.size(); }
  size_t local_steps() const { return local_steps_; }
  size_t weight() const { return weight_; }  // as machine::kRequestBytesMax counts it
  size_t arguments() const { return lengths_.size(); }
  size_t held_bytes() const {
    return std::min(weight_ + watches_.size() * kWatchBytes + queued_.capacity() * sizeof(Queued), held_bytes_max_);
  }
  // Its connection must then be on the loop: a client thread cannot have the cache make room for its copies.
  bool is_large() const { return held_bytes() > 512 * kKiB; }
  // Unless another has set that flag, it sets it, and what it holds beyond so many bytes is taken from the cache.
  // Returns whether it has the flag.
  bool pass_budget(const std::shared_ptr<std::atomic<bool>>& oversize, size_t held_bytes_max) {
    if (oversize_ || oversize->exchange(true)) return oversize_ != nullptr;
    oversize_ = oversize;
    held_bytes_max_ = held_bytes_max;
    return true;
  }

  static size_t weight_of(resp::Args args);

 private:
  struct Queued {
    const commands::Command* command;
    size_t arguments;
  };

  std::vector<Queued> queued_;
  std::vector<uint32_t> lengths_;
  Bytes text_;  // of all arguments
  std::map<std::pair<int, Bytes>, std::pair<keyspace::Version, UnixMs>> watches_;
  std::vector<uint64_t> missing_watches_;  // these three are hashes of the keys of a WATCH
  uint64_t first_watch_ = 0;
  uint64_t last_watch_ = 0;
  bool repeats_further_watch_ = false;
  size_t weight_ = 0;
  size_t local_steps_ = 0;
  size_t held_bytes_max_ = SIZE_MAX;
  std::shared_ptr<std::atomic<bool>> oversize_;
  bool shed_ = false;
};

}  // namespace lockstep::server
