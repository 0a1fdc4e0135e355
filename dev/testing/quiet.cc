#include "testing/quiet.h"

#include "common/base/logging.h"

namespace lockstep::testing {

void quiet_logs() { set_least_severity(Severity::kError); }

}  // namespace lockstep::testing
