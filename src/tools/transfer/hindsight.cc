#include "tools/transfer/hindsight.h"

#include "common/base/logging.h"

namespace lockstep::transfer {

Hindsight::Hindsight(Errand& errand, const Archive& archive, const std::set<machine::OperationId>& skipped)
    : skipped_(skipped), first_skipped_(*skipped.begin()) {
  machine::Checkpoint state = archive.snapshot();
  std::set<machine::OperationId> unseen = skipped;
  machine::Operation operation;
  try {
    archive.replay([&](const feed::Entry& entry) {
      machine::each_operation(entry, state.roster,
                              [&](machine::OperationId operation_id, feed::Incarnation origin, View bytes) {
                                unseen.erase(operation_id);
                                if (operation_id < first_skipped_ || !operation.decode(bytes)) return;
                                if (const auto fence = machine::fence_in(operation))
                                  fenced_.insert({fence->bounced, origin, fence->connection});
                              });
      errand.progress([&] { return "reading the log: at " + format_time(entry.time); });
      return true;
    });
  } catch (const Failed& failed) {
    // Damage is told by the replay, which may be meant to stop before it.
    if (absl::IsCancelled(failed.cause) || !unseen.empty()) throw;
  }
  if (unseen.empty()) return;
  fail("there is no operation {}.{} to skip in the backup, which has the log after the first of {}",
       unseen.begin()->position, unseen.begin()->index, archive.describe());
}

// A client hears of a bounced request only after its fence. So one that has no fence either ran or was never answered.
// Before behaviour 3, a node could also name a request that had run, in a fence that ended no bounce.
machine::Precedent::Fate Hindsight::fate_of(machine::OperationId operation_id, const Attempt& attempt,
                                            uint32_t behaviour) const {
  if (operation_id < first_skipped_) return Fate::kOpen;
  if (!fenced_.contains(attempt)) return Fate::kRan;
  return behaviour >= 3 || skipped_.contains(operation_id) ? Fate::kBounced : Fate::kOpen;
}

void Hindsight::on_outcome(machine::OperationId operation_id, Fate fate, const machine::Outcome& outcome) {
  if (operation_id < first_skipped_ || outcome.bounced || (fate != Fate::kOpen && !outcome.refused_as_full)) return;
  if (++doubts_ > 1) return;
  first_doubt_ = fmt::format("{}.{}, {}", operation_id.position, operation_id.index,
                             fate == Fate::kOpen ? "which the cluster may have put off and run later"
                                                 : "which was refused here for lack of room");
}

Status Hindsight::verdict() const {
  if (doubts_ == 0) return {};
  return failure(
      "if the nodes were given the same --skip, the result is exact. If they ran what was skipped, writes may be lost "
      "or doubled, so use --before instead. Operations in doubt: {}, from {}",
      doubts_, first_doubt_);
}

}  // namespace lockstep::transfer
