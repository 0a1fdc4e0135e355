#include "common/io/linux/call_queue.h"

#include <liburing.h>
#include <sys/socket.h>

#include <thread>

namespace lockstep::io {

ssize_t send_some(int descriptor, View bytes) {
  const ssize_t length = send(descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (length >= 0) return length;
  return errno == EAGAIN ? 0 : -errno;
}

ssize_t receive_some(int descriptor, std::span<char> into) {
  if (descriptor < 0) return -EBADF;
  const ssize_t length = recv(descriptor, into.data(), into.size(), 0);
  return length >= 0 ? length : -errno;
}

ssize_t submit_all(int ring) { return io_uring_enter(ring, INT_MAX, 0, 0, nullptr); }

CallQueue::~CallQueue() {
  while (make_one()) continue;
  collect();
}

CallQueue::Call* CallQueue::vacancy() {
  const uint64_t number = pushed_.load(std::memory_order_relaxed);
  return number - collected_ < kCalls ? &at(number) : nullptr;
}

void CallQueue::push(Caller& caller, int descriptor, Instant now) {
  const uint64_t number = pushed_.load(std::memory_order_relaxed);
  Call& call = at(number);
  call.state_.store(Call::State::kUnderWay, std::memory_order_relaxed);
  call.descriptor_ = descriptor;
  call.queued_ = now;
  call.caller_ = &caller;
  pushed_.store(number + 1, std::memory_order_release);
}

size_t CallQueue::waiting() const {
  const uint64_t claimed = claimed_.load();  // first, or it could overtake the other
  return pushed_.load() - claimed;
}

Instant CallQueue::waiting_since() const {
  const uint64_t first = claimed_.load();
  return first < pushed_.load(std::memory_order_relaxed) ? at(first).queued_ : Instant::max();
}

bool CallQueue::make(Call& call) const {
  call.result_ = kind_ == Kind::kSend ? send_some(call.descriptor_, call.bytes) : submit_all(call.descriptor_);
  return call.result_ >= std::ssize(call.bytes);
}

bool CallQueue::make_one() {
  uint64_t number = claimed_.load();
  do {
    if (number >= pushed_.load(std::memory_order_acquire)) return false;
  } while (!claimed_.compare_exchange_weak(number, number + 1));

  Call& call = at(number);
  const bool fell_short = !make(call);
  if (call.state_.exchange(Call::State::kDone) == Call::State::kAwaited || fell_short) {
    loop_.post([this, alive = std::weak_ptr(calls_), &call] {
      if (!alive.expired()) hand_back(call);
    });
  }
  return true;
}

void CallQueue::collect() {
  for (; collected_ < pushed_.load(std::memory_order_relaxed); ++collected_) {
    Call& call = at(collected_);
    if (!call.done()) return;
    hand_back(call);
  }
}

void CallQueue::recall(Call& call) {
  auto state = Call::State::kUnderWay;
  call.state_.compare_exchange_strong(state, Call::State::kAwaited);
  if (state == Call::State::kDone) hand_back(call);
}

void CallQueue::bequeath(Call& call, std::unique_ptr<Caller> heir) {
  call.caller_ = heir.get();
  call.heir_ = std::move(heir);
  recall(call);
}

void CallQueue::discard_all() {
  for (Call& call : *calls_) {
    call.caller_ = nullptr;
    while (!call.done()) {
      if (!make_one()) std::this_thread::yield();
    }
  }
}

void CallQueue::hand_back(Call& call) {
  if (call.caller_ == nullptr || !call.done()) return;
  const std::unique_ptr<Caller> heir = std::move(call.heir_);
  std::exchange(call.caller_, nullptr)->on_returned(call.bytes, call.result_);
}

}  // namespace lockstep::io
