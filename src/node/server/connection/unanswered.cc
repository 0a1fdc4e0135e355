#include "node/server/connection/unanswered.h"

#include "common/base/prefetch.h"
#include "node/server/buffers/budget.h"

namespace lockstep::server {
namespace {

constexpr size_t kFetchedAhead = 6;
constexpr size_t kFetchedReplyBytes = 512;
constexpr uint64_t kUnitsCountedTogether = 256;  // since all threads share the total
// These bound the work that apply may be given, in one place and in all.
constexpr uint64_t kUnitsBetweenWritesMax = kUnitsAtOneGo / 2;
constexpr uint64_t kEarlyUnitsMax = 256 * 1024;
// Each may need a snapshot, with what a modest write has written. Together that is far less than the cache keeps.
constexpr size_t kReadsBehindModestMax = 64;

size_t beyond_socket(size_t bytes) { return bytes - std::min(bytes, Budget::kSmallBytes); }

}  // namespace

Unanswered::~Unanswered() {
  while (!empty()) {
    if (!first().is_settled) settle(first());
    take_first();
  }
}

void Unanswered::append(std::unique_ptr<Started> request) {
  if (!empty()) recount(last());
  request->place = ++places_;
  recount(*request);
  all_.push(std::move(request));
}

InFlight& Unanswered::add(std::unique_ptr<InFlight> request) {
  InFlight& added = *request;
  append(std::move(request));
  added.number = ++logged_count_;
  logged_.push(&added);
  if (added.writes) last_write_place_ = added.place;
  units_behind_last_logged_ = 0;
  return added;
}

void Unanswered::add(std::unique_ptr<EarlyRead> read) {
  EarlyRead& added = *read;
  append(std::move(read));
  reserved_bytes_ += added.reserved_bytes();
  reads_behind_modest_ += added.follows_modest ? 1 : 0;
  units_behind_last_logged_ += added.units;
  set_early_units(early_units_ + added.units);
}

Started& Unanswered::begin_refusal(Started& request) {
  last_write_place_ = irrevocable_place_;
  for (Started* next = &first(); next != &request; next = after(*next)) {
    if (awaits_fate(*next)) return *next;
  }
  return request;
}

// Reads further ahead have the version of an earlier write.
void Unanswered::note_version(const InFlight& write, keyspace::Version version) const {
  for (Started* ahead = before(write); ahead != nullptr; ahead = before(*ahead)) {
    if (!ahead->is_logged) {
      static_cast<EarlyRead&>(*ahead).must_precede = version;
    } else if (static_cast<InFlight&>(*ahead).writes) {
      return;
    }
  }
}

void Unanswered::set_early_units(uint64_t units) {
  const uint64_t steps = units / kUnitsCountedTogether - std::exchange(early_units_, units) / kUnitsCountedTogether;
  if (steps != 0) totals_.early_units += steps * kUnitsCountedTogether;
}

void Unanswered::settle(Started& request) {
  if (std::exchange(request.is_settled, true)) return;
  if (!request.is_logged) {
    const auto& read = static_cast<EarlyRead&>(request);
    reserved_bytes_ -= read.reserved_bytes();
    reads_behind_modest_ -= read.follows_modest ? 1 : 0;
    set_early_units(early_units_ - read.units);
    return;
  }
  InFlight& logged = *logged_.pop();
  CHECK(&logged == &request);
  promise(logged, 0);
  pending_writes_.remove(logged.effect);
}

std::unique_ptr<Started> Unanswered::take_first() {
  std::unique_ptr<Started> request = all_.pop();
  // The next are answered soon, after a wait that has put them out of the processor's cache.
  if (size() > 2 * kFetchedAhead) {
    prefetch_bytes(all_.items()[2 * kFetchedAhead].get(), std::max(sizeof(EarlyRead), sizeof(InFlight)));
    const Started& next = *all_.items()[kFetchedAhead];
    if (next.reply.data() != nullptr)
      prefetch_bytes(next.reply.data(), std::min<size_t>(next.counted_bytes, kFetchedReplyBytes));
    if (!next.is_logged) __builtin_prefetch(static_cast<const EarlyRead&>(next).request.data());
  }
  held_back_bytes_ -= request->counted_bytes;
  return request;
}

bool Unanswered::must_await_reads(const InFlight& request) const {
  const InFlight* previous = find(request.number - 1);
  for (const Started* next = &first(); next != &request && reads_behind_modest_ > 0; next = after(*next)) {
    // Those between the two may in turn be waiting for this request, and all behind them with them.
    const bool is_adjacent = previous == nullptr || previous->place < next->place;
    if (is_adjacent && awaits_fate(*next)) return false;
    if (next->is_logged || next->is_settled) continue;
    const auto& read = static_cast<const EarlyRead&>(*next);
    if (is_adjacent && read.awaits_point) return false;
    if (read.follows_modest) return true;
  }
  return false;
}

bool Unanswered::admits(EarlyRead& read, const machine::Request& request) {
  if (units_behind_last_logged_ + read.units > kUnitsBetweenWritesMax ||
      totals_.early_units + read.units > kEarlyUnitsMax)
    return false;
  // Writes are entered only when a read asks, so a connection that only writes pays nothing for it.
  for (Started* next = at(places_); next != nullptr && next->is_logged && !next->is_settled; next = before(*next)) {
    PendingWrites::Effect& effect = static_cast<InFlight&>(*next).effect;
    if (effect.is_added) break;
    pending_writes_.add(effect);
  }
  const PendingWrites::Bound bound = pending_writes_.bound_of(request, read.stamp, read.reply.view());
  if (bound.growth == PendingWrites::Growth::kAny) return false;
  read.follows_modest = bound.growth == PendingWrites::Growth::kModest;
  if (read.follows_modest && reads_behind_modest_ >= kReadsBehindModestMax) return false;
  read.growth_bytes = bound.argument_bytes + (read.follows_modest ? Budget::kLeastBytes : 0);
  return true;
}

void Unanswered::promise(InFlight& request, size_t bytes) {
  const size_t before = beyond_socket(promised_bytes_);
  promised_bytes_ = promised_bytes_ - std::exchange(request.promised_bytes, bytes) + bytes;
  totals_.promised_bytes += beyond_socket(promised_bytes_) - before;
}

}  // namespace lockstep::server
