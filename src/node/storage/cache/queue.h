#pragma once

#include <array>
#include <memory>
#include <vector>

#include "node/storage/cache/item.h"

namespace lockstep::cache {

// First in, first out. It owns its items, and knows the memory that they take.
//
// Places are numbered as they are filled, and lie in a ring of large chunks. So an item's place is found with one wait
// for memory, and no place ever moves.
class Queue {
 public:
  explicit Queue(uint32_t id) : id_(id) {}
  Queue(const Queue&) = delete;
  Queue& operator=(const Queue&) = delete;
  ~Queue() {
    for (size_t index = 0; index < size(); ++index) Item::destroy((*this)[index]);
  }

  void push(Item* item) {
    if (end_ % kChunkPlaces == 0) add_chunk();
    item->queue = id_;
    item->queue_place = end_;
    at(end_++) = item;
    bytes_ += item->allocation() + sizeof(Item*);
  }
  Item* pop() {
    Item* item = at(front_);
    if (++front_ % kChunkPlaces == 0) chunk_of(front_ - 1).reset();
    bytes_ -= item->allocation() + sizeof(Item*);
    return item;
  }
  void fetch_place_of(const Item* item) const {
    prefetch_to_write(static_cast<void*>(&at(item->queue_place)));
  }  // for `replace`
  void replace(const Item* old, Item* item) {
    item->queue = id_;
    item->queue_place = old->queue_place;
    at(old->queue_place) = item;
    bytes_ += item->allocation() - old->allocation();
  }

  Item* operator[](size_t index) const { return at(front_ + static_cast<uint32_t>(index)); }  // from the front
  uint32_t popped() const { return front_; }                                                  // so far. It wraps around
  size_t size() const { return end_ - front_; }
  size_t bytes() const { return bytes_; }

 private:
  static constexpr uint32_t kChunkPlaces = 1024;
  using Chunk = std::array<Item*, kChunkPlaces>;

  std::unique_ptr<Chunk>& chunk_of(uint32_t place) { return chunks_[(place / kChunkPlaces) & (chunks_.size() - 1)]; }
  Item*& at(uint32_t place) const {
    return (*chunks_[(place / kChunkPlaces) & (chunks_.size() - 1)])[place % kChunkPlaces];
  }
  void add_chunk() {
    if (chunk_of(end_)) {
      std::vector<std::unique_ptr<Chunk>> more(2 * chunks_.size());
      for (uint32_t place = front_ - (front_ % kChunkPlaces); place != end_; place += kChunkPlaces)
        more[(place / kChunkPlaces) & (more.size() - 1)] = std::move(chunk_of(place));
      chunks_ = std::move(more);
    }
    chunk_of(end_) = std::make_unique_for_overwrite<Chunk>();
  }

  uint32_t id_;
  uint32_t front_ = 0;
  uint32_t end_ = 0;
  size_t bytes_ = 0;
  std::vector<std::unique_ptr<Chunk>> chunks_{1};  // their number is a power of two
};

}  // namespace lockstep::cache
