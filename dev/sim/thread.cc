#include "sim/thread.h"

#include "common/base/check.h"
#include "sim/loop.h"

namespace lockstep::sim {
namespace {

constexpr double kStopChance = 0.05;
constexpr Duration kPausePollPeriod = 5ms;

}  // namespace

class Thread::Handle final : public io::Thread {
 public:
  explicit Handle(sim::Thread& thread) : thread_(thread) {}
  ~Handle() override { thread_.end(); }

  io::Loop& loop() override { return thread_; }
  void ask_to_hold() override {}
  void hold() override {
    thread_.held_ = true;
    thread_.finish_turn();
  }
  void release() override {
    thread_.held_ = false;
    thread_.plan_next_turn();
  }

 private:
  sim::Thread& thread_;
};

Thread::Thread(sim::Loop& main)
    : Turns(main.timeline()), main_(main), fiber_([this] {
        for (; !destroyed_; fiber_.yield()) run_turn();
      }) {}

Thread::~Thread() {
  end();
  destroyed_ = true;
  CHECK(fiber_.resume());
}

Instant Thread::now() { return main_.now(); }
UnixMs Thread::wall_ms() { return main_.wall_ms(); }
std::unique_ptr<io::Worker> Thread::worker(View /*name*/, io::Urgency /*urgency*/) { DIE("a thread has no workers"); }
void Thread::stop(int /*status*/) { DIE("a thread cannot stop the process"); }
bool Thread::stands_still() const { return held_ || main_.paused(); }
double Thread::clock_rate() const { return main_.clock_rate(); }

Duration Thread::idle_time() const {
  return std::chrono::duration_cast<Duration>((timeline().now() - started_at_) * (1 - main_.timing().thread_load));
}

Duration Thread::waking_time() {
  return main_.processor().thawed(timeline().now()) + timeline().draw(main_.timing().turn);
}

std::unique_ptr<io::Thread> Thread::start() {
  begin_life();
  held_ = false;
  started_at_ = timeline().now();
  return std::make_unique<Handle>(*this);
}

void Thread::end() {
  end_life();
  held_ = true;
  finish_turn();
}

void Thread::run_beside_loop(bool even_if_parked) {
  if (held_ || !(turning() || has_work())) return;
  if (even_if_parked || timeline().now() >= parked_until_) resume();
}

void Thread::interleave() {
  if (!held_ && timeline().rng().chance(kStopChance)) fiber_.yield();
}

void Thread::resume() {
  ++resumptions_;
  Interleaver* outer = std::exchange(current, static_cast<Interleaver*>(this));
  fiber_.resume();
  current = outer;
  parked_until_ = 0us;
  if (!turning()) return plan_next_turn();
  const Delay& stop = main_.timing().thread_stop;
  const Duration delay = timeline().draw(stop);
  if (delay > stop.most) parked_until_ = timeline().now() + delay;
  plan_resuming(delay);
}

void Thread::plan_resuming(Duration delay) {
  timeline().after(delay, [this, resumptions = resumptions_] {
    if (resumptions == resumptions_) main_.paused() ? plan_resuming(kPausePollPeriod) : resume();
  });
}

void Thread::finish_turn() {
  while (turning()) resume();
}

}  // namespace lockstep::sim
