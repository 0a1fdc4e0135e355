#include "node/machine/run/runner.h"

#include "node/data/types/sorted_set_repair.h"
#include "node/machine/admission/backdating.h"
#include "node/machine/once/brief_once.h"
#include "node/machine/purge.h"
#include "node/machine/run/named_keys.h"
#include "node/machine/run/work_limits.h"

namespace lockstep::machine {
namespace {

constexpr Duration kUnslicedTime =
    10ms;  // far more than a run's patience takes, unless something is charged too little

bool is_dry(Runner::Purpose purpose) {
  return purpose == Runner::Purpose::kPrepare || purpose == Runner::Purpose::kPlan;
}

bool is_lone(const Request* request, commands::Flag unless) {
  return request != nullptr && request->steps.size() == 1 && !request->steps[0].command->has(unless);
}

StepRunner::Options step_options(const Runner::Run& how) {
  return {.rerun = how.rerun, .watches = how.watches, .traced = how.traced, .lists_no_effects = how.lists_no_effects};
}

// Nothing takes effect whose reply has no room, nor behind a read that has no answer.
void hold_to_room(uint64_t room, Outcome& outcome) {
  outcome.outgrew_room = !outcome.bounced && outcome.reply_weight > room;
  outcome.bounced = outcome.bounced || outcome.outgrew_room || outcome.too_long_to_log;
  if (outcome.bounced) outcome.changed_bytes = 0;
}

}  // namespace

void Runner::give_up_by(Callback<Instant()> clock) {
  txn_.pause_with([this, clock = std::move(clock)]() mutable {
    if (!may_give_up_) return true;
    const Instant now = clock();
    if (!first_look_) first_look_ = now;
    return now - *first_look_ < kUnslicedTime;
  });
}

bool Runner::has_keys(const Request& request) const {
  bool all = true;
  for_each_named_key(request, *catalog_, [&](store::Space space, View key) {
    all = all && cache_.peek(store::Key::of(space, key)) != nullptr;
  });
  return all;
}

// A plan may name a space that has been dropped since. Opening that would make it again, and a long read would then
// miss that it is gone.
void Runner::open_keys(const Request& request) {
  try {
    for_each_named_key(request, *catalog_, [&](store::Space space, View key) {
      if (cache_.has_space(space)) txn_.find(space, key);
    });
  } catch (const cache::OverWorkLimit&) {  // NOLINT(bugprone-empty-catch): the rest can wait for its run
  }
}

void Runner::limit_footprint(const Request& request, bool allows_links) {
  footprint_limit_.reset(request.terms->plan ? request.terms->plan->preflight : cache::FootprintLimit::Preflight(),
                         allows_links);
  for_each_declared_key(request, *catalog_,
                        [&](store::Space space, View key) { footprint_limit_.name(store::Key::of(space, key)); });
  txn_.keep_to(footprint_limit_);
}

bool Runner::load_keys(const Request& request, Visitor<cache::Hold&()> make_hold) {
  const View footprint = request.terms && request.terms->plan ? request.terms->plan->footprint : View();
  if (footprint.empty() && has_keys(request)) return true;
  txn_.begin(kPrepareLimit);
  may_give_up_ = false;
  open_keys(request);
  for (View rest = footprint; !rest.empty();) {
    rest =
        cache::Footprint::read(rest, [](const auto&) {}, [&](const auto& range) { txn_.fetcher().want_scan(range); });
  }
  const bool cold = txn_.cold();
  cold ? txn_.abort_and_wait(make_hold()) : txn_.abort();
  return !cold;
}

void Runner::store_scripts(std::span<const View> sources) {
  const cache::WorkLimit limit = txn_.limit();
  txn_.lift_limit();
  try {
    for (const View source : sources) {
      cache::Record record = txn_.find(catalog_->scripts, script::Digest::of(source).view());
      if (!record.exists()) record.assign(source);
    }
  } catch (const cache::OverWorkLimit&) {  // NOLINT(bugprone-empty-catch): with the limit lifted, the run is cold
  }
  txn_.restart_limit(limit);
}

keyspace::Context Runner::context_for(const Run& how) {
  return {.txn = txn_,
          .catalog = *catalog_,
          .now = how.now,
          .clock = how.clock,
          .clock_doubt_ms = how.clock_doubt_ms,
          .version = how.version,
          .rng = Rng(how.seed),
          .writable = how.purpose == Purpose::kApply || is_dry(how.purpose),
          .dry = is_dry(how.purpose),
          .full = how.full && how.rerun == nullptr,
          .has_room = how.rerun != nullptr,
          .can_await_sweep = how.can_await_sweep && !catalog_->settings.import_mode,
          .events = how.events,
          .effects = how.effects,
          .recent_removals = how.recent_removals,
          .watched_removals = how.watched_removals,
          .followers = how.followers};
}

// A script that chooses its keys by the time cannot follow its plan at the entry's time. It is then *backdated*: it
// runs wholly at the time of its preflight, unless it meets a deadline between the two, which a read may have shown as
// passed.
Runner::End Runner::run(const Request* request, const Run& how, resp::Reply& reply, Outcome& outcome,
                        Visitor<cache::Hold&()> make_hold) {
  const std::optional<UnixMs> backdate = backdate_of(request, how.now, *catalog_);
  if (!backdate) return try_run(request, how, reply, outcome, make_hold);
  Run on_plan = how;
  on_plan.allows_links = false;
  on_plan.allowance.records = std::min(how.allowance.records, UINT64_MAX - 1);  // so a rerun's footprint is limited too
  End end = try_run(request, on_plan, reply, outcome, make_hold);
  if (end != End::kDone || !outcome.strayed) return end;
  Run backdated = how;
  backdated.now = backdated.clock = *backdate;
  backdated.clock_doubt_ms = how.now - *backdate;
  end = try_run(request, backdated, reply, outcome, make_hold);
  return end == End::kNeedsTime ? try_run(request, how, reply, outcome, make_hold) : end;
}

Runner::End Runner::try_run(const Request* request, const Run& how, resp::Reply& reply, Outcome& outcome,
                            Visitor<cache::Hold&()> make_hold) {
  keyspace::Context context = context_for(how);
  if (how.purpose == Purpose::kRead && is_lone(request, commands::kNoScript)) context.stretch = &stretch_;
  context.total_before = txn_.total_before();
  context.has_script = request != nullptr && has_script(*request);
  if (request != nullptr && context.writable) context.data_units = units_for_data_of(*request);
  const cache::WorkLimit limit = how.purpose == Purpose::kPrepare ? kPrepareLimit : work_limit_of(context);
  const cache::WorkLimit setting = catalog_->settings.work;
  txn_.begin(within(limit, how.allowance), how.hold);
  txn_.set_prices(prices_in(catalog_->behaviour));
  txn_.give_up_past(how.patience);
  if (request != nullptr && how.purpose != Purpose::kPrepare) choose_accounting(context, txn_.has_patience());
  first_look_.reset();
  may_give_up_ = how.patience.units != UINT64_MAX || how.purpose == Purpose::kPrepare;
  uint64_t fingerprint = fingerprint_;
  if (how.purpose == Purpose::kApply) txn_.fingerprint_into(fingerprint);
  context.only_loads = how.purpose == Purpose::kPrepare && is_lone(request, commands::kHidden);
  const bool may_stream = is_lone(request, commands::kNoScript) && !request->transaction && !request->once;
  requests_.begin(step_options(how), {may_stream ? how.spill : nullptr, &reply, &context});
  const resp::Reply::Mark start = reply.mark();
  outcome = {.version = how.version, .time = how.now};
  if (request == nullptr) {
    txn_.lift_limit();  // a sweep bounds itself, and a low limit must not stop expiry
    try {
      if (how.sweep_pass == 0) remove_overdue_once_numbers(context);
      outcome.sweeps_on = keyspace::sweep_pass(context, how.sweep_pass);
      if (how.sweep_pass == 0) {
        convert_old_once_ids(context);
        types::repair_sorted_sets(context);
        advance_purge(context);
      }
    } catch (const cache::OverWorkLimit&) {  // NOLINT(bugprone-empty-catch): it has met enough cold records for one run
    }
  } else {
    if (how.footprint != nullptr) {
      if (!how.lists_named_keys) open_keys(*request);
      txn_.note_into(*how.footprint);
      txn_.fetcher().allow_exploring();
    }
    if (how.rerun != nullptr) {
      store_scripts(how.rerun->scripts);
      context.keeps_scripts = how.rerun->keeps_scripts;
      context.is_skipped = how.rerun->is_skipped;
    }
    const bool limits_footprint = request->terms && catalog_->has(Feature::kFootprintLimits) && hides_keys(*request);
    if (limits_footprint) {
      limit_footprint(*request, how.allows_links);
      if (how.unnamed != nullptr) txn_.note_unnamed_into(*how.unnamed);
      keep_time_of_preflight(*request->terms, context);
    }
    requests_.run(*request, context, reply, outcome);
    if (limits_footprint && how.allows_links) outcome.unnamed = footprint_limit_.others();
    outcome.crowded_out = outcome.strayed && !how.allows_links;
    if (txn_.cold() && how.purpose == Purpose::kApply && hides_keys(*request)) {
      txn_.lift_limit();
      open_keys(*request);  // it may stop at each
    }
    if (how.reply_room > 0) hold_to_room(how.reply_room, outcome);
    if (how.purpose == Purpose::kApply && request->terms && how.rerun == nullptr && !outcome.bounced &&
        has_outrun_log_time(context)) {
      outcome.bounced = outcome.awaits_time = true;
      outcome.changed_bytes = 0;
    }
    requests_.report(outcome);
    outcome.once = request->once;
    if (context.rng() != Rng(how.seed)()) outcome.drawn_with = how.seed;
    outcome.turned_down = outcome.refused_as_full || context.lacked;
  }

  if (how.purpose == Purpose::kApply && catalog_->has(Feature::kBackdating) &&
      (request == nullptr || !request->steps.empty()))
    bar_earlier_times(context);

  if (how.purpose == Purpose::kApply && txn_.tracks_working_set() && !txn_.cold() && !outcome.bounced) {
    txn_.make_room_to_commit();
    if (how.before_commit != nullptr) (*how.before_commit)();
  }

  // A cold run may meet a deadline that a warm one does not, so one that has given up must not decide a logged time.
  const bool heeds_time = !context.writable || (context.is_backdated() && !txn_.gave_up());
  const bool too_early = (context.needs_time || context.needs_sweep) && heeds_time;
  // A client thread keeps no draw, since it could keep only those that are hot and small.
  const bool gave_up =
      txn_.gave_up() || ((txn_.cold() || outcome.drawn_with) && txn_.kind() == cache::Txn::Kind::kShared);
  if (!txn_.cold() && !gave_up && !too_early && !context.dry && !outcome.bounced) {
    if (how.purpose == Purpose::kApply) {
      // Only keys are asked about, and most other records are pages of the request's database.
      const store::Space pages = catalog_->databases[request != nullptr ? request->database : 0].pages;
      txn_.note_changes(how.version, [pages](store::Space space) { return space != pages; });
    }
    if (catalog_->settings.work != setting) cache_.recent_changes().note_all(how.version);  // any read may now fail
    txn_.commit();
    fingerprint_ = fingerprint;
    if (how.effects != nullptr) how.effects->commit(how.version);
    outcome.valid_until = context.valid_until;
    outcome.counts = context.counts;
    outcome.units = txn_.units();
    if (request == nullptr || !request->is_early) counts_.add(context.counts);
    return End::kDone;
  }
  reply.rewind(start);
  if (how.purpose == Purpose::kApply) reply.free_rewound();  // the next run may make its reply elsewhere, under ONCE
  if (how.events != nullptr) how.events->clear();
  if (how.effects != nullptr) how.effects->undo_to(0);
  if (txn_.cold() && !gave_up) {
    txn_.abort_and_wait(make_hold());
    return End::kCold;
  }
  if (how.purpose == Purpose::kPrepare) txn_.note_awaited();
  txn_.abort();
  if (gave_up && !too_early) return End::kGaveUp;
  if (!too_early) return End::kDone;
  return context.needs_sweep ? End::kNeedsSweep : End::kNeedsTime;
}

void Runner::rehearse(Visitor<const Request*(Run&)> next) {
  txn_.begin(kPrepareLimit);
  begin_timing();
  Run how;
  while (const Request* request = next(how)) {
    txn_.restart_limit(kPrepareLimit);
    keyspace::Context context = context_for(how);
    resp::Reply unwritten(nullptr, nullptr);
    Outcome outcome;
    requests_.begin(step_options(how), {});
    requests_.run(*request, context, unwritten, outcome);
  }
  txn_.abort();
}

}  // namespace lockstep::machine
