#include "node/storage/cache/epochs.h"

#include "common/base/planted.h"

namespace lockstep::cache {

void Epochs::close() {
  if (!is_open_) return;
  await_readers();
  is_open_ = false;
}

void Epochs::collect() {
  if (retired_.empty()) return;
  advance();
  io::interleave();
  free_before(oldest_in_use() + (strikes(frees_early_) ? 1 : 0));
  if (retired_.capacity() > std::max(8 * retired_.size(), kRetiredKept)) retired_.set_capacity(retired_.capacity() / 2);
}

void Epochs::await_readers() {
  advance();
  while (oldest_in_use() < epoch_) io::wait_for_others();
  free_before(epoch_);
}

uint64_t Epochs::oldest_in_use() const {
  uint64_t oldest = epoch_;
  for (const Thread& thread : threads_) oldest = std::min(oldest, thread.epoch.load());
  return oldest;
}

void Epochs::free_before(uint64_t epoch) {
  while (!retired_.empty() && retired_.front().epoch < epoch) {
    const Retired first = retired_.front();
    retired_.pop_front();
    retired_bytes_ -= first.bytes;
    first.free(first.thing, first.owner);
  }
}

}  // namespace lockstep::cache
