#pragma once

#include <cstddef>

namespace lockstep::io {

// This process's resident memory, less a little for free places that the allocator can use again, and less any excess
// over `wanted_bytes` that is free already. If it is well over, the allocator first gives back its free pages.
size_t resident_bytes(size_t wanted_bytes);

// True once for each megabyte or so that this thread allocates, whatever for. It costs a few instructions.
bool allocated_much();

// Resident memory that is aligned to its size, and is one transparent huge page if the kernel has one to give. Making
// it can take milliseconds.
class HugePage {
 public:
  static constexpr size_t kBytes = size_t{2} << 20;

  HugePage();
  HugePage(const HugePage&) = delete;
  HugePage& operator=(const HugePage&) = delete;
  ~HugePage();

  char* data() const { return data_; }
  // These bytes are no longer resident, nor charged to the cgroup. The others stay, in ordinary pages.
  void give_back(size_t offset, size_t bytes) const;

 private:
  char* data_;
};

}  // namespace lockstep::io
