#include "log/feed/up_times.h"

#include <algorithm>

namespace lockstep::feed {
namespace {

// Added to the incarnation whose reckoning it is. Alone, it marks when the proposals were sent.
constexpr Incarnation kTimeOnly = Incarnation{1} << 62;

Vitals packed(Incarnation incarnation, UnixMs time) {
  return {.incarnation = kTimeOnly + incarnation, .report = {.applied = static_cast<Position>(time)}};
}

}  // namespace

Up with_times_packed(Up up) {
  for (size_t index = 0, count = up.vitals.size(); index < count; ++index) {
    const Vitals& vitals = up.vitals[index];
    if (vitals.reckoned != 0) up.vitals.push_back(packed(vitals.incarnation, vitals.reckoned));
  }
  if (up.sent != 0) up.vitals.push_back(packed(0, up.sent));
  return up;
}

// Senders list their vitals in the order of their incarnations.
void unpack_times(Up& up) {
  const auto times = std::ranges::find_if(up.vitals, [](const Vitals& one) { return one.incarnation >= kTimeOnly; });
  auto owner = up.vitals.begin();
  for (auto next = times; next != up.vitals.end(); ++next) {
    const Incarnation incarnation = next->incarnation - kTimeOnly;
    const auto time = static_cast<UnixMs>(next->report.applied % kTimeOnly);
    if (incarnation == 0) up.sent = time;
    while (owner != times && owner->incarnation < incarnation) ++owner;
    if (owner != times && owner->incarnation == incarnation) owner->reckoned = time;
  }
  up.vitals.erase(times, up.vitals.end());
}

}  // namespace lockstep::feed
