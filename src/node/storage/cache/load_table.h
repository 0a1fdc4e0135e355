// A cache's disk reads that have not ended, at most one for each record. Each owns a *placeholder*, which stands for
// its record until the value has come. The LoadQueue decides when a read goes to the store.
//
// What the store says of a record in an overflow file is stale (overflow.h). Such a read is repeated after the drain.
#pragma once

#include <absl/container/node_hash_map.h>

#include "node/storage/cache/load_queue.h"
#include "node/storage/cache/overflow.h"
#include "node/storage/cache/pins.h"
#include "node/storage/cache/presence_guess.h"

namespace lockstep::cache {

class LoadTable {
  struct KeyHash {
    size_t operator()(const store::Key& key) const { return key.hash; }
  };
  using Map = absl::node_hash_map<store::Key, Load, KeyHash>;

 public:
  // `forget` is as for LoadQueue.
  LoadTable(io::Env& env, store::Store& store, const Overflow& overflow, Pins& pins, Callback<bool(Load&)> forget);
  LoadTable(const LoadTable&) = delete;
  LoadTable& operator=(const LoadTable&) = delete;
  ~LoadTable();

  bool may_be_stored(const store::Key& key) {  // if not, the record needs no read to be known as absent
    return presence_.may_be_stored([&] { return store_.may_hold(key) || overflow_.is_stale(key); });
  }
  Load& begin(Item* placeholder);  // it joins the queue, so it is read even if the caller does not issue it
  Load* find(const store::Key& key) {
    const auto found = loads_.find(key);
    return found != loads_.end() ? &found->second : nullptr;
  }
  Load& of(const store::Key& key) { return loads_.find(key)->second; }  // which has one
  // So that what stands in the placeholder's place outlasts the read, and no second read of it begins.
  void pin_until_read(Load& load) {
    if (!std::exchange(load.is_pinned, true)) pins_.add(load.item->hash);
  }

  // The store has answered. Unless the read is repeated, take its load, and end that once its waiters have been told.
  bool repeats_stale_read(const store::Key& key);
  Map::node_type take(const store::Key& key, std::optional<View> value);
  // These two leave the placeholder to the caller.
  void end(const Load& load);
  void cancel(Load& load);  // which was never issued

  // Around the moment at which Overflow forgets a file that has been drained.
  void before_drain_ends();
  void after_drain();

  LoadQueue& queue() { return queue_; }
  size_t memory_bytes() const { return bytes_; }

 private:
  store::Store& store_;
  const Overflow& overflow_;
  Pins& pins_;
  const bool reads_before_drain_;  // a planted bug
  std::vector<store::Key> awaiting_drain_;
  absl::flat_hash_set<const Item*> overtaken_;  // by a drain's end. These are their placeholders
  Map loads_;
  size_t bytes_ = 0;
  PresenceGuess presence_;
  LoadQueue queue_;
};

}  // namespace lockstep::cache
