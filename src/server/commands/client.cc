// CLIENT. It sees the connections of this node alone.
#include <absl/strings/ascii.h>

#include <functional>

#include "commands/arguments.h"
#include "server/clients.h"
#include "server/commands/info.h"

namespace lockstep::server {
namespace {

using commands::is_word;
using Filter = std::function<bool(const Connection&)>;

Bytes flags_of(const Connection& connection) {
  const Session& session = connection.session();
  Bytes flags;
  if (session.monitoring) flags += 'O';
  if (session.subscribed) flags += 'P';
  if (session.in_multi()) flags += 'x';
  if (connection.blocked()) flags += 'b';
  if (session.tracking) flags += 't';
  return flags.empty() ? "N" : flags;
}

void describe(Clients& clients, const Connection& connection, Bytes& out) {
  const Session& session = connection.session();
  const auto topics = [&](PubSub::Kind kind) { return clients.pubsub.topics_of(session.id, kind).size(); };
  const Tracker::Client* tracking = clients.tracker.find(session.id);
  fmt::format_to(
      std::back_inserter(out),
      "id={} addr={} laddr={} fd=-1 name={} age={} idle={} flags={} db={} sub={} psub={} ssub={} multi={} watch={} "
      "qbuf={} "
      "qbuf-free=0 argv-mem=0 multi-mem=0 rbs=0 rbp=0 obl=0 oll=0 omem={} tot-mem={} events=r cmd={} user={} redir={} "
      "resp={} lib-name={} lib-ver={}",
      session.id, connection.socket().peer_address(), connection.socket().local_address(), session.name,
      (clients.coarse_now() - session.created) / 1s, (clients.coarse_now() - session.last_active) / 1s,
      flags_of(connection), session.database, topics(PubSub::kChannel), topics(PubSub::kPattern),
      topics(PubSub::kShardChannel), session.in_multi() ? std::ssize(*session.transaction) : -1,
      session.transaction ? session.transaction->watched() : 0, connection.input_bytes(), connection.output_bytes(),
      sizeof(Connection) + connection.held_bytes(),
      session.last_command != nullptr ? session.last_command->name : "NULL", session.user,
      tracking != nullptr ? static_cast<int64_t>(tracking->redirect) : -1, static_cast<int>(session.protocol),
      session.library, session.library_version);
}

Filter of_type(View type) {
  const bool pubsub = is_word(type, "pubsub");
  if (pubsub || is_word(type, "normal"))
    return [pubsub](const Connection& c) { return c.session().subscribed == pubsub; };
  if (is_word(type, "master") || is_word(type, "replica") || is_word(type, "slave"))
    return [](const Connection&) { return false; };
  refuse(fmt::format("ERR Unknown client type '{:.128}'", type));
}

void list(Call& call) {
  Filter wanted = [](const Connection&) { return true; };
  commands::Options options(call.args, 2);
  if (options.take("type", 1)) {
    wanted = of_type(options.next());
  } else if (options.take("id", 1)) {
    std::set<uint64_t> ids;
    while (options.more()) ids.insert(commands::to_integer(options.next(), "ERR Invalid client ID"));
    wanted = [ids](const Connection& c) { return ids.contains(c.session().id); };
  }
  if (options.more()) refuse(commands::kSyntaxError);
  Bytes text;
  for (const auto& [id, connection] : call.clients.connections()) {
    if (!wanted(connection)) continue;
    describe(call.clients, connection, text);
    // Valkey's totals. CLIENT INFO lacks them, since go-redis refuses a field there that it does not know.
    text += fmt::format(" tot-net-in={} tot-net-out={} tot-cmds={}\n", connection.received_bytes(),
                        connection.socket().sent(), connection.session().commands);
  }
  if (!call.clients.memory.budget().fits(text.size())) refuse(fmt::format("ERR {}", kNoMemory));
  call.reply().verbatim(text);
}

void info(Call& call) {
  Bytes text;
  describe(call.clients, call.connection, text);
  text += '\n';
  call.reply().verbatim(text);
}

Filter kill_filter(Call& call, View name, View value) {
  if (is_word(name, "addr")) return [value](const Connection& c) { return c.socket().peer_address() == value; };
  if (is_word(name, "laddr")) return [value](const Connection& c) { return c.socket().local_address() == value; };
  if (is_word(name, "type")) return of_type(value);
  if (is_word(name, "user")) {
    if (!call.clients.users.privilege_of(value)) refuse(fmt::format("ERR No such user '{:.128}'", value));
    return [value](const Connection& c) { return c.session().user == value; };
  }
  if (is_word(name, "maxage")) {
    const int64_t seconds = commands::to_integer(value, "ERR maxage is not an integer or out of range");
    if (seconds <= 0) refuse("ERR maxage should be greater than 0");
    return [seconds, now = call.clients.coarse_now()](const Connection& c) {
      return (now - c.session().created) / 1s >= seconds;
    };
  }
  if (!is_word(name, "id")) refuse(commands::kSyntaxError);
  const uint64_t id = commands::to_integer_in(value, 1, INT64_MAX, "ERR client-id should be greater than 0");
  return [id](const Connection& c) { return c.session().id == id; };
}

void kill(Call& call) {
  const bool by_address_alone = call.args.size() == 3;
  bool skip_caller = !by_address_alone;
  std::map<Bytes, Filter> filters;  // a repeated one replaces the earlier
  if (by_address_alone) filters["addr"] = kill_filter(call, "addr", call.args[2]);
  for (commands::Options options(call.args, by_address_alone ? 3 : 2); options.more();) {
    const View name = options.next();
    const View value = options.next();
    if (!is_word(name, "skipme")) {
      filters[absl::AsciiStrToLower(to_absl(name))] = kill_filter(call, name, value);
      continue;
    }
    skip_caller = is_word(value, "yes");
    if (!skip_caller && !is_word(value, "no")) refuse(commands::kSyntaxError);
  }
  int64_t killed = 0;
  for (const auto& [id, connection] : call.clients.connections()) {
    if (connection.hung_up() || (skip_caller && id == call.session.id)) continue;
    if (!std::ranges::all_of(filters, [&c = connection](const auto& filter) { return filter.second(c); })) continue;
    call.clients.find(id)->close();
    ++killed;
  }
  if (!by_address_alone) return call.reply().integer(killed);
  if (killed == 0) refuse("ERR No such client");
  call.reply().ok();
}

void unblock(Call& call) {
  if (call.args.size() > 4) refuse(commands::wrong_arity(call.command->name));
  const bool with_error = call.args.size() == 4 && is_word(call.args[3], "error");
  if (call.args.size() == 4 && !with_error && !is_word(call.args[3], "timeout")) {
    refuse("ERR CLIENT UNBLOCK reason should be TIMEOUT or ERROR");
  }
  Connection* target = call.clients.find(commands::to_integer(call.args[2]));
  call.reply().integer(target != nullptr && target->unblock(with_error) ? 1 : 0);
}

void id(Call& call) { call.reply().integer(static_cast<int64_t>(call.session.id)); }

void get_name(Call& call) { call.session.name.empty() ? call.reply().null() : call.reply().bulk(call.session.name); }

void set_name(Call& call) {
  call.session.name = checked_name(call.args[2]);
  call.reply().ok();
}

void set_info(Call& call) {
  const bool library = is_word(call.args[2], "lib-name");
  if (!library && !is_word(call.args[2], "lib-ver"))
    refuse(fmt::format("ERR Unrecognized option '{:.128}'", call.args[2]));
  (library ? call.session.library : call.session.library_version) = checked_name(call.args[3], call.args[2]);
  call.reply().ok();
}

Flow set_reply_mode(Call& call) {
  ReplyMode& mode = call.session.reply_mode;
  if (is_word(call.args[2], "on")) {
    mode = ReplyMode::kOn;
    call.reply().ok();
  } else if (is_word(call.args[2], "off")) {
    mode = ReplyMode::kOff;
  } else if (!is_word(call.args[2], "skip")) {
    refuse(commands::kSyntaxError);
  } else if (mode != ReplyMode::kOff) {
    mode = ReplyMode::kSkipNext;
  }
  return Flow::kDone;
}

void accept_switch(Call& call) {
  if (!is_word(call.args[2], "on") && !is_word(call.args[2], "off")) refuse(commands::kSyntaxError);
  call.reply().ok();
}

}  // namespace

View checked_name(View name, View what) {
  if (!std::ranges::all_of(name, [](char c) { return c >= '!' && c <= '~'; })) {
    refuse(fmt::format("ERR {} cannot contain spaces, newlines or special characters.", what));
  }
  if (name.size() > kNameBytesMax) refuse(fmt::format("ERR {} cannot be longer than {} bytes.", what, kNameBytesMax));
  return name;
}

std::vector<Handler> client_handlers() {
  return {{"client|id", id, kEager},
          {"client|info", info},
          {"client|list", list},
          {"client|kill", kill},
          {"client|unblock", unblock},
          {"client|getname", get_name, kEager},
          {"client|setname", set_name, kEager},
          {"client|setinfo", set_info, kEager},
          {"client|reply", set_reply_mode, kEager},
          {"client|no-evict", accept_switch},
          {"client|no-touch", accept_switch}};
}

}  // namespace lockstep::server
