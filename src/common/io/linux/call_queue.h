// System calls, queued by a loop and made by whichever thread gets to them first.
#pragma once

#include <atomic>

#include "common/io/linux/event_loop.h"

namespace lockstep::io {

// None blocks. Each returns the length, or an error number negated; a send that finds no room returns 0.
ssize_t send_some(int descriptor, View bytes);
ssize_t receive_some(int descriptor, std::span<char> into);
ssize_t submit_all(int ring);  // hands the kernel what was put on an io_uring

// Only `waiting` and `make_one` are for other threads than the loop's.
class CallQueue {
 public:
  enum class Kind : uint8_t { kSend, kSubmit };

  class Caller {
   public:
    virtual ~Caller() = default;
    virtual void on_returned(Bytes& bytes, ssize_t result) = 0;
  };

  class alignas(64) Call {
   public:
    bool done() const { return state_.load(std::memory_order_acquire) == State::kDone; }
    size_t unsent() const { return bytes.size() - (done() ? std::max<ssize_t>(result_, 0) : 0); }

    Bytes bytes;  // to send

   private:
    friend CallQueue;
    enum class State : uint8_t { kUnderWay, kAwaited, kDone };

    std::atomic<State> state_ = State::kDone;
    int descriptor_ = -1;
    ssize_t result_ = 0;
    Instant queued_;
    Caller* caller_ = nullptr;  // until it has been handed back
    std::unique_ptr<Caller> heir_;
  };

  CallQueue(EventLoop& loop, Kind kind) : loop_(loop), kind_(kind) {}
  ~CallQueue();  // once no other thread uses it

  Call* vacancy();  // null when the queue is full, and the caller must make its call itself
  void push(Caller& caller, int descriptor, Instant now);  // the vacancy, with its bytes set

  size_t waiting() const;
  bool make_one();
  Instant waiting_since() const;  // the end of time, if none is

  // A call goes back to its caller through one of these, or by itself if it failed to send or submit everything.
  void collect();                                           // those that are done, in order
  void recall(Call& call);                                  // now if it is done, or else as soon as it is
  void bequeath(Call& call, std::unique_ptr<Caller> heir);  // as `recall`, for a caller that is going away
  void discard_all();                                       // waits for them

 private:
  static constexpr size_t kCalls = 512;
  using Calls = std::array<Call, kCalls>;

  Call& at(uint64_t number) const { return (*calls_)[number % kCalls]; }
  bool make(Call& call) const;  // false if its caller must hear of it
  void hand_back(Call& call);

  EventLoop& loop_;
  const Kind kind_;
  const std::shared_ptr<Calls> calls_ = std::make_shared<Calls>();
  // Counts of calls ever.
  alignas(64) std::atomic<uint64_t> claimed_ = 0;
  alignas(64) std::atomic<uint64_t> pushed_ = 0;
  alignas(64) uint64_t collected_ = 0;
};

}  // namespace lockstep::io
