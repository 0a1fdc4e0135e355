#include "node/server/pubsub/gathered_keys.h"

namespace lockstep::server {
namespace {

// For each client, a key takes about 30 ns and a message 3 µs. At this rate that is a sixth of the time.
constexpr size_t kKeyBytes = 90;
constexpr size_t kMessageBytes = 10'000;
constexpr size_t kBytesPerMicrosecond = 500;

constexpr Duration kBurstMax = 20ms;
constexpr Duration kDelayMax = 100ms;
constexpr Duration kListingAheadMax = 500ms;

}  // namespace

GatheredKeys::GatheredKeys(io::Loop& loop, size_t bytes_max, Send send)
    : loop_(loop), bytes_max_(bytes_max), send_(std::move(send)), alarm_(loop.alarm([this] { send_all(); })) {}

void GatheredKeys::add(View prefix, size_t listeners, View key, uint64_t author) {
  if (batches_.empty()) {
    const Instant now = loop_.now();
    busy_until_ <= now + kBurstMax ? alarm_->this_turn()
                                   : alarm_->after(std::min<Duration>(busy_until_ - now, kDelayMax));
  }
  auto found = batches_.find(prefix);
  if (found == batches_.end()) found = batches_.emplace(prefix, Batch{}).first;
  Batch& batch = found->second;
  batch.listeners = listeners;
  batch.overflowed = batch.overflowed || bytes_ + kKeyBytes + key.size() > bytes_max_;
  if (batch.overflowed) return;
  Change change{Bytes(key), author};
  if (!batch.changes.empty() && batch.changes.back() == change) return;
  batch.changes.push_back(std::move(change));
  batch.bytes += kKeyBytes + key.size();
  bytes_ += kKeyBytes + key.size();
}

void GatheredKeys::send_all() {
  const Instant now = loop_.now();
  busy_until_ = std::clamp(busy_until_, now, now + kListingAheadMax);
  bytes_ = 0;
  for (const auto& [prefix, batch] : std::exchange(batches_, {})) {
    const Duration listing(batch.bytes * batch.listeners / kBytesPerMicrosecond);
    const bool lists =
        !batch.overflowed && (batch.bytes <= kMessageBytes || busy_until_ + listing <= now + kListingAheadMax);
    busy_until_ += (lists ? listing : 0us) + Duration(kMessageBytes * batch.listeners / kBytesPerMicrosecond);
    send_(prefix, lists ? batch.changes : std::span<const Change>());
  }
}

}  // namespace lockstep::server
