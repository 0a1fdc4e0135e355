// The commands with which a connection begins and ends.
#include "node/commands/arguments.h"
#include "node/server/clients.h"
#include "node/server/commands/info.h"

namespace lockstep::server {
namespace {

void log_in(Call& call, View user, View password) {
  const Users::User* found = call.clients.users.check(user, password);
  if (found == nullptr) {
    ++call.clients.counters.failed_logins;
    const bool is_known = call.clients.users.find(user) != nullptr;
    call.clients.denials.on_failed_login(call.connection, is_known ? std::optional(user) : std::nullopt);
    refuse("WRONGPASS invalid username-password pair or user is disabled.");
  }
  call.session.logged_in = true;
  found->give_rights_to(call.session);
  call.session.user = user;
}

void auth(Call& call) {
  if (call.args.size() > 3) refuse(commands::kSyntaxError);
  if (call.args.size() == 2 && !call.clients.users.required()) {
    refuse(
        "ERR AUTH <password> called without any password configured for the default user. Are you sure your "
        "configuration is correct?");
  }
  log_in(call, call.args.size() == 3 ? call.args[1] : Users::kDefault, call.args.back());
  call.reply().ok();
}

void hello(Call& call) {
  auto version = static_cast<int64_t>(call.session.protocol);
  if (call.args.size() > 1)
    version = commands::to_integer(call.args[1], "ERR Protocol version is not an integer or out of range");
  if (version != 2 && version != 3) refuse("NOPROTO unsupported protocol version");
  std::optional<View> user;
  std::optional<View> name;
  View password;
  for (commands::Options options(call.args, 2); options.more();) {
    if (options.take("auth", 2)) {
      user = options.next();
      password = options.next();
    } else if (options.take("setname", 1)) {
      name = checked_name(options.next());
    } else {
      refuse(fmt::format("ERR Syntax error in HELLO option '{:.128}'", options.next()));
    }
  }
  if (user) log_in(call, *user, password);
  if (!call.session.logged_in) {
    refuse(
        "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> AUTH <user> "
        "<pass> option can be used to authenticate the client and select the RESP protocol version at the same time");
  }
  if (name) call.session.name = *name;
  call.session.protocol = static_cast<resp::Protocol>(version);
  const bool has_role = call.session.port != Port::kSentinel;
  Fields fields(call.reply(), has_role ? 7 : 6);
  fields.text("server", "redis")
      .text("version", kRedisVersion)
      .integer("proto", version)
      .integer("id", call.session.id)
      .text("mode", mode_of(call.session.port));
  if (has_role) fields.text("role", master_of_replica(call) ? "replica" : "master");
  fields.named("modules").array(0);
}

// As in Redis, a node that cannot serve does not say PONG, so a load balancer needs no other check.
Flow ping(Call& call) {
  if (call.args.size() > 2) refuse(commands::wrong_arity("ping"));
  if (const auto cause = call.connection.read_refusal()) return call.connection.refuse(*cause);
  Diagnostics::Stopwatch stopwatch(call.clients.diagnostics, call.connection.thread().own(*call.session.tally), true);
  resp::Reply reply = call.reply();
  if (call.session.subscribed && call.session.protocol == resp::Protocol::kResp2) {
    reply.array(2);
    reply.bulk("pong");
    reply.bulk(call.args.size() == 2 ? call.args[1] : "");
  } else if (call.args.size() == 2) {
    reply.bulk(call.args[1]);
  } else {
    reply.status("PONG");
  }
  stopwatch.stop(call, false);
  return Flow::kDone;
}

void echo(Call& call) { call.reply().bulk(call.args[1]); }

// A node that has yet to serve may not know how many there are, and after an error some libraries go on in database 0.
void select(Call& call) {
  const ServingThread& thread = call.connection.thread();
  const bool is_unsure = thread.is_loop() && !call.clients.backend.has_served();
  const int64_t databases =
      is_unsure ? keyspace::kDatabasesMax : std::max<int64_t>(thread.databases(), keyspace::kDatabasesMin);
  call.session.database = commands::to_database(call.args[1], databases);
  call.reply().ok();
}

void quit(Call& call) {
  call.clients.watch_keeper.on_quit(call.connection);
  call.session.transaction.reset();
  call.reply().ok();
  call.connection.close();
}

void reset(Call& call) {
  Session& session = call.session;
  call.clients.end_pushes(call.connection);
  call.clients.log_out(session);
  call.clients.watch_keeper.on_unwatch(call.connection);
  session.transaction.reset();
  session.protocol = resp::Protocol::kResp2;
  session.reply_mode = ReplyMode::kOn;
  session.strict = is_routed(session.port);
  session.chose_consistency = false;
  call.connection.keep_order(false);
  if (session.redirection) session.redirection->reads_anywhere = false;
  session.database = 0;
  session.name.clear();
  call.reply().status("RESET");
}

void whoami(Call& call) { call.reply().bulk(call.session.user); }

template <bool WithRules>
void list_users(Call& call) {
  const Users& users = call.clients.users;
  resp::Reply reply = call.reply();
  reply.array(users.table().size());
  for (const auto& [name, user] : users.table()) {
    if (WithRules && user.rules) {
      const Bytes mode = user.has_local_reads ? fmt::format(" {}", Users::kLocalReads) : "";
      reply.bulk(fmt::format("user {} on{} {}", name, mode, user.rules->text()));
      continue;
    }
    const View rules = user.privilege == commands::Privilege::kAdmin       ? ""
                       : user.privilege == commands::Privilege::kReadWrite ? " -@admin"
                                                                           : " -@admin -@write";
    reply.bulk(WithRules ? fmt::format("user {} on{} ~* &* +@all{}", name, users.required() ? "" : " nopass", rules)
                         : name);
  }
}

}  // namespace

std::vector<Handler> login_handlers() {
  return {{"auth", auth, kAnonymous | kSecret},
          {"hello", hello, kAnonymous | kSecret},
          {"ping", ping, kEager | kSubscribed},
          {"echo", echo, kEager},
          {"select", select, kEager},
          {"quit", quit, kEager | kControl | kAnonymous | kSubscribed},
          {"reset", reset, kControl | kAnonymous | kSubscribed},
          {"acl|whoami", whoami},
          {"acl|users", list_users<false>},
          {"acl|list", list_users<true>}};
}

}  // namespace lockstep::server
