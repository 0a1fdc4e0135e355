// SENTINEL. Each node answers as one of the Sentinels of a master without replicas, which is the strict port of the
// node for the client's address.
#include "node/server/commands/sentinel.h"

#include <absl/strings/ascii.h>

#include "node/commands/arguments.h"
#include "node/server/commands/info.h"
#include "node/server/commands/locate_job.h"

namespace lockstep::server {
namespace {

using Location = Locator::Location;

constexpr size_t kOtherSentinelsMax = 4;  // some libraries connect to all that they hear of
constexpr size_t kNumbersListed = 16;     // redis-py knows only the names that SENTINEL MASTERS lists
constexpr Duration kSilenceMax = 2s;      // of a node that is listed under a numbered name
constexpr Duration kNumberedWaitMax = 2s;
constexpr View kNoSuchMaster = "ERR No such master with that name";

// Of this zone alone, since those of another name other nodes.
Locator::Locations other_sentinels(Clients& clients, View host) {
  Locator::Locations found =
      clients.locator.locate({.host = host, .port = Port::kSentinel, .count = kOtherSentinelsMax + 1});
  const feed::Member* own = clients.locator.own_member();
  std::erase_if(found,
                [&](const Location& other) { return other.node == own->incarnation || other.zone != own->zone; });
  found.resize(std::min(found.size(), kOtherSentinelsMax));
  return found;
}

// The fields that masters and sentinels have in common. The caller adds so many more.
Fields describe(Call& call, View name, const Location& location, View flags, size_t more) {
  Fields fields(call.reply(), 11 + more);
  fields.text("name", name)
      .text("ip", location.address.host)
      .text("port", fmt::to_string(location.address.port))
      .text("runid", location.id)
      .text("flags", flags)
      .text("link-pending-commands", "0")
      .text("link-refcount", "1")
      .text("last-ping-sent", "0")
      .text("last-ok-ping-reply", "0")
      .text("last-ping-reply", "0")
      .text("down-after-milliseconds", fmt::to_string(Liveness::kDownAfter / 1ms));
  return fields;
}

void describe_master(Call& call, const MasterName& name, const Location& location, size_t sentinels) {
  describe(call, name.text(), location, "master", 9)
      .text("info-refresh", "0")
      .text("role-reported", "master")
      .text("role-reported-time", "0")
      .text("config-epoch", "0")
      .text("num-slaves", "0")
      .text("num-other-sentinels", fmt::to_string(sentinels))
      .text("quorum", "1")
      .text("failover-timeout", "3000")
      .text("parallel-syncs", "1");
}

MasterName master_name(const Call& call) {
  const std::optional<MasterName> name = MasterName::parse(call.args[2]);
  if (!name) refuse(kNoSuchMaster);
  return *name;
}

// Gives `reply` the node for that name, or null if this node does not serve or knows of none.
Flow with_master(Call& call, const MasterName& name, Visitor<void(const Location*, View host)> reply) {
  LocateJob& job = LocateJob::of(call);
  const auto found = call.connection.read_refusal() ? Locator::Locations() : job.inquiry.locate(name.query(job.host));
  if (!found) return LocateJob::wait(call);
  if (!found->empty()) call.clients.sentinel_events.on_named(job.host, name, found->front());
  reply(found->empty() ? nullptr : &found->front(), job.host);
  return Flow::kDone;
}

Flow master_address(Call& call) {
  const auto reply_with = [&](const Location* master, View /*host*/) {
    resp::Reply reply = call.reply();
    if (master == nullptr) return reply.null_array();
    reply.array(2);
    reply.bulk(master->address.host);
    reply.bulk(fmt::to_string(master->address.port));
  };
  if (const std::optional<MasterName> name = MasterName::parse(call.args[2]))
    return with_master(call, *name, reply_with);
  reply_with(nullptr, {});
  return Flow::kDone;
}

Flow master(Call& call) {
  const MasterName name = master_name(call);
  return with_master(call, name, [&](const Location* found, View host) {
    if (found == nullptr) refuse("ERR this sentinel knows of no node that serves on a --strict-listen port");
    describe_master(call, name, *found, other_sentinels(call.clients, host).size());
  });
}

// A numbered name waits only for a node that has long been silent, or any node's death would hold up every client.
bool numbered_nodes_are_known(Call& call) {
  LocateJob& job = LocateJob::of(call);
  if (!job.inquiry.is_informed()) return false;
  for (size_t number = 0; number < kNumbersListed; ++number) {
    for (const Location& location : call.clients.locator.locate(MasterName{number}.query(job.host)))
      call.clients.liveness.check(location.node);
  }
  for (size_t number = 0; number < kNumbersListed; ++number) {
    if (!job.inquiry.locate(MasterName{number}.query(job.host), kSilenceMax)) return false;
  }
  return true;
}

// An empty list, unlike an error, makes redis-py try the next sentinel.
Flow masters(Call& call) {
  // Probes go through the log. While that takes none, the numbered names must not keep a client from the first.
  const bool may_wait = !call.connection.read_refusal() && call.clients.backend.hindrance().empty() &&
                        call.connection.waited() < kNumberedWaitMax;
  if (may_wait && !numbered_nodes_are_known(call)) return LocateJob::wait(call);
  return with_master(call, {}, [&](const Location* first, View host) {
    call.reply().array(first == nullptr ? 0 : 1 + kNumbersListed);
    if (first == nullptr) return;
    const size_t sentinels = other_sentinels(call.clients, host).size();
    describe_master(call, {}, *first, sentinels);
    for (size_t number = 0; number < kNumbersListed; ++number) {
      const MasterName name{number};
      const Location location = call.clients.locator.locate(name.query(host)).front();
      describe_master(call, name, location, sentinels);
    }
  });
}

Flow with_other_sentinels(Call& call, Visitor<void(const Locator::Locations&)> reply) {
  master_name(call);
  LocateJob& job = LocateJob::of(call);
  if (!call.connection.read_refusal() && !job.inquiry.is_informed()) return LocateJob::wait(call);
  const Locator::Locations others = other_sentinels(call.clients, job.host);
  for (const Location& other : others) call.clients.liveness.check(other.node);
  reply(others);
  return Flow::kDone;
}

Flow sentinels(Call& call) {
  return with_other_sentinels(call, [&](const Locator::Locations& others) {
    call.reply().array(others.size());
    for (const Location& other : others) {
      describe(call, other.id, other, "sentinel", 3)
          .text("last-hello-message", "0")
          .text("voted-leader", "?")
          .text("voted-leader-epoch", "0");
    }
  });
}

Flow check_quorum(Call& call) {
  return with_other_sentinels(call, [&](const Locator::Locations& others) {
    if (call.connection.read_refusal()) refuse("NOQUORUM this node does not serve, so it names none");
    call.reply().status(
        fmt::format("OK {} usable Sentinels. Quorum and failover authorization can be reached", others.size() + 1));
  });
}

Flow replicas(Call& call) {
  master_name(call);
  call.reply().array(0);
  return Flow::kDone;
}

Flow own_id(Call& call) {
  call.reply().bulk(own_node_id(call.clients));
  return Flow::kDone;
}

Flow help(Call& call);

struct Subcommand {
  View name;
  View synonym;
  View argument;
  Flow (*run)(Call&);
};

constexpr Subcommand kSubcommands[] = {
    {"get-master-addr-by-name", "get-primary-addr-by-name", " <master-name>", master_address},
    {"master", "primary", " <master-name>", master},
    {"masters", "primaries", "", masters},
    {"sentinels", "sentinels", " <master-name>", sentinels},
    {"replicas", "slaves", " <master-name>", replicas},
    {"ckquorum", "ckquorum", " <master-name>", check_quorum},
    {"myid", "myid", "", own_id},
    {"help", "help", "", help}};

Flow help(Call& call) {
  resp::Reply reply = call.reply();
  reply.array(1 + std::size(kSubcommands));
  reply.status("SENTINEL <subcommand> [<arg> ...]. Nodes fail over by themselves. Subcommands are:");
  for (const Subcommand& each : kSubcommands)
    reply.status(fmt::format("{}{}", absl::AsciiStrToUpper(to_absl(each.name)), each.argument));
  return Flow::kDone;
}

// The subcommands are not in the command table, since that would change the errors of scripts in old logs.
Flow sentinel(Call& call) {
  if (call.args.size() < 2) refuse(commands::wrong_arity("sentinel"));
  for (const Subcommand& each : kSubcommands) {
    if (!commands::is_word(call.args[1], each.name) && !commands::is_word(call.args[1], each.synonym)) continue;
    if (call.args.size() != (each.argument.empty() ? 2 : 3))
      refuse(commands::wrong_arity(fmt::format("sentinel|{}", each.name)));
    return each.run(call);
  }
  refuse(fmt::format("ERR unknown subcommand '{:.128}'. Try SENTINEL HELP.", call.args[1]));
}

}  // namespace

Bytes sentinel_info(const Call& call) {
  Clients& clients = call.clients;
  const Bytes host = host_of(call.connection.socket());
  const Locator::Locations found =
      clients.read_refusal() ? Locator::Locations() : clients.locator.locate(MasterName{}.query(host));
  Bytes text = fmt::format("sentinel_masters:{}\r\nsentinel_tilt:0\r\n", found.size());
  for (const Location& location : found) {
    clients.liveness.check(location.node);
    text += fmt::format("master0:name={},status=ok,address={},slaves=0,sentinels={}\r\n", MasterName::kPlain,
                        location.address.text(), other_sentinels(clients, host).size() + 1);
  }
  return text;
}

// Some of the subcommands that it refuses carry passwords.
std::vector<Handler> sentinel_handlers() { return {{"sentinel", sentinel, kSecret}}; }

}  // namespace lockstep::server
