#include "node/machine/apply/replay.h"

#include "node/commands/effect_detector.h"
#include "node/machine/apply/accounting.h"

namespace lockstep::machine {
namespace {

bool may_add_databases(const Request& request) {
  return !request.transaction && !request.steps.empty() && request.steps[0].command->name == "lockstep|set";
}

}  // namespace

void Replay::on_entry_applied() {
  keyspace::Skips& skips = state_.catalog.since3.skips;
  if (is_under_way()) first_run_->on_entry_applied(state_.position, skips);
  if (state_.catalog.has(Feature::kSkipsRecorded) && skips.known_from == 0) skips.known_from = state_.position + 1;
}

void Replay::recall_request(const QueuedOperation& queued, const Request& request) {
  const FirstRun::Attempt attempt = attempt_of(queued, request);
  fate_ = first_run_->fate_of(queued.id, attempt);
  if (fate_ == FirstRun::Fate::kRan) {
    rerun_ = first_run_->rerun_of(queued.id, attempt.version, request);
  } else if (fate_ != FirstRun::Fate::kOpen) {
    first_run_->on_left_out(queued.id, attempt, fate_);
  }
  if (fate_ == FirstRun::Fate::kBounced && !is_void(queued, request, state_))
    state_.allowances.bounce(queued.origin, attempt.connection, attempt.version);
}

bool Replay::keep_remains(Operation& operation) {
  if (fate_ != FirstRun::Fate::kRan) return false;
  const bool had_failed = !rerun_.no_effects.empty() && rerun_.no_effects[0].kind == NoEffect::Kind::kFailed;
  rerun_ = {.is_exact = rerun_.is_exact,
            .scripts = std::move(rerun_.scripts),
            .keeps_scripts = rerun_.keeps_scripts,
            .is_skipped = true};
  // Only in a restore can later writes have used them.
  if (Request& request = operation.request; rerun_.is_exact && !had_failed && may_add_databases(request)) {
    request = {.steps = request.steps, .privilege = request.privilege, .terms = request.terms};
    return true;
  }
  return operation.keep_removals_of_libraries() || !rerun_.scripts.empty();
}

bool Replay::has_pop(const Request& request) {
  return std::ranges::any_of(request.steps, [](const Step& step) { return commands::is_pop(*step.command); });
}

}  // namespace lockstep::machine
