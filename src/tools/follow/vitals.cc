#include "tools/follow/vitals.h"

#include <ranges>

#include "common/base/numbers.h"
#include "tools/transfer/client.h"

namespace lockstep::follow {

using transfer::info_field;
using transfer::number_in;

Vitals Vitals::in(View info) {
  constexpr View kPrefix = "cmdstat_";
  const View run_id = info_field(info, "run_id");
  Vitals vitals{
      .evicted_keys = parse_integer(info_field(info, "evicted_keys")).value_or(0),
      .run = run_id.empty() ? 0 : hash64(run_id),
      .may_evict = info_field(info, "maxmemory") != "0" && info_field(info, "maxmemory_policy") != "noeviction",
      .sets = number_in(info_field(info, "cmdstat_set"), "calls")};
  for (const auto part : info | std::views::split('\n')) {
    const View line(part.begin(), part.end());
    if (!line.starts_with(kPrefix)) continue;
    const View name = line.substr(0, line.find(':')).substr(kPrefix.size());
    const commands::Command* command = commands::find_command(name);
    if (command == nullptr) vitals.unknown_calls.emplace_back(name, number_in(line, "calls"));
    if (!is_counted(command)) continue;
    vitals.writes += number_in(line, "calls");
    vitals.failed_writes += number_in(line, "failed_calls");
  }
  return vitals;
}

bool Vitals::is_counted(const commands::Command* command) {
  constexpr auto kOthers = std::to_array<View>({"eval", "fcall", "script", "publish", "spublish"});
  return command != nullptr && command->has(commands::kWrite) &&
         std::ranges::none_of(kOthers, [&](View start) { return command->name.starts_with(start); });
}

void OtherWriters::note(const OtherWriters& reading) {
  if (run == 0 || reading.run != run || reading.writes < writes) {
    sign = std::max(sign, Sign::kUnwatched);
  } else if (reading.writes > writes) {
    sign = Sign::kSeen;
  }
  run = reading.run;
  writes = reading.writes;
}

bool Vitals::counts_anew_since(const Vitals& earlier) const {
  return earlier.run != 0 && (run != earlier.run || sets < earlier.sets);
}

bool Vitals::has_evicted_since(const Vitals& earlier) const {
  return earlier.is_known() && evicted_keys > 0 && (evicted_keys != earlier.evicted_keys || counts_anew_since(earlier));
}

Failures Vitals::failures_since(const Vitals& earlier) const {
  // The transaction in doubt and the one that settled it. After a reset, the latter alone can restore a low count.
  constexpr int64_t kSetsSinceMin = 2;
  if (earlier.run == 0 || run != earlier.run || earlier.sets == 0 || sets < earlier.sets + kSetsSinceMin)
    return Failures::kAtLimits;
  return failed_writes == earlier.failed_writes ? Failures::kNone : Failures::kAny;
}

}  // namespace lockstep::follow
