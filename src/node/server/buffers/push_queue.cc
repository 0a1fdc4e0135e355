#include "node/server/buffers/push_queue.h"

#include <lz4.h>

#include <ranges>

#include "common/base/check.h"
#include "node/server/buffers/buffer_pool.h"

namespace lockstep::server {

Broadcast::Text::~Text() {
  if (memory != nullptr) memory->charge(bytes.size() + sizeof(Text), 0);
}

std::shared_ptr<const Bytes> Broadcast::keep(BufferPool& memory) {
  if (!std::exchange(text_->memory, &memory)) memory.charge(0, text_->bytes.size() + sizeof(Text));
  return {text_, &text_->bytes};
}

void PushQueue::close_tail() {
  own_bytes_ += tail_.size();
  pieces_.push_back({.own = std::exchange(tail_, {})});
}

void PushQueue::add(std::shared_ptr<const Bytes> message) {
  close_tail();
  shared_bytes_ += message->size();
  pieces_.back().message = std::move(message);
}

void PushQueue::append(PushQueue other) {
  if (!tail_.empty() && !other.pieces_.empty()) close_tail();
  std::ranges::move(other.pieces_, std::back_inserter(pieces_));
  tail_.empty() ? tail_.swap(other.tail_) : void(tail_.append(other.tail_));
  own_bytes_ += other.own_bytes_;
  shared_bytes_ += other.shared_bytes_;
  stowed_bytes_ += other.stowed_bytes_;
}

void PushQueue::move(Piece& piece, Spool& spool, const std::function<void()>& wake) {
  const size_t from = &piece == &pieces_.front() ? std::exchange(sent_bytes_, 0) : 0;
  own_bytes_ -= piece.own.size();
  piece.spooled = spool.put(std::exchange(piece.own, {}), from, wake);
  stowed_bytes_ += piece.spooled->left();
}

bool PushQueue::move_to(Spool& spool, const std::function<void()>& wake) {
  const size_t before = stowed_bytes_;
  const auto is_worth_moving = [&](const Bytes& own, size_t sent) {
    return own.size() > sent + Budget::kSmallBytes && spool.has_room(own.size());
  };
  if (!pieces_.empty() && !pieces_.front().message && is_worth_moving(pieces_.front().own, sent_bytes_))
    move(pieces_.front(), spool, wake);
  if (is_worth_moving(tail_, 0)) {
    close_tail();
    move(pieces_.back(), spool, wake);
  }
  return stowed_bytes_ > before;
}

size_t PushQueue::own_pieces() const {
  return std::ranges::count_if(pieces_, [](const Piece& piece) { return !piece.own.empty(); }) +
         (tail_.empty() ? 0 : 1);
}

void PushQueue::move_all_to(Spool& spool, Bytes taken_back, const std::function<void()>& wake) {
  if (!tail_.empty()) close_tail();
  for (Piece& piece : pieces_) {
    if (!piece.own.empty()) move(piece, spool, wake);
  }
  if (taken_back.empty()) return;
  stowed_bytes_ += taken_back.size();
  pieces_.push_front({.spooled = spool.put(std::move(taken_back), 0, wake), .is_taken_back = true});
}

void PushQueue::pack() {
  if (tail_.size() < kPackBytesMax / 2) return;
  if (tail_.size() > kPackBytesMax) return close_tail();
  const auto plain_bytes = static_cast<int>(tail_.size());
  Bytes room(LZ4_compressBound(plain_bytes), '\0');
  const View compressed(room.data(), LZ4_compress_default(tail_.data(), room.data(), plain_bytes, std::ssize(room)));
  if (!pieces_.empty() && pieces_.back().pack && pieces_.back().pack->compressed == compressed) {
    ++pieces_.back().pack->repeats;
  } else {
    pieces_.push_back({.pack = std::make_unique<Pack>(Bytes(compressed), tail_.size())});
    packs_bytes_ += pieces_.back().pack->held_bytes();
  }
  stowed_bytes_ += tail_.size();
  tail_.clear();
}

bool PushQueue::drop_messages() {
  const size_t before = shared_bytes_;
  for (Piece& piece : pieces_ | std::views::drop(1)) {
    if (!piece.message) continue;
    shared_bytes_ -= std::exchange(piece.message, nullptr)->size();
    piece.own.pop_back();  // its first byte
    --own_bytes_;
  }
  std::erase_if(
      pieces_, [](const Piece& piece) { return piece.own.empty() && !piece.message && !piece.spooled && !piece.pack; });
  return shared_bytes_ < before;
}

void PushQueue::send(io::Socket& socket, size_t piece_bytes) {
  for (socket.flush(); !empty() && socket.unsent() == 0; socket.flush()) {
    while (!empty() && socket.unsent() < piece_bytes) {
      if (pieces_.empty()) close_tail();
      if (!give_first(socket, piece_bytes - socket.unsent())) return socket.flush();
    }
  }
  if (!pieces_.empty() && pieces_.front().spooled) pieces_.front().spooled->drop_read_ahead();
}

// Returns false if it has to wait for the disk.
bool PushQueue::give_first(io::Socket& socket, size_t bytes) {
  const Piece& piece = pieces_.front();
  if (piece.spooled) {
    const size_t before = piece.spooled->left();
    piece.spooled->take(bytes, piece.is_taken_back ? socket.carrier() : socket);
    stowed_bytes_ -= before - piece.spooled->left();
    if (piece.spooled->left() > 0) return piece.spooled->left() < before;
  } else if (Pack* pack = piece.pack.get()) {
    Bytes plain(pack->plain_bytes, '\0');
    CHECK(LZ4_decompress_safe(pack->compressed.data(), plain.data(), std::ssize(pack->compressed), std::ssize(plain)) ==
          std::ssize(plain));
    socket.output().append(plain);
    stowed_bytes_ -= plain.size();
    if (--pack->repeats > 0) return true;
    packs_bytes_ -= pack->held_bytes();
  } else {
    const View rest = sent_bytes_ < piece.own.size() ? View(piece.own).substr(sent_bytes_)
                                                     : View(*piece.message).substr(sent_bytes_ - piece.own.size());
    socket.output().append(rest.substr(0, bytes));
    sent_bytes_ += std::min(rest.size(), bytes);
    if (sent_bytes_ < piece.own.size() + piece.message_bytes()) return true;
  }
  own_bytes_ -= piece.own.size();
  shared_bytes_ -= piece.message_bytes();
  sent_bytes_ = 0;
  pieces_.pop_front();
  return true;
}

}  // namespace lockstep::server
