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

struct Hindsight::Evidence {
  std::set<machine::OperationId> unproven;   // no node is known to have run them
  std::set<machine::OperationId> confirmed;  // the nodes skipped them
  feed::Incarnation last_vague_member = 0;   // which may have skipped any that came before it
  Position last_vague_entry = 0;             // with a request or fence of such a member
};

Hindsight::Hindsight(Errand& errand, const Archive& archive, const std::set<machine::OperationId>& skipped, bool dares)
    : first_skipped_(*skipped.begin()) {
  const Evidence evidence = examine(errand, archive, skipped);
  Rehearsal rehearsal{.skipped = evidence.confirmed};
  for (const machine::OperationId& id : evidence.unproven) {
    if (evidence.confirmed.contains(id)) continue;
    if (dares && evidence.last_vague_member <= id.position) {
      rehearsal.dared.insert(id.position);
      continue;
    }
    rehearsal.skipped.insert(id);
    first_unsure_ = std::min(first_unsure_, id);
    if (id.position > evidence.last_vague_entry) continue;
    log_warning(
        "the log does not show that a node ran {}.{}, so the nodes are taken to have skipped it too. If they ran it "
        "and still serve, back up again in 10 s, and the log will show it",
        id.position, id.index);
  }
  if (first_unsure_ == first_skipped_ && evidence.last_vague_entry == 0) return;
  rehearsal.to = std::max(first_unsure_.position, evidence.last_vague_entry);
  rehearsal_ = std::move(rehearsal);
  nodes_.emplace(archive.snapshot(), evidence.confirmed);
  if (!nodes_->is_needed()) return;
  std::ignore = read_log(errand, archive, [&](const feed::Entry& entry) {
    nodes_->read(entry, 0);
    return nodes_->is_reading();
  });
}

Hindsight::Evidence Hindsight::examine(Errand& errand, const Archive& archive,
                                       const std::set<machine::OperationId>& skipped) {
  machine::Checkpoint state = archive.snapshot();
  std::map<machine::OperationId, keyspace::Version> versions;
  Evidence evidence{.unproven = skipped};
  machine::Operation operation;
  const auto visit = [&](machine::OperationId operation_id, feed::Incarnation origin, View bytes) {
    ++state.version;
    if (skipped.contains(operation_id)) versions[operation_id] = state.version;
    if (operation_id.position < first_skipped_.position || !operation.decode(bytes)) return;
    const bool is_vague = machine::is_vague(state.roster, origin);
    for (const machine::OperationId& id : evidence.unproven) {
      if (id.position > operation_id.position || operation.kind != machine::Kind::kRequest) break;
      scarcities_[id].note(operation.request, bytes.size(), is_vague && id < operation_id);
    }
    if (versions.empty()) return;
    calls_.note(operation.request, state.version);
    for (const auto& [id, version] : versions) {
      // A process that is older than the operation was not told to skip it.
      if (origin <= id.position && shows_past(operation, id, version)) evidence.unproven.erase(id);
    }
    if (const auto notice = machine::notice_in(bytes)) note(*notice);
    if (is_vague && operation.kind == machine::Kind::kRequest && operation_id > first_skipped_) {
      vague_origins_.insert(origin);
      evidence.last_vague_entry = operation_id.position;
    }
    const std::optional<machine::Fence> fence = machine::fence_in(operation);
    if (!fence || fence->bounced < versions.begin()->second) return;
    note(*fence, origin);
    if (!is_vague) return;
    vague_.insert({fence->bounced, origin, fence->connection});
    evidence.last_vague_entry = operation_id.position;
  };
  const Status whole = read_log(errand, archive, [&](const feed::Entry& entry) {
    machine::each_operation(entry, state.roster, visit);
    for (const machine::OperationId& id : machine::Foresight::confirmed_in(entry)) {
      if (skipped.contains(id)) evidence.confirmed.insert(id);
    }
    if (state.roster.seats().contains(entry.position) && machine::is_vague(state.roster, entry.position))
      evidence.last_vague_member = entry.position;
    return true;
  });
  for (const machine::OperationId& id : skipped) {
    if (versions.contains(id)) continue;
    must(whole);
    fail("there is no operation {}.{} to skip in the backup, which has the log after the first of {}", id.position,
         id.index, archive.describe());
  }
  return evidence;
}

machine::Precedent::Fate Hindsight::fate_of(machine::OperationId operation_id, const Attempt& attempt) const {
  if (rehearsal_) return nodes().fate_of(operation_id, attempt);
  if (operation_id < first_skipped_) return Fate::kOpen;
  if (!is_known(operation_id)) return noted_fate_of(attempt);
  const Fates::Record* record = fates_.find(attempt.version);
  return record != nullptr ? record->fate : Fate::kRan;
}

machine::Rerun Hindsight::rerun_of(machine::OperationId operation_id, keyspace::Version version,
                                   const machine::Request& request) const {
  if (rehearsal_) return nodes().rerun_of(operation_id, version, request);
  machine::Rerun rerun = Precedent::rerun_of(operation_id, version, request);
  if (!is_known(operation_id)) return rerun;
  rerun.is_exact = true;
  rerun.refused_steps = {};
  if (const Fates::Record* record = fates_.find(version)) rerun.duds = record->duds;
  return rerun;
}

void Hindsight::on_outcome(machine::OperationId operation_id, const Attempt& attempt, const machine::Outcome& outcome) {
  if (!rehearsal_) {
    const bool is_undone = !outcome.duds.empty() && outcome.duds[0].step == machine::Dud::kWhole;
    if (is_undone && ++undone_ == 1) first_undone_ = operation_id;
    return;
  }
  if (operation_id < first_skipped_) return;
  if (is_known(operation_id)) {
    if (outcome.bounced) return fates_.add({attempt.version, Fate::kBounced});
    // A try that had to wait is an idle write, which may make a consumer. But it must use up no number of ONCE.
    if (outcome.turned_down || (outcome.blocked && (outcome.once || outcome.duds.empty())) || outcome.repeated)
      return fates_.add({attempt.version, Fate::kTurnedDown});
    if (!outcome.duds.empty()) fates_.add({attempt.version, Fate::kRan, {outcome.duds.begin(), outcome.duds.end()}});
    return;
  }
  if (outcome.bounced) return;
  if (vague_origins_.contains(attempt.origin) && (outcome.needs_notice() || outcome.blocked)) {
    note(machine::notice_for(outcome));
    doubt(operation_id, "which here had to wait, or lacked room, its script or its function");
  }
  if (vague_.contains(attempt)) {
    forget_fence(attempt);
    doubt(operation_id, "which the cluster may have put off and run later");
  }
}

void Hindsight::weigh(const keyspace::Catalog& catalog, const cache::Cache& cache) {
  if (scarcities_[first_unsure_].is_possible(catalog, cache))
    doubt(first_unsure_, "behind which the cluster may have refused writes for lack of room or of their script");
}

void Hindsight::end_rehearsal() {
  rehearsal_.reset();
  fates_.end_adding();
  check();
}

void Hindsight::doubt(machine::OperationId operation_id, View reason) {
  if (++doubts_ == 1) first_doubt_ = fmt::format("{}.{}, {}", operation_id.position, operation_id.index, reason);
}

Status Hindsight::verdict() const {
  if (undone_ > 0) {
    return failure(
        "writes are missing that had run, since they pass the work limit on the data that the skip has kept: {}, from "
        "{}.{}. Send them again, or use --before instead",
        undone_, first_undone_.position, first_undone_.index);
  }
  if (doubts_ == 0) return {};
  return failure(
      "if the nodes were given the same --skip, the result is exact. If they ran what was skipped, writes may be lost "
      "or doubled, so use --before instead. Operations in doubt: {}, from {}",
      doubts_, first_doubt_);
}

}  // namespace lockstep::transfer
