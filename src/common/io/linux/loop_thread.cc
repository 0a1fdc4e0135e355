// A further thread with an event loop of its own.
#include <thread>

#include "common/io/linux/event_loop.h"

namespace lockstep::io {
namespace {

constexpr size_t kCoresForPolling = 8;  // with fewer, merges and other programs need the pauses

class LoopThread final : public Thread {
 public:
  LoopThread(const std::shared_ptr<EventLoop::Group>& group, const Bytes& name)
      : loop_(1, group), thread_([this, group, name] {
          pthread_setname_np(pthread_self(), name.c_str());
          group->cores.allow_all();
          loop_.run();
        }) {}
  ~LoopThread() override {
    loop_.hold();
    loop_.stop(0);
    loop_.release();
    thread_.join();
  }

  Loop& loop() override { return loop_; }
  void ask_to_hold() override { loop_.ask_to_hold(); }
  void hold() override { loop_.hold(); }
  void release() override { loop_.release(); }

 private:
  EventLoop loop_;
  std::thread thread_;
};

}  // namespace

std::unique_ptr<Thread> EventLoop::start_thread(View name) {
  group_->polls = cores_ >= kCoresForPolling;
  return std::make_unique<LoopThread>(group_, Bytes(name));
}

}  // namespace lockstep::io
