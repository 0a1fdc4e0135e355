// The order in which a cache's items are due to leave. It owns them.
//
// This is S3-FIFO, weighted by size: a record starts in a short *probation* queue, and only further uses earn it a
// place in the *main* one, so a scan or a burst of cold keys leaves the hot ones alone. A miss costs about the same
// whatever the size, so a large record needs more uses to stay than a small one. A changed record that is due to go
// waits in the *leaving* queue for a spill to the store. The last stop is a queue of *spare* records, mostly from the
// main queue, which still serve, and are memory that can be had at once however much of the rest is unwritten.
//
// It knows nothing of why an item may have to stay. The cache takes the first of a queue, and says where that goes.
#pragma once

#include "common/base/random.h"
#include "node/storage/cache/ghosts.h"
#include "node/storage/cache/queue.h"

namespace lockstep::cache {

class EvictionQueues {
 public:
  void fit(size_t budget_bytes) { ghosts_.fit(budget_bytes / kBudgetBytesPerGhost); }

  // One that comes back has a head start, but is still weighed by its size.
  void add(Item* item) {
    if (ghosts_.holds(item->hash)) item->uses = kUsesOfGhost;
    queues_[kProbation].push(item);
  }
  void replace(Item* old, Item* item) {
    item->uses = old->count_uses();
    item->credit = old->credit;
    queues_[old->queue].replace(old, item);
  }
  // Into the processor's cache: what `replace` will need, and what adding or evicting a record will.
  void fetch_place_of(const Item* item) const { queues_[item->queue].fetch_place_of(item); }
  void fetch_ghost(uint64_t hash) { ghosts_.prefetch(hash); }

  Queue& probation() { return queues_[kProbation]; }
  Queue& main() { return queues_[kMain]; }
  Queue& spare() { return queues_[kSpare]; }
  Queue& claim_written() {  // the leaving queue, whose first item is written, and must then be taken
    --written_;
    return queues_[kLeaving];
  }
  static bool is_in_main(const Item& item) { return item.queue == kMain; }

  // For an item that has been taken from the front of its queue.
  bool earns_a_pass(Item& item);  // through the main queue
  void keep(Item* item) { queues_[kMain].push(item); }
  void note_departure(const Item& item) {  // call it before either of the next two
    if (item.queue == kProbation || (item.queue == kSpare && !ghosts_.holds(item.hash))) ghosts_.add(item.hash);
  }
  void keep_until_written(Item* item) {
    queues_[kLeaving].push(item);
    unwritten_bytes_ += item->allocation();
  }
  bool keep_as_spare(Item* item, bool are_spares_many);  // if not, the caller must evict it

  // A write has covered so many more of the leaving queue.
  void on_written(size_t count, size_t bytes) {
    written_ += count;
    unwritten_bytes_ -= bytes;
  }
  size_t written() const { return written_; }
  size_t unwritten() const { return queues_[kLeaving].size() - written_; }
  size_t unwritten_bytes() const { return unwritten_bytes_; }

  size_t active() const { return queues_[kProbation].size() + queues_[kMain].size(); }
  size_t departing_bytes() const { return queues_[kLeaving].bytes() + queues_[kSpare].bytes(); }
  size_t memory_bytes() const { return active_bytes() + departing_bytes() + ghosts_.memory_bytes(); }
  // Enough to wear down every item's uses; what is left after that is pinned or waits for a write.
  size_t steps_max() const { return (kCreditMax + 5) * (active() + written_ + queues_[kSpare].size()); }

  // Looks at so many records, and visits those that have proved to be in use, the likeliest to be used again first.
  // Returns false at the end. The queues may change between two calls, and some are then missed or met twice.
  struct HotWalk {
    size_t queue = 0;
    size_t passed = 0;
  };
  bool visit_hot(HotWalk& walk, size_t count, Visitor<void(const store::Key&)> visit) const;
  static void count_as_hot(Item& item);

 private:
  enum QueueId : uint8_t { kProbation, kMain, kLeaving, kSpare };

  static constexpr size_t kBudgetBytesPerGhost = 1024;
  static constexpr uint8_t kUsesOfGhost = 2;
  static constexpr uint64_t kCreditToLeaveProbation = 2;
  static constexpr uint64_t kCreditMax = 7;
  static constexpr double kBytesDoublingReadCost = 8 * kKiB;

  size_t active_bytes() const { return queues_[kProbation].bytes() + queues_[kMain].bytes(); }

  std::array<Queue, 4> queues_{Queue(kProbation), Queue(kMain), Queue(kLeaving), Queue(kSpare)};
  Ghosts ghosts_;
  Rng rounding_{0};
  size_t written_ = 0;          // items at the front of the leaving queue that a finished write has covered
  size_t unwritten_bytes_ = 0;  // of those behind them
};

// Each use since its last turn earns a record of the mean size one pass.
inline bool EvictionQueues::earns_a_pass(Item& item) {
  uint64_t credit = item.credit;
  if (const uint8_t uses = item.take_uses(); uses > 0) {
    const auto bytes = static_cast<double>(item.allocation());
    const double mean_bytes = (static_cast<double>(active_bytes()) + bytes) / static_cast<double>(active() + 1);
    const double worth =
        (mean_bytes / bytes) * (kBytesDoublingReadCost + bytes) / (kBytesDoublingReadCost + mean_bytes);
    credit = std::min(credit + static_cast<uint64_t>((uses * worth) + rounding_.fraction()), kCreditMax);
  }
  const bool earned = credit >= (item.queue == kProbation ? kCreditToLeaveProbation : 1);
  item.credit = earned ? credit - 1 : 0;
  return earned;
}

inline bool EvictionQueues::keep_as_spare(Item* item, bool are_spares_many) {
  // Records that failed their probation are many and seldom wanted again, so they only fill what room is left.
  const bool failed = item->queue == kProbation || (item->queue == kLeaving && ghosts_.holds(item->hash));
  if (item->queue != kSpare && !(failed && are_spares_many)) {
    queues_[kSpare].push(item);
    return true;
  }
  if (item->awaited == 0) return false;
  item->awaited = 0;
  queues_[kProbation].push(item);  // the spare queue may be next to empty, and would give it no time
  return true;
}

}  // namespace lockstep::cache
