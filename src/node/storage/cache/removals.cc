#include "node/storage/cache/removals.h"

namespace lockstep::cache {
namespace {

constexpr double kLatenessHeldBackMax = 0.625;
constexpr Duration kHeldBackMax = 3s;
constexpr size_t kErasedKept = 1024;
constexpr size_t kRescuedAtOnce = 64;

}  // namespace

void Removals::note_unread_erasure(const store::Key& key) {
  until_ = versions_.next_number();
  erased_.push_back({key.space, Bytes(key.name), until_});
  if (erased_.size() > kErasedKept) erased_.pop_front();
}

bool Removals::hold_back(SnapshotNumber until, Pressure pressure, Visitor<bool(const store::Key&)> load) {
  const auto& snapshots = versions_.snapshots();
  const auto oldest = std::ranges::find_if(snapshots, [](const auto* each) { return each->holds_back_removals(); });
  if (oldest == snapshots.end() || (*oldest)->number() >= until) return false;
  if (!held_back_since_) held_back_since_ = loop_.now();
  if (until <= stored_until_) return false;
  if (pressure.write_lateness < kLatenessHeldBackMax && loop_.now() < *held_back_since_ + kHeldBackMax) return true;
  const bool has_room = versions_.memory_bytes() <= pressure.version_bytes_max / 2;
  if (has_room && rescue((*oldest)->number(), until, load)) return true;
  return std::ranges::any_of(snapshots, [&](const auto* each) { return each->number() < until && each->is_spared(); });
}

// Loads what the snapshots in this range see and the store is about to forget. Returns whether some of that is still on
// its way.
bool Removals::rescue(SnapshotNumber oldest, SnapshotNumber until, Visitor<bool(const store::Key&)> load) const {
  size_t loading = 0;
  for (const Erased& erased : erased_) {
    if (erased.until <= oldest || erased.until > until) continue;
    if (load(store::Key::of(erased.space, erased.name)) && ++loading == kRescuedAtOnce) break;
  }
  return loading > 0;
}

void Removals::on_written(SnapshotNumber until) {
  held_back_since_.reset();
  stored_until_ = std::max(stored_until_, until);
}

}  // namespace lockstep::cache
