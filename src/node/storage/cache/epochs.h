// Lets one writer free memory that other threads may be reading, with no lock and no count of references.
//
// A reader announces the current *epoch* for as long as it holds pointers, which must be only microseconds. The writer
// first makes a thing unreachable, and then *retires* it. It is freed once every reader is in a later epoch or in none.
#pragma once

#include <array>
#include <atomic>
#include <boost/circular_buffer.hpp>

#include "common/io/interleave.h"
#include "common/io/loop.h"

namespace lockstep::cache {

class Epochs {
 public:
  // A thread may have one at a time. All else here is for the writer.
  class Guard {
   public:
    Guard(Epochs& epochs, size_t thread) : announced_(epochs.threads_[thread].epoch) {
      const uint64_t epoch = epochs.current_.load(std::memory_order_relaxed);
      io::interleave();
      announced_.store(epoch);
      // If the writer has missed that store, this load sees its advance, and so all that it had made unreachable.
      std::ignore = epochs.current_.load();
      io::interleave();
    }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { announced_.store(kNone, std::memory_order_release); }

   private:
    std::atomic<uint64_t>& announced_;
  };

  explicit Epochs(bool frees_early = false) : frees_early_(frees_early) {}
  Epochs(const Epochs&) = delete;
  Epochs& operator=(const Epochs&) = delete;
  ~Epochs() { close(); }

  // Until it is opened, readers must have no way to anything, and what is retired is freed at once.
  void open() { is_open_ = true; }
  void close();  // once they have none again. It waits for those that still hold pointers

  using Free = void (*)(void* thing, void* owner);
  void retire(void* thing, size_t bytes, Free free, void* owner = nullptr) {
    if (!is_open_) return free(thing, owner);
    io::interleave();
    if (retired_.full()) retired_.set_capacity(2 * retired_.capacity());
    retired_.push_back({thing, bytes, free, owner, epoch_});
    retired_bytes_ += bytes;
  }
  template <typename T>
  void retire(T* thing) {
    retire(thing, sizeof(T), [](void* same, void* /*owner*/) { delete static_cast<T*>(same); });
  }
  size_t retired_bytes() const { return retired_bytes_; }

  uint64_t advance() {  // begins a new epoch, and returns it
    current_.store(++epoch_);
    return epoch_;
  }
  uint64_t oldest_in_use() const;  // the current one, if no reader is in any
  void collect();                  // begins a new epoch, and frees what it can
  void await_readers();  // until all have left the epochs that they are in, and frees all that has been retired

 private:
  static constexpr uint64_t kNone = UINT64_MAX;
  static constexpr size_t kRetiredKept = 512;

  struct alignas(64) Thread {
    std::atomic<uint64_t> epoch = kNone;
  };
  struct Retired {
    void* thing;
    size_t bytes;
    Free free;
    void* owner;
    uint64_t epoch;
  };

  void free_before(uint64_t epoch);

  std::array<Thread, io::kClientThreadsMax> threads_;
  alignas(64) std::atomic<uint64_t> current_ = 0;
  alignas(64) uint64_t epoch_ = 0;  // the same, in a cache line that no reader takes away
  boost::circular_buffer<Retired> retired_{kRetiredKept};
  size_t retired_bytes_ = 0;
  bool is_open_ = false;
  const bool frees_early_;  // a planted bug
};

}  // namespace lockstep::cache
