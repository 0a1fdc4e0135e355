#include "node/storage/catchup/protocol.h"

namespace lockstep::catchup {
namespace {

constexpr Duration kBeat = 500ms;
constexpr int kSilentBeatsMax = 6;

}  // namespace

Conversation::Conversation(io::Loop& loop, std::unique_ptr<wire::Link> link)
    : link_(std::move(link)), heart_(loop.alarm([this] { beat(); })) {
  link_->start(*this);
  heart_->after(kBeat);
}

size_t Conversation::send(Message message) {
  const Bytes bytes = serialize(std::exchange(message, {}));  // it may be large, and the link makes another copy
  if (link_) link_->send({bytes});
  return bytes.size();
}

void Conversation::end(const Status& cause) {
  if (!link_) return;
  const Status kept = cause;  // it may belong to the link
  link_.reset();
  heart_->cancel();
  on_ended(kept);
}

void Conversation::on_message(View bytes) {
  silent_beats_ = 0;
  std::optional<Message> message = deserialize<Message>(bytes);
  if (!message) return end(failure("the peer sent a malformed message"));
  if (!std::holds_alternative<Alive>(*message)) on_received(*std::move(message));
}

// Only the text is passed on: a message that was damaged on the way is DataLoss too, but says nothing of the store.
void Conversation::on_closed(const Status& cause) {
  end(failure("{}", cause.ok() ? "the peer hung up" : message_of(cause)));
}

void Conversation::beat() {
  if (++silent_beats_ > kSilentBeatsMax) return end(failure("the peer fell silent"));
  if (link_->unsent() == 0) send(Alive{});
  heart_->after(kBeat);
}

}  // namespace lockstep::catchup
