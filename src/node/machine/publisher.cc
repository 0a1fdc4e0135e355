#include "node/machine/publisher.h"

namespace lockstep::machine {
namespace {

constexpr keyspace::Version kUnwantedOperationsMax = 4096;  // their copies take about a millisecond

}  // namespace

void Publisher::publish() {
  if (own_ == nullptr || state_.version - wanted_at_ > kUnwantedOperationsMax) {
    if (!wanted_.load(std::memory_order_relaxed)) return withdraw();
    wanted_.store(false, std::memory_order_relaxed);
    wanted_at_ = state_.version;
  }
  cache_.epochs().open();
  replace(new Snapshot(cache_, state_, nullptr));
  cache_.on_snapshot_retired();
}

void Publisher::replace(Snapshot* snapshot) {
  io::interleave();
  latest_.store(snapshot, std::memory_order_release);
  if (Snapshot* old = std::exchange(own_, snapshot)) cache_.epochs().retire(old);
}

void Publisher::withdraw() {
  if (own_ == nullptr) return;
  replace(nullptr);
  cache_.epochs().close();
}

}  // namespace lockstep::machine
