#include "node/server/dispatch.h"

#include "common/base/hash.h"
#include "node/commands/arguments.h"
#include "node/server/clients.h"
#include "node/server/hand_over.h"

namespace lockstep::server {
namespace {

constexpr Duration kReportWaitMax = kReplyMax - 1s;  // a node is slow to see such a crowd arrive, and to refuse it

size_t words_of_once(resp::Args args) { return args.size() > 1 && commands::is_word(args[1], "until") ? 5 : 3; }

// Whatever is wrong with it, its client takes the transaction to be over.
bool is_exec(resp::Args args) {
  for (;;) {
    const size_t prefix = commands::is_word(args[0], "strict") ? 1
                          : commands::is_word(args[0], "once") ? words_of_once(args)
                                                               : 0;
    if (prefix == 0 || prefix >= args.size()) return commands::is_word(prefix == 0 ? args[0] : args.back(), "exec");
    args = args.subspan(prefix);
  }
}

Flow reject(Call& call, View error) {
  call.clients.denials.on_error(call.connection, call.command, error);
  if (!call.session.in_multi() || !is_exec(call.args)) return reject(call.connection, error);
  if (const auto watch = call.session.transaction->logged_watch) call.clients.watch_keeper.on_reply_to_exec(*watch);
  call.session.transaction.reset();
  return reject(call.connection, discarded_for(error));
}

Flow reject_unknown(Call& call) {
  // A web page can make a browser send commands in the body of a request to a local port.
  if (commands::is_word(call.args[0], "post") || commands::is_word(call.args[0], "host:")) {
    call.connection.close();
    return Flow::kDone;
  }
  // Such a transaction is aborted wherever it is sent again, so its watch has nothing left to guard.
  if (call.session.in_multi()) {
    call.clients.watch_keeper.on_unwatch(call.connection);
    call.session.transaction->logged_watch.reset();
  }
  return reject(call, commands::unknown(call.args));
}

bool is_for_sentinel(View container) {
  constexpr auto kNames =
      std::to_array<View>({"acl", "auth", "client", "command", "hello", "info", "ping", "psubscribe", "punsubscribe",
                           "quit", "role", "sentinel", "subscribe", "unsubscribe"});
  return std::ranges::count(kNames, container) > 0;
}

// What the server that this kind of port stands for would say, if it lacks the command.
std::optional<Bytes> objection_of_port(const Call& call) {
  const Port port = call.session.port;
  if (port != Port::kSentinel && !call.command->has(commands::kLocal)) return std::nullopt;
  const View container = call.command->name.substr(0, call.command->name.find('|'));
  if (port == Port::kSentinel ? !is_for_sentinel(container) : container == "sentinel")
    return commands::unknown_name(call.args);
  if (port != Port::kCluster && (container == "cluster" || container == "asking"))
    return "ERR This instance has cluster support disabled";
  return std::nullopt;
}

// A subscriber takes the reply to UNSUBSCRIBE, PING or the like to mean that it has all that was published before.
bool would_overtake_messages(Call& call, const Handler& handler) {
  if (!call.session.subscribed || call.connection.has_job() ||
      (!handler.has(kSubscribed) && call.command->name != "exec"))
    return false;
  const Delivery& delivery = call.clients.delivery;
  std::optional<uint64_t>& due = call.session.messages_due;
  if (!due) due = delivery.next_message();
  if (delivery.has_delivered_before(*due)) due.reset();
  return due.has_value();
}

std::optional<Bytes> objection(const Call& call, const Handler& handler) {
  const Session& session = call.session;
  if (!session.logged_in && !handler.has(kAnonymous)) return "NOAUTH Authentication required.";
  if (std::optional<Bytes> error = objection_of_port(call)) return error;
  if (call.command->has(commands::kSince6) && !call.command->is_known_in(call.connection.thread().behaviour()) &&
      !call.connection.read_refusal()) {
    return fmt::format("ERR unknown command '{}' until every node has been upgraded", call.command->name);
  }
  if (session.database >= keyspace::kDatabasesMin && call.command->name != "select" && !handler.has(kAnonymous) &&
      session.database >= call.connection.thread().databases() && !call.connection.read_refusal()) {
    return "ERR DB index is out of range";  // SELECT could not tell yet
  }
  if (session.subscribed && session.protocol == resp::Protocol::kResp2 && !handler.has(kSubscribed)) {
    return fmt::format(
        "ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this "
        "context",
        call.command->name);
  }
  if (call.once && (handler.exists() || session.in_multi()) &&
      !(handler.has(kTakesOnce) && (handler.has(kControl) || !session.in_multi()))) {
    return session.in_multi() ? "ERR inside MULTI, ONCE goes before EXEC and nothing else"
                              : fmt::format("ERR ONCE cannot wrap '{}'", call.command->name);
  }
  // What follows MULTI must never run singly, so its EXEC is refused in its place.
  if (call.command->name == "multi" || (call.command->name == "discard" && session.in_multi())) return std::nullopt;
  return session.denial(*call.command, call.args);
}

// INFO answers in every state, unless it is itself asked to be strict.
bool is_strict_look(const Call& call, const Handler& handler) {
  return handler.has(kShowsCluster) && (call.strict || (call.session.strict && call.command->name != "info"));
}

// These take milliseconds, so a crowd of them has to end at its deadline, as reads do.
bool is_long_report(View name) {
  return name == "client|list" || name == "config|get" || name.starts_with("command") || name.starts_with("slowlog") ||
         name.starts_with("latency");
}

// Only the loop knows for certain that a command or a database is not there.
bool is_new_to_thread(const Call& call) {
  const ServingThread& thread = call.connection.thread();
  const int64_t database =
      call.command->name == "select" ? parse_integer(call.args[1]).value_or(0) : call.session.database;
  return (database >= keyspace::kDatabasesMin && database >= thread.databases()) ||
         (call.command->has(commands::kSince6) && !call.command->is_known_in(thread.behaviour()));
}

// It may just have been added through another node, and what follows a refused SELECT runs in the wrong database.
bool selects_unknown_database(const Call& call) {
  if (call.command->name != "select" || !is_new_to_thread(call)) return false;
  return parse_integer(call.args[1]) < keyspace::kDatabasesMax && !call.connection.read_refusal();
}

Flow route(Call& call, const commands::Command* command) {
  call.command = command;
  if (call.command == nullptr) return reject_unknown(call);
  Route& route = call.clients.routes.of(*call.command);
  const Handler& handler = route.handler;
  if (call.connection.has_written()) return handler.stepwise(call);
  Redirection* redirection = call.session.redirection.get();
  const bool holds_much = call.session.transaction && call.session.transaction->is_large();
  const bool is_ordinary = route.reach == Reach::kData && !holds_much && !is_new_to_thread(call) &&
                           (redirection == nullptr || redirection->lets_stay(call));
  if (!is_ordinary && !call.connection.require_loop(Wait::kLoopToBegin)) return Flow::kLater;
  if (is_ordinary) redirection = nullptr;
  ServingThread& thread = call.connection.thread();
  if (const auto error = objection(call, handler)) {
    ++thread.own(route.tally).rejected;
    return reject(call, *error);
  }
  const bool awaits_barrier = is_strict_look(call, handler) && !call.connection.has_job();
  call.monitored = call.clients.diagnostics.monitored();
  call.strict = call.strict || thread.defaults_to_strict(call.session);
  if (call.connection.first_try() || (redirection != nullptr && redirection->holds(*call.command))) {
    if (thread.is_loop() && call.clients.pause.holds(call) && call.connection.can_be_held())
      return call.connection.wait(Wait::kPause);
    if (const std::optional<Flow> flow = redirection != nullptr ? redirection->route(call) : std::nullopt) return *flow;
    ++thread.own(route.tally).calls;
    thread.sample_keys(*call.command, call.args, call.session.database);
    call.session.last_command = call.command;
    call.session.tally = &route.tally;
    if (call.monitored) call.clients.diagnostics.show(call, handler.has(kSecret));
  }
  if (call.session.in_multi() && !handler.has(kControl)) return queue_in_transaction(call, handler);
  if (const std::optional<Wait> reason = wait_for_hand_over(call)) return call.connection.wait(*reason);
  if (!handler.exists()) return call.pass_on();
  if (call.connection.in_flight() > 0 && !handler.has(kEager)) return call.connection.wait(Wait::kReplies);
  if (would_overtake_messages(call, handler)) return call.connection.wait(Wait::kSlice);
  if (is_long_report(call.command->name) && call.connection.first_try() && call.connection.waited() >= kReportWaitMax)
    return call.connection.refuse(machine::Refusal::kTryAgain);
  if (selects_unknown_database(call) && !call.connection.strict_barrier_passed())
    return call.connection.wait_in_time(Wait::kBarrier, "the log's leader is slow to answer");
  if (awaits_barrier) {
    const std::optional<Answer> passed = call.connection.ask(call.request(), {.strict = true});
    if (!passed) return Flow::kLater;
    if (passed->failed()) return call.forward(*passed);
  }
  const std::optional<ClientThreads::Hold> hold = call.clients.threads.hold_for(*call.command);
  if (handler.stepwise != nullptr) return handler.stepwise(call);
  Diagnostics::Stopwatch stopwatch(call.clients.diagnostics, thread.own(route.tally),
                                   call.command->has(commands::kFast));
  call.run(handler.at_once);
  stopwatch.stop(call, handler.has(kSecret));
  return Flow::kDone;
}

Flow strict(Call& call) {
  call.strict = true;
  while (call.args.size() > 1 && commands::is_word(call.args[0], "strict")) call.args = call.args.subspan(1);
  return route(call, commands::lookup(call.args));
}

// A node that does not serve may not know yet that all have been upgraded, so it only refuses for now.
std::optional<Flow> keep_until_from_old_nodes(Call& call) {
  Connection& connection = call.connection;
  if (has_feature(connection.thread().behaviour(), Feature::kOnceUntil) || connection.has_written() ||
      connection.has_job())
    return std::nullopt;
  if (!connection.require_loop(Wait::kLoopToBegin)) return Flow::kLater;
  const std::optional<machine::Refusal> refusal = connection.read_refusal();
  if (!refusal) return reject(call, "ERR ONCE UNTIL needs every node at release 0.7.0");
  if (!call.session.in_multi()) return connection.refuse(*refusal);
  call.session.transaction->shed();  // so that EXEC is refused, and ends it
  return std::nullopt;
}

Flow once(Call& call) {
  const size_t words = words_of_once(call.args);
  if (call.args.size() <= words) return reject(call, commands::wrong_arity("once"));
  const View id = call.args[words - 2];
  const int64_t sequence = parse_integer(call.args[words - 1]).value_or(0);
  if (call.once) return reject(call, "ERR ONCE cannot wrap itself");
  if (sequence < 1) return reject(call, "ERR ONCE takes a sequence number from 1");
  if (id.size() > kOnceClientBytesMax)
    return reject(call, fmt::format("ERR a ONCE client id is at most {} bytes", kOnceClientBytesMax));
  call.once = machine::Once{id, static_cast<uint64_t>(sequence)};
  if (words > 3) {
    const std::optional<int64_t> until = parse_integer(call.args[2]);
    if (!until || *until > keyspace::Header::kIndexedTimeMax)
      return reject(call, "ERR ONCE UNTIL takes a Unix time in milliseconds");
    if (const std::optional<Flow> flow = keep_until_from_old_nodes(call)) return *flow;
    call.once->until = std::max<int64_t>(*until, 1);
  }
  if (call.clients.users.required()) {
    call.once->user = {hash64(call.session.user), call.session.rules != nullptr};
  }
  call.args = call.args.subspan(words);
  return route(call, commands::lookup(call.args));
}

void consistency(Call& call) {
  if (commands::is_word(call.args[1], "ordered")) {
    call.connection.keep_order(true);
    return call.reply().status("ORDERED");
  }
  const bool strict = commands::is_word(call.args[1], "strict");
  if (!strict && !commands::is_word(call.args[1], "session"))
    refuse("ERR CONSISTENCY takes STRICT, SESSION or ORDERED");
  call.session.strict = strict;
  call.session.chose_consistency = true;
  call.reply().ok();
}

}  // namespace

Flow dispatch(Connection& connection, const commands::Command* command, resp::Args args) {
  if (connection.awaits_answer()) return connection.wait(Wait::kReplies);
  Call call{connection, connection.clients(), connection.session(), args};
  try {
    return route(call, command);
  } catch (const CommandError& error) {
    call.clients.denials.on_error(connection, call.command, error.text);
    connection.thread().count_error(error.text, call.session.tally);
    connection.reply().error(error.text);
    return Flow::kDone;
  }
}

Flow reject(Connection& connection, View error) {
  const Session& session = connection.session();
  if (session.in_multi()) session.transaction->rejected = true;
  // CLIENT CACHING NO was for this command. To go on tracking after CLIENT CACHING YES does no harm.
  if (Tracker::Client* client = session.tracking ? connection.clients().tracker.find(session.id) : nullptr;
      client != nullptr && client->mode == Tracker::Mode::kOptOut)
    client->exception = false;
  connection.thread().count_error(error, nullptr);
  connection.reply().error(error);
  return Flow::kDone;
}

std::vector<Handler> prefix_handlers() {
  return {{"strict", strict, kEager | kControl | kTakesOnce},
          {"once", once, kEager | kControl},
          {"consistency", consistency, kEager}};
}

}  // namespace lockstep::server
