#include "node/server/connection/inbox.h"

namespace lockstep::server {
namespace {

// A stated length is believed, to spare copies, only once a good part of it has come: unused room is not counted, and
// thousands of small pieces of it would be resident all the same. The next request may follow.
size_t room_for(size_t bytes, size_t awaited_bytes) {
  const bool believed = awaited_bytes > bytes && bytes >= std::min(awaited_bytes / 2, 2 * Inbox::kChunkBytes);
  return believed ? awaited_bytes + std::min(awaited_bytes / 8, Inbox::kChunkBytes) : bytes;
}

}  // namespace

void Inbox::append(View chunk, size_t awaited_bytes) {
  const size_t taken = buffer_.size() - rest_.size();
  if (buffer_.size() + chunk.size() > buffer_.capacity())
    buffer_.reserve(taken + room_for(rest_.size() + chunk.size(), awaited_bytes));
  rest_ = View(buffer_.append(chunk)).substr(taken);
}

void Inbox::store(size_t awaited_bytes) {
  if (!buffer_.empty() && rest_.size() > buffer_.size() / 2) return;
  Bytes kept;
  kept.reserve(room_for(rest_.size(), awaited_bytes));
  kept.append(rest_).swap(buffer_);
  rest_ = buffer_;
}

}  // namespace lockstep::server
