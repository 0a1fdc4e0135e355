#include "common/io/linux/thread_pool.h"

#include <sys/resource.h>

namespace lockstep::io {
namespace {

constexpr size_t kThreadNameBytesMax = 15;
constexpr int kBackgroundNiceness = 4;
constexpr Duration kStint = 250us;
constexpr Duration kRest = 500us;  // while there is a core to spare
constexpr Duration kRestInBurst = 1ms;

// What the job on this thread needs in order to give way.
struct Running {
  const ThreadPool* pool = nullptr;
  uint64_t job = 0;
  Instant rested_at;
  Duration worked_until_rest{0};
};
thread_local Running running;

// By this thread. Unlike the clock, it leaves out the waits for the disk and for a core.
Duration time_worked() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

}  // namespace

void give_way() {
  const ThreadPool* pool = running.pool;
  if (pool == nullptr || running.job < pool->hurried_jobs_) return;
  EventLoop& loop = pool->loop_;
  const Instant now = loop.now();
  if (now - running.rested_at < kStint || !loop.any_busy(now)) return;
  const Duration worked = time_worked() - running.worked_until_rest;
  running.worked_until_rest += worked;
  const bool shares_core = loop.cores() == 1 || loop.is_short_of_cores(now);
  const Instant end = shares_core ? loop.background_share().end_of_rest(now, worked, loop.cores()) : now + kRest;
  std::this_thread::sleep_for(end - now);
  while (shares_core && running.job >= pool->hurried_jobs_ &&
         loop.background_share().extends_rest(loop.now(), now, end))
    std::this_thread::sleep_for(kRestInBurst);
  running.rested_at = loop.now();
}

ThreadPool::ThreadPool(EventLoop& loop, View name, Urgency urgency, size_t threads_max)
    : loop_(loop), name_(name.substr(0, kThreadNameBytesMax)), urgency_(urgency), threads_max_(threads_max) {}

ThreadPool::~ThreadPool() {
  hurried_jobs_ = given_jobs_;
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

void ThreadPool::serve() {
  pthread_setname_np(pthread_self(), name_.c_str());
  loop_.free_new_thread();
  if (urgency_ == Urgency::kBackground) {
    setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + kBackgroundNiceness);
  }
  std::unique_lock lock(mutex_);
  while (true) {
    wake_.wait(lock, [this] { return closing_ || !waiting_.empty(); });
    if (closing_) return;
    Job job = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    if (urgency_ != Urgency::kPrompt) running = {this, job.number, loop_.now(), time_worked()};
    if (job.work) job.work();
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
