#include "tools/transfer/hindsight.h"

#include "common/base/logging.h"
#include "node/member/auditor.h"

namespace lockstep::transfer {
namespace {

// Returns what is wrong with the log, if it ends early. The replay tells that, unless it is meant to stop before.
Status read_log(Errand& errand, const Archive& archive, Visitor<bool(const feed::Entry&)> visit) {
  try {
    archive.replay([&](const feed::Entry& entry) {
      errand.progress([&] { return "reading the log: at " + format_time(entry.time); });
      return visit(entry);
    });
  } catch (const Failed& failed) {
    if (absl::IsCancelled(failed.cause)) throw;
    return failed.cause;
  }
  return {};
}

// Whether the process that logged `operation` had by then applied the one at that place and version.
bool shows_past(const machine::Operation& operation, machine::OperationId place, keyspace::Version version) {
  if (const auto fence = machine::fence_in(operation)) return (fence->bounced & ~machine::Fence::kNoBounce) >= version;
  if (operation.kind != machine::Kind::kFinding) return false;
  const auto finding = deserialize<node::Auditor::Finding>(operation.detail);
  return finding && finding->position >= place.position;
}

}  // namespace

Hindsight::Hindsight(Errand& errand, const Archive& archive, const std::set<machine::OperationId>& skipped)
    : first_skipped_(*skipped.begin()) {
  machine::Checkpoint state = archive.snapshot();
  std::map<machine::OperationId, keyspace::Version> versions;
  Rehearsal rehearsal{.skipped = skipped};
  machine::Operation operation;
  const auto visit = [&](machine::OperationId operation_id, feed::Incarnation origin, View bytes) {
    ++state.version;
    if (skipped.contains(operation_id)) versions[operation_id] = state.version;
    if (operation_id.position < first_skipped_.position || !operation.decode(bytes)) return;
    const bool is_vague = machine::is_vague(state.roster, origin);
    for (const machine::OperationId& id : rehearsal.skipped) {
      if (id.position > operation_id.position || operation.kind != machine::Kind::kRequest) break;
      scarcities_[id].note(operation.request, bytes.size(), is_vague && id < operation_id);
    }
    if (versions.empty()) return;
    calls_.note(operation.request, state.version);
    for (const auto& [id, version] : versions) {
      // A process that is older than the operation was not told to skip it.
      if (origin <= id.position && shows_past(operation, id, version)) rehearsal.skipped.erase(id);
    }
    if (const auto notice = machine::notice_in(bytes)) note(*notice);
    if (is_vague && operation.kind == machine::Kind::kRequest && operation_id > first_skipped_) {
      vague_origins_.insert(origin);
      rehearsal.to = operation_id.position;
    }
    const std::optional<machine::Fence> fence = machine::fence_in(operation);
    if (!fence || fence->bounced < versions.begin()->second) return;
    note(*fence, origin);
    if (!is_vague) return;
    vague_.insert({fence->bounced, origin, fence->connection});
    rehearsal.to = operation_id.position;
  };
  const Status whole = read_log(errand, archive, [&](const feed::Entry& entry) {
    machine::each_operation(entry, state.roster, visit);
    return true;
  });
  for (const machine::OperationId& id : skipped) {
    if (versions.contains(id)) continue;
    must(whole);
    fail("there is no operation {}.{} to skip in the backup, which has the log after the first of {}", id.position,
         id.index, archive.describe());
  }
  if (rehearsal.to == 0) return;
  for (const machine::OperationId& id : rehearsal.skipped) {
    if (id.position > rehearsal.to) break;
    log_warning(
        "the log does not show that a node ran {}.{}, so the nodes are taken to have skipped it too. If they ran it "
        "and still serve, back up again in 10 s, and the log will show it",
        id.position, id.index);
  }
  rehearsal_ = std::move(rehearsal);
}

machine::Precedent::Fate Hindsight::fate_of(machine::OperationId operation_id, const Attempt& attempt) const {
  return rehearsal_ || operation_id < first_skipped_ ? Fate::kOpen : noted_fate_of(attempt);
}

void Hindsight::on_outcome(machine::OperationId operation_id, const Attempt& attempt, const machine::Outcome& outcome) {
  if (!rehearsal_ || operation_id < first_skipped_ || outcome.bounced) return;
  const bool is_sure = rehearsal_->skipped.empty() || operation_id < *rehearsal_->skipped.begin();
  if (vague_origins_.contains(attempt.origin) && (outcome.needs_notice() || outcome.blocked)) {
    note(machine::notice_for(outcome));
    if (!is_sure) doubt(operation_id, "which here had to wait, or lacked room, its script or its function");
  }
  if (vague_.contains(attempt)) {
    forget_fence(attempt);
    if (!is_sure) doubt(operation_id, "which the cluster may have put off and run later");
  }
}

void Hindsight::weigh(const keyspace::Catalog& catalog, const cache::Cache& cache) {
  const machine::OperationId first = *rehearsal_->skipped.begin();
  if (scarcities_[first].is_possible(catalog, cache))
    doubt(first, "behind which the cluster may have refused writes for lack of room or of their script");
}

void Hindsight::doubt(machine::OperationId operation_id, View reason) {
  if (++doubts_ == 1) first_doubt_ = fmt::format("{}.{}, {}", operation_id.position, operation_id.index, reason);
}

Status Hindsight::verdict() const {
  if (doubts_ == 0) return {};
  return failure(
      "if the nodes were given the same --skip, the result is exact. If they ran what was skipped, writes may be lost "
      "or doubled, so use --before instead. Operations in doubt: {}, from {}",
      doubts_, first_doubt_);
}

}  // namespace lockstep::transfer
