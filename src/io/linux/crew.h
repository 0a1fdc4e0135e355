// Threads that share a busy loop's system calls, which are nearly all that a small request costs. They know nothing of
// connections or files: the loop still decides what is read and written, and when.
//
// A loop with time to spare makes its own calls and wakes nobody. One that has had no rest for a while queues them. It
// takes from the queues too, when it has nothing else to do or they grow old, so the cores share the work evenly and a
// helper that gets no core delays only the call that it holds.
#pragma once

#include <semaphore.h>

#include <thread>

#include "io/linux/call_queue.h"

namespace lockstep::io {

class Crew final : EventLoop::Sender, EventLoop::Assistant {
 public:
  Crew(EventLoop& loop, int helpers);
  ~Crew() override;

  void enlist();                               // until then the loop makes every call
  void send_later(EventLoop::Sender& sender);  // as on the loop

  // Each returns null if the caller had better make the call itself. A receive is for a socket's event, and comes back
  // before this turn's deferred tasks. The others are for `send_gathered`.
  CallQueue::Call* receive(CallQueue::Caller& caller, int descriptor, size_t bytes_max);
  CallQueue::Call* send(CallQueue::Caller& caller, int descriptor, Visitor<Bytes()> take_bytes);
  CallQueue::Call* submit(CallQueue::Caller& caller, int ring);

  CallQueue& receives() { return receives_; }
  CallQueue& sends() { return sends_; }
  CallQueue& submissions() { return submissions_; }

 private:
  bool holds_work() const override { return backlog() > 0; }
  void on_spare_time() override;
  void before_deferred() override;
  void send_gathered() override;
  void after_sends() override;

  size_t backlog() const { return sends_.waiting() + (2 * submissions_.waiting()); }  // in sends' worth of time
  Duration age() const;
  // The kernel finishes a read on the thread that submitted it, under a lock that the next submission holds. So the
  // loop leaves those to a helper that is at work.
  bool make_one_on_loop() {
    return awake_.load(std::memory_order_relaxed) > 0 ? sends_.make_one() || submissions_.make_one() : make_one();
  }
  bool make_one() { return submissions_.make_one() || sends_.make_one(); }
  void wake_another(int awake);
  void help();
  void leave_loops_core() const;

  EventLoop& loop_;
  const int helpers_max_;
  const pid_t loop_thread_ = gettid();
  Chain<EventLoop::Sender> senders_;
  size_t senders_count_ = 0;
  size_t turn_calls_ = 0;
  bool enlisted_ = false;
  bool sharing_ = false;
  Instant now_;
  CallQueue receives_;
  CallQueue sends_;
  CallQueue submissions_;

  alignas(64) std::atomic<int> awake_ = 0;
  std::atomic<int> loop_core_ = -1;
  std::atomic<bool> closing_ = false;
  sem_t wakings_{};
  std::vector<std::thread> helpers_;  // started when first needed
};

}  // namespace lockstep::io
