#include "common/io/linux/thread_pool.h"

#include <sys/resource.h>

#include "common/io/linux/pacer.h"

namespace lockstep::io {
namespace {

constexpr size_t kThreadNameBytesMax = 15;
constexpr int kBackgroundNiceness = 4;

// What the job on this thread needs in order to give way.
struct Running {
  const ThreadPool* pool = nullptr;
  uint64_t job = 0;
  Pacer* pacer = nullptr;
};
thread_local Running running;

}  // namespace

void give_way() {
  if (running.pool == nullptr) return;
  running.pacer->give_way([] { return running.job < running.pool->hurried_jobs_ ? 1 - running.pool->lateness_ : 1; });
}

ThreadPool::ThreadPool(EventLoop& loop, View name, Urgency urgency, size_t threads_max)
    : loop_(loop), name_(name.substr(0, kThreadNameBytesMax)), urgency_(urgency), threads_max_(threads_max) {}

ThreadPool::~ThreadPool() {
  hurry(1);
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  wake_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void ThreadPool::run(Task job, Task done) {
  {
    const std::lock_guard lock(mutex_);
    waiting_.push_back({std::move(job), std::move(done), given_jobs_++});
  }
  if (threads_.size() < std::min(++under_way_, threads_max_)) threads_.emplace_back([this] { serve(); });
  wake_.notify_one();
}

void ThreadPool::hurry(double lateness) {
  lateness_ = hurried_jobs_ == given_jobs_ ? std::max(lateness_.load(), lateness) : lateness;
  hurried_jobs_ = given_jobs_;
}

void ThreadPool::serve() {
  pthread_setname_np(pthread_self(), name_.c_str());
  loop_.free_new_thread();
  if (urgency_ == Urgency::kBackground) {
    setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + kBackgroundNiceness);
  }
  Pacer pacer(loop_);
  std::unique_lock lock(mutex_);
  while (true) {
    wake_.wait(lock, [this] { return closing_ || !waiting_.empty(); });
    if (closing_) return;
    Job job = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    if (urgency_ != Urgency::kPrompt) running = {this, job.number, &pacer};
    pacer.begin_job();
    if (job.work) job.work();
    pacer.end_job();
    lock.lock();
    finished_.push_back(std::move(job));
    lock.unlock();
    loop_.post([pool = std::weak_ptr(self_)] { deliver(pool); });
    lock.lock();
  }
}

void ThreadPool::deliver(const std::weak_ptr<ThreadPool*>& pool) {
  if (pool.expired()) return;
  ThreadPool& self = **pool.lock();
  Job job;
  {
    const std::lock_guard lock(self.mutex_);
    job = std::move(self.finished_.front());
    self.finished_.pop_front();
  }
  --self.under_way_;
  if (job.done) job.done();
}

}  // namespace lockstep::io
