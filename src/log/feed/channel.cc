#include "log/feed/channel.h"

namespace lockstep::feed {
namespace {

constexpr size_t kPieceBytes = 256 * kKiB;

}  // namespace

Channel::Channel(std::unique_ptr<wire::Link> link, Channel::Handler& handler)
    : link_(std::move(link)), handler_(handler) {
  link_->start(*this);
}

void Channel::send_bytes(View head, std::vector<Slice> bulk) {
  size_t bytes = 0;
  for (const Slice& slice : bulk) bytes += slice.bytes.size();
  Bytes framed;
  Encoder(framed).string(head).varint(bytes);
  if (bytes == 0) return link_->send({framed});
  queued_bytes_ += bytes;
  queue_.push_back({.head = std::move(framed), .bulk = std::move(bulk), .bytes_left = bytes});
  pump();
}

View Channel::take_piece(Outgoing& message, Bytes& scratch) {
  const size_t size = std::min(message.bytes_left, kPieceBytes);
  message.bytes_left -= size;
  queued_bytes_ -= size;
  while (scratch.size() < size) {
    View& rest = message.bulk[message.next].bytes;
    const View part = rest.substr(0, size - scratch.size());
    rest.remove_prefix(part.size());
    if (rest.empty()) ++message.next;
    if (part.size() == size) return part;
    scratch.reserve(size);
    scratch.append(part);
  }
  return scratch;
}

void Channel::pump() {
  while (!queue_.empty() && link_->unsent() < kPieceBytes) {
    Outgoing& message = queue_.front();
    Bytes scratch;
    constexpr View kNoHead("\0", 1);
    link_->send({message.head.empty() ? kNoHead : message.head, take_piece(message, scratch)});
    message.head.clear();
    if (message.bytes_left == 0) queue_.pop_front();
  }
  if (!queue_.empty()) link_->watch_drain();
}

void Channel::watch_drain() {
  drain_watched_ = true;
  link_->watch_drain();
}

void Channel::on_drained() {
  pump();
  if (queue_.empty() && std::exchange(drain_watched_, false)) handler_.on_drained();
}

void Channel::on_message(View piece) {
  Decoder in(piece);
  const View head = in.string();
  if (!head.empty()) {
    const uint64_t total = in.varint();
    if (in.ok() && total == in.rest().size()) {
      return handler_.on_message(head, total == 0 ? Slice() : Slice::of(Bytes(in.rest())));
    }
    if (incoming_total_ != 0 || total > wire::kMessageBytesMax) return handler_.on_closed(garbled());
    incoming_head_ = head;
    incoming_total_ = total;
    incoming_.reserve(total);
  }
  if (incoming_total_ == 0 || in.rest().size() > incoming_total_ - incoming_.size())
    return handler_.on_closed(garbled());
  incoming_.append(in.rest());
  if (incoming_.size() < incoming_total_) return handler_.on_piece();
  incoming_total_ = 0;
  const Bytes whole_head = std::move(incoming_head_);
  handler_.on_message(whole_head, Slice::of(std::exchange(incoming_, {})));
}

}  // namespace lockstep::feed
