#include "node/storage/cache/load_queue.h"

namespace lockstep::cache {
namespace {

constexpr size_t kUnderWayMin = 64;
constexpr size_t kUnderWayMax = 8192;
constexpr Duration kQueueingMax = 2ms;
constexpr size_t kHugeBytesAtOnce = 16 * kMiB;
constexpr size_t kHugeUnderWayMax = 64;

}  // namespace

void LoadQueue::issue(Load& load) {
  if (std::exchange(load.issued, true)) return;
  load.unlink();
  store_.read(load.item->key());
}

void LoadQueue::add(Load& load) {
  waiting_.push_back(load);
  alarm_->this_turn();
}

void LoadQueue::hold_back(Load& load) {
  if (load.issued || std::exchange(load.may_be_huge, true)) return;
  load.unlink();
  held_back_.push_back(load);
  alarm_->this_turn();
}

// A read that took longer than the quickest has stood in a queue. Until they do, the disk has room for more.
// A busy loop adds milliseconds too, and on a slow disk the least number under way would then get little read.
void LoadQueue::on_read(const Load& load, size_t bytes) {
  if (load.may_be_huge) {
    huge_bytes_ = std::max({bytes, huge_bytes_ - huge_bytes_ / 8, huge_bytes_at_once_ / kHugeUnderWayMax});
    huge_under_way_ -= load.let_out_at ? 1 : 0;
    if (!held_back_.empty()) alarm_->this_turn();
    return;
  }
  if (!load.let_out_at) return;
  const Duration took = loop_.now() - *load.let_out_at;
  quickest_ = std::min(quickest_, took);
  if (took > quickest_ + std::max(quickest_, kQueueingMax)) {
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

void LoadQueue::let_out() {
  let_out(waiting_, under_way_, under_way_max_);
  let_out(held_back_, huge_under_way_, huge_at_once());
}

size_t LoadQueue::huge_at_once() const { return std::max<size_t>(huge_bytes_at_once_ / huge_bytes_, 2); }

void LoadQueue::set_work_bytes(size_t bytes) { huge_bytes_at_once_ = std::min(bytes / 2, kHugeBytesAtOnce); }

void LoadQueue::let_out(Loads& loads, size_t& under_way, size_t under_way_max) {
  while (!loads.empty() && under_way < under_way_max) {
    Load& load = loads.front();
    if (load.forsaken && load.waiters.empty() && forget_(load)) continue;
    load.let_out_at = loop_.now();
    ++under_way;
    issue(load);
  }
}

}  // namespace lockstep::cache
