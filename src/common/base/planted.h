// Bugs are planted to show that the simulator can find them. The program that ships is compiled without them.
#pragma once

namespace lockstep {

// Guards every line that a planted bug changes.
constexpr bool strikes([[maybe_unused]] bool planted) {
#ifdef LOCKSTEP_SHIPPED
  return false;
#else
  return planted;
#endif
}

}  // namespace lockstep
