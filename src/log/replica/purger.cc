#include "log/replica/purger.h"

namespace lockstep::log {
namespace {

constexpr Duration kBetweenTrims = 50ms;  // since freeing blocks holds up the syncs of many disks

}  // namespace

Purger::Purger(io::Loop& loop, wire::Endpoint& endpoint, const raft::State& state, Storage& storage,
               const NodeService& node_service, Task wake)
    : loop_(loop),
      state_(state),
      storage_(storage),
      node_service_(node_service),
      wake_(std::move(wake)),
      service_(endpoint, [this](const PurgeOrder& order) { return answer(order); }) {}

bool Purger::takes_trim(Position through) {
  if (through > trim_through_ || !storage_.has_old_segments() || loop_.now() < next_trim_at_) return false;
  next_trim_at_ = loop_.now() + kBetweenTrims;
  return true;
}

PurgeReport Purger::answer(const PurgeOrder& order) {
  const Position stored = std::min(state_.synced, state_.log.commit());
  if (order.acts && !has_begun(order.after) && stored >= order.after && storage_.begin_purge()) {
    old_through_ = stored;
    incarnation_ = state_.incarnation;
  }
  PurgeReport report{state_.self, has_begun(order.after), node_service_.followed_through()};
  if (!report.has_begun) {
    report.activity =
        stored < order.after ? fmt::format("catching up, at position {}", stored) : "waiting for the nodes";
    return report;
  }
  trim_through_ = order.trim_through;
  wake_();
  if (storage_.has_old_segments()) {
    report.activity = fmt::format("trimming from position {}, as the nodes' checkpoints and any backup or export allow",
                                  state_.log.base().stamp.position + 1);
  }
  if (!storage_.remove_old_segments() && report.activity.empty()) report.activity = "removing its old segments";
  return report;
}

}  // namespace lockstep::log
