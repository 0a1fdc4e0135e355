// Counts the work and memory of the Lua code that is running, and stops it for good when they run out.
#pragma once

#include <exception>
#include <memory>

#include "node/data/keyspace/features.h"
#include "node/script/vm/cache_model.h"
#include "node/storage/cache/txn.h"

namespace lockstep::script {

// Work is counted in ticks, each about one instruction of Lua's virtual machine.
constexpr uint64_t kTicksPerUnit = 128;
constexpr size_t kHeapBytesMax = 1 * kGiB;  // of addresses; the work limit bounds what is touched

// While one exists it is the thread's current meter. Lua's protected calls swallow C++ exceptions, so the meter keeps
// the one that stopped the script, and throws it again at every later charge or check.
class Meter {
 public:
  struct Terms {
    cache::WorkLimit limit;
    uint32_t behaviour = 1;
    cache::Txn* txn = nullptr;  // is told of memory
    bool txn_pays = false;      // else the work may be done on some nodes only
    bool txn_pauses = false;
    bool must_call = false;  // it may compute for long only in proportion to the work of its commands
  };
  explicit Meter(const Terms& terms);
  ~Meter();
  Meter(const Meter&) = delete;
  Meter& operator=(const Meter&) = delete;

  static Meter* current() { return current_; }
  static Meter* exchange_current(Meter* meter) { return std::exchange(current_, meter); }  // for a switch of fibers

  void charge(uint64_t ticks) {
    owed_ticks_ += ticks;
    if (owed_ticks_ >= credit_ticks_) settle();
  }
  // For work that behaviour 2 does not count. It is settled with the next charge, so it never throws.
  void surcharge(uint64_t ticks) { owed_ticks_ += has(Feature::kLuaSurcharges) ? ticks : 0; }
  bool has(Feature feature) const { return has_feature(terms_.behaviour, feature); }
  // Once the heap has outgrown a processor's cache, there is a surcharge for reaching places in it.
  void note_heap(View heap);
  bool heap_is_large() const { return cache_ != nullptr; }
  void reach(const void* place) {
    const uintptr_t offset = reinterpret_cast<uintptr_t>(place) - heap_start_;
    if (heap_is_large() && offset < kHeapBytesMax) owed_ticks_ += cache_->ticks_to_reach(offset);
  }
  void charge_memory(uint64_t bytes);
  void settle();  // passes the work counted so far on to the transaction
  void check() const {
    if (stop_) std::rethrow_exception(stop_);
  }
  uint64_t units() const { return units_; }
  uint64_t ticks() const { return units_ * kTicksPerUnit + owed_ticks_; }
  uint64_t bytes() const { return bytes_; }
  uint64_t bytes_left() const { return terms_.limit.bytes - bytes_; }  // at most: records take their share too

  // Runs code outside Lua. Whatever it throws stops the script.
  template <typename Body>
  void outside(Body body) {
    current_ = nullptr;
    try {
      body();
    } catch (...) {
      stop_ = std::current_exception();
      credit_ticks_ = 0;
    }
    current_ = this;
    check();
  }

 private:
  static inline thread_local Meter* current_ = nullptr;

  Terms terms_;
  uint64_t units_ = 0;
  uint64_t bytes_ = 0;
  uint64_t owed_ticks_ = 0;
  uint64_t credit_ticks_ = 16 * kTicksPerUnit;
  std::exception_ptr stop_;
  uintptr_t heap_start_ = 0;
  std::unique_ptr<CacheModel> cache_;
};

inline void charge(uint64_t ticks) { Meter::current()->charge(ticks); }
inline void surcharge(uint64_t ticks) { Meter::current()->surcharge(ticks); }
inline void reach(const void* place) { Meter::current()->reach(place); }

// Counts the levels of a recursion in C++. An error leaves some open, and takes microseconds to unwind each.
class Nesting {
 public:
  Nesting() = default;
  ~Nesting() { surcharge(levels_ * kUnwoundLevelTicks); }
  Nesting(const Nesting&) = delete;
  Nesting& operator=(const Nesting&) = delete;

  int enter() { return ++levels_; }
  void leave() { --levels_; }

 private:
  static constexpr uint64_t kUnwoundLevelTicks = 6 * kTicksPerUnit;

  int levels_ = 0;
};

}  // namespace lockstep::script
