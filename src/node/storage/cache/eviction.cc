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
constexpr size_t kFewPins = 256;
constexpr size_t kOverdraftShare = 32;
constexpr size_t kSpareBytesMax = 64 * kMiB;
constexpr size_t kBytesBetweenWarnings = kMiB;
constexpr size_t kExcessShare = 8;  // of the work limit
constexpr size_t kBudgetBytesPerGhost = 1024;
constexpr uint64_t kCreditToLeaveProbation = 2;
constexpr uint8_t kUsesOfGhost = 2;
constexpr uint64_t kCreditMax = 7;
constexpr double kBytesDoublingReadCost = 8 * kKiB;

size_t spare_bytes_max(size_t budget_bytes) { return std::min(budget_bytes / kSpareShare, kSpareBytesMax); }

}  // namespace

void Cache::set_budget(size_t bytes, size_t leeway_bytes) {
  budget_bytes_ = std::min(bytes, budget_bytes_max_);
  ghosts_.fit(budget_bytes_ / kBudgetBytesPerGhost);
  reclaim();
  leeway_bytes_ = used_bytes() > budget_bytes_ + (budget_bytes_ / kSlackShare) ? leeway_bytes : 0;
  if (leeway_bytes_ > 0) {
    leisurely_steps_left_ = steps_max();
    shrinker_->next_turn();
  }
  shrink();
  epochs_.collect();
}

void Cache::shrink() {
  limit_staying_changes();
  if (!versions_.is_settled() || outdated_bytes() > outdated_bytes_left_ + kBytesBetweenCollections) reclaim();
  if (used_bytes() > budget_bytes_) {
    const size_t batch_bytes = std::min(budget_bytes_ / kBatchShare, kBatchBytesMax);
    shrink_to(budget_bytes_ - batch_bytes, slack_bytes() + batch_bytes, kStepsPerBatch);
  }
  if (heap_.loose_bytes() > budget_bytes_ / kLooseShare && compact(shrinker_->pending() ? 0 : kSlabsPerTurn))
    shrinker_->next_turn();
}

void Cache::shrink_at_leisure() {
  reclaim();
  const size_t steps = std::min(kStepsPerTurn, leisurely_steps_left_);
  const bool evicts_on = steps > 0 && shrink_to(budget_bytes_, slack_bytes(), steps);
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
  return queues_[kProbation].bytes() + queues_[kMain].bytes() + queues_[kLeaving].bytes() + queues_[kSpare].bytes() +
         batch_bytes_ + table_bytes_ + ghosts_.memory_bytes() + changed_.memory_bytes() + load_bytes_ +
         versions_.memory_bytes();
}

size_t Cache::unsaved_bytes_max() const {
  const size_t kept = operation_bytes() + held_bytes_ + held_apart_bytes_ + load_bytes_ + versions_.memory_bytes();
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
  const double waiting = std::max(unwritten_share(), share(batch_bytes_, (budget_bytes_ / 2) + 1));
  return std::clamp(std::max((waiting - kUnwrittenOnTime) / (kUnwrittenLate - kUnwrittenOnTime),
                             (unsaved_share() - kUnsavedOnTime) / (kUnsavedLate - kUnsavedOnTime)),
                    0.0, 1.0);
}

bool Cache::has_room_to_hold(size_t bytes) const {
  return held_bytes_ + held_apart_bytes_ + bytes + unsaved_bytes() <=
         std::max(budget_bytes_ / 3 * 2, operation_bytes());
}

// One that comes back has a head start, but is still weighed by its size.
void Cache::enqueue(Item* item) {
  if (ghosts_.holds(item->hash)) item->uses = kUsesOfGhost;
  queues_[kProbation].push(item);
}

// What waits for a write takes the room of spare records, so that it pushes nothing else out.
size_t Cache::spare_bytes() const { return queues_[kSpare].bytes() + queues_[kLeaving].bytes() + batch_bytes_; }

void Cache::evict_all() {
  shrink_to(0, 0, 0);
  reclaim();
}

// Enough to wear down every item's uses; what is left after that is pinned or waits for a write.
size_t Cache::steps_max() const {
  return (kCreditMax + 5) * (queues_[kProbation].size() + queues_[kMain].size() + written_ + queues_[kSpare].size());
}

// Within the slack it takes only so many steps. Returns whether it has left some for that reason.
bool Cache::shrink_to(size_t bytes, size_t slack_bytes, size_t steps_at_leisure) {
  if (used_bytes() <= bytes) return false;
  // While a large transaction pins more than the budget, looking through all of it after each read would be quadratic.
  if (pins_.size() > std::max(stuck_pins_ / 2, kFewPins) && used_bytes() < stuck_bytes_ + stuck_bytes_ / 8)
    return false;
  stuck_bytes_ = 0;
  Queue& probation = queues_[kProbation];
  Queue& main = queues_[kMain];
  Queue& spare = queues_[kSpare];
  const size_t last_step = steps_max();
  size_t idle_steps = 0;  // in a row. Once they have gone round the main queue, no more can free anything
  for (size_t steps = 0; used_bytes() > bytes + (steps < steps_at_leisure ? 0 : slack_bytes); ++steps) {
    if (steps == last_step || idle_steps > main.size()) {
      stuck_bytes_ = used_bytes();
      stuck_pins_ = pins_.size();
      return false;
    }
    if (written_ > 0) {
      --written_;
      step(queues_[kLeaving]);
    }
    const bool spare_is_full = spare_bytes() > spare_bytes_max(bytes);
    if (spare.size() > 0 && (spare_is_full || probation.size() + main.size() == 0)) {
      step(spare);
    } else if (written_ > 0 && spare_is_full) {
      continue;
    } else if (congested() && used_bytes() < bytes + bytes / kOverdraftShare) {
      return false;  // going on would send every changed record to the leaving queue, and make the wait for it far
                     // longer
    } else if (probation.size() > 0 && (probation.bytes() > bytes / kProbationShare || main.size() == 0)) {
      step(probation);
    } else if (main.size() > 0) {
      const bool is_idle = pins_.size() > kFewPins && is_pinned(*main[0]);
      idle_steps = is_idle && written_ == 0 ? idle_steps + 1 : 0;
      step(main);
    } else if (written_ == 0) {
      ++idle_steps;
    }
  }
  return used_bytes() > bytes;
}

// Likewise, with slabs for steps.
bool Cache::compact(int slabs_at_leisure) {
  if (heap_.loose_bytes() < immovable_bytes_ + (immovable_bytes_ / 4)) return false;
  immovable_bytes_ = 0;
  const auto can_move = [&](const Item& item) {
    return !is_open(item) && item.loading == 0 && !frozen(&item) && !is_pinned(item) && find(item.key()) == &item;
  };
  const auto move = [&](Item* item) { replace(space(item->space), item, heap_.copy(*item)); };
  for (int failures = 0; heap_.loose_bytes() > budget_bytes_ / kLooseShare;) {
    const bool is_urgent =
        used_bytes() + heap_.loose_bytes() > budget_bytes_ + (budget_bytes_ / kLooseShare) + slack_bytes();
    if (failures == 0 && slabs_at_leisure-- <= 0 && !is_urgent) return true;
    failures = heap_.empty_a_slab(can_move, move) ? 0 : failures + 1;
    if (failures < kImmovableSlabsMax) continue;
    immovable_bytes_ = heap_.loose_bytes();
    break;
  }
  return false;
}

// Each use since its last turn earns a record of the mean size one pass through the main queue.
bool Cache::earns_a_pass(Item& item) {
  uint64_t credit = item.credit;
  if (const uint8_t uses = item.take_uses(); uses > 0) {
    const auto bytes = static_cast<double>(item.allocation());
    const double mean_bytes = (static_cast<double>(queues_[kMain].bytes() + queues_[kProbation].bytes()) + bytes) /
                              static_cast<double>(queues_[kMain].size() + queues_[kProbation].size() + 1);
    const double worth =
        (mean_bytes / bytes) * (kBytesDoublingReadCost + bytes) / (kBytesDoublingReadCost + mean_bytes);
    credit = std::min(credit + static_cast<uint64_t>((uses * worth) + rounding_.fraction()), kCreditMax);
  }
  const bool earned = credit >= (item.queue == kProbation ? kCreditToLeaveProbation : 1);
  item.credit = earned ? credit - 1 : 0;
  return earned;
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
    if (item->queue != kMain) prefetch_places({item->space, item->hash});
  }
}

void Cache::step(Queue& from) {
  if (from.popped() % kStepsPrepared == 0) prepare_steps(from);
  Item* item = from.pop();
  const bool on_probation = item->queue == kProbation;
  const bool used = earns_a_pass(*item);
  // Among so many pinned items, each further pass for one that is in use would take long.
  const bool is_crowded_out =
      pins_.size() > kFewPins && pins_.size() > (queues_[kMain].size() + queues_[kProbation].size()) / 8 * 7;
  if (is_open(*item) || is_pinned(*item) || (used && !is_crowded_out && has_space(item->space))) {
    queues_[kMain].push(item);
    return;
  }
  if (on_probation || (item->queue == kSpare && !ghosts_.holds(item->hash))) ghosts_.add(item->hash);
  if (changed_.staying.holds(item)) {
    changed_.staying.remove(item);
    changed_.leaving.add(item);
  }
  if (changed_.leaving.holds(item) || frozen(item)) {
    queues_[kLeaving].push(item);
    unwritten_bytes_ += item->allocation();
    return;
  }
  // Records that failed their probation are many and seldom wanted again, so they only fill what room is left.
  const bool failed = on_probation || (item->queue == kLeaving && ghosts_.holds(item->hash));
  const bool unwanted = failed && spare_bytes() > spare_bytes_max(budget_bytes_) / 8 * 7;
  if (item->queue != kSpare && !unwanted) return queues_[kSpare].push(item);
  if (item->awaited == 0) return evict(item);
  item->awaited = 0;
  queues_[kProbation].push(item);  // the spare queue may be next to empty, and would give it no time
}

void Cache::expect_growth(size_t bytes) {
  grown_bytes_ += bytes;
  if (grown_bytes_ < kBytesBetweenWarnings || !on_growth_) return;
  grown_bytes_ = 0;
  on_growth_(bytes);
}

void Cache::evict(Item* item) {
  SpaceState* state = find_space(item->space);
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
