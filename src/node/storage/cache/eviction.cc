// Which records leave the cache.
#include "common/base/planted.h"
#include "node/storage/cache/cache.h"

namespace lockstep::cache {
namespace {

constexpr size_t kProbationShare = 16;  // one part in this many
constexpr size_t kSpareShare = 8;
// Evictions go in batches, whose waits for memory overlap.
constexpr size_t kStepsPerBatch = 64;
constexpr size_t kBatchBytesMax = 16 * kKiB;
constexpr size_t kBatchShare = 1024;
constexpr size_t kShedShare = 1024;  // likewise, of the changes that stay
// Each of these takes some tens of microseconds.
constexpr size_t kStepsPerTurn = 256;
constexpr size_t kVersionsPerTurn = 1024;
constexpr int kSlabsPerTurn = 1;
constexpr size_t kRetiredShare = 16;
constexpr size_t kRetiredBytesAlwaysAllowed = 2 * kMiB;
constexpr size_t kStepsPrepared = 16;
constexpr int kImmovableSlabsMax = 16;
constexpr size_t kImmovableShare = 16;
constexpr size_t kImmovableBytesAlwaysAllowed = 4 * kMiB;
constexpr size_t kFewPins = 256;
constexpr size_t kOverdraftShare = 32;
constexpr size_t kSpareBytesMax = 64 * kMiB;
constexpr size_t kBytesBetweenWarnings = kMiB;
constexpr size_t kExcessShare = 8;  // of the work limit

size_t spare_bytes_max(size_t budget_bytes) { return std::min(budget_bytes / kSpareShare, kSpareBytesMax); }

}  // namespace

void Cache::set_budget(size_t bytes, size_t leeway_bytes) {
  budget_bytes_ = std::min(bytes, budget_bytes_max_);
  queues_.fit(budget_bytes_);
  windows_.set_cache_bytes(budget_bytes_);
  reclaim();
  leeway_bytes_ = used_bytes() > used_bytes_max() + (budget_bytes_ / kSlackShare) ? leeway_bytes : 0;
  if (leeway_bytes_ > 0) {
    leisurely_steps_left_ = queues_.steps_max();
    shrinker_->next_turn();
  }
  shrink();
  epochs_.collect();
}

void Cache::shrink() {
  limit_staying_changes();
  if (!versions_.is_settled() || outdated_bytes() > outdated_bytes_left_ + kBytesBetweenCollections) reclaim();
  if (const size_t bytes_max = used_bytes_max(); used_bytes() > bytes_max) {
    const size_t batch_bytes = std::min(budget_bytes_ / kBatchShare, kBatchBytesMax);
    shrink_to(bytes_max - batch_bytes, slack_bytes() + batch_bytes, kStepsPerBatch);
  }
  if (heap_.loose_bytes() > budget_bytes_ / kLooseShare && compact(shrinker_->pending() ? 0 : kSlabsPerTurn))
    shrinker_->next_turn();
}

void Cache::shrink_at_leisure() {
  reclaim();
  const size_t steps = std::min(kStepsPerTurn, leisurely_steps_left_);
  const bool evicts_on = steps > 0 && shrink_to(used_bytes_max(), slack_bytes(), steps);
  leisurely_steps_left_ = evicts_on ? leisurely_steps_left_ - steps : 0;
  if (compact(kSlabsPerTurn) || evicts_on) return shrinker_->next_turn();
  leeway_bytes_ = 0;
}

// Collecting may end a snapshot, whose versions are then retired, and can mostly be collected at once.
void Cache::reclaim() {
  epochs_.collect();
  const size_t retired_bytes = epochs_.retired_bytes();
  versions_.settle(kVersionsPerTurn);
  while (!versions_.is_settled() && used_bytes() > budget_bytes_ + slack_bytes()) versions_.settle(kVersionsPerTurn);
  versions_.limit_to(version_bytes_max());
  if (!versions_.is_settled()) shrinker_->next_turn();
  if (epochs_.retired_bytes() > retired_bytes) epochs_.collect();
  // Short of a huge value, it takes a reader that has lost its core for milliseconds to get here.
  if (epochs_.retired_bytes() > std::max(budget_bytes_ / kRetiredShare, kRetiredBytesAlwaysAllowed))
    epochs_.await_readers();
  outdated_bytes_left_ = outdated_bytes();
  outdated_bytes_kept_ = std::min(outdated_bytes_kept_, outdated_bytes_left_);
}

bool Cache::spares_versions() {
  reclaim();
  return versions_.memory_bytes() > version_bytes_max() && !versions_.snapshots().empty() &&
         versions_.snapshots().front()->is_spared();
}

size_t Cache::used_bytes() const {
  return queues_.memory_bytes() + batches_.own_bytes() + spaces_.index_bytes() + changed_.memory_bytes() +
         loads_.memory_bytes() + versions_.memory_bytes();
}

// A large operation pins an item in nearly every slab of a class. Those slabs' holes cannot be closed until it ends, so
// other records have to make up for them. Not during a write, whose end may free the slabs, and which evicting would
// only follow with another.
size_t Cache::used_bytes_max() const {
  if (immovable_bytes_ == 0 || pins_.size() <= kFewPins || !batches_.empty()) return budget_bytes_;
  const size_t allowed = std::max(budget_bytes_ / kImmovableShare, kImmovableBytesAlwaysAllowed);
  return budget_bytes_ - std::min(std::max(heap_.loose_bytes(), allowed) - allowed, budget_bytes_ / 2);
}

size_t Cache::unsaved_bytes_max() const {
  const size_t kept = operation_bytes() + holds_.total_bytes() + loads_.memory_bytes() + versions_.memory_bytes();
  const size_t room = std::max(budget_bytes_ - std::min(kept, budget_bytes_), budget_bytes_ / 4);
  return std::max(std::min<uint64_t>(room, batch_bytes_max_), kMiB);
}

size_t Cache::spill_bytes() const {
  const auto room = static_cast<size_t>(static_cast<double>(unsaved_bytes_max()) * (kUnsavedOnTime - kUnsavedStaying));
  return std::min({room, budget_bytes_ / 12, 64 * kMiB});
}

void Cache::limit_staying_changes() {
  const auto most = static_cast<size_t>(static_cast<double>(unsaved_bytes_max()) * kUnsavedStaying);
  if (changed_.staying.total_bytes() > most)
    changed_.staying.shed_to(changed_.leaving, most - std::min(most / kShedShare, 4 * kBatchBytesMax));
}

bool Cache::awaits_write() const {
  return memory_bytes() > budget_bytes_ + work_bytes_ / kExcessShare && (!batches_.empty() || wants_write());
}

double Cache::write_lateness() const {
  if (awaits_write() || overflow_.files_to_drain() > 0) return 1;
  const double waiting = std::max(unwritten_share(), share(batches_.own_bytes(), (budget_bytes_ / 2) + 1));
  return std::clamp(std::max((waiting - kUnwrittenOnTime) / (kUnwrittenLate - kUnwrittenOnTime),
                             (unsaved_share() - kUnsavedOnTime) / (kUnsavedLate - kUnsavedOnTime)),
                    0.0, 1.0);
}

bool Cache::has_room_to_hold(size_t bytes) const {
  return holds_.total_bytes() + bytes + unsaved_bytes() <= room_to_hold_bytes();
}

void Cache::make_room_for_apply(size_t bytes) {
  if (holds_.bytes() + bytes > room_to_hold_bytes() && holds_.unpin_favoured(held_bytes_max())) stuck_bytes_ = 0;
}

// What waits for a write takes the room of spare records, so that it pushes nothing else out.
size_t Cache::spare_bytes() const { return queues_.departing_bytes() + batches_.own_bytes(); }

void Cache::evict_all() {
  shrink_to(0, 0, 0);
  reclaim();
}

// Within the slack it takes only so many steps. Returns whether it has left some for that reason.
bool Cache::shrink_to(size_t bytes, size_t slack_bytes, size_t steps_at_leisure) {
  if (used_bytes() <= bytes) return false;
  // While a large transaction pins more than the budget, looking through all of it after each read would be quadratic.
  if (pins_.size() > std::max(stuck_pins_ / 2, kFewPins) && used_bytes() < stuck_bytes_ + stuck_bytes_ / 8)
    return false;
  stuck_bytes_ = 0;
  Queue& probation = queues_.probation();
  Queue& main = queues_.main();
  Queue& spare = queues_.spare();
  const size_t last_step = queues_.steps_max();
  size_t idle_steps = 0;  // in a row. Once they have gone round the main queue, no more can free anything
  for (size_t steps = 0; used_bytes() > bytes + (steps < steps_at_leisure ? 0 : slack_bytes); ++steps) {
    if (steps == last_step || idle_steps > main.size()) {
      stuck_bytes_ = used_bytes();
      stuck_pins_ = pins_.size();
      return false;
    }
    if (queues_.written() > 0) step(queues_.claim_written());
    const bool spare_is_full = spare_bytes() > spare_bytes_max(bytes);
    if (spare.size() > 0 && (spare_is_full || queues_.active() == 0)) {
      step(spare);
    } else if (queues_.written() > 0 && spare_is_full) {
      continue;
    } else if (congested() && used_bytes() < bytes + bytes / kOverdraftShare) {
      return false;  // going on would send every changed record to the leaving queue, and make the wait for it far
                     // longer
    } else if (probation.size() > 0 && (probation.bytes() > bytes / kProbationShare || main.size() == 0)) {
      step(probation);
    } else if (main.size() > 0) {
      const bool is_idle = pins_.size() > kFewPins && pins_.holds(main[0]->hash);
      idle_steps = is_idle && queues_.written() == 0 ? idle_steps + 1 : 0;
      step(main);
    } else if (queues_.written() == 0) {
      ++idle_steps;
    }
  }
  return used_bytes() > bytes;
}

// Likewise, with slabs for steps.
bool Cache::compact(int slabs_at_leisure) {
  const bool has_lost_pins = immovable_pins_ > kFewPins && pins_.size() < immovable_pins_ / 2;
  if (heap_.loose_bytes() < immovable_bytes_ + (immovable_bytes_ / 4) && !has_lost_pins) return false;
  immovable_bytes_ = 0;
  const auto can_move = [&](const Item& item) {
    return !is_open(item) && item.loading == 0 && !batches_.is_frozen(&item) && !pins_.holds(item.hash) &&
           find(item.key()) == &item;
  };
  const auto move = [&](Item* item) { replace(spaces_.find_or_make(item->space), item, heap_.copy(*item)); };
  for (int failures = 0; heap_.loose_bytes() > budget_bytes_ / kLooseShare;) {
    const bool is_urgent =
        used_bytes() + heap_.loose_bytes() > budget_bytes_ + (budget_bytes_ / kLooseShare) + slack_bytes();
    if (failures == 0 && slabs_at_leisure-- <= 0 && !is_urgent) return true;
    failures = heap_.empty_a_slab(can_move, move) ? 0 : failures + 1;
    if (failures < kImmovableSlabsMax) continue;
    immovable_bytes_ = heap_.loose_bytes();
    immovable_pins_ = pins_.size();
    break;
  }
  return false;
}

// Fetches what the next steps will need besides their items' headers, and the headers for the steps after those.
void Cache::prepare_steps(const Queue& from) {
  for (size_t index = kStepsPrepared; index < std::min(2 * kStepsPrepared, from.size()); ++index)
    prefetch_to_write(from[index], sizeof(Item));
  for (size_t index = 0; index < std::min(kStepsPrepared, from.size()); ++index) {
    const Item* item = from[index];
    changed_.staying.fetch_place_of(item);
    changed_.leaving.fetch_place_of(item);
    if (pins_.size() > kFewPins) pins_.prefetch(item->hash);
    if (!EvictionQueues::is_in_main(*item)) prefetch_places({item->space, item->hash});
  }
}

void Cache::step(Queue& from) {
  if (from.popped() % kStepsPrepared == 0) prepare_steps(from);
  Item* item = from.pop();
  const bool used = queues_.earns_a_pass(*item);
  // Among so many pinned items, each further pass for one that is in use would take long.
  const bool is_crowded_out = pins_.size() > kFewPins && pins_.size() > queues_.active() / 8 * 7;
  if (is_open(*item) || pins_.holds(item->hash) || (used && !is_crowded_out && has_space(item->space)))
    return queues_.keep(item);
  queues_.note_departure(*item);
  if (changed_.staying.holds(item)) {
    changed_.staying.remove(item);
    changed_.leaving.add(item);
  }
  if (changed_.leaving.holds(item) || batches_.is_frozen(item)) return queues_.keep_until_written(item);
  if (!queues_.keep_as_spare(item, spare_bytes() > spare_bytes_max(budget_bytes_) / 8 * 7)) evict(item);
}

void Cache::expect_growth(size_t bytes) {
  grown_bytes_ += bytes;
  if (grown_bytes_ < kBytesBetweenWarnings || !on_growth_) return;
  grown_bytes_ = 0;
  on_growth_(bytes);
}

void Cache::evict(Item* item) {
  SpaceState* state = spaces_.find(item->space);
  if (state != nullptr && state->table.erase(item)) {
    windows_.keep(*item);
    state->cached_records -= item->present;
    while (strikes(planted_.evicts_chains) && state->table.newest_old_version(*item) != nullptr)
      state->table.unlink(state->table.newest_old_version(*item));
  }
  ++counters_.evictions;
  heap_.retire(item, epochs_);
}

}  // namespace lockstep::cache
