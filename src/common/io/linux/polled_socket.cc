#include "common/io/linux/polled_socket.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include "common/io/lab.h"

namespace lockstep::io {
namespace {

constexpr size_t kClientReadBytes = 64 * kKiB;  // one connection's share of a turn, unless it asks for more
constexpr size_t kMemberReadBytes = 256 * kKiB;
constexpr size_t kKeptBytesMax = kKiB;    // longer input is a batch of its own
constexpr int kReceivesPerCoreCheck = 32;  // a client's thread seldom moves

}  // namespace

PolledSocket::PolledSocket(EventLoop& loop, Traffic traffic, Bytes peer)
    : loop_(&loop), traffic_(traffic), peer_(std::move(peer)) {}

PolledSocket::~PolledSocket() {
  handler_ = nullptr;
  flush();
}

void PolledSocket::attach(Result<Descriptor> connection) {
  if (connection.ok()) {
    descriptor_ = *std::move(connection);
    if (traffic_ == Traffic::kClients) meter_.emplace(*descriptor_);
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
  resume_input();
  send_later();
}

void PolledSocket::leave_loop() {
  watch_.reset();
  if (meter_) meter_->leave_loop();
  Sender::unlink();
  Receiver::unlink();
  loop_ = nullptr;
}

void PolledSocket::join_loop(Loop& loop) {
  loop_ = &dynamic_cast<EventLoop&>(loop);
  if (meter_) meter_->join_loop(loop);
  start(*handler_);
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
  if (!paused) resume_input();  // a pause mostly ends before more arrives, so epoll hears of it only then
}

void PolledSocket::resume_input() {
  update_watch();
  if (!kept_input_.empty()) loop_->deliver_later(*this);
}

size_t PolledSocket::unread() const {
  int bytes = 0;
  ioctl(*descriptor_, FIONREAD, &bytes);  // NOLINT(cppcoreguidelines-pro-type-vararg)
  return kept_input_.size() + bytes;
}

bool PolledSocket::peer_has_finished() const {
  pollfd state{.fd = *descriptor_, .events = POLLRDHUP};
  return poll(&state, 1, 0) > 0;
}

void PolledSocket::flush() {
  if (unsent() == 0 || is_broken()) return output_.drop();
  while (can_send()) {
    const bool in_pieces = meter_ && meter_->wants_pieces(unsent());
    if (meter_ && meter_->takes_pieces() != in_pieces) meter_->take_pieces(in_pieces);
    Send send = in_pieces ? Send{*descriptor_, output_.unsent().substr(0, SocketMeter::kPieceBytes), MSG_EOR}
                          : Send{*descriptor_, output_.unsent()};
    send.make();
    on_sent(send);
  }
}

std::optional<Send> PolledSocket::due_send() const {
  if (!can_send() || (meter_ && (meter_->takes_pieces() || meter_->wants_pieces(unsent())))) return std::nullopt;
  return Send{*descriptor_, output_.unsent()};
}

void PolledSocket::on_sent(const Send& send) {
  if (send.error != 0) {
    error_ = send.error;
    output_.drop();
    if (handler_ != nullptr) send_later();
    return;
  }
  blocked_ = send.sent < send.bytes.size();
  sent_ += send.sent;
  output_.consume(send.sent);
  if (meter_) meter_->on_sent(loop_, send.sent, blocked_);
  if (blocked_) update_watch();
}

void PolledSocket::finish_sending() {
  flush();
  output_.drop();
  if (descriptor_) shutdown(*descriptor_, SHUT_WR);
}

size_t PolledSocket::undelivered() const {
  int bytes = 0;
  ioctl(*descriptor_, SIOCOUTQ, &bytes);  // NOLINT(cppcoreguidelines-pro-type-vararg)
  return bytes;
}

void PolledSocket::send_gathered() {
  flush();
  if (handler_ == nullptr || failed_) return;
  if (!unreported_.ok()) return fail(std::exchange(unreported_, {}));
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
  if (meter_) meter_->on_input_left(*loop_);
  if ((events & (EPOLLERR | EPOLLHUP)) != 0) fail(connection_error(peer_, ECONNRESET));
}

void PolledSocket::receive() {
  if (!kept_input_.empty()) return;  // which comes first, and in this turn
  const size_t appetite = handler_->appetite();
  const bool has_usual_share = traffic_ == Traffic::kClients && (appetite <= kClientReadBytes || appetite == SIZE_MAX);
  const std::span<char> space = loop_->input_space(has_usual_share ? kClientReadBytes : kMemberReadBytes);
  const ssize_t result = recv(*descriptor_, space.data(), std::min(space.size(), appetite), 0);
  if (result > 0 && meter_ && receives_++ % kReceivesPerCoreCheck == 0) set_peer_core(incoming_core(*descriptor_));
  if (result > 0) return take({space.data(), static_cast<size_t>(result)});
  if (result < 0 && errno == EAGAIN) return;
  if (result < 0) return fail(connection_error(peer_, errno));
  if (error_ != 0) return fail(connection_error(peer_, error_));
  peer_finished_ = true;
  update_watch();
  handler_->on_closed(absl::OkStatus());
}

void PolledSocket::take(View input) {
  if (traffic_ != Traffic::kClients || input.size() > kKeptBytesMax || lab::knob(lab::x1) == 0 || !loop_->has_more_input())
    return handler_->on_data(input);
  kept_input_ = input;
  loop_->deliver_later(*this);
  if (lab::knob(lab::x2) > 0) handler_->on_data_coming(input);
}

// The handler may destroy the socket, or give it to another thread.
void PolledSocket::deliver_kept() {
  if (!paused_ && !failed_) handler_->on_data(std::exchange(kept_input_, {}));
}

void PolledSocket::fail(const Status& cause) {
  failed_ = true;
  watch_.reset();
  output_.drop();
  handler_->on_closed(cause);
}

EventLoop::Watch::Rank PolledSocket::rank() const {
  using enum EventLoop::Watch::Rank;
  return traffic_ == Traffic::kClients ? kCrowd : kPrompt;
}

void PolledSocket::update_watch() {
  if (handler_ == nullptr || !descriptor_ || failed_) return;
  if (!watch_) {
    watch_.emplace(*loop_, *descriptor_, [this](uint32_t events) { on_ready(events); }, rank());
  }
  watch_->set((reading() ? EPOLLIN : 0U) | (blocked_ ? EPOLLOUT : 0U));
}

}  // namespace lockstep::io
