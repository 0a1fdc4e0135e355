#pragma once

#include "common/base/check.h"
#include "testing/costs.h"

namespace lockstep::testing {

// Counts the process's calls to the allocator, which is slower meanwhile. It gives 0 unless costs are real.
class AllocationCounter {
 public:
  AllocationCounter() {
#if COSTS_ARE_REAL
    using Hook = void (*)(void* count, int type, void* result, uintptr_t raw_result, uintptr_t* arguments);
    struct {
      Hook on_allocation = [](void* count, int, void*, uintptr_t, uintptr_t*) { ++*static_cast<uint64_t*>(count); };
      void* on_free = nullptr;
      void* on_expansion = nullptr;
      void* count;
    } hooks{.count = &count_};
    size_t size = sizeof handle_;
    CHECK(mallctl("experimental.hooks.install", static_cast<void*>(&handle_), &size, &hooks, sizeof hooks) == 0);
#endif
  }
  AllocationCounter(const AllocationCounter&) = delete;
  ~AllocationCounter() {
#if COSTS_ARE_REAL
    mallctl("experimental.hooks.remove", nullptr, nullptr, static_cast<void*>(&handle_), sizeof handle_);
#endif
  }

  uint64_t count() const { return count_; }

 private:
  uint64_t count_ = 0;
  [[maybe_unused]] void* handle_ = nullptr;
};

}  // namespace lockstep::testing
