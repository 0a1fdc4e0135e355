// The batches of changes that are on their way to the store, which writes the first.
//
// The store's threads read a batch's items, so those are *frozen*: nobody may edit, move or free them. One that a newer
// item replaces in the cache is kept here until its batch is done.
#pragma once

#include "common/io/env.h"
#include "node/storage/cache/changes.h"
#include "node/storage/cache/heap.h"
#include "node/storage/cache/space_table.h"

namespace lockstep::cache {

class WriteQueue {
 public:
  WriteQueue(io::Env& env, Heap& heap, Epochs& epochs);
  WriteQueue(const WriteQueue&) = delete;
  WriteQueue& operator=(const WriteQueue&) = delete;
  ~WriteQueue();

  // For the next batch.
  void note_drop(Space id) { dropped_.push_back(id); }
  void note_overflow() { ++overflows_; }
  bool has_overflow_without_batch() const { return overflows_ > 0; }

  struct Order {
    std::optional<Bytes> checkpoint;  // without one it is a spill, which takes only the changes that are leaving
    Task done;
    size_t spill_bytes = 0;  // a checkpoint goes in several batches of about this size
    // The items that cannot leave the cache until they are written, also those that earlier batches cover.
    size_t unwritten = 0;
    size_t unwritten_bytes = 0;
    SnapshotNumber removals_until = 0;  // see Removals
  };
  void push(Changes& changed, const SpaceTable& spaces, Order order);  // takes its changes out of `changed`
  ChangeBatch& first() { return *batches_.front(); }
  Task pop();  // the first, which has been written. Returns its `done`

  size_t size() const { return batches_.size(); }
  bool empty() const { return batches_.empty(); }
  bool is_frozen(const Item* item) const { return batch_of(item) != nullptr; }
  bool take_if_frozen(Item* replaced) {
    ChangeBatch* batch = batch_of(replaced);
    if (batch != nullptr) supersede(*batch, replaced);
    return batch != nullptr;
  }

  size_t own_bytes() const { return own_bytes_; }        // of memory, besides the items that are still in the cache
  size_t frozen_bytes() const { return frozen_bytes_; }  // of the batches, with their items

 private:
  ChangeBatch* batch_of(const Item* item) const {
    for (const auto& batch : batches_) {
      if (batch->changes.holds(item) || batch->of_dropped_spaces.holds(item)) return batch.get();
    }
    return nullptr;
  }
  void supersede(ChangeBatch& batch, Item* replaced);
  void take_changes_of_dropped(Changes& changed, const SpaceTable& spaces, ChangeBatch& batch);
  void divide_last(size_t spill_bytes);
  void discard_some();

  io::Chaos& chaos_;
  Heap& heap_;
  Epochs& epochs_;
  std::vector<std::unique_ptr<ChangeBatch>> batches_;
  std::vector<Space> dropped_;
  size_t overflows_ = 0;
  std::vector<Item*> discarded_;  // superseded in batches that are done
  std::unique_ptr<io::Alarm> discarder_;
  size_t own_bytes_ = 0;
  size_t frozen_bytes_ = 0;
};

}  // namespace lockstep::cache
