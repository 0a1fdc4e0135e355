// Messages for subscribers that cannot take them at once. Each is kept once, however many wait for it, so a large
// message or a burst costs the same memory for one subscriber as for a thousand.
#pragma once

#include <deque>
#include <memory>

#include "common/io/network.h"

namespace lockstep::server {

class ClientMemory;

// One message on its way to many connections. It keeps all but the first byte, which depends on each one's protocol.
class Broadcast {
 public:
  explicit Broadcast(Bytes message) : text_(std::make_shared<Text>(std::move(message.erase(0, 1)))) {}

  View text() const { return text_->bytes; }
  bool kept() const { return text_->memory != nullptr; }
  // It is charged to `memory` from the first call until the last holder lets go.
  std::shared_ptr<const Bytes> keep(ClientMemory& memory);

 private:
  struct Text {
    explicit Text(Bytes text) : bytes(std::move(text)) {}
    Text(const Text&) = delete;
    Text& operator=(const Text&) = delete;
    ~Text();

    Bytes bytes;
    ClientMemory* memory = nullptr;
  };

  std::shared_ptr<Text> text_;
};

// What one connection has yet to give to its socket, in order: shared messages, and its own bytes between them.
class PushQueue {
 public:
  void add(std::shared_ptr<const Bytes> message);
  Bytes& tail() { return pieces_.back().after; }  // for its own bytes, behind at least one message

  // Sends until the socket takes no more, and leaves at most `piece_bytes` in its buffer.
  void send(io::Socket& socket, size_t piece_bytes);

  bool empty() const { return pieces_.empty(); }
  size_t bytes() const { return shared_bytes_ + own_bytes() - sent_bytes_; }
  size_t held_bytes() const { return own_bytes() + (pieces_.size() * sizeof(Piece)); }  // by this queue alone

 private:
  struct Piece {
    std::shared_ptr<const Bytes> message;
    Bytes after;
  };

  size_t own_bytes() const { return closed_bytes_ + (empty() ? 0 : pieces_.back().after.size()); }

  std::deque<Piece> pieces_;
  size_t shared_bytes_ = 0;
  size_t closed_bytes_ = 0;  // in `after` of all pieces but the last
  size_t sent_bytes_ = 0;    // of the first piece
};

}  // namespace lockstep::server
