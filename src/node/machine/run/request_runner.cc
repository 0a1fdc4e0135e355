#include "node/machine/run/request_runner.h"

#include "node/data/keyspace/cluster_mode.h"
#include "node/data/keyspace/subscribers.h"
#include "node/machine/once/brief_once.h"
#include "node/machine/request_parts.h"
#include "node/machine/run/work_limits.h"

namespace lockstep::machine {
namespace {

// A request is in memory several times while it runs, and a node's headroom allows for one that fits a log entry.
// Any more comes out of what behaviour 4 has added to the limit.
void charge_for_copies(const Request& request, const keyspace::Context& context) {
  uint64_t bytes = argument_bytes(request);
  constexpr uint64_t kCopies = 4;
  bytes -= std::min<uint64_t>(bytes, kRequestBytesMax);
  const uint64_t limit = context.txn.limit().bytes;
  context.txn.add_bytes(std::min(kCopies * bytes, limit - std::min(limit, context.catalog.work_bytes())));
}

}  // namespace

void RequestRunner::run(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome) {
  if (request.once && request.once->until != 0) return run_once<BriefOnceLedger>(request, context, reply, outcome);
  if (request.once) return run_once<OnceLedger>(request, context, reply, outcome);
  run_bounded(request, context, reply, outcome);
  if (request.note.empty() || !request.steps.empty()) return;
  keyspace::record_cluster_mode(context, request.note);
  try {
    keyspace::record_survivors(context, request.note);
    if (!keyspace::record_subscriptions(context, request.note)) steps_.note_failure();
  } catch (const cache::OverWorkLimit&) {  // NOLINT(bugprone-empty-catch): with the limit lifted, the run is cold
  }
}

template <typename Ledger>
void RequestRunner::run_once(const Request& request, keyspace::Context& context, resp::Reply& reply, Outcome& outcome) {
  const cache::WorkLimit limit = txn_.limit();
  const cache::Txn::Savepoint start = txn_.mark();
  const cache::SpaceSize before = txn_.total();
  outcome.database = request.database;
  try {
    txn_.lift_limit();
    Ledger ledger(context, request, *request.once);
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
    if (!steps_.may_read_replies()) both.narrow_past(OnceLedger::kReplyBytesMax, reply);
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
    reply.take(std::move(resp2), std::move(resp3));
  } catch (const CommandError& error) {
    undo(request, start, context, outcome);
    reply.error(error.text);
  } catch (const cache::OverWorkLimit&) {  // NOLINT(bugprone-empty-catch): with the limit lifted, the run is cold
  }
}

void RequestRunner::undo(const Request& request, cache::Txn::Savepoint to, keyspace::Context& context,
                         Outcome& outcome) {
  steps_.note_failure();
  txn_.rollback(to);
  if (context.events != nullptr) context.events->clear();
  if (context.effects != nullptr) context.effects->undo_to(0);
  outcome = {.database = request.database,
             .refused_as_full = context.met_full,
             .version = outcome.version,
             .time = outcome.time};
}

void RequestRunner::run_bounded(const Request& request, keyspace::Context& context, resp::Reply& reply,
                                Outcome& outcome) {
  const cache::Txn::Savepoint savepoint = txn_.mark();
  const resp::Reply::Mark start = reply.mark();
  const cache::SpaceSize before = txn_.total();
  if (txn_.tracks_working_set()) charge_for_copies(request, context);
  bool over_limit = false;
  std::optional<Bytes> refusal;  // of an atomic transaction
  const bool brief = txn_.kind() == cache::Txn::Kind::kShared;
  const uint64_t weight_max = reply_weight_max(txn_);
  reply.limit_weight(weight_max, &reply_grows_);
  try {
    steps_.run(request, context, reply, outcome);
  } catch (CommandError& error) {
    refusal = std::move(error.text);
  } catch (const cache::OverWorkLimit&) {
    over_limit = true;
  } catch (const resp::Reply::TooHeavy&) {
    over_limit = true;
    if (brief) txn_.abandon();  // the loop allows more
  }
  outcome.reply_weight = weight_max - std::min(weight_max, reply.room());
  reply.limit_weight(UINT64_MAX);
  std::optional<Bytes> error = lack_of_room(before, context);
  if (over_limit && !context.met_full) error = over_limit_error(context);
  if (refusal && !error) error = std::move(refusal);
  // What has been sent cannot be taken back.
  if (txn_.streams() && (error || steps_.has_failed())) txn_.abandon();
  if (!error) {
    if (context.writable) outcome.changed_bytes = txn_.changed_bytes();
    outcome.has_removed = context.writable && txn_.total().records < before.records;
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
  if (context.catalog.has(Feature::kUnitsStopAtLimit)) txn_.forget_units_past_limit();
  reply.error(*error);
  steps_.note_undone(request, reply, start);
}

void RequestRunner::on_reply_growth(size_t bytes) {
  const auto& [spill, reply, context] = streaming_;
  if (spill != nullptr && context->needs_time) txn_.give_up();  // it has to begin again in any case
  if (spill != nullptr && !txn_.cold() && !reply->has_gap()) {
    txn_.stream();
    if (!(*spill)()) txn_.give_up();
    reply->limit_weight(txn_.limit().bytes / 2, &reply_grows_);
  }
  make_room_for_reply(txn_, bytes);
}

}  // namespace lockstep::machine
