// The client threads. They receive clients' input and answer what they can of it (inlets.h), and make the system calls
// that a busy loop queues. The loop joins in whenever it has nothing else to do, so the cores share the work evenly.
//
// One thread waits in epoll, and the others are parked until it finds a queue there: a thread woken for each request
// would cost more than the request.
#pragma once

#include <semaphore.h>

#include <thread>

#include "common/io/linux/call_queue.h"
#include "common/io/linux/inlets.h"

namespace lockstep::io {

class Crew final : EventLoop::Assistant {
 public:
  Crew(EventLoop& loop, size_t threads);  // counting the loop's
  ~Crew() override;

  void enlist();  // until then the loop does everything
  bool enlisted() const { return !threads_.empty(); }
  // One thread alone does not: the loop would stand still for each read that it answers, and be woken for the others.
  bool receives() const { return threads_.size() > 1; }

  // For `send_gathered`. Each returns null if the caller has to make the call itself.
  CallQueue::Call* send(CallQueue::Caller& caller, int descriptor, Visitor<Bytes()> take_bytes);
  CallQueue::Call* submit(CallQueue::Caller& caller, int ring);

  Inlets& inlets() { return inlets_; }
  CallQueue& sends() { return sends_; }
  CallQueue& submissions() { return submissions_; }

 private:
  bool holds_work() const override { return backlog() > 0 || help_wanted_.load(); }
  void on_spare_time() override;
  void before_sends() override;
  void after_sends() override;

  // In sends' worth of time.
  size_t backlog() const { return sends_.waiting() + (2 * (submissions_.waiting() + inlets_.unfinished())); }
  Duration age() const;
  // The kernel finishes a read on the thread that submitted it, under a lock that the next submission holds. So the
  // loop leaves those to a thread that is at work.
  bool make_one_on_loop() { return asleep_.load() ? make_one() : sends_.make_one() || submissions_.make_one(); }
  bool make_one() { return submissions_.make_one() || sends_.make_one(); }
  void work(size_t thread);
  bool park();
  bool unpark();

  EventLoop& loop_;
  const size_t threads_max_;  // besides the loop's
  Instant now_;
  Inlets inlets_;
  Inlets::Lane lane_;  // the loop's
  CallQueue sends_;
  CallQueue submissions_;

  alignas(64) std::atomic<size_t> unparked_ = 1;
  std::atomic<bool> asleep_ = false;       // the one unparked thread is, and nobody has rung yet
  std::atomic<bool> help_wanted_ = false;  // of the loop: all threads are at work, and clients still queue
  std::atomic<bool> closing_ = false;
  sem_t unparkings_{};
  std::vector<std::thread> threads_;
};

}  // namespace lockstep::io
