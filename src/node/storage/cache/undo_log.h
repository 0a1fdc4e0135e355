// What takes back a transaction's edits of records: a stack of undos, and the bytes that they restore.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "node/storage/cache/read_set.h"

namespace lockstep::cache {

// Puts `removed` saved bytes in place of `inserted` bytes.
struct Undo {
  static constexpr uint32_t kAll = UINT32_MAX;
  static constexpr size_t kOwnBytesMax = 10;

  size_t bytes_apart() const { return moved || removed <= kOwnBytesMax ? 0 : removed; }

  Slot* slot;
  uint32_t offset;
  uint32_t removed;
  uint32_t inserted;
  bool was_present;
  bool moved;  // instead, the write left the original as it was, and the slot only has to go back to it
  std::array<char, kOwnBytesMax> own_bytes;  // the saved ones if they are so few, as those of a count or a version are
};

class UndoLog {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  // For an edit that is about to be made to the slot's item. Each field is written in place: copying a whole undo would
  // read back what was just stored, and so wait for all earlier stores to reach the processor's cache.
  void push(Slot& slot, size_t offset, size_t removed, size_t inserted, bool moved) {
    if (size_ == blocks_.size() * kUndosPerBlock) [[unlikely]]
      blocks_.push_back(std::make_unique_for_overwrite<Block>());
    Undo& undo = at(size_++);
    undo.slot = &slot;
    undo.offset = static_cast<uint32_t>(offset);
    undo.removed = static_cast<uint32_t>(removed);
    undo.inserted = static_cast<uint32_t>(inserted);
    undo.was_present = slot.item->present != 0;
    undo.moved = moved;
    if (moved || removed == 0) return;
    const char* saved = slot.item->value().data() + offset;
    if (removed <= Undo::kOwnBytesMax) {
      std::memcpy(undo.own_bytes.data(), saved, removed);
    } else {
      bytes_.append(saved, removed);
    }
  }

  const Undo& last() const { return at(size_ - 1); }
  View bytes_of_last() const {
    const Undo& undo = last();
    return {undo.bytes_apart() == 0 ? undo.own_bytes.data() : &bytes_[bytes_.size() - undo.removed], undo.removed};
  }
  void pop() { bytes_.resize(bytes_.size() - at(--size_).bytes_apart()); }

  void erase_if(size_t first, Visitor<bool(const Undo&)> is_needless) {  // among those from `first` on
    size_t from = bytes_.size();
    for (size_t place = first; place < size_; ++place) from -= at(place).bytes_apart();
    size_t to = from;
    for (size_t place = first, end = std::exchange(size_, first); place < end; ++place) {
      const Undo undo = at(place);
      if (!is_needless(undo)) {
        std::memmove(bytes_.data() + to, bytes_.data() + from, undo.bytes_apart());
        to += undo.bytes_apart();
        at(size_++) = undo;
      }
      from += undo.bytes_apart();
    }
    bytes_.resize(to);
    free_blocks();
  }

  void clear() {
    size_ = 0;
    bytes_.clear();
    if (bytes_.capacity() > kBytesKept) bytes_.shrink_to_fit();
    free_blocks();
  }

 private:
  static constexpr size_t kUndosPerBlock = 128;  // in blocks, a long log is never copied to grow
  static constexpr size_t kBytesKept = 256 * kKiB;
  using Block = std::array<Undo, kUndosPerBlock>;

  Undo& at(size_t place) const { return (*blocks_[place / kUndosPerBlock])[place % kUndosPerBlock]; }
  void free_blocks() {
    while (blocks_.size() > (size_ / kUndosPerBlock) + 1) blocks_.pop_back();
  }

  std::vector<std::unique_ptr<Block>> blocks_;
  size_t size_ = 0;
  Bytes bytes_;  // of the undos that have too many to hold them themselves, in their order
};

}  // namespace lockstep::cache
