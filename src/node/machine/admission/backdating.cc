#include "node/machine/admission/backdating.h"

namespace lockstep::machine {
namespace {

constexpr UnixMs kPreflightAgeMsMax = 1000;
// What log time leaves of the 250 ms by which a key may be early. Only over a million scripts a second get that far.
constexpr UnixMs kLeadMsMax = 50;

}  // namespace

UnixMs time_after_told(UnixMs log_time, const keyspace::Catalog& catalog) {
  if (!catalog.has(Feature::kTimeFollowsTold)) return log_time;
  return std::clamp((catalog.since3.told_time.microseconds + 1) / 1000, log_time, log_time + kLeadMsMax);
}

// A TIME that is further ahead came from an earlier behaviour or log, and might be waited for without end.
bool has_outrun_log_time(const keyspace::Context& context) {
  const keyspace::ToldTime& told = context.catalog.since3.told_time;
  return context.catalog.has(Feature::kTimeFollowsTold) && told.version == context.version &&
         told.microseconds == (context.now + 1) * 1000;
}

void keep_time_of_preflight(const Terms& terms, keyspace::Context& context) {
  if (!context.catalog.has(Feature::kToldTimeOfPreflight) || context.catalog.has(Feature::kBackdating) || !terms.plan ||
      context.now - terms.plan->time > kPreflightAgeMsMax)
    return;
  context.preflighted_at = terms.plan->time;
  keyspace::ToldTime& told = context.catalog.since3.told_time;
  keyspace::assign(context.txn, told, {context.version, std::max(terms.plan->time * 1000, told.microseconds + 1)});
}

void bar_earlier_times(keyspace::Context& context) {
  keyspace::ToldTime& told = context.catalog.since3.told_time;
  const int64_t last_barred = context.now * 1000 - 1;
  if (told.microseconds < last_barred) keyspace::assign(context.txn, told.microseconds, last_barred);
}

std::optional<UnixMs> backdate_of(const Request* request, UnixMs now, const keyspace::Catalog& catalog) {
  if (request == nullptr || !request->terms || !request->terms->plan || !catalog.has(Feature::kBackdating))
    return std::nullopt;
  const UnixMs time = request->terms->plan->time;
  const bool is_barred = (catalog.since3.told_time.microseconds + 1) / 1000 > time;
  if (is_barred || time >= now || now - time > kPreflightAgeMsMax) return std::nullopt;
  return time;
}

}  // namespace lockstep::machine
