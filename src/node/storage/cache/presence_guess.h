// Whether to ask the store's filters about a missed record before reading it.
//
// Asking about one key waits for memory several times, while the store's reads look up theirs together. So nobody asks
// while nearly all are found. A wrong guess costs no disk read, only a second run of the transaction.
#pragma once

#include <algorithm>

namespace lockstep::cache {

class PresenceGuess {
 public:
  bool may_be_stored(auto ask_filters) {
    if (lately_found_ >= kFoundToGuess || ask_filters()) return true;
    note(false);
    return false;
  }
  void note(bool found) {  // what a read of the store gave
    lately_found_ = std::clamp(lately_found_ + (found ? 1 : -kFoundPerAbsent), 0, 2 * kFoundToGuess);
  }

 private:
  static constexpr int kFoundPerAbsent = 16;
  static constexpr int kFoundToGuess = 64;

  int lately_found_ = 0;
};

}  // namespace lockstep::cache
