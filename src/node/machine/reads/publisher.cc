#include "node/machine/reads/publisher.h"

namespace lockstep::machine {
namespace {

constexpr keyspace::Version kUnwantedOperationsMax = 4096;  // their copies take about a millisecond
constexpr uint32_t kTurnedAwayMax = 32;                     // reads, during so many operations
constexpr keyspace::Version kOperationsWithOldVersions = 16 * kUnwantedOperationsMax;

}  // namespace

void Publisher::keep_old_versions() {
  keeps_versions_until_ = std::max(keeps_versions_until_, state_.version + 2);
  if (own_ != nullptr && own_->records.generation()) publish();
}

void Publisher::publish() {
  if (turned_away_.load(std::memory_order_relaxed) > kTurnedAwayMax)
    keeps_versions_until_ = state_.version + kOperationsWithOldVersions;
  if (own_ == nullptr || state_.version - wanted_at_ > kUnwantedOperationsMax) {
    if (!wanted_.load(std::memory_order_relaxed)) return withdraw();
    wanted_.store(false, std::memory_order_relaxed);
    turned_away_.store(0, std::memory_order_relaxed);
    wanted_at_ = state_.version;
  }
  cache_.epochs().open();
  cache::KeyLocks& locks = cache_.locks();
  const bool keeps_versions = state_.version < keeps_versions_until_ || chaos_.sometimes("threads read old versions");
  if (keeps_versions) locks.close();
  if (own_ != nullptr && own_->time != state_.time) locks.begin_generation();
  replace(keeps_versions ? new Snapshot(cache_, state_, nullptr) : new Snapshot(cache_, state_, locks));
  cache_.on_snapshot_retired();
}

void Publisher::replace(Snapshot* snapshot) {
  io::interleave();
  latest_.store(snapshot, std::memory_order_release);
  if (Snapshot* old = std::exchange(own_, snapshot)) cache_.epochs().retire(old);
}

void Publisher::withdraw() {
  if (own_ == nullptr) return;
  cache_.locks().close();
  replace(nullptr);
  cache_.epochs().close();
}

}  // namespace lockstep::machine
