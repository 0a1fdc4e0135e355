#include "node/machine/reads/snapshot.h"

namespace lockstep::machine {

std::shared_ptr<Snapshot> SnapshotLender::take() {
  std::shared_ptr<Snapshot> snapshot = last_.lock();
  if (snapshot && snapshot->version == state_.version && snapshot->time == state_.time && !snapshot->records.revoked())
    return snapshot;
  end_returned();
  lent_.push_back(*new Lent(cache_, state_, [this] { on_revoked_(); }));
  lent_.back().records.hold_back_removals();  // its reads cannot begin again on a later one
  last_ = snapshot = {&lent_.back(), [returned = returned_](Lent* lent) { returned->add(lent); }};
  return snapshot;
}

void SnapshotLender::revoke_all() {
  end_returned();
  lent_.clear_and_dispose([](Lent* lent) { lent->records.detach(); });
}

void SnapshotLender::Returned::add(Lent* lent) {
  lent->next_returned = first_.load(std::memory_order_relaxed);
  while (!first_.compare_exchange_weak(lent->next_returned, lent, std::memory_order_release)) {
  }
}

void SnapshotLender::Returned::end_all() {
  if (first_.load(std::memory_order_relaxed) == nullptr) return;
  for (Lent* lent = first_.exchange(nullptr, std::memory_order_acquire); lent != nullptr;) {
    delete std::exchange(lent, lent->next_returned);
  }
}

}  // namespace lockstep::machine
