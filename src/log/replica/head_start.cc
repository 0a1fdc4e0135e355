#include "log/replica/head_start.h"

#include <algorithm>

#include "common/base/logging.h"

namespace lockstep::log {
namespace {

constexpr uint64_t kBytesMin = 32 * kMiB;  // less is always copied
constexpr Duration kPaceKnownAfter = 200ms;
constexpr Duration kCopyTimeMax = 1s;
constexpr uint64_t kSegmentsUnderRetain = 5;  // a log that has trimmed itself is shorter by no more

}  // namespace

// If this log is shorter than it would have made itself, the follower whose log begins first, and sooner.
const raft::Leader::Peer* HeadStart::keeper_of_more() const {
  const uint64_t retained = std::min(options_.retain_bytes, storage_.room());
  if (storage_.bytes() + (kSegmentsUnderRetain * storage_.segment_bytes()) >= retained) return nullptr;
  const Peer* best = nullptr;
  for (const Peer& peer : core_.leader()->peers()) {
    const Position sooner_than = best != nullptr ? best->base : core_.log().base().stamp.position;
    if (peer.base < sooner_than && core_.leader()->is_sound(peer) && core_.log().latest().has_replica(peer.address))
      best = &peer;
  }
  return best;
}

bool HeadStart::keeps_history(const Peer& peer) const {
  return core_.leader()->is_sound(peer) && core_.log().latest().has_replica(peer.address) &&
         peer.base <= core_.log().commit() && bytes_between(0, peer.base) <= 2 * storage_.segment_bytes();
}

uint64_t HeadStart::bytes_between(Position after, Position through) const {
  const auto bytes_after = [&](Position position) {
    return storage_.entry_bytes_from(std::max(position, core_.log().base().stamp.position) + 1);
  };
  return bytes_after(after) - std::min(bytes_after(after), bytes_after(through));
}

bool HeadStart::is_slow_to_catch_up(const Peer& peer) {
  const Instant now = core_.state().now.steady;
  Copying& copying = copying_[peer.address];
  if (copying.incarnation != peer.incarnation || copying.from == 0) copying = {peer.incarnation, now, peer.stored};
  const Duration spent = now - copying.since;
  if (spent < kPaceKnownAfter) return false;
  return bytes_between(peer.stored, peer.named_at) / (kCopyTimeMax / 1ms) >
         bytes_between(copying.from, peer.stored) / (spent / 1ms);
}

Position HeadStart::work() {
  raft::Leader& leader = *core_.leader();
  if (std::ranges::all_of(leader.peers(), &Peer::trusted)) return 0;
  const Peer* keeper = keeper_of_more();
  const auto awaits_base = [&](const Peer& peer) {
    return peer.streaming && peer.next <= core_.log().base().stamp.position;
  };
  if (keeper != nullptr && !has_made_way_ && std::ranges::any_of(leader.peers(), awaits_base)) {
    log_info("{} has more of the log to pass on, so it should lead", keeper->address);
    leader.hand_over(keeper->address);
    has_made_way_ = true;
  }
  const size_t keepers =
      1 + std::ranges::count_if(leader.peers(), [&](const Peer& peer) { return keeps_history(peer); });
  if (keeper != nullptr || keepers < core_.state().majority()) return 0;
  Position wanted = 0;
  for (const Peer& peer : leader.peers()) {
    if (peer.trusted || !peer.streaming || peer.named != peer.incarnation || peer.named_at == 0) continue;
    if (!core_.log().latest().has_replica(peer.address)) continue;
    const Position has = std::max(peer.stored, peer.begins_after);
    const uint64_t lacking = bytes_between(has, peer.named_at);
    if (lacking < kBytesMin) continue;
    wanted = std::max(wanted, peer.named_at - 1);
    const Position base = std::min(core_.trimmable(), peer.named_at - 1);  // it must see the entry that admits it
    if (is_slow_to_catch_up(peer) && base >= peer.next && bytes_between(has, base) > lacking / 2) {
      log_info("{} would take long to copy the whole log, so it begins after position {}", peer.address, base);
      leader.let_begin_after(peer.address, base);
    }
  }
  return wanted;
}

}  // namespace lockstep::log
