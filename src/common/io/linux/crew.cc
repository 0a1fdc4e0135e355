#include "common/io/linux/crew.h"

namespace lockstep::io {
namespace {

constexpr Duration kPressedAfter = 100us;  // without rest
// Waking a thread costs about as much as a send, so calls gather until there are this many, or one is this old.
constexpr size_t kCallsPerWaking = 8;
constexpr Duration kGatherLimit = 100us;
constexpr Duration kOverdue = 100us;  // then the threads are behind, and even a busy loop joins in
constexpr int kCallsBetweenLooks = 2;
constexpr size_t kCallsPerBatch = 2 * Inlets::kBatch;  // of a thread, before it looks at clients again
constexpr size_t kQueue = Inlets::kBatch / 2;          // so many clients ready at once call for one more thread

}  // namespace

Crew::Crew(EventLoop& loop, size_t threads)
    : loop_(loop),
      threads_max_(threads - 1),
      inlets_(loop),
      sends_(loop, CallQueue::Kind::kSend),
      submissions_(loop, CallQueue::Kind::kSubmit) {
  sem_init(&unparkings_, 0, 1);
}

Crew::~Crew() {
  loop_.set_assistant(nullptr);
  closing_ = true;
  for (size_t count = 0; count < threads_.size(); ++count) sem_post(&unparkings_);
  inlets_.stop_sleeping();
  for (std::thread& thread : threads_) thread.join();
  sem_destroy(&unparkings_);
}

void Crew::enlist() {
  while (threads_.size() < threads_max_) threads_.emplace_back([this, thread = threads_.size() + 1] { work(thread); });
  if (enlisted()) loop_.set_assistant(this);
}

CallQueue::Call* Crew::send(CallQueue::Caller& caller, int descriptor, Visitor<Bytes()> take_bytes) {
  CallQueue::Call* call = enlisted() ? sends_.vacancy() : nullptr;
  if (call == nullptr) return nullptr;
  call->bytes = take_bytes();
  sends_.push(caller, descriptor, now_);
  return call;
}

CallQueue::Call* Crew::submit(CallQueue::Caller& caller, int ring) {
  CallQueue::Call* call = enlisted() ? submissions_.vacancy() : nullptr;
  if (call != nullptr) submissions_.push(caller, ring, now_);
  return call;
}

void Crew::before_sends() {
  sends_.collect();
  submissions_.collect();
  now_ = loop_.now();
}

void Crew::after_sends() {
  if (backlog() == 0) return;
  if (now_ - loop_.last_rest() <= kPressedAfter && backlog() < kCallsPerWaking) {
    while (make_one()) continue;
    return;
  }
  if (asleep_.load()) {
    if ((backlog() >= kCallsPerWaking || age() > kGatherLimit) && asleep_.exchange(false)) inlets_.wake_one();
    return;
  }
  if (backlog() >= 2 * kCallsPerWaking * unparked_.load(std::memory_order_relaxed)) unpark();
  while (age() > kOverdue && make_one_on_loop()) continue;
}

void Crew::on_spare_time() {
  int made = 0;
  while (made < kCallsBetweenLooks && make_one_on_loop()) ++made;
  if (made > 0) return;
  inlets_.serve(lane_, false, [&](size_t ready) {
    if (ready == 0) help_wanted_ = false;
  });
}

Duration Crew::age() const { return now_ - std::min({now_, sends_.waiting_since(), submissions_.waiting_since()}); }

void Crew::work(size_t thread) {
  pthread_setname_np(pthread_self(), "clients");
  const auto lane = std::make_unique<Inlets::Lane>();
  lane->thread = thread;
  while (TEMP_FAILURE_RETRY(sem_wait(&unparkings_)) == 0 && !closing_) {
    for (bool idle = false; !closing_ && !(idle && park());) {
      for (size_t made = 0; made < kCallsPerBatch && make_one();) ++made;
      const bool alone = unparked_.load() == 1;
      if (alone) asleep_ = true;
      lane->patient = !alone;
      const size_t found = inlets_.serve(*lane, alone && backlog() == 0, [&](size_t ready) {
        if (alone) asleep_ = false;
        if (ready >= kQueue && !unpark() && !help_wanted_.exchange(true)) loop_.post([] {});
      });
      idle = found == 0 && backlog() == 0;
    }
  }
}

// The last one stays.
bool Crew::park() {
  size_t count = unparked_.load();
  while (count > 1 && !unparked_.compare_exchange_weak(count, count - 1)) continue;
  return count > 1;
}

bool Crew::unpark() {
  size_t count = unparked_.load();
  while (count < threads_max_ && !unparked_.compare_exchange_weak(count, count + 1)) continue;
  if (count < threads_max_) sem_post(&unparkings_);
  return count < threads_max_;
}

}  // namespace lockstep::io
