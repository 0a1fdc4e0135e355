#include "io/linux/crew.h"

namespace lockstep::io {
namespace {

constexpr Duration kPressedAfter = 100us;  // without rest
// Waking a thread costs about as much as a send, so calls gather until there are this many, or one is this old.
constexpr size_t kCallsPerWaking = 8;
constexpr Duration kGatherLimit = 100us;
constexpr Duration kOverdue = 100us;         // then the helpers are behind, and even a busy loop joins in
constexpr Duration kReceivePatience = 20us;  // a receive that takes longer is on a thread that has lost its core
constexpr int kCallsBetweenLooks = 2;
constexpr size_t kReceiveBytes = 2 * kKiB;  // the loop reads the rest of a larger request itself

}  // namespace

Crew::Crew(EventLoop& loop, int helpers)
    : loop_(loop),
      helpers_max_(helpers),
      receives_(loop, CallQueue::Kind::kReceive),
      sends_(loop, CallQueue::Kind::kSend),
      submissions_(loop, CallQueue::Kind::kSubmit) {
  sem_init(&wakings_, 0, 0);
}

Crew::~Crew() {
  loop_.set_assistant(nullptr);
  closing_ = true;
  for (size_t count = 0; count < helpers_.size(); ++count) sem_post(&wakings_);
  for (std::thread& helper : helpers_) helper.join();
  sem_destroy(&wakings_);
}

void Crew::enlist() {
  enlisted_ = helpers_max_ > 0;
  if (enlisted_) loop_.set_assistant(this);
}

CallQueue::Call* Crew::receive(CallQueue::Caller& caller, int descriptor, size_t bytes_max) {
  if (awake_.load(std::memory_order_relaxed) == 0) return nullptr;
  CallQueue::Call* call = receives_.vacancy();
  if (call == nullptr) return nullptr;
  call->bytes.resize(std::min(bytes_max, kReceiveBytes));
  receives_.push(caller, descriptor, {});
  return call;
}

void Crew::before_deferred() {
  while (const CallQueue::Call* next = receives_.collect()) {
    if (receives_.make_one()) continue;
    for (const Instant limit = loop_.now() + kReceivePatience; !next->done();) {
      if (next->awaited() || loop_.now() > limit) return receives_.recall_all();
    }
  }
}

void Crew::send_later(EventLoop::Sender& sender) {
  if (!enlisted_) return loop_.send_later(sender);
  if (sender.is_linked()) return;
  senders_.push_back(sender);
  ++senders_count_;
  loop_.send_later(*this);
}

CallQueue::Call* Crew::send(CallQueue::Caller& caller, int descriptor, Visitor<Bytes()> take_bytes) {
  CallQueue::Call* call = sharing_ ? sends_.vacancy() : nullptr;
  if (call == nullptr) return nullptr;
  call->bytes = take_bytes();
  sends_.push(caller, descriptor, now_);
  return call;
}

CallQueue::Call* Crew::submit(CallQueue::Caller& caller, int ring) {
  CallQueue::Call* call = sharing_ ? submissions_.vacancy() : nullptr;
  if (call != nullptr) submissions_.push(caller, ring, now_);
  return call;
}

void Crew::send_gathered() {
  sends_.collect();
  submissions_.collect();
  now_ = loop_.now();
  sharing_ = now_ - loop_.last_rest() > kPressedAfter || senders_count_ >= kCallsPerWaking ||
             awake_.load(std::memory_order_relaxed) > 0;
  turn_calls_ = std::exchange(senders_count_, 0);
  EventLoop::send_all(senders_);
  sharing_ = false;
}

void Crew::after_sends() {
  const size_t added = std::exchange(turn_calls_, 0);
  if (backlog() == 0) return;
  now_ = loop_.now();
  if (awake_.load(std::memory_order_relaxed) == 0 && (backlog() >= kCallsPerWaking || age() > kGatherLimit)) {
    while (std::ssize(helpers_) < helpers_max_) helpers_.emplace_back([this] { help(); });
    loop_core_.store(sched_getcpu(), std::memory_order_relaxed);
    return wake_another(0);
  }
  for (size_t made = 0; made <= added && age() > kOverdue && make_one_on_loop();) ++made;
}

void Crew::on_spare_time() {
  for (int made = 0; made < kCallsBetweenLooks && make_one_on_loop();) ++made;
}

Duration Crew::age() const { return now_ - std::min({now_, sends_.waiting_since(), submissions_.waiting_since()}); }

void Crew::wake_another(int awake) {
  if (awake_.compare_exchange_strong(awake, awake + 1)) sem_post(&wakings_);
}

void Crew::help() {
  pthread_setname_np(pthread_self(), "helper");
  while (TEMP_FAILURE_RETRY(sem_wait(&wakings_)) == 0 && !closing_) {
    leave_loops_core();
    while (receives_.make_one() || make_one()) {
      // The loop wakes only the first helper; they wake each other.
      const int awake = awake_.load(std::memory_order_relaxed);
      if (awake < helpers_max_ && backlog() >= (awake + 2) * kCallsPerWaking / 2) wake_another(awake);
    }
    --awake_;
  }
}

// The kernel likes to run a woken thread where its waker is, and there it is no help.
void Crew::leave_loops_core() const {
  const int taken = loop_core_.load(std::memory_order_relaxed);
  cpu_set_t cores;
  if (sched_getcpu() != taken || sched_getaffinity(loop_thread_, sizeof cores, &cores) != 0) return;
  CPU_CLR(taken, &cores);
  sched_setaffinity(0, sizeof cores, &cores);  // fails, harmlessly, if no core is left
}

}  // namespace lockstep::io
