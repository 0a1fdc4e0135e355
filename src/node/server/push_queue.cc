#include "node/server/push_queue.h"

#include "node/server/client_memory.h"

namespace lockstep::server {

Broadcast::Text::~Text() {
  if (memory != nullptr) memory->charge(bytes.size() + sizeof(Text), 0);
}

std::shared_ptr<const Bytes> Broadcast::keep(ClientMemory& memory) {
  if (!std::exchange(text_->memory, &memory)) memory.charge(0, text_->bytes.size() + sizeof(Text));
  return {text_, &text_->bytes};
}

void PushQueue::add(std::shared_ptr<const Bytes> message) {
  closed_bytes_ = own_bytes();
  shared_bytes_ += message->size();
  pieces_.push_back({.message = std::move(message)});
}

void PushQueue::send(io::Socket& socket, size_t piece_bytes) {
  for (socket.flush(); !empty() && socket.unsent() == 0; socket.flush()) {
    while (!empty() && socket.unsent() < piece_bytes) {
      const auto& [message, after] = pieces_.front();
      const View rest = sent_bytes_ < message->size() ? View(*message).substr(sent_bytes_)
                                                      : View(after).substr(sent_bytes_ - message->size());
      const View part = rest.substr(0, piece_bytes - socket.unsent());
      socket.output().append(part);
      sent_bytes_ += part.size();
      if (sent_bytes_ < message->size() + after.size()) continue;
      shared_bytes_ -= message->size();
      if (pieces_.size() > 1) closed_bytes_ -= after.size();
      sent_bytes_ = 0;
      pieces_.pop_front();
    }
  }
}

}  // namespace lockstep::server
