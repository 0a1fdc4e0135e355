// Notices that writes miss neighbouring pages one after another, as those do that work off a queue. It steers only what
// is read ahead, never an outcome.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace lockstep::cache {

class Streaks {
 public:
  struct Streak {
    uint32_t misses = 0;
    bool forward = true;
  };

  // A miss of that page would carry the streak on.
  void expect(uint64_t page, Streak streak) {
    Guess& guess = guesses_[page % kGuesses];
    if (guess.page != page || guess.streak.misses <= streak.misses) guess = {page, streak};
  }
  Streak leading_to(uint64_t page) const {
    const Guess& guess = guesses_[page % kGuesses];
    return guess.page == page ? guess.streak : Streak();
  }

 private:
  static constexpr size_t kGuesses = 509;
  struct Guess {
    uint64_t page = 0;
    Streak streak;
  };
  std::array<Guess, kGuesses> guesses_;
};

}  // namespace lockstep::cache
