// Bugs are planted to show that the simulator can find them. The program that ships is compiled without them.
// They gain proof that its checks work, and `Chaos::sometimes` gains runs of rare paths, by an amount not measured.
// Both are off, as they break or slow the system on purpose. Only tests turn them on (journal/simulation.md).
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
