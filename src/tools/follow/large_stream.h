// Compares a stream in pieces. It looks at what a digest has: entries, the last id, groups and pending entries.
#pragma once

#include "tools/follow/examination.h"

namespace lockstep::follow {

Verdict compare_large_stream(const Sides& sides, View key, View record);

}  // namespace lockstep::follow
