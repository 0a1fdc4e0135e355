// One client socket's part in socket_memory.h. The kernel is asked once for each 16 KB that are sent, and now and then
// for as long as it holds anything. So a request costs nothing, and neither does an idle connection.
#pragma once

#include "common/io/loop.h"

namespace lockstep::io {

class SocketMeter {
 public:
  static constexpr size_t kPieceBytes = 4 * kKiB;

  explicit SocketMeter(int descriptor) : descriptor_(descriptor) {}  // which must outlive it
  SocketMeter(const SocketMeter&) = delete;
  SocketMeter& operator=(const SocketMeter&) = delete;
  ~SocketMeter();

  // Whether that much output must go in pieces of kPieceBytes, each with MSG_EOR, since the sockets hold too much.
  bool wants_pieces(size_t bytes) const { return (bytes > kPieceBytes || unsent_ > 0) && is_over_limit(); }
  // With this on, the kernel takes a piece only once it has sent the one before.
  bool takes_pieces() const { return takes_pieces_; }
  void take_pieces(bool on);

  void on_sent(Loop* loop, size_t bytes, bool is_blocked) {
    if (unmeasured_ += bytes; unmeasured_ >= kStepBytes || is_blocked) measure(loop);
  }
  void on_input_left(Loop& loop);  // it has arrived while reading is paused
  void leave_loop() { alarm_.reset(); }
  void join_loop(Loop& loop);

 private:
  static constexpr size_t kStepBytes = 16 * kKiB;

  static bool is_over_limit();
  bool update();             // returns whether anything has changed
  void measure(Loop* loop);  // and again later, if it is on a loop
  void measure_soon(Loop& loop);

  const int descriptor_;
  bool takes_pieces_ = false;
  bool has_input_left_ = false;
  size_t unmeasured_ = 0;
  size_t unsent_ = 0;
  size_t unread_ = 0;
  std::unique_ptr<Alarm> alarm_;
};

}  // namespace lockstep::io
