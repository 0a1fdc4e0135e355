#include "node/member/slow_replay.h"

#include "log/replica/census.h"

namespace lockstep::node {
namespace {

constexpr Duration kCopyTimeMin = 4s;
constexpr uint64_t kCopyBytesPerSecond = 512 * kMiB;
constexpr int kLagPerCopyTime = 16;  // what changed in some time is fetched in a small part of that

SlowReplay::Checkpointed checkpointed(const log::Standing& leader) {
  std::vector<Position> checkpoints;
  for (const log::NodeStanding& node : leader.nodes) {
    const bool serves = node.vitals && node.vitals->report.state == feed::NodeState::kServing &&
                        std::chrono::milliseconds(node.silent_ms) < log::Census::kUnreachableAfter;
    if (node.holder) checkpoints.push_back(serves ? node.vitals->report.checkpointed : 0);
  }
  std::ranges::sort(checkpoints, std::greater());
  if (checkpoints.empty()) return {};
  const size_t dropped = leader.dropped ? leader.dropped->size() : 0;
  const size_t members = checkpoints.size();
  return {checkpoints.front(), checkpoints[std::clamp((members + dropped - 1) / 2, members / 2, members - 1)]};
}

}  // namespace

void SlowReplay::watch(const Progress& progress, const std::vector<Bytes>& replicas) {
  const Instant now = loop_.now();
  const Duration copy_time = kCopyTimeMin + std::min<Duration>(1s * (progress.stored_bytes / kCopyBytesPerSecond),
                                                               progress.lag / kLagPerCopyTime);
  if (began_ && now < *began_ + copy_time) return;
  const bool slow = began_ && 3 * progress.entries_left > 2 * entries_left_ && progress.lag > 2 * copy_time;
  began_ = now;
  entries_left_ = progress.entries_left;
  if (!slow || std::exchange(asking_, true)) return;
  admin_.emplace(loop_, endpoint_, replicas).survey([this](const log::Survey& survey) {
    asking_ = false;
    if (const log::Standing* leader = log::leader_in(survey)) on_slow_(checkpointed(*leader));
  });
}

}  // namespace lockstep::node
