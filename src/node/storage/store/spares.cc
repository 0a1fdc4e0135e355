#include "node/storage/store/spares.h"

#include <algorithm>

#include "common/base/logging.h"

namespace lockstep::store {
namespace {

constexpr Duration kPauseBetweenRemovals = 25ms;

}  // namespace

Spares::Spares(io::Env& env, Bytes directory, uint64_t bytes_per_removal, Task on_removed)
    : disk_(env.disk),
      directory_(std::move(directory)),
      bytes_per_removal_(bytes_per_removal),
      on_removed_(std::move(on_removed)),
      pause_(env.loop.alarm([this] { remove_some(); })),
      remover_(env.loop.worker("store-remove", io::Urgency::kPrompt)) {}

void Spares::keep(Spare spare) {
  const std::lock_guard lock(mutex_);
  kept_bytes_ += spare.bytes;
  kept_.push_back(std::move(spare));
}

std::optional<Spares::Spare> Spares::take(uint64_t bytes_max) {
  const std::lock_guard lock(mutex_);
  const auto best = std::ranges::max_element(
      kept_, {}, [&](const Spare& spare) { return spare.bytes <= bytes_max ? spare.bytes : 0; });
  if (withheld_ || best == kept_.end() || best->bytes > bytes_max) return std::nullopt;
  Spare taken = std::move(*best);
  kept_.erase(best);
  kept_bytes_ -= taken.bytes;
  return taken;
}

void Spares::trim(uint64_t limit_bytes, bool urgent) {
  limit_bytes_ = withheld_ ? 0 : limit_bytes;
  urgent_ = urgent;
  if (urgent || !pause_->pending()) remove_some();
}

void Spares::retry_removals() {
  std::unique_lock lock(mutex_);
  std::vector<Bytes> paths = std::exchange(unremoved_, {});
  lock.unlock();
  std::erase_if(paths, [&](const Bytes& path) {
    const Status removed = disk_.remove(path);
    return removed.ok() || absl::IsNotFound(removed);
  });
  lock.lock();
  unremoved_.insert(unremoved_.end(), paths.begin(), paths.end());
}

void Spares::remove_some() {
  if (removing_bytes_ > 0) return;
  std::vector<Spare> going;
  {
    const std::lock_guard lock(mutex_);
    for (; kept_bytes_ > limit_bytes_ && (urgent_ || removing_bytes_ < bytes_per_removal_); kept_.pop_front()) {
      removing_bytes_ += kept_.front().bytes;
      kept_bytes_ -= kept_.front().bytes;
      going.push_back(std::move(kept_.front()));
    }
  }
  if (going.empty()) return;
  remover_->run(
      [this, going = std::move(going), urgent = urgent_] {
        for (const Spare& spare : going) {
          const Status removed = disk_.remove(spare.path);
          if (removed.ok()) continue;
          log_warning("{}; it will be removed at the next start", message_of(removed));
          const std::lock_guard lock(mutex_);
          unremoved_.push_back(spare.path);
        }
        // Or the file system would gather the TRIMs of several removals, and send them together.
        if (!urgent) disk_.sync_directory(directory_).IgnoreError();
      },
      [this] {
        removed_bytes_ += removing_bytes_.exchange(0);
        pause_->after(kPauseBetweenRemovals);
        on_removed_();
      });
}

}  // namespace lockstep::store
