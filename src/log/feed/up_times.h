// The time in an `Up` travels as extra `Vitals`, which 0.2.0 relays and then ignores. It cannot read a longer message.
#pragma once

#include "log/feed/protocol.h"

namespace lockstep::feed {

Up with_times_packed(Up up);
void unpack_times(Up& up);

}  // namespace lockstep::feed
