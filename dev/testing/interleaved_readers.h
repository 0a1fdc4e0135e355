// Runs readers on fibers beside a writer, which is the test itself, and switches at random at each io::interleave().
#pragma once

#include <deque>

#include "common/base/random.h"
#include "common/io/interleave.h"
#include "node/machine/run/fiber.h"

namespace lockstep::testing {

class InterleavedReaders final : private io::Interleaver {
 public:
  // Each reader calls `read` with its number, from 1, again and again.
  InterleavedReaders(uint64_t seed, size_t count, Callback<void(size_t)> read)
      : rng_(seed), read_(std::move(read)), outer_(std::exchange(current, static_cast<Interleaver*>(this))) {
    for (size_t number = 1; number <= count; ++number) {
      readers_.emplace_back([this, number] {
        for (; !ending_; running_->fiber.yield()) read_(number);
      });
    }
  }
  ~InterleavedReaders() override {
    ending_ = true;
    current = outer_;
    for (Reader& reader : readers_) {
      for (running_ = &reader; !reader.fiber.resume();) {
      }
    }
  }

 private:
  struct Reader {
    explicit Reader(Task body) : fiber(std::move(body)) {}

    machine::Fiber fiber;
    uint64_t parked_until = 0;
  };

  // Even choices would hardly ever stop a reader for as long as a spill takes.
  void interleave() override {
    if (running_ == nullptr) return run_readers(false);
    if (rng_.chance(0.01)) running_->parked_until = steps_ + rng_.below(2000);
    if (running_->parked_until > steps_ || rng_.chance(0.3)) running_->fiber.yield();
  }
  void wait_for_others() override { run_readers(true); }
  void run_readers(bool all) {
    ++steps_;
    for (Reader& reader : readers_) {
      if (all || (reader.parked_until <= steps_ && rng_.chance(0.5))) (running_ = &reader)->fiber.resume();
    }
    running_ = nullptr;
  }

  Rng rng_;
  Callback<void(size_t)> read_;
  Interleaver* outer_;
  std::deque<Reader> readers_;
  Reader* running_ = nullptr;
  uint64_t steps_ = 0;
  bool ending_ = false;
};

}  // namespace lockstep::testing
