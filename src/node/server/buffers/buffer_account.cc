#include "node/server/buffers/buffer_account.h"

#include "node/server/connection/inbox.h"

namespace lockstep::server {

void BufferAccount::set(size_t bytes, Visitor<Instant()> now) {
  if (bytes == bytes_) return;
  if (!is_counted() && bytes > Budget::kUncountedBytes) moved_at_ = now();
  const size_t before = std::exchange(bytes_, bytes);
  on_loop_ ? pool_.charge(before, bytes) : pool_.count(before, bytes);
}

void BufferAccount::sample(const Sample& sample, Instant now) {
  if (sample.held_up || sample.received >= received_then_ + Inbox::kChunkBytes ||
      sample.unsent + Budget::kSmallBytes <= most_unsent_since_) {
    moved_at_ = now;
    received_then_ = sample.received;
    most_unsent_since_ = 0;
  }
  most_unsent_since_ = std::max(most_unsent_since_, sample.unsent);
}

}  // namespace lockstep::server
