#include "node/server/inbox.h"

namespace lockstep::server {

void Inbox::append(View chunk, size_t awaited_bytes) {
  const size_t taken = buffer_.size() - rest_.size();
  // A stated length is believed, to spare copies, only once a good part of it has come.
  if (rest_.size() > 2 * kChunkBytes && buffer_.size() + chunk.size() > buffer_.capacity()) {
    buffer_.reserve(taken + awaited_bytes + kChunkBytes);
  }
  rest_ = View(buffer_.append(chunk)).substr(taken);
}

void Inbox::store() {
  if (!buffer_.empty() && rest_.size() > buffer_.size() / 2) return;
  Bytes(rest_).swap(buffer_);
  rest_ = buffer_;
}

}  // namespace lockstep::server
