// Messages for subscribers that cannot take them at once. Each is kept once, however many wait for it, so a large
// message or a burst costs the same memory for one subscriber as for a thousand.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "common/io/network.h"
#include "node/server/buffers/spool.h"

namespace lockstep::server {

class BufferPool;

// One message on its way to many connections. It keeps all but the first byte, which depends on each one's protocol.
class Broadcast {
 public:
  explicit Broadcast(Bytes message) : text_(std::make_shared<Text>(std::move(message.erase(0, 1)))) {}

  View text() const { return text_->bytes; }
  bool kept() const { return text_->memory != nullptr; }
  // It is charged to `memory` from the first call until the last holder lets go.
  std::shared_ptr<const Bytes> keep(BufferPool& memory);

 private:
  struct Text {
    explicit Text(Bytes text) : bytes(std::move(text)) {}
    Text(const Text&) = delete;
    Text& operator=(const Text&) = delete;
    ~Text();

    Bytes bytes;
    BufferPool* memory = nullptr;
  };

  std::shared_ptr<Text> text_;
};

// What one connection has yet to give to its socket, in order: its own bytes, which may be spooled or packed, and
// shared messages.
class PushQueue {
 public:
  static constexpr size_t kPackBytesMax = 32 * kKiB;  // since a pack leaves whole

  Bytes& tail() { return tail_; }  // for its own bytes
  const Bytes& tail() const { return tail_; }
  void add(std::shared_ptr<const Bytes> message);
  void append(PushQueue other);  // which has sent nothing, and has no packs
  // Moves its own bytes there, where many lie together. Returns whether it moved any.
  bool move_to(Spool& spool, const std::function<void()>& wake);
  // Moves all of them, however few, and ahead of them what the socket's carrier has given back. It has no messages.
  void move_all_to(Spool& spool, Bytes taken_back, const std::function<void()>& wake);
  // Compresses its latest bytes, once there are enough. Refusals take next to no room then, and equal ones none.
  void pack();
  bool drop_messages();  // all that have not begun to leave. Returns whether there were any

  // Sends until the socket takes no more, and leaves about `piece_bytes` in its buffer at most.
  void send(io::Socket& socket, size_t piece_bytes);

  bool empty() const { return pieces_.empty() && tail_.empty(); }
  bool has_messages() const { return shared_bytes_ > 0; }
  size_t own_pieces() const;  // that `move_all_to` would move
  bool damaged() const { return !pieces_.empty() && pieces_.front().spooled && pieces_.front().spooled->damaged(); }
  bool awaits_disk() const { return !pieces_.empty() && pieces_.front().spooled && pieces_.front().spooled->busy(); }
  size_t bytes() const { return shared_bytes_ + stowed_bytes_ + own_bytes_ + tail_.size() - sent_bytes_; }
  size_t stowed_bytes() const { return stowed_bytes_; }  // that are spooled or packed
  // In memory, by this queue alone.
  size_t held_bytes() const { return own_bytes_ + packs_bytes_ + tail_.size() + (pieces_.size() * sizeof(Piece)); }

 private:
  struct Pack {
    Bytes compressed;
    size_t plain_bytes = 0;
    uint64_t repeats = 1;

    size_t held_bytes() const { return sizeof(Piece) + sizeof(Pack) + compressed.size(); }
  };
  // Own bytes, with or without a message behind them; or a spooled run alone, or a pack.
  struct Piece {
    Bytes own;
    std::shared_ptr<const Bytes> message;
    std::shared_ptr<Spool::Run> spooled;
    std::unique_ptr<Pack> pack;
    bool is_taken_back = false;  // so it may be encrypted already, and goes straight to the socket's carrier

    size_t message_bytes() const { return message ? message->size() : 0; }
  };

  void close_tail();
  void move(Piece& piece, Spool& spool, const std::function<void()>& wake);
  bool give_first(io::Socket& socket, size_t bytes);

  std::deque<Piece> pieces_;
  Bytes tail_;
  size_t shared_bytes_ = 0;
  size_t stowed_bytes_ = 0;
  size_t packs_bytes_ = 0;  // in memory
  size_t own_bytes_ = 0;    // of the pieces
  size_t sent_bytes_ = 0;   // of the first piece, unless that is stowed
};

}  // namespace lockstep::server
