#include "io/linux/polled_socket.h"

namespace lockstep::io {
namespace {

constexpr size_t kClientReadBytes = 64 * kKiB;      // one connection's share of a turn
constexpr size_t kSharedSendBytesMax = 256 * kKiB;  // more would come back unfinished, and be moved each time
// Whoever waits for more than this to drain is streaming, and would only be held up by a round through another thread.
constexpr size_t kStreamingBytes = 32 * kKiB;

// Keeps a closed socket's descriptor while another thread may use it, and then sends what was written behind.
class LastWords final : public CallQueue::Caller {
 public:
  LastWords(Descriptor descriptor, View rest) : descriptor_(std::move(descriptor)), rest_(rest) {}

  void on_returned(CallQueue::Kind /*kind*/, Bytes& bytes, ssize_t result) override {
    if (result == std::ssize(bytes) && !rest_.empty()) send_some(*descriptor_, rest_);
    Bytes().swap(bytes);
  }

 private:
  Descriptor descriptor_;
  Bytes rest_;
};

}  // namespace

PolledSocket::PolledSocket(Shared& shared, Traffic traffic, Bytes peer)
    : shared_(shared), traffic_(traffic), peer_(std::move(peer)), output_(shared.buffers) {}

PolledSocket::~PolledSocket() {
  handler_ = nullptr;
  flush();
  watch_.reset();
  if (receiving_ != nullptr) shared_.crew.receives().discard(*receiving_);
  if (sending_ != nullptr)
    shared_.crew.sends().bequeath(*sending_, std::make_unique<LastWords>(std::move(descriptor_), output_.unsent()));
}

void PolledSocket::attach(Result<Descriptor> connection) {
  if (connection.ok()) {
    descriptor_ = std::move(*connection);
    update_watch();
  } else {
    unreported_ = connection.status();
  }
  send_later();
}

std::weak_ptr<PolledSocket*> PolledSocket::weak() {
  if (!self_) self_ = std::make_shared<PolledSocket*>(this);
  return self_;
}

void PolledSocket::start(Handler& handler) {
  handler_ = &handler;
  update_watch();
  send_later();
}

Bytes& PolledSocket::output() {
  send_later();
  return output_.tail();
}

void PolledSocket::watch_drain() {
  drain_watched_ = true;
  send_later();
}

void PolledSocket::pause_reading(bool paused) {
  paused_ = paused;
  if (!held_.empty()) send_later();
  if (!paused) update_watch();  // a pause mostly ends before more arrives, so epoll hears of it only then
}

size_t PolledSocket::unsent() const { return output_.unsent().size() + (sending_ == nullptr ? 0 : sending_->unsent()); }

void PolledSocket::send_later() { shared_.crew.send_later(*this); }

bool PolledSocket::ready_to_send() {
  if (sending_ != nullptr) shared_.crew.sends().recall(*sending_);
  if (sending_ != nullptr) return false;
  if (output_.unsent().empty() || failed_ || error_ != 0) output_.consume(output_.unsent().size());
  return !output_.unsent().empty() && !blocked_ && descriptor_;
}

void PolledSocket::flush() {
  if (ready_to_send()) note_sent(send_some(*descriptor_, output_.unsent()), output_.unsent().size());
}

void PolledSocket::note_sent(ssize_t result, size_t tried) {
  if (result < 0) {
    error_ = static_cast<int>(-result);
    output_.consume(unsent());
    return send_later();
  }
  output_.consume(result);
  sent_ += result;
  blocked_ = static_cast<size_t>(result) < tried;
  if (blocked_) update_watch();
}

void PolledSocket::on_returned(CallQueue::Kind kind, Bytes& bytes, ssize_t result) {
  kind == CallQueue::Kind::kSend ? on_sent(std::exchange(bytes, {}), result) : on_received(bytes, result);
}

void PolledSocket::on_sent(Bytes bytes, ssize_t result) {
  sending_ = nullptr;
  if (drain_watched_ || !output_.unsent().empty()) send_later();
  const size_t tried = bytes.size();
  if (result == static_cast<ssize_t>(tried)) {
    sent_ += tried;
    return shared_.buffers.give(std::move(bytes));
  }
  output_.put_back(std::move(bytes));
  note_sent(result, tried);
}

void PolledSocket::send_gathered() {
  if (unsent() <= (drain_watched_ ? kStreamingBytes : kSharedSendBytesMax) && ready_to_send()) {
    sending_ = shared_.crew.send(*this, *descriptor_, [this] { return output_.release(); });
    if (sending_ != nullptr && held_.empty()) return drain_watched_ ? shared_.crew.sends().recall(*sending_) : void();
  }
  flush();
  if (handler_ == nullptr || failed_) return;
  if (!unreported_.ok()) return fail(std::exchange(unreported_, {}));
  if (reading() && !held_.empty()) {
    send_later();
    return receive();
  }
  if (error_ != 0) {
    if (!reading()) fail(connection_error(peer_, error_));
    return;
  }
  if (unsent() == 0 && std::exchange(drain_watched_, false)) handler_->on_drained();
}

void PolledSocket::on_ready(uint32_t events) {
  if ((events & EPOLLOUT) != 0) {
    blocked_ = false;
    send_later();
  }
  if (events != EPOLLIN || !reading()) update_watch();
  if (events == EPOLLOUT) return;
  if (reading()) return receive();
  if ((events & (EPOLLERR | EPOLLHUP)) != 0) fail(connection_error(peer_, ECONNRESET));
}

size_t PolledSocket::appetite() const {
  return std::min(traffic_ == Traffic::kClients ? kClientReadBytes : shared_.input.size(), handler_->appetite());
}

void PolledSocket::receive() {
  if (receiving_ != nullptr) return;
  if (!held_.empty()) return handler_->on_data(std::exchange(held_, {}));
  const size_t wanted = appetite();
  if (traffic_ == Traffic::kClients) receiving_ = shared_.crew.receive(*this, *descriptor_, wanted);
  if (receiving_ != nullptr) return;
  note_received(shared_.input.data(), receive_some(*descriptor_, {shared_.input.data(), wanted}));
}

void PolledSocket::on_received(View buffer, ssize_t result) {
  receiving_ = nullptr;
  if (failed_) return;
  if (paused_ && result >= 0) {
    held_ = buffer.substr(0, result);
    return;
  }
  if (result != std::ssize(buffer) || appetite() <= buffer.size()) return note_received(buffer.data(), result);
  char* const whole = shared_.input.data();
  buffer.copy(whole, buffer.size());
  const ssize_t more = receive_some(*descriptor_, {whole + result, appetite() - result});
  if (more < 0 && more != -EAGAIN) error_ = static_cast<int>(-more);
  note_received(whole, result + std::max<ssize_t>(more, 0));
}

void PolledSocket::note_received(const char* bytes, ssize_t result) {
  if (result > 0) return handler_->on_data({bytes, static_cast<size_t>(result)});
  if (result == -EAGAIN) return;
  if (result < 0) return fail(connection_error(peer_, static_cast<int>(-result)));
  if (error_ != 0) return fail(connection_error(peer_, error_));
  peer_finished_ = true;
  update_watch();
  handler_->on_closed(absl::OkStatus());
}

void PolledSocket::fail(const Status& cause) {
  failed_ = true;
  watch_.reset();
  output_.consume(output_.unsent().size());
  handler_->on_closed(cause);
}

void PolledSocket::update_watch() {
  if (handler_ == nullptr || !descriptor_ || failed_) return;
  using enum EventLoop::Watch::Rank;
  if (!watch_) {
    watch_.emplace(
        shared_.loop, *descriptor_, [this](uint32_t events) { on_ready(events); },
        traffic_ == Traffic::kClients ? kCrowd : kPrompt);
  }
  watch_->set((reading() ? EPOLLIN : 0U) | (blocked_ ? EPOLLOUT : 0U));
}

}  // namespace lockstep::io
