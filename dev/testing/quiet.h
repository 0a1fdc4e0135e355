#pragma once

namespace lockstep::testing {

// Keeps routine lines out of a test's output.
void quiet_logs();

}  // namespace lockstep::testing
