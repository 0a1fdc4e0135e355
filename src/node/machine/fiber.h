// Runs a function on a stack of its own, so that it can stop half way and go on later.
#pragma once

#include <boost/context/fiber.hpp>

#include "common/base/bytes.h"

namespace lockstep::machine {

// The function must have returned before the fiber is destroyed.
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

  Task body_;
  boost::context::fiber inside_;
  boost::context::fiber outside_;
  Stack inside_stack_;
  Stack outside_stack_;
};

}  // namespace lockstep::machine
