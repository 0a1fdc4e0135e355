// The receiving side of a client's connection, which client threads and the loop take in turns.
//
// Whoever has taken it owns its plain fields. Inlets are reused and never freed, because a thread may still hold an
// event for one whose socket has gone; such an event costs at most a receive that finds nothing.
#pragma once

#include <atomic>
#include <memory>

#include "common/io/linux/descriptor.h"

namespace lockstep::io {

class alignas(64) Inlet {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // On a client thread, in a readers' phase: see Socket::Handler::on_data_aside.
    virtual size_t offer(View bytes, Bytes& replies, size_t thread) = 0;
    // On the loop, which now has the inlet and must give it back.
    virtual void on_inlet() = 0;
  };

  // For an event. If someone else has it, they will look again.
  bool take_for_input() {
    uint32_t state = state_.load(std::memory_order_relaxed);
    while (!state_.compare_exchange_weak(state, state | (state == 0 ? kTaken : kMoreInput))) continue;
    return state == 0;
  }
  // For the loop. If a thread has it, it will bring it.
  bool take_or_call() {
    uint32_t state = state_.load(std::memory_order_relaxed);
    while (!state_.compare_exchange_weak(state, state | (state == 0 ? kTaken : kCalled))) continue;
    return state == 0;
  }

  // Unless this says kDone it is still taken, and what was asked for meanwhile has to be seen to.
  enum class Release : uint8_t { kDone, kMoreInput, kCalled };
  Release release() {
    uint32_t state = kTaken;
    if (state_.compare_exchange_strong(state, 0)) return Release::kDone;
    state_.fetch_and((state & kCalled) != 0 ? ~kCalled : ~kMoreInput);
    return (state & kCalled) != 0 ? Release::kCalled : Release::kMoreInput;
  }

  Owner* owner = nullptr;  // changes only in the loop's phase; null once the socket has gone
  Bytes last_words;        // the loop's: what its socket wrote behind an answer that was under way, before it went
  std::atomic<uint32_t> answer_bytes = 0;  // that a thread has made and not sent; no other output may pass them
  std::atomic<bool> ending = false;        // an end of file or an error follows the input

  std::shared_ptr<Descriptor> descriptor;
  Bytes input;        // received and not answered
  Bytes unsent;       // of the answer
  int error = 0;      // of a receive or send
  bool more = false;  // the kernel may have more to tell

 private:
  static constexpr uint32_t kTaken = 1;
  static constexpr uint32_t kMoreInput = 2;
  static constexpr uint32_t kCalled = 4;

  std::atomic<uint32_t> state_ = kTaken;
};

}  // namespace lockstep::io
