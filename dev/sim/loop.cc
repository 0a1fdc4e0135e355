#include "sim/loop.h"

#include "common/base/check.h"

namespace lockstep::sim {
namespace {

constexpr Duration kWorldBegins = std::chrono::seconds(1'700'000'000);  // as Unix time

}  // namespace

Loop::Worker::~Worker() {
  if (!jobs_.empty() && is_linked()) loop_.note_wait("a worker's job");
}

void Loop::Worker::run(Task job, Task done) {
  jobs_.emplace_back(std::move(job), std::move(done));
  if (jobs_.size() == 1) plan();
}

void Loop::Worker::plan() { loop_.post_after(loop_.timeline().draw(loop_.timing_.job), if_alive(&Worker::work)); }

Task Loop::Worker::if_alive(void (Worker::*step)()) {
  return [self = std::weak_ptr(self_), step] {
    if (self.expired()) return;
    Worker* worker = *self.lock();
    if (worker->is_linked()) (worker->*step)();
  };
}

void Loop::Worker::work() {
  if (jobs_.empty() || std::exchange(worked_, true)) return;
  loop_.spent_ = {};
  loop_.working_ = true;
  if (Task& job = jobs_.front().first) job();
  loop_.working_ = false;
  if (loop_.spent_ == 0us) return loop_.post_after(0us, if_alive(&Worker::finish));
  loop_.post_after(loop_.spent_, [&loop = loop_, finish = if_alive(&Worker::finish)]() mutable {
    loop.when_disk_answers(std::move(finish));
  });
}

void Loop::Worker::finish() {
  auto [job, done] = std::move(jobs_.front());
  jobs_.pop_front();
  worked_ = false;
  if (!jobs_.empty()) plan();
  if (done) done();
}

Loop::Loop(Timeline& timeline, Callback<void(int)> stopped)
    : Turns(timeline),
      stopped_(std::move(stopped)),
      drift_since_(timeline.now()),
      local_then_(timeline.draw({1h, 1000h})) {
  set_wall_error(0us);
}

Duration Loop::local_time() const {
  const Duration elapsed = timeline().now() - drift_since_;
  return local_then_ + elapsed + Duration(static_cast<int64_t>(static_cast<double>(elapsed.count()) * drift_));
}

Instant Loop::now() { return Instant(local_time() + processor_.look()); }

UnixMs Loop::wall_ms() { return (local_time() + wall_offset_) / 1ms; }

void Loop::set_drift(double rate) {
  local_then_ = local_time();
  drift_since_ = timeline().now();
  drift_ = rate;
  plan_all_turns();
}

void Loop::step_clocks(Duration step) {
  local_then_ += step;
  plan_all_turns();
}

void Loop::set_wall_error(Duration error) { wall_offset_ = kWorldBegins + timeline().now() + error - local_time(); }

std::unique_ptr<io::Worker> Loop::worker(View /*name*/, io::Urgency /*urgency*/) {
  auto made = std::make_unique<Worker>(*this);
  workers_.push_back(*made);
  return made;
}

void Loop::stop(int status) {
  if (!running() || exit_status_) return;
  exit_status_ = status;
  post([] {});
}

void Loop::end_life() {
  Turns::end_life();
  paused_ = false;
  for (Thread& thread : threads_) thread.end();
  exit_status_.reset();
  workers_.clear();
  behind_disk_.clear();
}

std::unique_ptr<io::Thread> Loop::start_thread(View /*name*/) {
  const auto ended = std::ranges::find_if_not(threads_, &Thread::running);
  return (ended != threads_.end() ? *ended : threads_.emplace_back(*this)).start();
}

void Loop::interleave() {
  constexpr double kChance = 0.25;
  while (!threads_.empty() && timeline().rng().chance(kChance))
    threads_[timeline().rng().below(threads_.size())].run_beside_loop(false);
}

void Loop::wait_for_others() {
  for (Thread& thread : threads_) thread.run_beside_loop(true);
}

void Loop::plan_all_turns() {
  plan_next_turn();
  for (Thread& thread : threads_) thread.plan_next_turn();
}

void Loop::set_paused(bool paused) {
  paused_ = paused;
  plan_all_turns();
}

void Loop::note_wait(View what) const {
  if (waits_forbidden_ && running() && turning() && !working_) DIE("the loop waits for " + Bytes(what));
}

void Loop::set_disk_hung(bool hung) {
  disk_hung_ = hung;
  if (hung) return;
  for (Task& task : std::exchange(behind_disk_, {})) post(std::move(task));
}

void Loop::when_disk_answers(Task task) { disk_hung_ ? behind_disk_.push_back(std::move(task)) : task(); }

void Loop::run_jobs_early() {
  for (Worker& worker : workers_) {
    if (timeline().rng().chance(0.5)) worker.work();
  }
}

void Loop::turn() {
  if (processor_.free_at() > timeline().now()) return wake();
  processor_.work(processor_.costs().turn);
  Interleaver* outer = std::exchange(current, threads_.empty() ? current : static_cast<Interleaver*>(this));
  run_turn();
  current = outer;
  if (exit_status_) return stopped_(*exit_status_);
  plan_next_turn();
}

}  // namespace lockstep::sim
