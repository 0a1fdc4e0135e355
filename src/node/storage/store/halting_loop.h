// A loop whose owner can close a store that cannot write, and so is told of the cause instead of being stopped.
#pragma once

#include "common/io/env.h"

namespace lockstep::store {

class HaltingLoop : public io::Loop {
 public:
  virtual void halt(const Status& cause) = 0;
};

}  // namespace lockstep::store
