// A TCP connection that waits in epoll, and then receives or sends with one system call.
#pragma once

#include "common/io/linux/event_loop.h"
#include "common/io/linux/socket_meter.h"
#include "common/io/linux/tcp.h"
#include "common/io/network.h"
#include "common/io/output_buffer.h"

namespace lockstep::io {

class PolledSocket final : public Socket, EventLoop::Sender, EventLoop::Receiver {
 public:
  PolledSocket(EventLoop& loop, Traffic traffic, Bytes peer);
  ~PolledSocket() override;

  // Gives it its connection, which may still be forming, or the reason that there is none.
  void attach(Result<Descriptor> connection);
  std::weak_ptr<PolledSocket*> weak();

  void start(Handler& handler) override;
  void leave_loop() override;
  void join_loop(Loop& loop) override;
  Bytes& output() override;
  size_t unsent() const override { return output_.unsent().size(); }
  uint64_t sent() const override { return sent_; }
  uint64_t written() const override { return sent_ + unsent() + output_.dropped(); }
  void watch_drain() override;
  void flush() override;
  Bytes take_back(size_t kept) override { return output_.take_back(kept); }
  void finish_sending() override;
  size_t undelivered() const override;
  void pause_reading(bool paused) override;
  size_t unread() const override;
  bool peer_has_finished() const override;
  void probe_peer(bool on) const override { probe_often(*descriptor_, on); }
  Duration silence() const override { return time_since_acknowledgement(*descriptor_); }
  Bytes peer_address() const override { return peer_; }
  Bytes local_address() const override { return SocketAddress::local_of(*descriptor_).text(); }

 private:
  EventLoop::Watch::Rank rank() const;
  void send_later() { loop_->send_later(*this, rank()); }
  void send_gathered() override;
  std::optional<Send> due_send() const override;
  void on_sent(const Send& send) override;
  bool can_send() const { return unsent() > 0 && !is_broken() && !blocked_ && descriptor_; }
  void on_ready(uint32_t events);
  void receive();
  void take(View input);
  void deliver_kept() override;
  void resume_input();
  void fail(const Status& cause);
  void update_watch();
  bool is_broken() const { return failed_ || error_ != 0; }
  bool reading() const { return !paused_ && !peer_finished_; }

  EventLoop* loop_;  // null while it is between two
  const Traffic traffic_;
  const Bytes peer_;
  Descriptor descriptor_;
  std::optional<SocketMeter> meter_;  // of a client's
  std::optional<EventLoop::Watch> watch_;
  std::shared_ptr<PolledSocket*> self_;
  Handler* handler_ = nullptr;
  Bytes kept_input_;  // received, and yet to be given to the handler
  OutputBuffer output_;
  Status unreported_;  // why it could not connect
  uint64_t sent_ = 0;
  uint8_t receives_ = 0;
  int error_ = 0;         // reported once what the peer had sent is read
  bool blocked_ = false;  // the kernel's buffer is full
  bool paused_ = false;
  bool peer_finished_ = false;
  bool failed_ = false;
  bool drain_watched_ = false;
};

}  // namespace lockstep::io
