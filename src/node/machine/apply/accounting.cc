#include "node/machine/apply/accounting.h"

#include "node/machine/admission/backdating.h"

namespace lockstep::machine {

Runner::Run settings_for(const QueuedOperation& queued, const Request& request, const Checkpoint& state,
                         const Rerun* rerun) {
  const std::optional<Terms>& terms = request.terms;
  const UnixMs now = time_after_told(queued.time, state.catalog);
  Runner::Run how{.now = now,
                  .clock = now,
                  .version = queued.version,
                  .seed = terms && terms->plan ? terms->plan->seed : queued.seed,
                  .rerun = rerun,
                  .hold = queued.hold.get()};
  // A dry run is held to the allowance too, or apply would wait for reads of which the operation can use none.
  if (terms && rerun == nullptr) {
    how.allowance = state.allowances.grant(request, queued.bytes.size(), state.catalog.behaviour);
    how.reply_room = terms->reply_room;
    how.allows_links = state.links.allow(*terms);
  }
  return how;
}

Charge charge(const QueuedOperation& queued, const Request& request, const cache::Txn& txn, const Outcome& outcome,
              bool was_denied, Checkpoint& state) {
  Charge cost{.units = txn.units(), .disk_units = state.catalog.has(Feature::kDiskUnits) ? txn.disk_units() : 0};
  if (!request.terms) return cost;
  const Terms& terms = *request.terms;
  const uint64_t granted = was_denied ? 0 : state.allowances.grant(terms, queued.bytes.size());
  const bool ran_out = outcome.bounced && !outcome.strayed && !outcome.outgrew_room && !outcome.awaits_time &&
                       outcome.contested_by.empty();
  cost.units = ran_out ? granted : std::min(cost.units, granted);
  cost.disk_units = std::min(cost.disk_units, granted);
  state.allowances.spend(terms, queued.bytes.size(), cost.units + cost.disk_units);
  if (state.catalog.has(Feature::kFootprintLimits)) cost.links = state.links.add(terms, outcome.unnamed);
  if (outcome.bounced) state.allowances.bounce(queued.origin, terms.connection, queued.version);
  return cost;
}

}  // namespace lockstep::machine
