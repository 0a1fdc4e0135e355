#include "node/script/vm/heap.h"

#include <sys/mman.h>

#include <cstring>

#include "common/base/check.h"
#include "node/script/vm/meter.h"

namespace lockstep::script {
namespace {

constexpr size_t kAlignment = 4 * kGiB;
constexpr size_t kChargeStepBytes = 16 * kKiB;
constexpr uint64_t kAllocationTicks = 6;  // with its share of collecting
constexpr uint64_t kGapTicks = 32;
constexpr size_t kBytesPerTick = 32;

}  // namespace

Heap::Heap() {
  void* mapped =
      mmap(nullptr, kAlignment + kHeapBytesMax, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped == MAP_FAILED) DIE("cannot reserve 5 GB of addresses for scripts: remove the limit on virtual memory");
  const size_t before = -reinterpret_cast<uintptr_t>(mapped) % kAlignment;
  start_ = static_cast<char*>(mapped) + before;
  if (before != 0) munmap(mapped, before);
  munmap(start_ + kHeapBytesMax, kAlignment - before);
  CHECK(mprotect(start_, kHeapBytesMax, PROT_READ | PROT_WRITE) == 0);
  madvise(start_, kHeapBytesMax, MADV_NOHUGEPAGE);
}

Heap::~Heap() { munmap(start_, kHeapBytesMax); }

void Heap::restore(View image, size_t blocks) {
  std::memcpy(start_, image.data(), image.size());
  top_ = image.size();
  blocks_ = blocks;
  paid_ = top_;
  touched_ = std::max(touched_, paid_);
  small_.fill(nullptr);
  gaps_.clear();
  by_size_.clear();
}

void Heap::release() {
  if (touched_ <= kKeptBytes) return;
  madvise(start_ + kKeptBytes, touched_ - kKeptBytes, MADV_DONTNEED);
  touched_ = kKeptBytes;
}

void* Heap::reallocate(void* heap, void* block, size_t old_bytes, size_t new_bytes) {
  Heap& self = *static_cast<Heap*>(heap);
  char* moved = nullptr;
  if (new_bytes != 0) {
    charge(kAllocationTicks + new_bytes / kBytesPerTick);
    moved = self.take(rounded(new_bytes));
    reach(moved);
    ++self.blocks_;
  }
  if (block != nullptr) {
    if (moved != nullptr) std::memcpy(moved, block, std::min(old_bytes, new_bytes));
    self.give_back(static_cast<char*>(block), rounded(old_bytes));
    --self.blocks_;
  }
  return moved;
}

// Marking and sweeping reach each block in an order of their own.
uint64_t Heap::collection_ticks() const { return blocks_ * (top_ > CacheModel::kBytes ? CacheModel::kMissTicks : 1); }

char* Heap::take(size_t bytes) {
  if (bytes <= kSmallBytesMax && small_[bytes / kGrain] != nullptr) {
    char*& head = small_[bytes / kGrain];
    return std::exchange(head, *reinterpret_cast<char**>(head));
  }
  if (!gaps_.empty() && bytes < kHeapBytesMax) {
    if (char* block = take_from_gap(bytes)) return block;
  }
  if (top_ + bytes > paid_) {
    const size_t more = std::max(top_ + bytes - paid_, kChargeStepBytes);
    Meter& meter = *Meter::current();
    if (paid_ + more > kHeapBytesMax) meter.outside([] { throw cache::OverWorkLimit{}; });
    meter.charge_memory(more);
    meter.note_heap({start_, top_ + bytes});
    paid_ += more;
    touched_ = std::max(touched_, paid_);
  }
  return start_ + std::exchange(top_, top_ + bytes);
}

char* Heap::take_from_gap(size_t bytes) {
  charge(kGapTicks);
  const auto fit = by_size_.lower_bound({bytes, 0});
  if (fit == by_size_.end()) return nullptr;
  const auto [size, offset] = *fit;
  by_size_.erase(fit);
  gaps_.erase(offset);
  if (size > bytes) give_back(start_ + offset + bytes, size - bytes);
  return start_ + offset;
}

void Heap::give_back(char* block, size_t bytes) {
  if (offset_of(block) < sealed_) return;
  if (bytes > kSmallBytesMax) {
    add_gap(offset_of(block), bytes);
    return;
  }
  char*& head = small_[bytes / kGrain];
  *reinterpret_cast<char**>(block) = head;
  head = block;
}

void Heap::add_gap(uint32_t offset, uint32_t bytes) {
  auto next = gaps_.lower_bound(offset);
  if (next != gaps_.end() && next->first == offset + bytes) {
    bytes += next->second;
    by_size_.erase({next->second, next->first});
    next = gaps_.erase(next);
  }
  if (next != gaps_.begin()) {
    const auto previous = std::prev(next);
    if (previous->first + previous->second == offset) {
      offset = previous->first;
      bytes += previous->second;
      by_size_.erase({previous->second, previous->first});
      gaps_.erase(previous);
    }
  }
  if (offset + bytes == top_) {
    top_ = offset;
    return;
  }
  gaps_.emplace(offset, bytes);
  by_size_.emplace(bytes, offset);
}

}  // namespace lockstep::script
