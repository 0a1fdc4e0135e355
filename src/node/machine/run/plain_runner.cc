#include "node/machine/run/plain_runner.h"

#include "node/machine/admission/backdating.h"
#include "node/machine/run/work_limits.h"

namespace lockstep::machine {

inline void PlainRunner::begin(const Run& how, keyspace::Context& context, const cache::WorkLimit& limit) {
  txn_.begin(within(limit, how.allowance), how.hold);
  txn_.set_prices(prices_in(context.catalog.behaviour));
  txn_.give_up_past(how.patience);
  runner_.begin_timing();
}

inline bool PlainRunner::run_command(const Run& how, keyspace::Context& context, resp::Reply& reply) {
  if (how.database >= context.catalog.database_count()) return false;
  commands::Scope scope{
      .context = context, .scripts = runner_.scripts(), .privilege = how.privilege, .database = how.database};
  const uint64_t weight_max = reply_weight_max(txn_);
  reply.limit_weight(weight_max, &reply_grows_);
  bool has_ended = false;
  try {
    has_failed_ = !commands::run(*how.step.command, how.step.args, scope, reply);
    has_ended = true;
  } catch (const cache::OverWorkLimit&) {   // NOLINT(bugprone-empty-catch): it has not ended
  } catch (const resp::Reply::TooHeavy&) {  // NOLINT(bugprone-empty-catch): likewise
  }
  reply_weight_ = weight_max - std::min(weight_max, reply.room());
  reply.limit_weight(UINT64_MAX);
  return has_ended && !txn_.cold() && !context.met_full && !context.lacked;
}

PlainRunner::End PlainRunner::undo(keyspace::Context& context, MakeHold make_hold) {
  if (context.events != nullptr) context.events->clear();
  const bool gave_up = txn_.gave_up() || (txn_.cold() && txn_.kind() == cache::Txn::Kind::kShared);
  if (txn_.cold() && !gave_up) {
    txn_.abort_and_wait(make_hold());
    return End::kCold;
  }
  txn_.abort();
  return gave_up && !context.needs_time ? End::kGaveUp : End::kUnusual;
}

PlainRunner::End PlainRunner::try_read(const Run& how, keyspace::Context& context, resp::Reply& reply,
                                       MakeHold make_hold) {
  context.stretch = &runner_.stretch();
  context.total_before = txn_.total_before();
  const Rng undrawn = context.rng;
  const resp::Reply::Mark start = reply.mark();
  begin(how, context, work_limit_of(context));
  choose_accounting(context, true);
  if (run_command(how, context, reply) && !context.needs_time && !txn_.streams()) {
    has_drawn_ = context.rng != undrawn;
    if (has_drawn_ && txn_.kind() == cache::Txn::Kind::kShared) {  // a client thread keeps no draw: see Runner
      reply.rewind(start);
      txn_.abort();
      return End::kGaveUp;
    }
    txn_.commit();
    return End::kDone;
  }
  reply.rewind(start);
  return undo(context, make_hold);
}

Runner::End PlainRunner::read(const Request& request, const Runner::Run& how, resp::Reply& reply, Outcome& outcome,
                              MakeHold make_hold) {
  if (request.steps.size() == 1 && is_plain(*request.steps[0].command) && !request.transaction && !request.traced &&
      !request.is_import_source && request.rules.empty()) {
    keyspace::Context context = runner_.context_for(how);
    const Run plain{.step = request.steps[0],
                    .database = request.database,
                    .privilege = request.privilege,
                    .patience = how.patience,
                    .hold = how.hold};
    switch (try_read(plain, context, reply, make_hold)) {
      case End::kDone:
        report(plain, context, outcome = {});
        if (has_drawn_) outcome.drawn_with = how.seed;
        if (!request.is_early) runner_.counts().add(context.counts);
        return Runner::End::kDone;
      case End::kCold:
        return Runner::End::kCold;
      case End::kGaveUp:
        return Runner::End::kGaveUp;
      case End::kUnusual:
        break;
    }
  }
  return runner_.run(&request, how, reply, outcome, make_hold);
}

PlainRunner::End PlainRunner::apply(const Run& how, keyspace::Context& context, resp::Reply& reply,
                                    MakeHold make_hold) {
  context.total_before = txn_.total();
  const resp::Reply::Mark start = reply.mark();
  begin(how, context, work_limit_of(context));
  choose_accounting(context, true);
  uint64_t fingerprint = runner_.fingerprint();
  txn_.fingerprint_into(fingerprint);
  if (!run_command(how, context, reply) || (how.reply_room > 0 && reply_weight_ > how.reply_room) ||
      !surely_has_room(context)) {
    reply.rewind(start);
    return undo(context, make_hold);
  }
  bar_earlier_times(context);
  changed_bytes_ = txn_.changed_bytes();
  const store::Space pages = context.catalog.databases[how.database].pages;
  txn_.note_changes(context.version, [pages](store::Space space) { return space != pages; });
  txn_.commit();
  runner_.set_fingerprint(fingerprint);
  runner_.counts().add(context.counts);
  return End::kDone;
}

bool PlainRunner::load_key(store::Space space, View key, MakeHold make_hold) {
  txn_.begin(kPrepareLimit);
  runner_.begin_timing();
  try {
    txn_.find(space, key);
  } catch (const cache::OverWorkLimit&) {  // NOLINT(bugprone-empty-catch): it is cold, or too large to hold
  }
  const bool cold = txn_.cold();
  cold ? txn_.abort_and_wait(make_hold()) : txn_.abort();
  return !cold;
}

PlainRunner::End PlainRunner::run_dry(const Run& how, keyspace::Context& context, MakeHold make_hold) {
  context.total_before = txn_.total();
  begin(how, context, kPrepareLimit);
  resp::Reply unwritten(nullptr, nullptr);
  run_command(how, context, unwritten);
  if (!txn_.cold()) txn_.note_awaited();
  return undo(context, make_hold);
}

void PlainRunner::report(const Run& how, const keyspace::Context& context, Outcome& outcome) const {
  outcome.database = how.database;
  outcome.failed = has_failed_;
  outcome.reply_weight = reply_weight_;
  outcome.version = context.version;
  outcome.time = context.now;
  outcome.valid_until = context.valid_until;
  outcome.counts = context.counts;
  outcome.units = txn_.units();
}

}  // namespace lockstep::machine
