#include "common/io/linux/event_loop.h"

#include <absl/time/time.h>
#include <sys/eventfd.h>
#include <sys/random.h>
#include <sys/timerfd.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/io/linux/thread_pool.h"
#include "common/io/linux/time_slice.h"

namespace lockstep::io {
namespace {

constexpr Duration kTimeSlice = 300us;  // about one turn
// A send costs less in a large batch, and a write is quicker with short turns. So while every core is busy, replies to
// clients gather over turns, for at most so long. They leave after the first turn that has no events.
constexpr Duration kGatheringMax = 800us;

std::atomic<Duration> clock_steps_back;  // in all

// A hypervisor can set a guest's clock back, which would stop every timer and stretch every lease. So such steps are
// taken out.
Instant read_clock() {
  thread_local Instant latest;
  for (Duration lost = clock_steps_back.load(std::memory_order_relaxed);;) {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    const Instant read(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000) + lost);
    if (read >= latest) return latest = read;
    if (clock_steps_back.compare_exchange_strong(lost, lost + (latest - read))) return latest;
  }
}

}  // namespace

EventLoop::Watch::~Watch() {
  if (!events_) return;
  control(EPOLL_CTL_DEL, 0);
  for (epoll_event& event : loop_.events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

void EventLoop::Watch::set(uint32_t events) {
  if (events_ == events) return;
  control(events_ ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, events);
  events_ = events;
}

void EventLoop::Watch::control(int operation, uint32_t events) {
  epoll_event event{.events = events, .data = {.ptr = this}};
  CHECK(epoll_ctl(*loop_.epoll_, operation, descriptor_, &event) == 0);
  if (rank_ == Rank::kPrompt) CHECK(epoll_ctl(*loop_.prompt_epoll_, operation, descriptor_, &event) == 0);
}

EventLoop::EventLoop(size_t cores, std::shared_ptr<Group> group)
    : cores_(cores),
      group_(std::move(group)),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      prompt_epoll_(epoll_create1(EPOLL_CLOEXEC)),
      timer_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)),
      doorbell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      timer_watch_(
          *this, *timer_, [this](uint32_t) { armed_for_ = Instant::max(); }, Watch::Rank::kCrowd),
      doorbell_watch_(*this, *doorbell_, [this](uint32_t) { help_with_sends(); }, Watch::Rank::kCrowd) {
  // Edge-triggered, so neither ever has to be read. They only end a sleep: every turn looks at alarms and posts.
  timer_watch_.set(EPOLLIN | EPOLLET);
  doorbell_watch_.set(EPOLLIN | EPOLLET);
  group_->sends.add_helper(*this);
}

Instant EventLoop::now() { return read_clock(); }

UnixMs EventLoop::wall_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

uint64_t EventLoop::entropy() {
  uint64_t value = 0;
  CHECK(getentropy(&value, sizeof value) == 0);
  return value;
}

std::unique_ptr<Worker> EventLoop::worker(View name, Urgency urgency) {
  return std::make_unique<ThreadPool>(*this, name, urgency, 1);
}

void EventLoop::stop(int status) {
  if (exit_status_.value_or(0) == 0) exit_status_ = status;  // a success in the same turn hides no failure
}

void EventLoop::free_new_thread() {
  allow_all_cores();
  ask_for_time_slice(0us);
}

int EventLoop::run() {
  ask_for_time_slice(kTimeSlice);
  while (!exit_status_) turn();
  return *std::exchange(exit_status_, std::nullopt);
}

void EventLoop::post(Task task) {
  bool asleep = false;
  {
    const std::lock_guard lock(mutex_);
    asleep = std::exchange(needs_doorbell_, false);
    posted_.push_back(std::move(task));
  }
  if (asleep) eventfd_write(*doorbell_, 1);
}

bool EventLoop::wake_if_asleep() {
  std::unique_lock lock(mutex_);
  if (!std::exchange(needs_doorbell_, false)) return false;
  lock.unlock();
  eventfd_write(*doorbell_, 1);
  return true;
}

Duration EventLoop::idle_time() const {
  const std::lock_guard lock(mutex_);
  return idle_ + (asleep_since_ ? read_clock() - *asleep_since_ : 0us);
}

void EventLoop::ask_to_hold() {
  const std::lock_guard lock(mutex_);
  held_ = true;
}

void EventLoop::hold() {
  std::unique_lock lock(mutex_);
  held_ = true;
  turning_changed_.wait(lock, [this] { return !turning_; });
}

void EventLoop::release() {
  {
    const std::lock_guard lock(mutex_);
    held_ = false;
    turning_ = was_held_ = true;
  }
  turning_changed_.notify_all();
  eventfd_write(*doorbell_, 1);
}

// Until `enter_turn` a holder may act in this thread's place. Returns whether it may sleep.
bool EventLoop::leave_turn(std::optional<Instant> asleep_since) {
  const std::lock_guard lock(mutex_);
  turning_ = false;
  if (held_) turning_changed_.notify_all();
  if (posted_.empty()) asleep_since_ = asleep_since;
  needs_doorbell_ = asleep_since_.has_value();
  return needs_doorbell_;
}

// Returns whether it has been held meanwhile.
bool EventLoop::enter_turn() {
  std::unique_lock lock(mutex_);
  needs_doorbell_ = false;
  if (asleep_since_) idle_ += now() - *std::exchange(asleep_since_, std::nullopt);
  turning_changed_.wait(lock, [this] { return turning_ || !held_; });
  turning_ = true;
  return std::exchange(was_held_, false);
}

void EventLoop::run_posted() {
  {
    const std::lock_guard lock(mutex_);
    running_.swap(posted_);
  }
  for (Task& task : running_) task();
  running_.clear();
}

// A timeout on every wait would program the hardware timer twice a turn, which is dear in a virtual machine. This one
// is touched only when it has rung, or a deadline comes before it.
void EventLoop::arm_timer() {
  const std::optional<Instant> deadline = schedule_.first_deadline();
  if (!deadline) return;
  // The timer goes by the boot clock as it is. After a step back, every deadline thus comes before it.
  const Instant on_boot_clock = std::max(*deadline - clock_steps_back.load(), Instant(1us));
  if (on_boot_clock >= armed_for_) return;
  armed_for_ = on_boot_clock;
  const itimerspec when{.it_value = absl::ToTimespec(absl::FromChrono(on_boot_clock.time_since_epoch()))};
  CHECK(timerfd_settime(*timer_, TFD_TIMER_ABSTIME, &when, nullptr) == 0);
}

int EventLoop::look_for_events() {
  const bool free = !schedule_.busy() && receivers_.empty() && senders_.empty() && crowd_of_senders_.empty();
  if (free) arm_timer();
  const Instant began = now();
  weigh_load(began);
  const bool may_sleep = leave_turn(free && !group_->sends.wants_help() ? std::optional(began) : std::nullopt);
  int count = may_sleep ? await_events(began) : ask_epoll(false);
  if (enter_turn()) {  // the holder may have destroyed watches, so those events are void, the timer's too
    armed_for_ = Instant::max();
    count = exit_status_ ? -1 : ask_epoll(false);
  }
  if (free && count == 0) help_with_sends();
  return count == kEventsPerTurn ? add_prompt_events() : count;
}

// Sleeping and being woken take about as long as `kPollMax`, so that is spent only while waits are that short anyway.
int EventLoop::await_events(Instant began) {
  constexpr Duration kPollMax = 40us;
  if (group_->loans.borrowers() > 0) return lend_core_if_idle();
  if (!group_->polls.load(std::memory_order_relaxed)) return ask_epoll(true);
  int count = 0;
  while (usual_wait_ < 2 * kPollMax && count == 0 && now() < began + kPollMax) count = ask_epoll(false);
  if (count == 0) count = ask_epoll(true);
  usual_wait_ += (std::min(now() - began, 8 * kPollMax) - usual_wait_) / 4;
  return count;
}

int EventLoop::lend_core_if_idle() {
  if (const int count = ask_epoll(false); count != 0) return count;
  group_->loans.lend();
  return ask_epoll(false);
}

int EventLoop::ask_epoll(bool may_sleep) {
  const int count = epoll_wait(*epoll_, event_space_.data(), kEventsPerTurn, may_sleep ? -1 : 0);
  CHECK(count >= 0 || errno == EINTR);
  return count;
}

// It is busy if it lately slept for less than half of the time.
void EventLoop::weigh_load(Instant now) {
  constexpr Duration kPeriod = 10ms;
  if (now - weighed_at_ < kPeriod) return;
  const Instant until = now + (5 * kPeriod);
  if (group_->cores.avoid_claims_of_others(now)) group_->short_of_cores_until.store(until, std::memory_order_relaxed);
  const Duration idle = idle_time();
  if (2 * (idle - idle_then_) < now - weighed_at_) {
    busy_until_.store(until, std::memory_order_relaxed);
    group_->busy_until.store(until, std::memory_order_relaxed);
    group_->cores.claim_until(until);
  }
  weighed_at_ = now;
  idle_then_ = idle;
}

// A write passes through the members' sockets several times, and must not wait behind thousands of clients at each.
int EventLoop::add_prompt_events() {
  const std::span found = std::span(event_space_).first(kEventsPerTurn);
  const std::span space = std::span(event_space_).last(kEventsPerTurn);
  const std::span more = space.first(std::max(epoll_wait(*prompt_epoll_, space.data(), kEventsPerTurn, 0), 0));
  for (epoll_event& event : more) {
    const auto same = [&](const epoll_event& other) { return other.data.ptr == event.data.ptr; };
    if (std::ranges::any_of(found, same)) event.data.ptr = nullptr;
  }
  return static_cast<int>(found.size() + more.size());
}

void EventLoop::turn() {
  const int count = look_for_events();
  if (count < 0) return;  // interrupted, as after a pause, and then the sockets must be seen before the timers

  if (crowd_of_senders_.empty()) gathering_until_ = is_short_of_cores(weighed_at_) ? now() + kGatheringMax : Instant();
  schedule_.begin_turn();
  for (events_ = std::span(event_space_).first(count); !events_.empty();) {
    const epoll_event event = events_.front();
    events_ = events_.subspan(1);
    if (event.data.ptr != nullptr) static_cast<Watch*>(event.data.ptr)->ready_(event.events);
  }
  deliver_input();
  run_posted();
  schedule_.run_timers();
  schedule_.run_deferred();
  send(senders_, SIZE_MAX);
  if (count > 0 && gathering_until_ != Instant() && now() < gathering_until_) return;
  gathering_until_ = {};
  send_in_batch();
  send(crowd_of_senders_, kCrowdSendsPerTurn);
}

void EventLoop::deliver_input() {
  while (!receivers_.empty()) {
    Receiver& receiver = receivers_.front();
    receivers_.pop_front();
    receiver.deliver_kept();
  }
}

// Waking a client on this machine costs as much as the rest of a send. So the replies for one core leave in a row, and
// only the first finds its thread asleep.
void EventLoop::send_in_batch() {
  for (size_t count = 0; Sender & sender : crowd_of_senders_) {
    if (++count > kCrowdSendsPerTurn) break;
    if (const std::optional<Send> due = sender.due_send()) sends_.emplace_back(*due).owner = &sender;
  }
  std::ranges::sort(sends_, {}, [](const Send& send) { return static_cast<Sender*>(send.owner)->peer_core_; });
  // A thread that helps may lose its core in the middle of a send, so it takes a spare core to be worth that.
  is_short_of_cores(weighed_at_) ? send_ring_.make_all(sends_) : group_->sends.make_all(sends_, send_ring_);
  for (const Send& send : sends_) static_cast<Sender*>(send.owner)->on_sent(send);
  sends_.clear();
}

// This counts as idle time, since the thread could take on more work of its own.
void EventLoop::help_with_sends() {
  if (!group_->sends.wants_help()) return;
  const Instant began = now();
  group_->sends.help();
  const std::lock_guard lock(mutex_);
  idle_ += now() - began;
}

// Those that join meanwhile are for the next turn.
void EventLoop::send(Chain<Sender>& senders, size_t count_max) {
  Chain<Sender> due;
  due.swap(senders);
  for (size_t count = 0; count < count_max && !due.empty(); ++count) {
    Sender& sender = due.front();
    due.pop_front();
    sender.send_gathered();
  }
  senders.splice(senders.begin(), due);
}

}  // namespace lockstep::io
