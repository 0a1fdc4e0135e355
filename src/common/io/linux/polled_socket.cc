#include "common/io/linux/polled_socket.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

namespace lockstep::io {
namespace {

constexpr size_t kClientReadBytes = 64 * kKiB;      // one connection's share of a turn
constexpr size_t kSharedSendBytesMax = 256 * kKiB;  // more would come back unfinished, and be moved each time
// Whoever waits for more than this to drain is streaming, and would only be held up by a round through another thread.
constexpr size_t kStreamingBytes = 32 * kKiB;

// Keeps a closed socket's descriptor while another thread may use it, and then sends what was written behind.
class LastWords final : public CallQueue::Caller {
 public:
  LastWords(std::shared_ptr<Descriptor> descriptor, View rest) : descriptor_(std::move(descriptor)), rest_(rest) {}

  void on_returned(Bytes& bytes, ssize_t result) override {
    if (result == std::ssize(bytes) && !rest_.empty()) send_some(**descriptor_, rest_);
    Bytes().swap(bytes);
  }

 private:
  std::shared_ptr<Descriptor> descriptor_;
  Bytes rest_;
};

}  // namespace

PolledSocket::PolledSocket(Shared& shared, Traffic traffic, Bytes peer)
    : shared_(shared), traffic_(traffic), peer_(std::move(peer)), output_(shared.buffers) {}

PolledSocket::~PolledSocket() {
  handler_ = nullptr;
  flush();
  watch_.reset();
  if (inlet_ != nullptr) {
    if (sending_ == nullptr) inlet_->last_words = output_.unsent();
    shared_.crew.inlets().close(*inlet_, has_inlet_);
  }
  if (sending_ != nullptr)
    shared_.crew.sends().bequeath(*sending_, std::make_unique<LastWords>(std::move(descriptor_), output_.unsent()));
}

void PolledSocket::attach(Result<Descriptor> connection) {
  if (connection.ok()) {
    descriptor_ = std::make_shared<Descriptor>(std::move(*connection));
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
  if (traffic_ == Traffic::kClients && shared_.crew.receives() && inlet_ == nullptr)
    inlet_ = &shared_.crew.inlets().open(*this, descriptor_);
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
  if (has_inlet_ && !paused) send_later();
  if (!paused) update_watch();  // a pause mostly ends before more arrives, so epoll hears of it only then
}

size_t PolledSocket::unread() const {
  int bytes = 0;
  ioctl(descriptor(), FIONREAD, &bytes);  // NOLINT(cppcoreguidelines-pro-type-vararg)
  return bytes + (has_inlet_ ? inlet_->input.size() : 0);
}

bool PolledSocket::peer_has_finished() const {
  pollfd state{.fd = descriptor(), .events = POLLRDHUP};
  return poll(&state, 1, 0) > 0;
}

size_t PolledSocket::unsent() const {
  return output_.unsent().size() + (sending_ == nullptr ? 0 : sending_->unsent()) + answer_bytes();
}

// `sent_` counts a call only once it has been handed back, and an answer as soon as a client thread has made it.
uint64_t PolledSocket::sent() const {
  return sent_ + (sending_ == nullptr ? 0 : sending_->bytes.size() - sending_->unsent()) - answer_bytes();
}

uint64_t PolledSocket::written() const {
  return sent_ + (sending_ == nullptr ? 0 : sending_->bytes.size()) + output_.unsent().size() + output_.dropped();
}

void PolledSocket::send_later() { shared_.loop.send_later(*this); }

bool PolledSocket::ready_to_send() {
  if (sending_ != nullptr) shared_.crew.sends().recall(*sending_);
  if (sending_ != nullptr) return false;
  if (answer_bytes() > 0) {
    if (!inlet_->take_or_call()) return false;
    shared_.crew.inlets().give_back(*inlet_);  // the answer has just gone
  }
  if (output_.unsent().empty() || failed_ || error_ != 0) output_.drop();
  return !output_.unsent().empty() && !blocked_ && descriptor_;
}

void PolledSocket::flush() {
  if (ready_to_send()) note_sent(send_some(descriptor(), output_.unsent()), output_.unsent().size());
}

void PolledSocket::finish_sending() {
  flush();
  output_.drop();
  if (descriptor_) shutdown(**descriptor_, SHUT_WR);
}

size_t PolledSocket::undelivered() const {
  int bytes = 0;
  ioctl(descriptor(), SIOCOUTQ, &bytes);  // NOLINT(cppcoreguidelines-pro-type-vararg)
  return bytes;
}

void PolledSocket::note_sent(ssize_t result, size_t tried) {
  if (result < 0) {
    error_ = static_cast<int>(-result);
    output_.drop();
    return send_later();
  }
  output_.consume(result);
  sent_ += result;
  blocked_ = static_cast<size_t>(result) < tried;
  if (blocked_) update_watch();
}

void PolledSocket::on_returned(Bytes& returned, ssize_t result) {
  Bytes bytes = std::exchange(returned, {});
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
    sending_ = shared_.crew.send(*this, descriptor(), [this] { return output_.release(); });
    if (sending_ != nullptr && !(has_inlet_ && reading()))
      return drain_watched_ ? shared_.crew.sends().recall(*sending_) : void();
  }
  flush();
  if (handler_ == nullptr || failed_) return;
  if (!unreported_.ok()) return fail(std::exchange(unreported_, {}));
  if (reading() && has_inlet_) {
    send_later();
    return receive_from_inlet();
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
  if (reading()) return inlet_ == nullptr ? receive() : void();
  if ((events & (EPOLLERR | EPOLLHUP)) != 0) fail(connection_error(peer_, ECONNRESET));
}

size_t PolledSocket::appetite() const {
  return std::min(traffic_ == Traffic::kClients ? kClientReadBytes : shared_.input.size(), handler_->appetite());
}

void PolledSocket::receive() {
  note_received(shared_.input.data(), receive_some(descriptor(), {shared_.input.data(), appetite()}));
}

size_t PolledSocket::offer(View bytes, Bytes& replies, size_t thread) {
  if (!reading() || failed_ || error_ != 0 || unsent() > replies.size()) return 0;
  const size_t before = replies.size();
  const size_t taken = handler_->on_data_aside(bytes, replies, thread);
  sent_ += replies.size() - before;
  return taken;
}

void PolledSocket::on_inlet() {
  has_inlet_ = true;
  inlet_->answer_bytes = 0;
  if (!inlet_->unsent.empty()) {
    sent_ -= inlet_->unsent.size();
    output_.put_back(std::exchange(inlet_->unsent, {}));
  }
  if (inlet_->error != 0) {
    error_ = std::exchange(inlet_->error, 0);
    inlet_->more = true;  // to meet the end
  }
  if (error_ != 0 || drain_watched_ || !output_.unsent().empty()) send_later();
  if (reading() && !failed_) return receive_from_inlet();
  update_watch();
}

void PolledSocket::receive_from_inlet() {
  const std::span<char> space(shared_.input.data(), appetite());
  size_t size = inlet_->input.copy(space.data(), space.size());
  if (!inlet_->input.erase(0, size).empty()) {
    send_later();
    return handler_->on_data({space.data(), size});
  }
  inlet_->input.shrink_to_fit();
  if (inlet_->more && size < space.size()) {
    const ssize_t result = receive_some(descriptor(), space.subspan(size));
    if (size == 0 && result <= 0 && result != -EAGAIN) return note_received(nullptr, result);
    if (result < 0 && result != -EAGAIN) error_ = static_cast<int>(-result);
    size += std::max<ssize_t>(result, 0);
    inlet_->more = result != -EAGAIN && (result <= 0 || size == space.size() || inlet_->ending);
  }
  has_inlet_ = false;
  shared_.crew.inlets().give_back(*inlet_);
  update_watch();
  if (size > 0) handler_->on_data({space.data(), size});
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
  output_.drop();
  handler_->on_closed(cause);
}

void PolledSocket::update_watch() {
  if (handler_ == nullptr || !descriptor_ || failed_) return;
  // With an inlet, the loop only has to hear of room to write, and of errors while it is not reading.
  if (inlet_ != nullptr && !blocked_ && (reading() || !has_inlet_)) return watch_.reset();
  using enum EventLoop::Watch::Rank;
  if (!watch_) {
    watch_.emplace(
        shared_.loop, descriptor(), [this](uint32_t events) { on_ready(events); },
        traffic_ == Traffic::kClients ? kCrowd : kPrompt);
  }
  watch_->set((reading() && inlet_ == nullptr ? EPOLLIN : 0U) | (blocked_ ? EPOLLOUT : 0U));
}

}  // namespace lockstep::io
