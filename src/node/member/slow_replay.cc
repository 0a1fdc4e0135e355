#include "node/member/slow_replay.h"

namespace lockstep::node {
namespace {

constexpr Duration kCopyTimeMin = 4s;
constexpr uint64_t kCopyBytesPerSecond = 512 * kMiB;
constexpr int kLagPerCopyTime = 16;  // what changed in some time is fetched in a small part of that

}  // namespace

void SlowReplay::watch(const Progress& progress, const std::vector<Bytes>& replicas) {
  const Instant now = loop_.now();
  const Duration copy_time = kCopyTimeMin + std::min<Duration>(1s * (progress.stored_bytes / kCopyBytesPerSecond),
                                                               progress.lag / kLagPerCopyTime);
  if (began_ && now < *began_ + copy_time) return;
  const bool slow = began_ && 3 * progress.entries_left > 2 * entries_left_ && progress.lag > 2 * copy_time;
  began_ = now;
  entries_left_ = progress.entries_left;
  if (slow) other_copies_.count(replicas, [this](OtherCopies::Count count) { on_slow_(count); });
}

}  // namespace lockstep::node
