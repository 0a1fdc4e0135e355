// A socket whose peer has read as many bytes as the test allows.
#pragma once

#include "common/io/network.h"

namespace lockstep::testing {

class SlowSocket final : public io::Socket {
 public:
  void start(Handler& /*handler*/) override {}
  void leave_loop() override {}
  void join_loop(io::Loop& /*loop*/) override {}
  Bytes& output() override { return output_; }
  size_t unsent() const override { return output_.size(); }
  uint64_t sent() const override { return taken.size(); }
  uint64_t written() const override { return sent() + unsent(); }
  void watch_drain() override {}
  void flush() override {
    const size_t bytes = std::min(output_.size(), bytes_max - taken.size());
    taken.append(output_, 0, bytes);
    output_.erase(0, bytes);
  }
  void finish_sending() override {}
  size_t undelivered() const override { return 0; }
  void pause_reading(bool /*paused*/) override {}
  size_t unread() const override { return 0; }
  bool peer_has_finished() const override { return false; }
  Bytes peer_address() const override { return {}; }
  Bytes local_address() const override { return {}; }

  Bytes taken;
  size_t bytes_max = 0;

 private:
  Bytes output_;
};

}  // namespace lockstep::testing
