// The points at which the simulator may switch threads. They cost nothing in the program that ships.
#pragma once

#include "common/base/bytes.h"

namespace lockstep::io {

// Runs simulated threads one at a time, each on a stack of its own.
class Interleaver {
 public:
  virtual ~Interleaver() = default;
  virtual void interleave() = 0;       // may let the others run for a while
  virtual void wait_for_others() = 0;  // does let them run

  static inline thread_local Interleaver* current = nullptr;  // null in a real process
};

// Call this between two steps whose order matters to another thread, and never with a mutex locked.
inline void interleave() {
#ifndef LOCKSTEP_SHIPPED
  if (Interleaver::current != nullptr) Interleaver::current->interleave();
#endif
}

// Call this in each round of a loop that only another thread can end.
void wait_for_others();

// For what another thread will do within microseconds, unless it has lost its core. Returns false if it has not by
// then.
bool spin_until(Visitor<bool()> has_happened);

}  // namespace lockstep::io
