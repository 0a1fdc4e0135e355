#include "tools/transfer/hindsight.h"

#include <fmt/ranges.h>

#include "common/base/logging.h"
#include "node/machine/request_parts.h"

namespace lockstep::transfer {
namespace {

constexpr size_t kNamedMax = 100;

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

}  // namespace

struct Hindsight::Evidence {
  std::set<machine::OperationId> unproven;   // no node is known to have run them
  std::set<machine::OperationId> confirmed;  // the nodes skipped them
  feed::Incarnation last_vague_member = 0;   // which may have skipped any that came before it
  Position last_vague_entry = 0;             // with a request or fence of such a member
};

Hindsight::Hindsight(Errand& errand, const Archive& archive, const std::set<machine::OperationId>& skipped, bool dares)
    : first_skipped_(*skipped.begin()), skipped_(skipped) {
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
  machine::PartCollector parts;
  const auto visit = [&](machine::OperationId operation_id, feed::Incarnation origin, View bytes) {
    ++state.version;
    if (skipped.contains(operation_id)) versions[operation_id] = state.version;
    const std::optional<Bytes> joined = machine::is_part_or_join(bytes) ? parts.add(bytes, origin) : std::nullopt;
    if (joined) bytes = *joined;
    if (operation_id.position < first_skipped_.position || !operation.decode(bytes)) return;
    const bool is_vague = machine::is_vague(state.roster, origin);
    if (versions.empty()) return;
    calls_.note(operation.request, state.version);
    for (const auto& [id, version] : versions) {
      // A process that is older than the operation was not told to skip it.
      if (origin <= id.position && machine::shows_past(bytes, id, version)) evidence.unproven.erase(id);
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
    for (const machine::OperationId& id : machine::SkipAgreement::confirmed_in(entry)) {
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

machine::FirstRun::Fate Hindsight::fate_of(machine::OperationId operation_id, const Attempt& attempt) const {
  if (rehearsal_) return nodes().fate_of(operation_id, attempt);
  if (operation_id < first_skipped_) return Fate::kOpen;
  if (!is_known(operation_id)) return noted_fate_of(attempt);
  const Fates::Record* record = fates_.find(attempt.version);
  return record != nullptr ? record->fate : Fate::kRan;
}

machine::Rerun Hindsight::rerun_of(machine::OperationId operation_id, keyspace::Version version,
                                   const machine::Request& request) const {
  if (rehearsal_) return nodes().rerun_of(operation_id, version, request);
  machine::Rerun rerun = FirstRun::rerun_of(operation_id, version, request);
  if (!is_known(operation_id)) return rerun;
  rerun.is_exact = true;
  rerun.refused_steps = {};
  if (const Fates::Record* record = fates_.find(version)) rerun.no_effects = record->no_effects;
  return rerun;
}

void Hindsight::on_outcome(machine::OperationId operation_id, const Attempt& attempt, const machine::Outcome& outcome) {
  if (!rehearsal_) return check_effect(operation_id, outcome);
  if (operation_id < first_skipped_) return;
  if (is_known(operation_id)) {
    if (outcome.bounced) return fates_.add({attempt.version, Fate::kBounced});
    // A try that had to wait is an idle write, which may make a consumer. But it must use up no number of ONCE.
    if (outcome.turned_down || (outcome.blocked && (outcome.once || outcome.no_effects.empty())) || outcome.repeated)
      return fates_.add({attempt.version, Fate::kTurnedDown});
    if (!outcome.no_effects.empty())
      fates_.add({attempt.version, Fate::kRan, {outcome.no_effects.begin(), outcome.no_effects.end()}});
    return;
  }
  if (outcome.bounced) return;
  const std::optional<machine::Notice> notice = machine::notice_for(outcome);
  if (notice && vague_origins_.contains(attempt.origin)) note(*notice);
  if (vague_.contains(attempt)) forget_fence(attempt);
}

void Hindsight::before_apply(machine::OperationId operation_id, keyspace::Version version, keyspace::ToldTime& told) {
  if (!is_known(operation_id) || std::exchange(turn_, version) == version) return;
  if (rehearsal_) {
    if (told.version != told_.version || told.microseconds != told_.microseconds)
      times_.add({.version = version, .told = told_ = told});
    return;
  }
  if (const Fates::Record* record = times_.find(version)) told_ = record->told;
  told = told_;
}

void Hindsight::check_effect(machine::OperationId operation_id, const machine::Outcome& outcome) {
  if (skipped_.contains(operation_id)) return;
  if (operation_id > first_unsure_) ++guessed_;
  if (!is_known(operation_id)) return;
  const Fates::Record* record = fates_.find(outcome.version);
  using machine::NoEffect;
  const std::span<const NoEffect> at_first = record != nullptr ? record->no_effects : std::span<const NoEffect>();
  if (!machine::fares_alike(at_first, outcome.no_effects) && ++undone_ <= kNamedMax)
    first_undone_.push_back(operation_id);
}

void Hindsight::end_rehearsal() {
  rehearsal_.reset();
  fates_.end_adding();
  times_.end_adding();
  told_ = {};
  turn_ = 0;
  check();
}

Status Hindsight::verdict() const {
  std::vector<Bytes> findings;
  if (undone_ > 0) {
    findings.push_back(fmt::format(
        "writes do something else on the data that the skip has left, since they now fail, find their condition unmet, "
        "pass the work limit, take other elements or go another way through their script: {}, starting with {}. Some "
        "may have written, so check each before you send it again; or use --before instead",
        undone_, fmt::join(first_undone_, ",")));
  }
  if (guessed_ > 0) {
    findings.push_back(fmt::format(
        "operation {} could not be run here, so what became of the {} requests behind it is not known. If no node got "
        "past it, or all were given the same --skip, the result is exact. Otherwise writes may be lost or doubled, so "
        "use --before instead",
        first_unsure_, guessed_));
  }
  return findings.empty() ? Status() : failure("the directory is finished, but {}", fmt::join(findings, ". Also, "));
}

}  // namespace lockstep::transfer
