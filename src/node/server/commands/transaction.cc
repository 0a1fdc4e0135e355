// MULTI, EXEC and WATCH. A transaction is gathered here and goes to the backend as one request.
#include "node/commands/arguments.h"
#include "node/server/clients.h"
#include "node/server/commands/merge.h"
#include "node/server/dispatch.h"

namespace lockstep::server {
namespace {

using machine::Step;

constexpr size_t kLocalStepsMax = 4096;  // they are not counted as work
constexpr View kNoPoint = "ERR that is not a point that LOCKSTEP WATCH gave";

Transaction& transaction_of(Session& session) {
  if (!session.transaction) session.transaction = std::make_unique<Transaction>();
  return *session.transaction;
}

bool outgrows(const Transaction& transaction, resp::Args args, const resp::RequestLimits& limits) {
  return transaction.weight() + Transaction::weight_of(args) > limits.bytes ||
         transaction.arguments() + args.size() > limits.arguments;
}

Bytes too_large(const resp::RequestLimits& limits) {
  return fmt::format("ERR transaction too large: the limits are {} bytes and {} arguments", limits.bytes,
                     limits.arguments);
}

// A transaction cannot wait for memory, as its client may be holding back the rest until it gets replies.
void make_room(Call& call, Transaction& transaction, size_t more_bytes = 0) {
  const Budget& budget = call.clients.memory.budget();
  const size_t bytes = transaction.held_bytes() + Transaction::weight_of(call.args) + more_bytes;
  const size_t half = budget.total() / 2;
  const bool is_oversize =
      bytes > half && call.session.in_multi() && transaction.pass_budget(call.clients.memory.oversize, half);
  if (is_oversize && budget.admits(bytes, bytes)) return;  // only what others hold can crowd it out
  if (bytes > Budget::kSmallBytes ? budget.crowded(more_bytes) : !budget.admits(bytes)) transaction.shed();
}

void multi(Call& call) {
  if (call.session.in_multi()) refuse("ERR MULTI calls can not be nested");
  Transaction& transaction = transaction_of(call.session);
  transaction.open = true;
  transaction.follows_replies = transaction.bound && call.connection.input_offset() >= transaction.first_reply_at;
  transaction.strict = call.strict;
  call.reply().ok();
}

void unwatch(Call& call) {
  call.clients.watch_keeper.on_unwatch(call.connection);
  call.session.transaction.reset();
  call.reply().ok();
}

void discard(Call& call) {
  if (!call.session.in_multi()) refuse("ERR DISCARD without MULTI");
  unwatch(call);
}

void check_watch(Call& call, resp::Args keys) {
  if (call.session.in_multi()) refuse("ERR WATCH inside MULTI is not allowed");
  Transaction& transaction = transaction_of(call.session);
  if (std::exchange(transaction.checked_command, call.session.commands) != call.session.commands)
    transaction.on_watch_sent(call.session.database, keys);
  const resp::RequestLimits& limits = call.connection.clients().options.transaction_limits;
  if (outgrows(transaction, call.args, limits)) refuse(too_large(limits));
  const size_t keys_max = call.clients.memory.budget().total() / 2 / Transaction::kWatchBytes;
  if (transaction.watched() + call.args.size() > keys_max)
    refuse(fmt::format("ERR transaction too large: this node's memory allows {} watched keys", keys_max));
}

void add_watches(Call& call, resp::Args keys, keyspace::Version version, UnixMs time) {
  Transaction& transaction = *call.session.transaction;
  make_room(call, transaction, keys.size() * Transaction::kWatchBytes);
  for (const View key : keys) transaction.watch({call.session.database, key, version, time});
  transaction.on_watch_taken();
}

template <bool TellsPoint>
Flow watch(Call& call) {
  if (is_routed(call.session.port) && !call.connection.require_loop()) return Flow::kLater;
  const resp::Args keys = call.args.subspan(TellsPoint ? 2 : 1);
  check_watch(call, keys);
  if (!TellsPoint && call.connection.bars_watch()) return call.connection.refuse_barred();
  WatchKeeper& keeper = call.clients.watch_keeper;
  if (!TellsPoint && !keeper.has_room(call.connection))
    return call.connection.refuse(machine::Refusal::kTryAgain, "too many connections are watching keys");
  const View note = TellsPoint ? View() : keeper.note_for(call.connection, keys);
  machine::Request request = call.request();
  request.note = note;
  Intent intent = call.intent();
  intent.logged = !note.empty();
  const std::optional<Answer> now = call.connection.ask(request, intent);
  if (!now) return Flow::kLater;
  call.session.transaction->was_turned_down = now->failed();
  if (now->failed()) return call.forward(*now);
  add_watches(call, keys, now->version, now->time);
  if (TellsPoint) {
    call.reply().bulk(fmt::format("{}-{}-{}", now->version, now->time, call.connection.thread().history()));
  } else {
    if (Transaction& transaction = *call.session.transaction; !std::exchange(transaction.bound, true)) {
      transaction.first_watch_at = call.connection.input_offset();
      transaction.first_reply_at = call.connection.received_bytes();
    }
    call.reply().ok();
  }
  return Flow::kDone;
}

void rewatch(Call& call) {
  check_watch(call, call.args.subspan(3));
  View rest = call.args[2];
  const auto take_number = [&] {
    const View word = rest.substr(0, rest.find('-'));
    rest.remove_prefix(std::min(word.size() + 1, rest.size()));
    return commands::to_count(word, kNoPoint);
  };
  const int64_t version = take_number();
  const int64_t time = take_number();
  if (!rest.empty()) {  // older releases name no history
    const int64_t history = commands::to_count(rest, kNoPoint);
    std::optional<int64_t>& noted = call.session.transaction->history;
    noted = noted.value_or(history) == history ? history : 0;
  }
  add_watches(call, call.args.subspan(3), version, time);
  call.reply().ok();
}

// Answers instead, if it cannot run. Its user's rights may have changed since it was queued.
std::optional<Flow> turn_down(Call& call, const Transaction& transaction, std::span<const Step> steps) {
  if (transaction.rejected) refuse("EXECABORT Transaction discarded because of previous errors.");
  const auto check = [&](const Step& step) {
    if (const auto error = call.session.denial(*step.command, step.args)) refuse(discarded_for(*error));
  };
  static constexpr std::array<View, 1> kMulti{"multi"};
  check({commands::lookup(kMulti), kMulti});
  std::ranges::for_each(steps, check);
  if (!transaction.was_shed() && !transaction.lacks_watch()) return std::nullopt;
  if (const auto cause = call.connection.read_refusal()) return call.connection.refuse(*cause);
  if (transaction.was_shed()) return call.connection.refuse(machine::Refusal::kTryAgain, kNoMemory);
  call.session.transaction->bound = true;  // a resend would be unguarded
  return call.connection.refuse(machine::Refusal::kTryAgain, "the WATCH before this transaction was refused");
}

// The transaction lasts until its reply is made, so that WatchKeeper can tell what came before that, and what after.
Flow run_watched(Call& call, const machine::Request& request, const Intent& intent) {
  const std::optional<Answer> answer = call.connection.ask(request, intent);
  if (call.connection.awaits_answer()) call.session.transaction->shed();  // the log has a copy
  return answer ? call.forward(*answer) : Flow::kLater;
}

// A point of another history may lie past changes that came after it. So its keys count as changed.
std::vector<keyspace::Watch> watches_of(const Transaction& transaction, const ServingThread& thread) {
  std::vector<keyspace::Watch> watches = transaction.watches();
  if (transaction.history && *transaction.history != thread.history()) {
    for (keyspace::Watch& watch : watches) watch = {watch.database, watch.key, keyspace::Watch::kOfOtherHistory, 0};
  }
  return watches;
}

Flow run_transaction(Call& call, const Transaction& transaction) {
  if (call.connection.has_written() && !call.connection.has_job()) return run_watched(call, {}, {});
  if (transaction.logged_watch && call.connection.in_flight() > 0) return call.connection.wait(Wait::kReplies);
  std::vector<View> args;
  const std::vector<Step> steps = transaction.steps(args);
  const bool merges = needs_merging(call, steps);
  if ((merges || transaction.lacks_watch()) && !call.connection.require_loop()) return Flow::kLater;
  if (const auto flow = call.connection.has_written() ? std::nullopt : turn_down(call, transaction, steps))
    return *flow;
  const std::vector<keyspace::Watch> watches = watches_of(transaction, call.connection.thread());
  machine::Request request = call.request(steps);
  request.transaction = true;
  request.watches = watches;
  Intent intent = call.intent(transaction.writes());
  intent.strict = intent.strict || transaction.strict || !watches.empty();  // a key may have changed on another node
  const bool is_clear = call.clients.watch_keeper.guard_if_clear(call.connection, request);
  if (!is_clear && !call.connection.require_loop()) return Flow::kLater;
  if (!is_clear) request.guard = call.clients.watch_keeper.guard_for(call.connection);
  if (!is_clear && !call.connection.has_written()) {
    using Finding = WatchKeeper::Finding;
    const Finding finding = call.clients.watch_keeper.look_over(call.connection, request);
    if (finding == Finding::kTooEarly) {
      const std::optional<machine::Refusal> cause = call.connection.read_refusal();
      if (cause || call.connection.waited() >= kWriteWaitMax)
        return call.connection.refuse(cause.value_or(machine::Refusal::kTryAgain));
      return call.connection.wait(Wait::kProgress);
    }
    intent.logged = finding == Finding::kWatchesMet;
  }
  if (merges) return run_and_merge(call, request, intent);
  return transaction.logged_watch && intent.writes ? run_watched(call, request, intent)
                                                   : call.connection.execute(request, intent);
}

Flow exec(Call& call) {
  if (!call.session.in_multi()) refuse("ERR EXEC without MULTI");
  const auto finish = [&, watch = call.session.transaction->logged_watch] {
    if (watch) call.clients.watch_keeper.on_reply_to_exec(*watch);
    call.session.transaction.reset();
  };
  try {
    if (run_transaction(call, *call.session.transaction) == Flow::kLater) return Flow::kLater;
  } catch (const CommandError&) {
    finish();
    throw;
  }
  finish();
  return Flow::kDone;
}

}  // namespace

Bytes discarded_for(View error) { return fmt::format("EXECABORT Transaction discarded because of: {}", error); }

Flow queue_in_transaction(Call& call, const Handler& handler) {
  Transaction& transaction = *call.session.transaction;
  if (call.command->has(commands::kUnsupported) ||
      (call.command->has(commands::kLocal) && handler.at_once == nullptr)) {
    return reject(call.connection, "ERR Command not allowed inside a transaction");
  }
  const resp::RequestLimits& limits = call.connection.clients().options.transaction_limits;
  // A node that is catching up may not know the cluster's limits and commands yet, so it leaves it to EXEC to refuse.
  const bool is_too_large = outgrows(transaction, call.args, limits);
  if (is_too_large && call.connection.read_refusal() != machine::Refusal::kLoading)
    return reject(call.connection, too_large(limits));
  const bool is_too_new =
      call.command->has(commands::kSince6) && !call.command->is_known_in(call.connection.thread().behaviour());
  if (is_too_large || is_too_new) transaction.shed();
  if (call.command->has(commands::kLocal) && transaction.local_steps() >= kLocalStepsMax) {
    return reject(
        call.connection,
        fmt::format("ERR transaction too large: at most {} commands for the connection or the node", kLocalStepsMax));
  }
  make_room(call, transaction);
  transaction.queue(*call.command, call.args);
  transaction.strict = transaction.strict || call.strict;
  call.reply().status("QUEUED");
  return Flow::kDone;
}

std::vector<Handler> transaction_handlers() {
  return {{"multi", multi, kEager | kControl},
          {"exec", exec, kEager | kControl | kTakesOnce},
          {"discard", discard, kEager | kControl},
          {"watch", watch<false>, kControl},
          {"unwatch", unwatch, kEager},
          {"lockstep|watch", watch<true>, kControl},
          {"lockstep|rewatch", rewatch, kEager | kControl}};
}

}  // namespace lockstep::server
