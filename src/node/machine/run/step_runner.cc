#include "node/machine/run/step_runner.h"

#include <absl/cleanup/cleanup.h>

#include "node/commands/effect_detector.h"
#include "node/machine/operation.h"

namespace lockstep::machine {
namespace {

// Why none of the request can run, if that is so.
View objection(const Request& request, const keyspace::Catalog& catalog) {
  // A dry run may come to a database before apply has added it.
  const auto is_absent = [&](int database) { return database >= catalog.database_count(); };
  if (is_absent(request.database) || std::ranges::any_of(request.watches, is_absent, &keyspace::Watch::database))
    return "ERR DB index is out of range";
  // The keys that it builds on may have been swept.
  if (request.is_import_source && !catalog.settings.import_mode) return keyspace::kNotInImportMode;
  return {};
}

}  // namespace

void StepRunner::note_undone(const Request& request, const resp::Reply& reply, resp::Reply::Mark start) {
  no_effects_.clear();
  note_no_effect(request, NoEffect::kWhole, NoEffect::Kind::kFailed, reply, start);
}

void StepRunner::note_no_effect(const Request& request, uint32_t step, NoEffect::Kind kind, const resp::Reply& reply,
                                resp::Reply::Mark start) {
  if (!lists_no_effects_) return;
  const auto [resp2, resp3] = request.once ? reply.since(start) : std::pair<View, View>();
  no_effects_.push_back({step, kind, Bytes(resp2), Bytes(resp3)});
}

// A write that was idle runs again, for what it does by the way, such as keeping its script or making its consumer.
bool StepRunner::run_weighed(const Request& request, uint32_t number, commands::Scope& scope, resp::Reply& reply) {
  const Step& step = request.steps[number];
  const std::span<const NoEffect> no_effects = rerun_ != nullptr ? rerun_->no_effects : std::span<const NoEffect>();
  const auto found = std::ranges::lower_bound(no_effects, number, {}, &NoEffect::step);
  const NoEffect* no_effect = found != no_effects.end() && found->step == number ? &*found : nullptr;
  if (no_effect != nullptr && no_effect->kind == NoEffect::Kind::kFailed) {
    reply.raw(no_effect->resp2, no_effect->resp3);
    return false;
  }
  commands::EffectDetector detector =
      no_effect != nullptr ? commands::EffectDetector(no_effect->pops, no_effect->denied) : commands::EffectDetector();
  scope.context.detector = &detector;
  const absl::Cleanup ends = [&] { scope.context.detector = nullptr; };
  const cache::Txn::Savepoint before = txn_.mark();
  const resp::Reply::Mark start = reply.mark();
  bool ran = commands::run(*step.command, step.args, scope, reply);
  // A script may have seen the elements by other commands.
  if (detector.has_emptied() && !commands::is_pop(*step.command) && (!ran || detector.has_failed())) {
    txn_.rollback(before);
    reply.rewind(start);
    detector = commands::EffectDetector();
    ran = commands::run(*step.command, step.args, scope, reply);
  }
  if (no_effect != nullptr && no_effect->kind == NoEffect::Kind::kIdle) {
    if (detector.has_effect()) txn_.rollback(before);
    reply.rewind(start);
    reply.raw(no_effect->resp2, no_effect->resp3);
  }
  txn_.release(before);
  if (!step.command->has(commands::kWrite)) return ran;
  if (!ran || !detector.has_effect()) {
    note_no_effect(request, number, ran ? NoEffect::Kind::kIdle : NoEffect::Kind::kFailed, reply, start);
    if (lists_no_effects_ && commands::is_pop(*step.command)) no_effects_.back().pops = detector.vain_pops();
  } else if (lists_no_effects_) {
    const auto [resp2, resp3] = reply.since(start);
    no_effects_.push_back({.step = number,
                           .kind = NoEffect::Kind::kPartial,
                           .pops = detector.vain_pops(),
                           .unmet = detector.unmet(),
                           .denied = detector.denied(),
                           .course = detector.course(),
                           .has_failed = resp2.starts_with('-') || resp3.starts_with('-')});
  }
  return ran;
}

bool StepRunner::watches_hold(const Request& request, keyspace::Context& context) const {
  if (rerun_ != nullptr) {
    const uint32_t last = rerun_->refused_steps.empty() ? 0 : rerun_->refused_steps.back();
    if (rerun_->is_exact || last >= Outcome::kWatchesHeld) return last != Outcome::kWatchFailed;
  }
  const auto has_changed = [&](const auto& watch) { return changed_since(context, watch); };
  return std::ranges::none_of(request.watches, has_changed) || txn_.cold();
}

// A replay that knows what became of the request at first goes by that.
bool StepRunner::heeds_guard(const Request& request) const {
  return watches_.table != nullptr && request.guard && (rerun_ == nullptr || !rerun_->is_exact);
}

// No preflight sees the watch table, so no plan names these keys. The table's size bounds them instead.
bool StepRunner::has_changed_under(const keyspace::Watch& others, keyspace::Context& context) {
  cache::WorkLimit limit = txn_.limit();
  if (!context.catalog.has(Feature::kHeldWatches) || limit.records == UINT64_MAX) return changed_since(context, others);
  const uint64_t records_left = std::exchange(limit.records, UINT64_MAX) - txn_.records_met();
  txn_.set_limit(limit);
  const absl::Cleanup limits_again = [&] {
    limit.records = txn_.records_met() + records_left;
    txn_.set_limit(limit);
  };
  return changed_since(context, others);
}

// For keys that no command names, such as a script's. A watch is judged just before the first use of any of its keys,
// so the transaction's own writes do not count as changes. All is undone unless the verdict lets it run.
void StepRunner::judge_as_it_runs(const Guard& guard, keyspace::Context& context, Visitor<void()> run) {
  std::set<std::pair<int, std::optional<Bytes>>> judged;
  const auto judge = [&](int database, std::optional<View> key) {
    if (!judged.empty() && judged.contains({database, std::optional<Bytes>(key)})) return;
    const std::vector<uint64_t> ids = watches_.table->watches_of(guard.address, database, key);
    if (key && ids.empty()) return;
    judged.emplace(database, key);
    const absl::Cleanup listens_again = [&, listener = std::exchange(context.before_use, nullptr)] {
      context.before_use = listener;
    };
    const auto has_changed = [&](const keyspace::Watch& watch) { return has_changed_under(watch, context); };
    watches_.table->judge_further(ids, guard, watches_.origin, has_changed, judgement_);
  };
  const Visitor<void(int, std::optional<View>)> listener = judge;
  context.before_use = &listener;
  const absl::Cleanup ends = [&] { context.before_use = nullptr; };
  const cache::Txn::Savepoint before = txn_.mark();
  run();
  if (verdict() != WatchTable::Verdict::kRuns) {
    txn_.rollback(before);
    if (context.events != nullptr) context.events->clear();
    if (context.effects != nullptr) context.effects->undo_to(0);
    no_effects_.clear();
    refused_steps_.clear();
  }
  txn_.release(before);
}

void StepRunner::run(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome) {
  const absl::Cleanup ends = [&] {
    scripts_.end_operation();
    context.must_lack = false;
  };
  commands::Scope scope{.context = context,
                        .scripts = scripts_,
                        .privilege = request.privilege,
                        .rules = request.rules,
                        .database = request.database,
                        .trace = trace_ ? &*trace_ : nullptr,
                        .is_compound = request.transaction || request.counts_receivers,
                        .has_waited = request.has_waited};
  outcome.database = request.database;
  refused_steps_.clear();
  context.is_import_source = request.is_import_source;
  if (const View error = objection(request, context.catalog); !error.empty()) {
    const resp::Reply::Mark start = reply.mark();
    reply.error(error);
    return note_no_effect(request, NoEffect::kWhole, NoEffect::Kind::kFailed, reply, start);
  }
  if (request.is_import_source && context.writable && writes(request)) context.note_import();
  const bool has_no_effects = rerun_ != nullptr && !rerun_->no_effects.empty();
  if (has_no_effects && rerun_->no_effects[0].step == NoEffect::kWhole)
    return reply.raw(rerun_->no_effects[0].resp2, rerun_->no_effects[0].resp3);
  const auto run_step = [&](uint32_t number) {
    const Step& step = request.steps[number];
    context.must_lack = rerun_ != nullptr && std::ranges::binary_search(rerun_->refused_steps, number);
    const bool ran = has_no_effects || lists_no_effects_ ? run_weighed(request, number, scope, reply)
                                                         : commands::run(*step.command, step.args, scope, reply);
    ran_through_ &= ran;
    if (!ran) scope.note_failed(number);
    if (!std::exchange(context.lacked, false)) return;
    refused_steps_.push_back(number);
    outcome.refused_steps = refused_steps_;
  };
  if (!request.transaction) {
    if (!request.steps.empty()) run_step(0);
    outcome.database = scope.database;
    outcome.blocked = std::move(scope.blocked);
    return;
  }

  const auto note_verdict = [&](uint32_t mark) {
    if (!context.catalog.has(Feature::kRefusedStepsNoted) || !context.writable || !writes(request)) return;
    refused_steps_.push_back(mark);
    outcome.refused_steps = refused_steps_;
  };
  const resp::Reply::Mark start = reply.mark();
  const auto run_steps = [&] {
    step_ends_.clear();
    reply.array(request.steps.size());
    for (uint32_t number = 0; number < request.steps.size(); ++number) {
      run_step(number);
      step_ends_.push_back(static_cast<uint32_t>(reply.mark().resp2 + reply.mark().resp3 - start.resp2 - start.resp3));
    }
  };
  const auto has_changed = [&](const keyspace::Watch& watch) { return has_changed_under(watch, context); };
  judgement_ =
      heeds_guard(request) ? watches_.table->judge(request, watches_.origin, has_changed) : WatchTable::Judgement();
  const bool may_run = verdict() == WatchTable::Verdict::kRuns && watches_hold(request, context);
  if (may_run) {
    const bool may_meet_more = heeds_guard(request) && !request.guard->watch &&
                               context.catalog.has(Feature::kHeldWatches) && !watches_.table->watches().empty();
    may_meet_more ? judge_as_it_runs(*request.guard, context, run_steps) : run_steps();
  }
  if (!may_run || verdict() != WatchTable::Verdict::kRuns) {
    reply.rewind(start);
    outcome.refused_steps = {};
    if (verdict() == WatchTable::Verdict::kContested) {
      outcome.bounced = true;
      outcome.contested_by = judgement_.holders;
      return;
    }
    outcome.discarded = true;
    if (verdict() == WatchTable::Verdict::kDiscarded) outcome.discarded_by = judgement_.watch;
    note_verdict(Outcome::kWatchFailed);
    verdict() == WatchTable::Verdict::kRuns ? reply.null_array() : reply.error(WatchTable::error_for(verdict()));
    return note_no_effect(request, NoEffect::kWhole, NoEffect::Kind::kFailed, reply, start);
  }
  scope.refuse_if_any_failed();
  outcome.committed = true;
  if (context.met_removals) note_verdict(Outcome::kWatchesHeld);
  outcome.step_ends = step_ends_;
  outcome.database = scope.database;
}

}  // namespace lockstep::machine
