// Threads that take jobs from one queue. With one thread, jobs run in order.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "common/io/linux/event_loop.h"

namespace lockstep::io {

bool has_resting_job();
bool lend_core();

class ThreadPool final : public Worker {
 public:
  // Threads start as they are needed. Callers bound the queue.
  ThreadPool(EventLoop& loop, View name, Urgency urgency, size_t threads_max);
  ~ThreadPool() override;

  void run(Task job, Task done) override;
  void hurry(double lateness) override;

 private:
  struct Job {
    Task work;
    Task done;
    uint64_t number = 0;
  };
  friend void give_way();
  void serve();
  static void deliver(const std::weak_ptr<ThreadPool*>& pool);

  EventLoop& loop_;
  const Bytes name_;
  const Urgency urgency_;
  const size_t threads_max_;
  std::shared_ptr<ThreadPool*> self_ = std::make_shared<ThreadPool*>(this);  // lets posted tasks see that it is gone
  std::vector<std::thread> threads_;
  size_t under_way_ = 0;
  uint64_t given_jobs_ = 0;
  std::atomic<uint64_t> hurried_jobs_ = 0;
  std::atomic<double> lateness_ = 0;  // of those

  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<Job> waiting_;
  std::deque<Job> finished_;
  bool closing_ = false;
};

}  // namespace lockstep::io
