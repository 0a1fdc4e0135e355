// A Link over a socket. docs/formats/wire.md gives the bytes.
#pragma once

#include <optional>

#include "common/wire/link.h"

namespace lockstep::wire {

constexpr uint16_t kWireVersion = 1;

class FramedLink final : public Link, io::Socket::Handler {
 public:
  // `cluster` is the endpoint's, which may change while the link lives.
  FramedLink(io::Loop& loop, std::unique_ptr<io::Socket> socket, const ClusterId& cluster);
  ~FramedLink() override;

  void greet(Service service, View callee_name);
  // For an accepted link. `handler` hears only of its closing; after `greeted`, the link waits for `start`.
  void await_greeting(Link::Handler& handler, Callback<void(Service)> greeted);
  void refuse(const Status& cause) override;

  void start(Link::Handler& handler) override;
  void send(std::initializer_list<View> parts) override;
  size_t unsent() const override { return socket_->unsent(); }
  void watch_drain() override { socket_->watch_drain(); }
  void flush() override { socket_->flush(); }
  void pause_reading(bool paused) override;
  Bytes peer_address() const override { return socket_->peer_address(); }
  ClusterId peer_cluster() const override { return peer_cluster_; }
  View callee_name() const override { return callee_name_heard_; }
  uint8_t peer_dialect() const override { return peer_dialect_; }
  View peer_release() const override { return peer_release_; }

 private:
  enum class Kind : uint8_t { kMessage, kGreeting, kRefusal };
  static constexpr size_t kHeaderBytes = 8;

  void on_data(View bytes) override;
  void on_drained() override;
  void on_closed(const Status& cause) override;

  void announce(View callee_name);
  void write_frame(Kind kind, std::initializer_list<View> parts);
  bool delivering() const { return handler_ != nullptr && !paused_ && !closed_; }
  size_t frame_bytes(View header) const;  // 0 if no such frame is allowed now
  void consume(View fresh);
  void handle(View frame);
  void handle_greeting(View payload);
  bool check_cluster();
  void reject_header(View header);
  void close(const Status& cause);

  std::unique_ptr<io::Socket> socket_;
  const ClusterId& cluster_;
  std::unique_ptr<io::Alarm> resume_;
  Link::Handler* handler_ = nullptr;
  Callback<void(Service)> greeted_;
  Service service_{};
  ClusterId announced_ = 0;
  ClusterId peer_cluster_ = 0;
  uint8_t peer_dialect_ = 0;
  Bytes callee_name_heard_;
  Bytes peer_release_;
  Bytes held_;  // a frame's beginning, or whole frames that arrived during a pause
  std::optional<Status> socket_closed_;
  bool* destroyed_ = nullptr;  // set while a handler may be running
  bool heard_greeting_ = false;
  bool paused_ = false;
  bool closed_ = false;
};

}  // namespace lockstep::wire
