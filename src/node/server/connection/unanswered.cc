#include "node/server/connection/unanswered.h"

#include "common/base/prefetch.h"
#include "node/server/buffers/budget.h"

namespace lockstep::server {
namespace {

constexpr size_t kPlacesKept = 32;

size_t beyond_socket(size_t bytes) { return bytes - std::min(bytes, Budget::kSmallBytes); }

}  // namespace

Unanswered::~Unanswered() {
  while (!empty()) {
    if (!first().is_settled) settle(first());
    take_first();
  }
}

void Unanswered::append(Started& request) {
  if (!empty()) recount(last());
  request.place = ++places_;
  all_.push_back(request);
  recount(request);
}

InFlight& Unanswered::add(std::unique_ptr<InFlight> request) {
  InFlight& added = *request.release();
  append(added);
  added.number = ++logged_count_;
  logged_.push_back(&added);
  if (added.writes) last_write_place_ = added.place;
  units_behind_last_logged_ = 0;
  return added;
}

void Unanswered::add(std::unique_ptr<TriedRead> read) {
  TriedRead& added = *read.release();
  append(added);
  reserved_bytes_ += added.reserved_bytes();
  unbounded_reads_ += added.is_unbounded ? 1 : 0;
  units_behind_last_logged_ += added.units;
  totals_.tried_units += added.units;
}

void Unanswered::settle(Started& request) {
  request.is_settled = true;
  if (!request.is_logged) {
    const auto& read = static_cast<TriedRead&>(request);
    reserved_bytes_ -= read.reserved_bytes();
    unbounded_reads_ -= read.is_unbounded ? 1 : 0;
    totals_.tried_units -= read.units;
    return;
  }
  InFlight& logged = *logged_[first_in_log_++];
  CHECK(&logged == &request);
  // The next come back soon, after a wait that has put them out of the processor's cache.
  if (in_log().size() > 1) prefetch_bytes(in_log()[1], sizeof(InFlight));
  if (first_in_log_ >= in_log().size()) {
    logged_.erase(logged_.begin(), logged_.begin() + std::exchange(first_in_log_, 0));
    if (logged_.empty() && logged_.capacity() > kPlacesKept) logged_.shrink_to_fit();
  }
  promise(logged, 0);
  pending_writes_.remove(logged.effect);
}

std::unique_ptr<Started> Unanswered::take_first() {
  std::unique_ptr<Started> request(&first());
  all_.pop_front();
  held_back_bytes_ -= request->counted_bytes;
  return request;
}

// Writes are entered only when a read asks, so a connection that only writes pays nothing for it.
PendingWrites& Unanswered::pending_writes() {
  for (auto at = all_.rbegin(); at != all_.rend() && at->is_logged && !at->is_settled; ++at) {
    PendingWrites::Effect& effect = static_cast<InFlight&>(*at).effect;
    if (effect.is_added) break;
    pending_writes_.add(effect);
  }
  return pending_writes_;
}

void Unanswered::promise(InFlight& request, size_t bytes) {
  const size_t before = beyond_socket(promised_bytes_);
  promised_bytes_ = promised_bytes_ - std::exchange(request.promised_bytes, bytes) + bytes;
  totals_.promised_bytes += beyond_socket(promised_bytes_) - before;
}

}  // namespace lockstep::server
