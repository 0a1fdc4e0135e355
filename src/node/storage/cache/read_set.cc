#include "node/storage/cache/read_set.h"

namespace lockstep::cache {
namespace {

constexpr size_t kBlocksKept = 8;
constexpr size_t kBucketsGrowth = 4;

}  // namespace

Slot& ReadSet::make_room() {
  if (!removed_.empty()) {
    Slot& slot = *removed_.back();
    removed_.pop_back();
    return slot;
  }
  if (size_ == blocks_.size() * kSlotsPerBlock) blocks_.push_back(std::make_unique<Block>());
  if (size_ == buckets_.size()) grow_buckets();
  room_ = std::min(blocks_.size() * kSlotsPerBlock, buckets_.size());
  return at(size_++);
}

void ReadSet::grow_buckets() {
  buckets_.assign(buckets_.size() * kBucketsGrowth, nullptr);
  mask_ = buckets_.size() - 1;
  for (Slot& slot : slots()) slot.next = std::exchange(buckets_[slot.hash & mask_], &slot);
}

void ReadSet::remove(Slot& slot) {
  Slot** link = &buckets_[slot.hash & mask_];
  while (*link != &slot) link = &(*link)->next;
  *link = slot.next;
  slot = nothing_slot_;
  removed_.push_back(&slot);
  room_ = 0;
}

void ReadSet::clear() {
  if (buckets_.size() == kSlotsPerBlock) {
    for (const Slot& slot : slots()) buckets_[slot.hash & mask_] = nullptr;
  } else {
    buckets_ = std::vector<Slot*>(kSlotsPerBlock);
    mask_ = kSlotsPerBlock - 1;
    blocks_.resize(std::min(blocks_.size(), kBlocksKept));
    room_ = 0;
  }
  size_ = 0;
  removed_.clear();
}

}  // namespace lockstep::cache
