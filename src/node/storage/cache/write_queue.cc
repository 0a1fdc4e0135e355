#include "node/storage/cache/write_queue.h"

namespace lockstep::cache {
namespace {

constexpr size_t kDiscardsPerTurn = 256;
constexpr size_t kCheckpointPartsMax = 5;
constexpr size_t kPartBytesMin = 512 * kKiB;  // fewer are not worth another run in the store

}  // namespace

WriteQueue::WriteQueue(io::Env& env, Heap& heap, Epochs& epochs)
    : chaos_(env.chaos), heap_(heap), epochs_(epochs), discarder_(env.loop.alarm([this] { discard_some(); })) {}

WriteQueue::~WriteQueue() {
  for (const auto& batch : batches_) std::ranges::for_each(batch->superseded, Item::destroy);
  std::ranges::for_each(discarded_, Item::destroy);
}

void WriteQueue::supersede(ChangeBatch& batch, Item* replaced) {
  batch.superseded.push_back(replaced);
  own_bytes_ += replaced->allocation();
}

void WriteQueue::push(Changes& changed, const SpaceTable& spaces, Order order) {
  auto batch = std::make_unique<ChangeBatch>();
  take_changes_of_dropped(changed, spaces, *batch);
  // Nothing here or in `pop` touches an item: thousands of cache misses in a row would show in every client's latency.
  batch->leaving = order.unwritten;
  batch->leaving_bytes = order.unwritten_bytes;
  for (const auto& earlier : batches_) {
    batch->leaving -= earlier->leaving;
    batch->leaving_bytes -= earlier->leaving_bytes;
  }
  std::swap(batch->changes.leaving, changed.leaving);
  if (order.checkpoint) std::swap(batch->changes.staying, changed.staying);
  batch->dropped = std::exchange(dropped_, {});
  batch->overflows = std::exchange(overflows_, 0);
  const size_t first = batches_.size();
  batches_.push_back(std::move(batch));
  if (order.checkpoint) divide_last(order.spill_bytes);
  batches_.back()->checkpoint = std::move(order.checkpoint);
  batches_.back()->done = std::move(order.done);
  for (const auto& part : std::span(batches_).subspan(first)) {
    part->removals_until = order.removals_until;
    own_bytes_ += part->changes.memory_bytes();
    frozen_bytes_ += part->changes.total_bytes();
  }
}

void WriteQueue::take_changes_of_dropped(Changes& changed, const SpaceTable& spaces, ChangeBatch& batch) {
  std::ranges::sort(dropped_);
  for (ChangeList* list : {&changed.staying, &changed.leaving}) {
    for (size_t index = dropped_.empty() ? 0 : list->size(); index-- > 0;) {
      Item* item = (*list)[index];
      if (!std::ranges::binary_search(dropped_, item->space)) continue;
      list->remove(item);
      if (spaces.is_dropped(item->space)) batch.of_dropped_spaces.add(item);
    }
  }
}

// A frozen record that changes is held twice until its batch is done, and a batch frees its room only at its end. So a
// checkpoint goes in parts of about the size of a spill. Those records that were first to change after the last one
// will be the first again, so they go ahead.
void WriteQueue::divide_last(size_t spill_bytes) {
  Changes& whole = batches_.back()->changes;
  const auto place = std::ssize(batches_);
  const size_t count = whole.staying.size();
  const size_t staying_bytes = whole.staying.total_bytes();
  const size_t all_bytes = whole.total_bytes();
  size_t parts = std::min(all_bytes / std::max(spill_bytes, kPartBytesMin), kCheckpointPartsMax - 1) + 1;
  if (count > 0 && chaos_.sometimes("a small checkpoint is written in parts")) parts = kCheckpointPartsMax;
  for (size_t later = 1; later < parts && whole.staying.size() > 0; ++later) {
    const size_t later_bytes = std::min(all_bytes / parts * later, staying_bytes);
    const size_t first = count - static_cast<size_t>(__uint128_t{count} * later_bytes / staying_bytes);
    if (first == whole.staying.size()) continue;
    (*batches_.insert(batches_.begin() + place, std::make_unique<ChangeBatch>()))->changes.staying =
        whole.staying.split(first);
  }
}

Task WriteQueue::pop() {
  ChangeBatch& batch = first();
  own_bytes_ -= batch.changes.memory_bytes();
  frozen_bytes_ -= batch.changes.total_bytes();
  discarded_.insert(discarded_.end(), batch.superseded.begin(), batch.superseded.end());
  discard_some();
  Task done = std::move(batch.done);
  batches_.erase(batches_.begin());
  return done;
}

void WriteQueue::discard_some() {
  for (size_t left = std::min(discarded_.size(), kDiscardsPerTurn); left > 0; --left, discarded_.pop_back()) {
    own_bytes_ -= discarded_.back()->allocation();
    heap_.retire(discarded_.back(), epochs_);
  }
  if (!discarded_.empty()) discarder_->next_turn();
}

}  // namespace lockstep::cache
