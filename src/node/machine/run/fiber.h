// Runs a function on a stack of its own, so that it can stop half way and go on later.
#pragma once

#include <boost/context/fiber.hpp>

#include "common/base/bytes.h"

namespace lockstep::script {
class Meter;
}

namespace lockstep::machine {

// It may yield anywhere, even inside a `catch`: what the thread keeps for the running code goes with it. The function
// must have returned before the fiber is destroyed.
class Fiber {
 public:
  explicit Fiber(Task body);

  bool resume();  // from outside; returns whether the function has returned
  void yield();   // from inside

 private:
  // Sanitizers have to be told of each change of stack.
  struct Stack {
    const void* bottom = nullptr;
    size_t bytes = 0;
    std::shared_ptr<void> tsan_fiber;
  };

  // Everything in thread-local storage that belongs to a call stack and not to the thread.
  struct Locals {
    // The C++ runtime's `__cxa_eh_globals`, as the Itanium ABI lays it out (2.2.2).
    struct Exceptions {
      void* caught = nullptr;
      unsigned uncaught = 0;
    } exceptions;
    script::Meter* meter = nullptr;

    void swap_with_thread();
  };

  Task body_;
  Locals locals_;  // of the side that is not running
  boost::context::fiber inside_;
  boost::context::fiber outside_;
  Stack inside_stack_;
  Stack outside_stack_;
};

}  // namespace lockstep::machine
