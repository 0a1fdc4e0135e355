#include "node/member/slow_replay.h"

namespace lockstep::node {
namespace {

constexpr Duration kFirstLookAfter = 1s;  // what was applied until then is lost if the node copies
constexpr Duration kCopyTimeMin = 4s;
constexpr uint64_t kCopyBytesPerSecond = 512 * kMiB;
constexpr int kLagPerCopyTime = 16;  // what changed in some time is fetched in a small part of that

}  // namespace

void SlowReplay::watch(const Progress& progress, const std::vector<Bytes>& replicas) {
  const Instant now = loop_.now();
  const Duration copy_time = kCopyTimeMin + std::min<Duration>(1s * (progress.stored_bytes / kCopyBytesPerSecond),
                                                               progress.lag / kLagPerCopyTime);
  if (began_ && now < *began_ + (has_looked_ ? copy_time : kFirstLookAfter)) return;
  has_looked_ = began_.has_value();
  const uint64_t gained = entries_left_ - std::min(entries_left_, progress.entries_left);
  const bool slow = began_ && progress.lag > 2 * copy_time &&
                    progress.entries_left * ((now - *began_) / 1ms) > gained * (2 * copy_time / 1ms);
  began_ = now;
  entries_left_ = progress.entries_left;
  if (slow) other_copies_.count(replicas, [this](OtherCopies::Count count) { on_slow_(count); });
}

}  // namespace lockstep::node
