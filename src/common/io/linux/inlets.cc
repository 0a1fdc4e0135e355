#include "common/io/linux/inlets.h"

#include <absl/container/inlined_vector.h>
#include <sys/eventfd.h>

#include "common/base/check.h"
#include "common/io/linux/call_queue.h"

namespace lockstep::io {
namespace {

constexpr size_t kDeliveriesPerTurn = 64;
constexpr size_t kAnswerBytesMax = 32 * kKiB;  // then the loop takes over, which counts what a connection holds
constexpr size_t kRepliesBytesKept = 16 * kKiB;

}  // namespace

Inlets::Inlets(EventLoop& loop)
    : loop_(loop),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      doorbell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      deliver_(loop.alarm([this] { deliver(); })) {
  epoll_event event{.events = EPOLLIN | EPOLLET};
  CHECK(epoll_ctl(*epoll_, EPOLL_CTL_ADD, *doorbell_, &event) == 0);
}

Inlet& Inlets::open(Inlet::Owner& owner, std::shared_ptr<Descriptor> descriptor) {
  if (free_.empty()) free_.push_back(&all_.emplace_back());
  Inlet& inlet = *free_.back();
  free_.pop_back();
  inlet.owner = &owner;
  inlet.descriptor = std::move(descriptor);
  inlet.ending = false;
  give_back(inlet);
  // Edge-triggered, so that each event goes to one thread.
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET, .data = {.ptr = &inlet}};
  CHECK(epoll_ctl(*epoll_, EPOLL_CTL_ADD, **inlet.descriptor, &event) == 0);
  return inlet;
}

void Inlets::give_back(Inlet& inlet) {
  while (!release(inlet)) continue;
}

void Inlets::close(Inlet& inlet, bool taken) {
  CHECK(epoll_ctl(*epoll_, EPOLL_CTL_DEL, **inlet.descriptor, nullptr) == 0);
  inlet.owner = nullptr;
  if (taken || inlet.take_or_call()) recycle(inlet);
}

void Inlets::recycle(Inlet& inlet) {
  if (!inlet.unsent.append(inlet.last_words).empty()) send_some(**inlet.descriptor, inlet.unsent);
  for (Bytes* bytes : {&inlet.input, &inlet.unsent, &inlet.last_words}) Bytes().swap(*bytes);
  inlet.descriptor.reset();
  inlet.answer_bytes = 0;
  inlet.error = 0;
  inlet.more = false;
  free_.push_back(&inlet);
}

void Inlets::wake_one() const { eventfd_write(*doorbell_, 1); }

void Inlets::stop_sleeping() const {
  epoll_event level_triggered{.events = EPOLLIN};
  CHECK(epoll_ctl(*epoll_, EPOLL_CTL_MOD, *doorbell_, &level_triggered) == 0);
  wake_one();
}

size_t Inlets::serve(Lane& lane, bool may_sleep, Visitor<void(size_t ready)> woken) {
  std::array<epoll_event, kBatch> events;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  size_t count = take_unfinished(lane);
  const int found =
      epoll_wait(*epoll_, events.data(), static_cast<int>(kBatch - count), may_sleep && count == 0 ? -1 : 0);
  const size_t ready = count + std::max(found, 0);
  woken(ready);
  for (const epoll_event& event : std::span(events).first(ready - count)) {
    auto* inlet = static_cast<Inlet*>(event.data.ptr);
    if (inlet == nullptr) continue;
    if ((event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) inlet->ending = true;
    if (inlet->take_for_input()) lane.visits[count++].inlet = inlet;
  }
  if (count == 0) return ready;
  const std::span visits = std::span(lane.visits).first(count);
  std::ranges::for_each(visits, receive);
  answer(visits, lane);

  // What has no replies to send goes first, since a write or a cold read has the longer way.
  for (const bool answered : {false, true}) {
    absl::InlinedVector<Inlet*, kBatch> left;
    for (Lane::Visit& visit : visits) {
      if ((visit.answered_bytes > 0) == answered && !finish(visit)) left.push_back(visit.inlet);
    }
    if (!left.empty()) pass_to_loop(left);
  }
  return ready;
}

void Inlets::receive(Lane::Visit& visit) {
  Inlet& inlet = *visit.inlet;
  const size_t kept = inlet.input.copy(visit.buffer.data(), visit.buffer.size());
  const ssize_t result = receive_some(**inlet.descriptor, std::span(visit.buffer).subspan(kept));
  if (result < 0 && result != -EAGAIN) inlet.error = static_cast<int>(-result);
  visit.input = {visit.buffer.data(), kept + std::max<ssize_t>(result, 0)};
  visit.answered_bytes = 0;
  inlet.more = visit.input.size() == visit.buffer.size() || (result != -EAGAIN && (result <= 0 || inlet.ending));
}

void Inlets::answer(std::span<Lane::Visit> visits, const Lane& lane) {
  PhaseLock& lock = loop_.lock();
  if (!lock.try_lock_shared(lane.patient)) return;
  for (Lane::Visit& visit : visits) {
    Inlet& inlet = *visit.inlet;
    while (inlet.owner != nullptr && !visit.input.empty() && visit.replies.size() < kAnswerBytesMax) {
      const size_t taken = inlet.owner->offer(visit.input, visit.replies, lane.thread);
      if (taken == 0) break;
      visit.input.remove_prefix(taken);
      visit.answered_bytes += taken;
      inlet.answer_bytes.store(visit.replies.size(), std::memory_order_relaxed);
      if ((lane.patient && visit.input.empty()) || !lock.writer_waits()) continue;
      lock.unlock_shared();
      if (!lock.try_lock_shared(lane.patient)) return;
    }
  }
  lock.unlock_shared();
}

// Returns false if the inlet has to go to the loop.
bool Inlets::finish(Lane::Visit& visit) {
  Inlet& inlet = *visit.inlet;
  if (!visit.replies.empty()) {
    const ssize_t result = send_some(**inlet.descriptor, visit.replies);
    if (result < 0) inlet.error = static_cast<int>(-result);
    if (result >= 0) inlet.unsent.assign(visit.replies, result);
    inlet.answer_bytes.store(inlet.unsent.size(), std::memory_order_release);
    visit.replies.clear();
    if (visit.replies.capacity() > kRepliesBytesKept) visit.replies.shrink_to_fit();
  }
  inlet.input = visit.input;
  const bool goes_on = inlet.more && visit.answered_bytes > 0;
  if (inlet.error != 0 || !inlet.unsent.empty() || (!goes_on && (inlet.more || !inlet.input.empty()))) return false;
  return release(inlet);
}

// Returns false if the loop has called for it.
bool Inlets::release(Inlet& inlet) {
  const Inlet::Release next = std::exchange(inlet.more, false) ? Inlet::Release::kMoreInput : inlet.release();
  if (next != Inlet::Release::kMoreInput) return next == Inlet::Release::kDone;
  const std::lock_guard lock(mutex_);
  unfinished_.push_back(&inlet);
  unfinished_count_ = unfinished_.size();
  return true;
}

size_t Inlets::take_unfinished(Lane& lane) {
  if (unfinished() == 0) return 0;
  const std::lock_guard lock(mutex_);
  const size_t count = std::min(unfinished_.size(), kBatch / 2);
  for (size_t index = 0; index < count; ++index, unfinished_.pop_front())
    lane.visits[index].inlet = unfinished_.front();
  unfinished_count_ = unfinished_.size();
  return count;
}

void Inlets::pass_to_loop(std::span<Inlet* const> inlets) {
  {
    const std::lock_guard lock(mutex_);
    for_loop_.insert(for_loop_.end(), inlets.begin(), inlets.end());
    if (std::exchange(delivery_due_, true)) return;
  }
  loop_.post([this] { deliver(); });
}

void Inlets::deliver() {
  absl::InlinedVector<Inlet*, kDeliveriesPerTurn> due;
  {
    const std::lock_guard lock(mutex_);
    for (; !for_loop_.empty() && due.size() < kDeliveriesPerTurn; for_loop_.pop_front())
      due.push_back(for_loop_.front());
    delivery_due_ = !for_loop_.empty();
    if (delivery_due_) deliver_->next_turn();
  }
  for (Inlet* inlet : due) {
    inlet->owner != nullptr ? inlet->owner->on_inlet() : recycle(*inlet);
    loop_.let_threads_read();
  }
}

}  // namespace lockstep::io
