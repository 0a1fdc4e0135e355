// Keeps a node within its --memory. The cache gets what everything else leaves, by measurement: that covers buffers,
// scripts and the allocator's waste.
#pragma once

#include "node/machine/machine.h"
#include "node/member/options.h"
#include "node/member/reserve.h"

namespace lockstep::node {

class MemoryBudget {
 public:
  MemoryBudget(io::Loop& loop, const Options& options) : loop_(loop), options_(options) {}

  // Measures the process, and sizes the cache so that `coming_bytes` more will fit. `machine` may be null.
  void fit(machine::Machine* machine, size_t coming_bytes);
  bool is_fit_due() const;  // since many entries have arrived

  void on_entry(size_t bytes);
  void on_large_message(size_t bytes) { large_entry_bytes_ = std::max(large_entry_bytes_, bytes); }
  void on_tick();
  void set_unseen(size_t bytes) { unseen_bytes_ = bytes; }  // see server::Options::on_memory

  size_t used_bytes() const { return memory_in_use_; }
  size_t peak_bytes() const { return std::max(memory_peak_, memory_in_use_); }

 private:
  io::Loop& loop_;
  const Options& options_;
  size_t bytes_since_fit_ = 0;
  size_t large_entry_bytes_ = 0;  // the largest lately, fading
  size_t unseen_bytes_ = 0;
  size_t memory_in_use_ = 0;
  size_t memory_peak_ = 0;  // of its earlier values
  Reserve reserve_;
};

}  // namespace lockstep::node
