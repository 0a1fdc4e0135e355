// A TCP connection that waits in epoll, and then receives or sends with one system call. Where there are client
// threads, a client's input comes through an Inlet.
#pragma once

#include "common/io/linux/crew.h"
#include "common/io/linux/event_loop.h"
#include "common/io/linux/tcp.h"
#include "common/io/network.h"
#include "common/io/output_buffer.h"

namespace lockstep::io {

class PolledSocket final : public Socket, EventLoop::Sender, CallQueue::Caller, Inlet::Owner {
 public:
  // What the sockets of one loop share.
  struct Shared {
    EventLoop& loop;
    Crew& crew;
    BufferPool buffers;
    Bytes input = Bytes(256 * kKiB, '\0');
  };

  PolledSocket(Shared& shared, Traffic traffic, Bytes peer);
  ~PolledSocket() override;

  // Gives it its connection, which may still be forming, or the reason that there is none.
  void attach(Result<Descriptor> connection);
  std::weak_ptr<PolledSocket*> weak();

  void start(Handler& handler) override;
  Bytes& output() override;
  size_t unsent() const override;
  uint64_t sent() const override;
  uint64_t written() const override;
  void watch_drain() override;
  void flush() override;
  void finish_sending() override;
  size_t undelivered() const override;
  void pause_reading(bool paused) override;
  size_t unread() const override;
  bool peer_has_finished() const override;
  Bytes peer_address() const override { return peer_; }
  Bytes local_address() const override { return SocketAddress::local_of(descriptor()).text(); }

 private:
  void send_later();
  void send_gathered() override;
  void on_returned(Bytes& bytes, ssize_t result) override;
  size_t offer(View bytes, Bytes& replies, size_t thread) override;
  void on_inlet() override;
  void receive_from_inlet();
  size_t answer_bytes() const { return inlet_ == nullptr ? 0 : inlet_->answer_bytes.load(std::memory_order_acquire); }
  int descriptor() const { return descriptor_ ? **descriptor_ : -1; }
  bool ready_to_send();
  void note_sent(ssize_t result, size_t tried);
  void on_ready(uint32_t events);
  size_t appetite() const;
  void receive();
  void note_received(const char* bytes, ssize_t result);
  void fail(const Status& cause);
  void update_watch();
  bool reading() const { return !paused_ && !peer_finished_; }

  Shared& shared_;
  const Traffic traffic_;
  const Bytes peer_;
  std::shared_ptr<Descriptor> descriptor_;  // other threads may use it for a little longer
  std::optional<EventLoop::Watch> watch_;
  std::shared_ptr<PolledSocket*> self_;
  Handler* handler_ = nullptr;
  OutputBuffer output_;
  CallQueue::Call* sending_ = nullptr;  // with the crew, and ahead of `output_`
  Inlet* inlet_ = nullptr;
  Status unreported_;  // why it could not connect
  uint64_t sent_ = 0;
  int error_ = 0;           // reported once what the peer had sent is read
  bool blocked_ = false;    // the kernel's buffer is full
  bool has_inlet_ = false;  // it is with the loop, and stays there while nothing is to be read
  bool paused_ = false;
  bool peer_finished_ = false;
  bool failed_ = false;
  bool drain_watched_ = false;
};

}  // namespace lockstep::io
