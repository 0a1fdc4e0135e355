#include "sim/loop.h"

#include <cmath>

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

void Loop::Worker::plan() { loop_.post_after(loop_.timeline_.draw(loop_.timing_.job), if_alive(&Worker::work)); }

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
    : timeline_(timeline),
      stopped_(std::move(stopped)),
      drift_since_(timeline.now()),
      local_then_(timeline.draw({1h, 1000h})),
      schedule_(*this, [this] { plan_next_turn(); }) {
  set_wall_error(0us);
}

Duration Loop::local_time() const {
  const Duration elapsed = timeline_.now() - drift_since_;
  return local_then_ + elapsed + Duration(static_cast<int64_t>(static_cast<double>(elapsed.count()) * drift_));
}

Instant Loop::now() { return Instant(local_time() + processor_.look()); }

UnixMs Loop::wall_ms() { return (local_time() + wall_offset_) / 1ms; }

void Loop::set_drift(double rate) {
  local_then_ = local_time();
  drift_since_ = timeline_.now();
  drift_ = rate;
  plan_next_turn();
}

void Loop::step_clocks(Duration step) {
  local_then_ += step;
  plan_next_turn();
}

void Loop::set_wall_error(Duration error) { wall_offset_ = kWorldBegins + timeline_.now() + error - local_time(); }

std::unique_ptr<io::Worker> Loop::worker(View /*name*/, io::Urgency /*urgency*/) {
  auto made = std::make_unique<Worker>(*this);
  workers_.push_back(*made);
  return made;
}

void Loop::stop(int status) {
  if (!running_ || exit_status_) return;
  exit_status_ = status;
  plan_next_turn();
}

void Loop::begin_life() {
  if (!std::exchange(running_, true)) schedule_.clear();
}

void Loop::end_life() {
  running_ = false;
  paused_ = false;
  ++life_;
  exit_status_.reset();
  schedule_.clear();
  workers_.clear();
  events_.clear();
  asides_.clear();
  sends_.clear();
  behind_disk_.clear();
}

void Loop::set_paused(bool paused) {
  paused_ = paused;
  plan_next_turn();
}

void Loop::post(Task event) {
  if (!running_) return;
  events_.push_back(std::move(event));
  wake();
}

void Loop::post_after(Duration delay, Task event) {
  if (!running_) return;
  timeline_.after(delay, [this, life = life_, event = std::move(event)]() mutable {
    if (life == life_) post(std::move(event));
  });
}

void Loop::post_aside(Task step) {
  if (!running_) return;
  asides_.push_back(std::move(step));
  wake();
}

void Loop::let_threads_read() {
  while (!asides_.empty() && timeline_.rng().chance(0.25)) run_aside();
}

// Threads overtake each other.
void Loop::run_aside() {
  std::swap(asides_.front(), asides_[timeline_.rng().below(asides_.size())]);
  Task step = std::move(asides_.front());
  asides_.pop_front();
  step();
}

void Loop::send_later(Task send) {
  if (!running_) return;
  sends_.push_back(std::move(send));
  wake();
}

void Loop::note_wait(View what) const {
  if (waits_forbidden_ && running_ && turning_ && !working_) DIE("the loop waits for " + Bytes(what));
}

void Loop::set_disk_hung(bool hung) {
  disk_hung_ = hung;
  if (hung) return;
  for (Task& task : std::exchange(behind_disk_, {})) post(std::move(task));
}

void Loop::when_disk_answers(Task task) { disk_hung_ ? behind_disk_.push_back(std::move(task)) : task(); }

void Loop::run_jobs_early() {
  for (Worker& worker : workers_) {
    if (timeline_.rng().chance(0.5)) worker.work();
  }
}

void Loop::wake() {
  if (turning_ || paused_ || std::exchange(turn_planned_, true)) return;
  timeline_.at(processor_.free_at() + timeline_.draw(timing_.turn), [this] {
    turn_planned_ = false;
    turn();
  });
}

void Loop::plan_next_turn() {
  if (turning_ || paused_ || !running_) return;
  if (schedule_.busy() || !events_.empty() || !asides_.empty() || !sends_.empty() || exit_status_) return wake();
  const std::optional<Instant> deadline = schedule_.first_deadline();
  if (!deadline) return;
  const double wait = std::ceil(static_cast<double>((*deadline - now()).count()) / (1 + drift_));
  const Duration time = timeline_.now() + std::max(1us, Duration(static_cast<int64_t>(wait)));
  if (time >= timer_planned_) return;
  timer_planned_ = time;
  timeline_.at(time, [this, time] {
    if (timer_planned_ != time) return;
    timer_planned_ = Duration::max();
    turn();
  });
}

void Loop::run_batch(std::vector<Task>& tasks) {
  batch_.swap(tasks);
  for (Task& task : batch_) task();
  batch_.clear();
}

void Loop::turn() {
  if (paused_ || !running_) return;
  if (processor_.free_at() > timeline_.now()) return wake();
  processor_.work(processor_.costs().turn);
  turning_ = true;
  schedule_.begin_turn();
  run_batch(events_);
  schedule_.run_timers();
  schedule_.run_deferred();
  while (!asides_.empty()) run_aside();
  run_batch(sends_);
  turning_ = false;
  if (exit_status_) return stopped_(*exit_status_);
  plan_next_turn();
}

}  // namespace lockstep::sim
