#include "node/storage/cache/trickle.h"

namespace lockstep::cache {
namespace {

constexpr size_t kUnderWayMin = 64;
constexpr size_t kUnderWayMax = 8192;
constexpr Duration kQueueingMax = 2ms;

}  // namespace

void Trickle::issue(Load& load) {
  if (std::exchange(load.issued, true)) return;
  load.unlink();
  store_.read(load.item->key());
}

void Trickle::add(Load& load) {
  waiting_.push_back(load);
  alarm_->this_turn();
}

// A read that took longer than the quickest has stood in a queue. Until they do, the disk has room for more.
void Trickle::on_read(const Load& load) {
  if (!load.trickled_at) return;
  const Duration took = loop_.now() - *load.trickled_at;
  quickest_ = std::min(quickest_, took);
  if (took > quickest_ + kQueueingMax) {
    under_way_max_ = std::max(under_way_max_ - 1, kUnderWayMin);
  } else if (!waiting_.empty()) {
    under_way_max_ = std::min(under_way_max_ + 1, kUnderWayMax);
  }
  --under_way_;
  if (!waiting_.empty()) {
    alarm_->this_turn();
  } else if (under_way_ == 0) {
    quickest_ = Duration::max();
  }
}

void Trickle::let_out() {
  const Instant now = loop_.now();
  while (!waiting_.empty() && under_way_ < under_way_max_) {
    Load& load = waiting_.front();
    if (load.forsaken && load.waiters.empty() && forget_(load)) continue;
    load.trickled_at = now;
    ++under_way_;
    issue(load);
  }
}

}  // namespace lockstep::cache
