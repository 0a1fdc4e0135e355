#include "node/machine/runner.h"

#include <absl/cleanup/cleanup.h>

#include "node/commands/tally.h"
#include "node/data/keyspace/cluster_mode.h"
#include "node/data/keyspace/subscribers.h"
#include "node/data/types/sorted_set_repair.h"
#include "node/machine/named_keys.h"
#include "node/machine/once.h"

namespace lockstep::machine {
namespace {

constexpr size_t kBriefReplyBytesMax = 512 * kKiB;  // a client thread cannot have the cache make room
// A dry run that goes on for longer than this is left for its turn: running it twice would cost more than it saves.
constexpr cache::WorkLimit kScoutingLimit{.units = 8192, .bytes = 12 * kMiB};

// A logged operation holds up all others, for its own work and then until the disk has taken what it changed.
constexpr cache::WorkLimit kLoggedLimit{.bytes = 128 * kMiB};
constexpr UnixMs kSurveyAgeMsMax = 1000;
constexpr Duration kUnslicedTime =
    10ms;  // far more than a run's patience takes, unless something is charged too little

Bytes over_limit_error(const cache::WorkLimit& limit, const keyspace::Context& context) {
  const bool capped = context.writable && context.catalog.behaviour >= 3;
  const Bytes cap =
      fmt::format(". Only reads can be given over {} units or {} bytes", kLoggedLimit.units, kLoggedLimit.bytes);
  return fmt::format(
      "ERR too much work for one command, transaction or script (the limit is {} units and {} bytes, half of them for "
      "the reply), so it had no effect. Split it, read with SCAN or in ranges, or raise work-limit-units or "
      "work-limit-bytes with CONFIG SET{}",
      limit.units, limit.bytes, capped ? cap : "");
}

Bytes large_write_error(uint64_t bytes_max) {
  return fmt::format(
      "OOM one command, transaction or script may change at most {} bytes, an eighth of the smallest --disk, so it had "
      "no effect. Split it, or raise --disk on every node",
      bytes_max);
}

// A value stays readable under a lower limit than it was stored under, be that a setting or a smaller node's memory.
// Such a read runs in slices and only on its own node, so it holds up nobody.
cache::WorkLimit limit_of_lone_read(const cache::WorkLimit& limit, const keyspace::Catalog& catalog) {
  const uint64_t largest_record = keyspace::record_bytes_max(catalog.capacity.memory_bytes);
  const uint64_t bytes_min = 2 * std::min(largest_record, keyspace::kDefaultWorkBytes / 2);  // a reply may take half
  return {std::max(limit.units, cache::WorkLimit().units), std::max(limit.bytes, bytes_min)};
}

// Every node must have room for an operation.
cache::WorkLimit work_limit_of(const keyspace::Context& context) {
  const keyspace::Catalog& catalog = context.catalog;
  cache::WorkLimit limit = catalog.settings.work;
  if (catalog.behaviour >= 2) limit.bytes = catalog.work_bytes();
  if (context.stretch != nullptr) return limit_of_lone_read(limit, catalog);
  if (catalog.behaviour < 3 || !context.writable) return limit;
  return {std::min(limit.units, kLoggedLimit.units), std::min(limit.bytes, kLoggedLimit.bytes)};
}

// Only behaviour 3 gave the time of a survey to TIME and to new stream ids alone.
void keep_time_of_survey(const Terms& terms, keyspace::Context& context) {
  if (context.catalog.behaviour != 3 || !terms.plan || context.now - terms.plan->time > kSurveyAgeMsMax) return;
  context.surveyed_at = terms.plan->time;
  keyspace::ToldTime& told = context.catalog.since3.told_time;
  keyspace::assign(context.txn, told, {context.version, std::max(terms.plan->time * 1000, told.microseconds + 1)});
}

// No later operation may be backdated to before this one, nor be told an earlier TIME.
void bar_earlier_times(keyspace::Context& context) {
  keyspace::ToldTime& told = context.catalog.since3.told_time;
  const int64_t last_barred = context.now * 1000 - 1;
  if (told.microseconds < last_barred) keyspace::assign(context.txn, told.microseconds, last_barred);
}

// The time of the request's survey, if all held still for that, and nothing has run at a later time.
std::optional<UnixMs> backdate_of(const Request* request, const Runner::Run& how, const keyspace::Catalog& catalog) {
  if (request == nullptr || !request->terms || !request->terms->plan || catalog.behaviour < 4) return std::nullopt;
  const UnixMs time = request->terms->plan->time;
  const bool is_barred = (catalog.since3.told_time.microseconds + 1) / 1000 > time;
  if (is_barred || time >= how.now || how.now - time > kSurveyAgeMsMax) return std::nullopt;
  return time;
}

bool is_dry(Runner::Purpose purpose) {
  return purpose == Runner::Purpose::kScout || purpose == Runner::Purpose::kPrepare;
}

bool is_lone(const Request* request, commands::Flag unless) {
  return request != nullptr && request->steps.size() == 1 && !request->steps[0].command->has(unless);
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
  footprint_limit_.reset(request.terms->plan ? request.terms->plan->survey : cache::FootprintLimit::Survey(),
                         allows_links);
  for_each_declared_key(request, *catalog_,
                        [&](store::Space space, View key) { footprint_limit_.name(store::Key::of(space, key)); });
  txn_.keep_to(footprint_limit_);
}

bool Runner::load_keys(const Request& request, Visitor<cache::Hold&()> make_hold) {
  const View footprint = request.terms && request.terms->plan ? request.terms->plan->footprint : View();
  if (footprint.empty() && has_keys(request)) return true;
  txn_.begin(kScoutingLimit);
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
  rerun_ = how.rerun;
  watches_ = how.watches;
  lists_duds_ = how.lists_duds;
  duds_.clear();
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
          .events = how.events,
          .effects = how.effects,
          .followers = how.followers};
}

// A script that chooses its keys by the time cannot follow its plan at the entry's time. It is then *backdated*: it
// runs wholly at the time of its survey, unless it meets a deadline between the two, which a read may have shown as
// passed.
Runner::End Runner::run(const Request* request, const Run& how, resp::Reply& reply, Outcome& outcome,
                        Visitor<cache::Hold&()> make_hold) {
  const std::optional<UnixMs> backdate = backdate_of(request, how, *catalog_);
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
  cache::WorkLimit limit = how.purpose == Purpose::kScout ? kScoutingLimit : work_limit_of(context);
  limit = {std::min(limit.units, how.allowance.units), std::min(limit.bytes, how.allowance.bytes),
           how.allowance.records, how.allowance.disk_units};
  const cache::WorkLimit setting = catalog_->settings.work;
  txn_.begin(limit, how.hold);
  txn_.set_prices({.passes = catalog_->behaviour >= 2, .huge_records = catalog_->behaviour >= 3});
  txn_.give_up_past(how.patience);
  first_look_.reset();
  may_give_up_ = how.patience.units != UINT64_MAX || how.purpose == Purpose::kScout;
  ran_through_ = request != nullptr;
  uint64_t fingerprint = fingerprint_;
  if (how.purpose == Purpose::kApply) txn_.fingerprint_into(fingerprint);
  context.scouting = how.purpose == Purpose::kScout && is_lone(request, commands::kHidden);
  const bool may_stream = is_lone(request, commands::kNoScript) && !request->transaction && !request->once;
  streaming_ = {may_stream ? how.spill : nullptr, &reply, &context};
  const resp::Reply::Mark start = reply.mark();
  outcome = {.version = how.version, .time = how.now};
  trace_.reset();
  if (how.traced) trace_.emplace();
  if (request == nullptr) {
    txn_.lift_limit();  // a sweep bounds itself, and a low limit must not stop expiry
    try {
      outcome.sweeps_on = keyspace::sweep_pass(context, how.sweep_pass);
      if (how.sweep_pass == 0) {
        convert_old_once_ids(context);
        types::repair_sorted_sets(context);
      }
    } catch (const cache::OverWorkLimit&) {  // NOLINT(bugprone-empty-catch): it has met enough cold records for one run
    }
  } else {
    if (how.footprint != nullptr) {
      if (!how.lists_named_keys) open_keys(*request);
      txn_.note_into(*how.footprint);
    }
    if (how.rerun != nullptr) {
      store_scripts(how.rerun->scripts);
      context.keeps_scripts = how.rerun->keeps_scripts;
      context.is_skipped = how.rerun->is_skipped;
    }
    const bool limits_footprint = request->terms && catalog_->behaviour >= 3 && hides_keys(*request);
    if (limits_footprint) {
      limit_footprint(*request, how.allows_links);
      keep_time_of_survey(*request->terms, context);
    }
    run_request(*request, context, reply, outcome);
    if (limits_footprint && how.allows_links) outcome.unnamed = footprint_limit_.others();
    outcome.crowded_out = outcome.strayed && !how.allows_links;
    if (txn_.cold() && how.purpose == Purpose::kApply && hides_keys(*request)) {
      txn_.lift_limit();
      open_keys(*request);  // it may stop at each
    }
    if (how.reply_room > 0) hold_to_room(how.reply_room, outcome);
    if (trace_) outcome.trace = &*trace_;
    outcome.once = request->once;
    if (context.rng() != Rng(how.seed)()) outcome.drawn_with = how.seed;
    outcome.duds = duds_;
    outcome.failed = !ran_through_;
    outcome.turned_down = outcome.refused_as_full || context.lacked;
  }

  if (how.purpose == Purpose::kApply && catalog_->behaviour >= 4 && (request == nullptr || !request->steps.empty()))
    bar_earlier_times(context);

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
    if (request == nullptr || !request->trial) counts_.add(context.counts);
    return End::kDone;
  }
  reply.rewind(start);
  if (how.events != nullptr) how.events->clear();
  if (how.effects != nullptr) how.effects->undo_to(0);
  if (txn_.cold() && !gave_up) {
    txn_.abort_and_wait(make_hold());
    return End::kCold;
  }
  txn_.abort();
  if (gave_up && !too_early) return End::kGaveUp;
  if (!too_early) return End::kDone;
  return context.needs_sweep ? End::kNeedsSweep : End::kNeedsTime;
}

void Runner::rehearse(Visitor<const Request*(Run&)> next) {
  txn_.begin(kScoutingLimit);
  first_look_.reset();
  may_give_up_ = true;
  trace_.reset();
  Run how;
  while (const Request* request = next(how)) {
    txn_.restart_limit(kScoutingLimit);
    keyspace::Context context = context_for(how);
    resp::Reply unwritten(nullptr, nullptr);
    Outcome outcome;
    run_request(*request, context, unwritten, outcome);
  }
  txn_.abort();
}

void Runner::run_request(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome) {
  if (request.once) return run_once(request, *request.once, context, reply, outcome);
  run_bounded(request, context, reply, outcome);
  if (request.note.empty() || !request.steps.empty()) return;
  keyspace::record_cluster_mode(context, request.note);
  try {
    ran_through_ = keyspace::record_subscriptions(context, request.note);
  } catch (const cache::OverWorkLimit&) {  // NOLINT(bugprone-empty-catch): with the limit lifted, the run is cold
  }
}

void Runner::run_once(const Request& request, const Once& once, keyspace::Context& context, resp::Reply& reply,
                      Outcome& outcome) {
  const cache::WorkLimit limit = txn_.limit();
  const cache::Txn::Savepoint start = txn_.mark();
  const cache::SpaceSize before = txn_.total();
  outcome.database = request.database;
  try {
    txn_.lift_limit();
    OnceLedger ledger(context, request, once);
    reply.limit_weight(UINT64_MAX);
    if (ledger.replay(reply)) {
      outcome.reply_weight = UINT64_MAX - reply.room();
      outcome.repeated = true;
      return;
    }
    ledger.admit();
    txn_.restart_limit(limit);

    Bytes resp2;
    Bytes resp3;
    resp::Reply both(&resp2, &resp3);
    const size_t writes_before = txn_.mark().undo;
    run_bounded(request, context, both, outcome);
    outcome.step_ends = {};

    const bool no_script = resp2.starts_with("-NOSCRIPT") && txn_.mark().undo == writes_before;
    if (!no_script && !outcome.refused_as_full && !outcome.bounced && !outcome.blocked) {
      txn_.lift_limit();
      ledger.remember(resp2, resp3, outcome);
      // A removal gets through wrapped too. The records of ONCE keep to shares of their own.
      if (const std::optional<Bytes> error = context.room_for_removals ? std::nullopt : lack_of_room(before, context))
        refuse(*error);
    }
    reply.raw(resp2, resp3);
  } catch (const CommandError& error) {
    undo(request, start, context, outcome);
    reply.error(error.text);
  } catch (const cache::OverWorkLimit&) {  // NOLINT(bugprone-empty-catch): with the limit lifted, the run is cold
  }
}

void Runner::undo(const Request& request, cache::Txn::Savepoint to, keyspace::Context& context, Outcome& outcome) {
  ran_through_ = false;
  txn_.rollback(to);
  if (context.events != nullptr) context.events->clear();
  if (context.effects != nullptr) context.effects->undo_to(0);
  outcome = {.database = request.database,
             .refused_as_full = context.met_full,
             .version = outcome.version,
             .time = outcome.time};
}

void Runner::run_bounded(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome) {
  const cache::Txn::Savepoint savepoint = txn_.mark();
  const resp::Reply::Mark start = reply.mark();
  const cache::SpaceSize before = txn_.total();
  bool over_limit = false;
  const bool brief = txn_.kind() == cache::Txn::Kind::kShared;
  const uint64_t weight_max = std::min<uint64_t>(brief ? kBriefReplyBytesMax : UINT64_MAX, txn_.limit().bytes / 2);
  reply.limit_weight(weight_max, &reply_grows_);
  try {
    run_steps(request, context, reply, outcome);
  } catch (const cache::OverWorkLimit&) {
    over_limit = true;
  } catch (const resp::Reply::TooHeavy&) {
    over_limit = true;
    if (brief) txn_.abandon();  // the loop allows more
  }
  outcome.reply_weight = weight_max - std::min(weight_max, reply.room());
  reply.limit_weight(UINT64_MAX);
  std::optional<Bytes> error = lack_of_room(before, context);
  if (over_limit && !context.met_full) error = over_limit_error(work_limit_of(context), context);
  // What has been sent cannot be taken back.
  if (txn_.streams() && (error || !ran_through_)) txn_.abandon();
  if (!error) {
    if (context.writable) outcome.changed_bytes = txn_.changed_bytes();
    return;
  }

  undo(request, savepoint, context, outcome);
  reply.rewind(start);
  const cache::WorkLimit& limit = txn_.limit();
  const cache::WorkLimit most = work_limit_of(context);
  outcome.strayed = over_limit && txn_.records_met() > limit.records;
  outcome.bounced = outcome.strayed || (over_limit && txn_.disk_units() > limit.disk_units) ||
                    (over_limit && (txn_.units() > limit.units ? limit.units < most.units : limit.bytes < most.bytes));
  outcome.too_long_to_log = over_limit && !outcome.bounced && !writes(request);
  if (catalog_->behaviour >= 3) txn_.forget_units_past_limit();
  reply.error(*error);
  duds_.clear();
  note_dud(request, Dud::kWhole, Dud::Kind::kFailed, reply, start);
}

// It goes by what the operation has done, so no command can add to the data unnoticed.
std::optional<Bytes> Runner::lack_of_room(cache::SpaceSize before, keyspace::Context& context) const {
  if (context.met_full) return Bytes(commands::kFullError);
  if (catalog_->behaviour < 2 || !context.writable || context.has_room || txn_.cold()) return std::nullopt;
  const uint64_t bytes_max = catalog_->capacity.share(keyspace::Share::kOneWrite).stored_bytes;
  const bool too_large = catalog_->settings.work.bytes > bytes_max && txn_.changed_bytes() > bytes_max;
  before.add(context.room_for_removals.value_or(cache::SpaceSize()));
  if (!too_large && !catalog_->capacity.is_outgrown(before, txn_.total())) return std::nullopt;
  context.met_full = true;
  return too_large ? large_write_error(bytes_max) : Bytes(commands::kFullError);
}

void Runner::on_reply_growth(size_t bytes) {
  const auto& [spill, reply, context] = streaming_;
  if (spill != nullptr && context->needs_time) txn_.give_up();  // it has to begin again in any case
  if (spill != nullptr && !txn_.cold() && !reply->has_gap()) {
    txn_.stream();
    if (!(*spill)()) txn_.give_up();
    reply->limit_weight(txn_.limit().bytes / 2, &reply_grows_);
  }
  txn_.expect_growth(2 * bytes);  // its buffer doubles
}

void Runner::note_dud(const Request& request, uint32_t step, Dud::Kind kind, const resp::Reply& reply,
                      resp::Reply::Mark start) {
  if (!lists_duds_) return;
  const auto [resp2, resp3] = request.once ? reply.since(start) : std::pair<View, View>();
  duds_.push_back({step, kind, Bytes(resp2), Bytes(resp3)});
}

// A write that was idle runs again, for what it does by the way, such as keeping its script or making its consumer.
bool Runner::run_weighed(const Request& request, uint32_t number, commands::Scope& scope, resp::Reply& reply) {
  const Step& step = request.steps[number];
  const std::span<const Dud> duds = rerun_ != nullptr ? rerun_->duds : std::span<const Dud>();
  const auto found = std::ranges::lower_bound(duds, number, {}, &Dud::step);
  const Dud* dud = found != duds.end() && found->step == number ? &*found : nullptr;
  if (dud != nullptr && dud->kind == Dud::Kind::kFailed) {
    reply.raw(dud->resp2, dud->resp3);
    return false;
  }
  commands::Tally tally = dud != nullptr ? commands::Tally(dud->pops) : commands::Tally();
  scope.context.tally = &tally;
  const absl::Cleanup ends = [&] { scope.context.tally = nullptr; };
  const cache::Txn::Savepoint before = txn_.mark();
  const resp::Reply::Mark start = reply.mark();
  bool ran = commands::run(*step.command, step.args, scope, reply);
  // A script may have seen the elements by other commands.
  if (tally.has_emptied() && !commands::is_pop(*step.command) && (!ran || tally.has_failed())) {
    txn_.rollback(before);
    reply.rewind(start);
    tally = commands::Tally();
    ran = commands::run(*step.command, step.args, scope, reply);
  }
  if (dud != nullptr && dud->kind == Dud::Kind::kIdle) {
    if (tally.has_effect()) txn_.rollback(before);
    reply.rewind(start);
    reply.raw(dud->resp2, dud->resp3);
  }
  txn_.release(before);
  if (!step.command->has(commands::kWrite)) return ran;
  if (!ran || !tally.has_effect()) {
    note_dud(request, number, ran ? Dud::Kind::kIdle : Dud::Kind::kFailed, reply, start);
    if (lists_duds_ && commands::is_pop(*step.command)) duds_.back().pops = tally.vain_pops();
  } else if (lists_duds_) {
    Dud partial{.step = number, .kind = Dud::Kind::kPartial, .pops = tally.vain_pops(), .unmet = tally.unmet()};
    if (!partial.pops.empty() || !partial.unmet.empty()) duds_.push_back(std::move(partial));
  }
  return ran;
}

bool Runner::watches_hold(const Request& request, keyspace::Context& context) const {
  if (rerun_ != nullptr) {
    const uint32_t last = rerun_->refused_steps.empty() ? 0 : rerun_->refused_steps.back();
    if (rerun_->is_exact || last >= Outcome::kWatchesHeld) return last != Outcome::kWatchFailed;
  }
  const auto has_changed = [&](const auto& watch) { return changed_since(context, watch); };
  return std::ranges::none_of(request.watches, has_changed) || txn_.cold();
}

// A replay that knows what became of the request at first goes by that.
WatchTable::Verdict Runner::judge(const Request& request, keyspace::Context& context) {
  if (watches_.table == nullptr || (rerun_ != nullptr && rerun_->is_exact) || !request.guard)
    return WatchTable::Verdict::kRuns;
  const auto has_changed = [&](const keyspace::Watch& watch) { return changed_since(context, watch); };
  const WatchTable::Verdict verdict = watches_.table->judge(request, watches_.origin, has_changed, grounds_);
  return txn_.cold() ? WatchTable::Verdict::kRuns : verdict;
}

void Runner::run_steps(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome) {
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
  // A scout may come to a database before apply has added it.
  const auto is_absent = [&](int database) { return database >= context.catalog.database_count(); };
  if (is_absent(request.database) || std::ranges::any_of(request.watches, is_absent, &keyspace::Watch::database))
    return reply.error("ERR DB index is out of range");
  const bool has_duds = rerun_ != nullptr && !rerun_->duds.empty();
  if (has_duds && rerun_->duds[0].step == Dud::kWhole) return reply.raw(rerun_->duds[0].resp2, rerun_->duds[0].resp3);
  const auto run_step = [&](uint32_t number) {
    const Step& step = request.steps[number];
    context.must_lack = rerun_ != nullptr && std::ranges::binary_search(rerun_->refused_steps, number);
    ran_through_ &= has_duds || lists_duds_ ? run_weighed(request, number, scope, reply)
                                            : commands::run(*step.command, step.args, scope, reply);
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

  const auto note_verdict = [&](uint32_t verdict) {
    if (catalog_->behaviour < 3 || !context.writable || !writes(request)) return;
    refused_steps_.push_back(verdict);
    outcome.refused_steps = refused_steps_;
  };
  const WatchTable::Verdict verdict = judge(request, context);
  if (verdict == WatchTable::Verdict::kContested) {
    outcome.bounced = true;
    outcome.contested_by = grounds_.holders;
    return;
  }
  if (verdict != WatchTable::Verdict::kRuns || !watches_hold(request, context)) {
    outcome.discarded = true;
    if (verdict == WatchTable::Verdict::kDiscarded) outcome.discarded_by = grounds_.watch;
    note_verdict(Outcome::kWatchFailed);
    const resp::Reply::Mark start = reply.mark();
    verdict == WatchTable::Verdict::kRuns ? reply.null_array() : reply.error(WatchTable::error_for(verdict));
    return note_dud(request, Dud::kWhole, Dud::Kind::kFailed, reply, start);
  }
  const auto written = [&] { return reply.mark().resp2 + reply.mark().resp3; };
  const size_t start = written();
  step_ends_.clear();
  reply.array(request.steps.size());
  for (uint32_t number = 0; number < request.steps.size(); ++number) {
    run_step(number);
    step_ends_.push_back(static_cast<uint32_t>(written() - start));
  }
  if (context.met_removals) note_verdict(Outcome::kWatchesHeld);
  outcome.step_ends = step_ends_;
  outcome.database = scope.database;
}

}  // namespace lockstep::machine
