#include "log/feed/up_times.h"

#include <algorithm>

namespace lockstep::feed {
namespace {

// Marks when the proposals were sent. 0.3.0 adds a node's incarnation to it for that node's clock, which has no say.
constexpr Incarnation kTimeOnly = Incarnation{1} << 62;

}  // namespace

Up with_times_packed(Up up) {
  if (up.sent != 0)
    up.vitals.push_back({.incarnation = kTimeOnly, .report = {.applied = static_cast<Position>(up.sent)}});
  return up;
}

void unpack_times(Up& up) {
  const auto times = std::ranges::find_if(up.vitals, [](const Vitals& one) { return one.incarnation >= kTimeOnly; });
  if (const auto sent = std::ranges::find(times, up.vitals.end(), kTimeOnly, &Vitals::incarnation);
      sent != up.vitals.end())
    up.sent = static_cast<UnixMs>(sent->report.applied % kTimeOnly);
  up.vitals.erase(times, up.vitals.end());
}

}  // namespace lockstep::feed
