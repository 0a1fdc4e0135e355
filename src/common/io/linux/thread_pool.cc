#include "common/io/linux/thread_pool.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include "common/io/lab.h"

namespace lockstep::io {
namespace {

constexpr size_t kThreadNameBytesMax = 15;
constexpr int kBackgroundNiceness = 4;
constexpr Duration kStint = 250us;
constexpr Duration kRest = 500us;
constexpr Duration kRestWhenShortOfCores = 1500us;
constexpr Duration kRestMax = 5ms;

// What the job on this thread needs in order to give way.
struct Running {
  const ThreadPool* pool = nullptr;
  uint64_t job = 0;
  Instant rested_at;
};
thread_local Running running;

// While every core has a busy loop, clients queue as soon as the sum of all jobs takes more than those leave. So the
// process's jobs take turns, at the pace of one job for every two cores. Returns when the caller's next stint begins.
Instant book_stint(Instant now, size_t cores) {
  static std::mutex mutex;
  static Instant last_booked;
  const Duration spacing = (kStint + kRestWhenShortOfCores) / std::max(static_cast<int>(cores / 2), 1);
  const std::lock_guard lock(mutex);
  // Late jobs do not wait for their turns, and so could book without end.
  return last_booked = std::clamp(last_booked + spacing, now + kRestWhenShortOfCores, now + kRestMax);
}

struct Resting {
  pid_t thread = gettid();
  int pinned = -1;
  bool lent = false;
  bool idle_class = false;
  std::condition_variable wake;
};
thread_local Resting resting;
std::mutex lending_mutex;
std::deque<Resting*> queue;
std::atomic<size_t> queued;

void set_idle_class(bool idle) {
  if (std::exchange(resting.idle_class, idle) == idle) return;
  const sched_param none{};
  sched_setscheduler(0, idle ? SCHED_IDLE : SCHED_OTHER, &none);
  syscall(SYS_ioprio_set, 1, 0, 2 << 13 | 4);
}

void unpin(EventLoop& loop) {
  if (std::exchange(resting.pinned, -1) >= 0) loop.free_new_thread();
}

}  // namespace

bool has_resting_job() { return queued.load(std::memory_order_relaxed) > 0; }

bool lend_core() {
  std::unique_lock lock(lending_mutex);
  if (queue.empty()) return false;
  Resting& job = *queue.front();
  queue.pop_front();
  --queued;
  if (const int core = sched_getcpu(); std::exchange(job.pinned, core) != core) {
    cpu_set_t one{};
    CPU_SET(core, &one);
    sched_setaffinity(job.thread, sizeof one, &one);
  }
  job.lent = true;
  lock.unlock();
  job.wake.notify_one();
  std::this_thread::sleep_for(Duration(lab::knob(lab::stint) + 15));
  return true;
}

// The rests shorten evenly as the job gets late, so its pace settles where it just keeps up.
void give_way() {
  const ThreadPool* pool = running.pool;
  if (pool == nullptr) return;
  const double patience = running.job < pool->hurried_jobs_ ? 1 - pool->lateness_ : 1;
  if (const auto percent = static_cast<uint32_t>(100 - 100 * patience); percent > lab::worst_lateness) lab::worst_lateness = percent;
  const int policy = lab::knob(lab::bg);
  set_idle_class(policy == 4 && patience > 0.3);
  if (policy != 1 || patience <= 0) unpin(pool->loop_);
  if (patience <= 0 || resting.idle_class) return;
  EventLoop& loop = pool->loop_;
  const Instant now = loop.now();
  if (now - running.rested_at < Duration(lab::knob(lab::stint))) return;
  if (!loop.is_short_of_cores(now)) unpin(loop);
  if (!loop.any_busy(now)) return;
  if (policy == 2) {  // none at all, in this setting's turn
    while (lab::knob(lab::bg) == 2 && pool->lateness_ < 1 && loop.is_short_of_cores(loop.now())) std::this_thread::sleep_for(3ms);
    running.rested_at = loop.now();
    return;
  }
  if (policy == 1 && loop.is_short_of_cores(now)) {
    std::unique_lock lock(lending_mutex);
    resting.lent = false;
    queue.push_back(&resting);
    ++queued;
    if (!resting.wake.wait_for(lock, patience * patience * patience * Duration(lab::knob(lab::rest)), [] { return resting.lent; })) {
      std::erase(queue, &resting);
      --queued;
      ++lab::forced_stints;
    }
    running.rested_at = loop.now();
    return;
  }
  std::this_thread::sleep_for(patience * (loop.is_short_of_cores(now) ? book_stint(now, loop.cores()) - now : kRest));
  running.rested_at = loop.now();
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
  std::unique_lock lock(mutex_);
  while (true) {
    wake_.wait(lock, [this] { return closing_ || !waiting_.empty(); });
    if (closing_) return;
    Job job = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    if (urgency_ != Urgency::kPrompt) running = {this, job.number, loop_.now()};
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
