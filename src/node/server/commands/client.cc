// CLIENT. It acts on this node's connections; CLIENT LIST also shows those of other nodes that have a name.
#include <absl/strings/ascii.h>

#include <functional>

#include "node/commands/arguments.h"
#include "node/server/clients.h"
#include "node/server/commands/info.h"
#include "node/server/commands/roll_job.h"

namespace lockstep::server {
namespace {

using commands::is_word;
using Filter = std::function<bool(const Connection&)>;

// What only a connection's own node knows of it.
struct Details {
  size_t channels = 0;
  size_t patterns = 0;
  size_t shard_channels = 0;
  int64_t queued = -1;
  size_t watched = 0;
  size_t input_bytes = 0;
  size_t output_bytes = 0;
  size_t memory_bytes = 0;
  View command = "NULL";
  int64_t redirect = -1;
  int protocol = 2;
  View library;
  View library_version;
};

void describe(const NamedClient& client, const Details& details, Bytes& out) {
  fmt::format_to(std::back_inserter(out),
                 "id={} addr={} laddr={} fd=-1 name={} age={} idle={} flags={} db={} sub={} psub={} ssub={} multi={} "
                 "watch={} qbuf={} qbuf-free=0 argv-mem=0 multi-mem=0 rbs=0 rbp=0 obl=0 oll=0 omem={} tot-mem={} "
                 "events=r cmd={} user={} redir={} resp={} lib-name={} lib-ver={}",
                 client.id, client.address, client.local_address, client.name, client.age_s, client.idle_s,
                 client.flags, client.database, details.channels, details.patterns, details.shard_channels,
                 details.queued, details.watched, details.input_bytes, details.output_bytes, details.memory_bytes,
                 details.command, client.user, details.redirect, details.protocol, details.library,
                 details.library_version);
}

void describe(Clients& clients, const Connection& connection, Bytes& out) {
  const Session& session = connection.session();
  const auto topics = [&](TopicKind kind) { return clients.pubsub.topics_of(session.id, kind).size(); };
  const Tracker::Client* tracking = clients.tracker.find(session.id);
  describe(summary_of(connection, clients.coarse_now()),
           {.channels = topics(TopicKind::kChannel),
            .patterns = topics(TopicKind::kPattern),
            .shard_channels = topics(TopicKind::kShardChannel),
            .queued = session.in_multi() ? std::ssize(*session.transaction) : -1,
            .watched = session.transaction ? session.transaction->watched() : 0,
            .input_bytes = connection.input_bytes(),
            .output_bytes = connection.output_bytes(),
            .memory_bytes = sizeof(Connection) + connection.held_bytes(),
            .command = session.last_command != nullptr ? session.last_command->name : "NULL",
            .redirect = tracking != nullptr ? static_cast<int64_t>(tracking->redirect) : -1,
            .protocol = static_cast<int>(session.protocol),
            .library = session.library,
            .library_version = session.library_version},
           out);
}

using TypeFilter = std::function<bool(bool subscribed)>;

TypeFilter of_type(View type) {
  const bool pubsub = is_word(type, "pubsub");
  if (pubsub || is_word(type, "normal")) return [pubsub](bool subscribed) { return subscribed == pubsub; };
  if (is_word(type, "master") || is_word(type, "replica") || is_word(type, "slave")) return [](bool) { return false; };
  refuse(fmt::format("ERR Unknown client type '{:.128}'", type));
}

void list_with(Call& call, std::span<const feed::Member> others) {
  TypeFilter type = [](bool) { return true; };
  std::set<uint64_t> ids;
  commands::Options options(call.args, 2);
  if (options.take("type", 1)) {
    type = of_type(options.next());
  } else if (options.take("id", 1)) {
    while (options.more()) ids.insert(commands::to_integer(options.next(), "ERR Invalid client ID"));
  }
  if (options.more()) refuse(commands::kSyntaxError);
  const auto wanted = [&](uint64_t id, bool subscribed) {
    return type(subscribed) && (ids.empty() || ids.contains(id));
  };
  // Valkey's totals. CLIENT INFO lacks them, since go-redis refuses a field there that it does not know.
  constexpr View kTotals = " tot-net-in={} tot-net-out={} tot-cmds={}\n";
  Bytes text;
  for (const auto& [id, connection] : call.clients.connections()) {
    if (!wanted(id, connection.session().subscribed)) continue;
    describe(call.clients, connection, text);
    text +=
        fmt::format(kTotals, connection.received_bytes(), connection.socket().sent(), connection.session().commands);
  }
  for (const feed::Member& member : others) {
    for (const NamedClient& client : call.clients.named_clients.of(member.incarnation)) {
      if (!wanted(client.id, client.flags.find('P') != Bytes::npos)) continue;
      describe(client, {}, text);
      text += fmt::format(kTotals, 0, 0, 0);
    }
  }
  if (!call.clients.memory.budget().fits(text.size())) refuse(fmt::format("ERR {}", kNoMemory));
  call.reply().verbatim(text);
}

void list_own(Call& call) { list_with(call, {}); }

// An operator needs this command most when the node is in trouble, so it then lists what the node knows by itself.
Flow list_with_other_nodes(Call& call) {
  constexpr Duration kWaitForLogMax = 300ms;  // writes are held back briefly around every heavy one
  Clients& clients = call.clients;
  if (!call.connection.has_job() && clients.write_refusal() == machine::Refusal::kTryAgain &&
      call.connection.waited() < kWaitForLogMax) {
    return call.connection.wait(Wait::kProgress);
  }
  if (!call.connection.has_job() && (clients.write_refusal() || clients.backend.member_count() < 2)) {
    list_own(call);
    return Flow::kDone;
  }
  const auto plan = [&] {
    std::vector<feed::Member> members = clients.backend.members();
    return RollJob::Plan{&clients.named_clients.roll_call, NamesWanted{}, std::move(members)};
  };
  Flow flow{};
  if (const auto present = RollJob::of(call, plan).gather(call, flow)) list_with(call, *present);
  return flow;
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
  if (is_word(name, "type"))
    return [type = of_type(value)](const Connection& c) { return type(c.session().subscribed); };
  if (is_word(name, "user")) {
    if (call.clients.users.find(value) == nullptr) refuse(fmt::format("ERR No such user '{:.128}'", value));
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
    // Its OK says that nothing before it was refused in silence.
    if (call.connection.in_flight() > 0) return call.connection.wait(Wait::kReplies);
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

// The machine judges each request by the mode again. A node of behaviour 5 would overlook the mark on one, but no
// cluster with such a node is in import mode.
void set_import_source(Call& call) {
  const bool on = is_word(call.args[2], "on");
  if (!on && !is_word(call.args[2], "off")) refuse(commands::kSyntaxError);
  if (on && !call.clients.backend.settings().import_mode) refuse(keyspace::kNotInImportMode);
  call.session.is_import_source = on;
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
  Handler list("client|list", list_own);
  list.stepwise = list_with_other_nodes;
  return {{"client|id", id, kEager},
          {"client|info", info},
          list,
          {"client|kill", kill},
          {"client|unblock", unblock},
          {"client|getname", get_name, kEager},
          {"client|setname", set_name, kEager},
          {"client|setinfo", set_info, kEager},
          {"client|reply", set_reply_mode, kEager},
          {"client|import-source", set_import_source},
          {"client|no-evict", accept_switch},
          {"client|no-touch", accept_switch}};
}

}  // namespace lockstep::server
