// CLUSTER. The map has one shard, whose master is the node for the client's address.
#include "node/server/commands/info.h"
#include "node/server/commands/locate_job.h"
#include "node/server/routing/slots.h"

namespace lockstep::server {
namespace {

using Location = Locator::Location;
using Shard = Locator::Locations;  // its master, and then its replicas

// Libraries forget the addresses that they were given for those in the map. So a few other nodes are listed as
// replicas, for them to ask when the master has died.
constexpr size_t kReplicasMax = 2;
constexpr int64_t kLastSlot = kSlots - 1;

Locator::Query query_for(View host) { return {.host = host, .port = Port::kCluster, .count = 1 + kReplicasMax}; }

// A node of another zone has a map with another master, so it is not listed.
Shard within_zone(Shard shard) {
  if (!shard.empty()) std::erase_if(shard, [zone = shard[0].zone](const Location& node) { return node.zone != zone; });
  return shard;
}

template <void (*Describe)(Call&, const Shard&)>
Flow with_shard(Call& call) {
  if (const auto cause = call.connection.read_refusal()) return call.connection.refuse(*cause);
  LocateJob& job = LocateJob::of(call);
  std::optional<Shard> found = job.inquiry.locate(query_for(job.host));
  if (!found) return LocateJob::wait(call);
  if (found->empty()) return call.connection.refuse(machine::Refusal::kClusterDown, "no node serves on a cluster port");
  const Shard shard = within_zone(*std::move(found));
  for (const Location& node : shard) call.clients.liveness.check(node.node);
  Describe(call, shard);
  return Flow::kDone;
}

void describe_slots(Call& call, const Shard& shard) {
  resp::Reply reply = call.reply();
  reply.array(1);
  reply.array(2 + shard.size());
  reply.integer(0);
  reply.integer(kLastSlot);
  for (const Location& node : shard) {
    reply.array(4);
    reply.bulk(node.address.host);
    reply.integer(node.address.port);
    reply.bulk(node.id);
    reply.map(0);
  }
}

void describe_shards(Call& call, const Shard& shard) {
  resp::Reply reply = call.reply();
  reply.array(1);
  Fields fields(reply, 2);
  fields.named("slots").array(2);
  reply.integer(0);
  reply.integer(kLastSlot);
  fields.named("nodes").array(shard.size());
  for (const Location& node : shard) {
    Fields(reply, 7)
        .text("id", node.id)
        .integer("port", node.address.port)
        .text("ip", node.address.host)
        .text("endpoint", node.address.host)
        .text("role", &node == shard.data() ? "master" : "replica")
        .integer("replication-offset", call.clients.backend.shown())
        .text("health", "online");
  }
}

Bytes line_of(const Call& call, const Location& node, const Location& master) {
  const Bytes start = fmt::format("{} {}:{}@0 {}", node.id, node.address.host, node.address.port,
                                  node.node == call.clients.backend.incarnation() ? "myself," : "");
  return node.node == master.node ? fmt::format("{}master - 0 0 1 connected 0-{}", start, kLastSlot)
                                  : fmt::format("{}slave {} 0 0 1 connected", start, master.id);
}

// Some libraries need the line of the node that they have asked.
void describe_nodes(Call& call, const Shard& shard) {
  Clients& clients = call.clients;
  Bytes text;
  for (const Location& node : shard) text += line_of(call, node, shard.front()) + '\n';
  if (std::ranges::count(shard, clients.backend.incarnation(), &Location::node) == 0) {
    const Location own{.node = clients.backend.incarnation(),
                       .id = own_node_id(clients),
                       .address = io::Address::parse(clients.options.advertised.cluster).value_or(io::Address{})};
    text += line_of(call, own, shard.front()) + '\n';
  }
  call.reply().verbatim(text);
}

void describe_replicas(Call& call, const Shard& shard) {
  const View id = call.args[2];
  if (id != shard.front().id) {
    const bool is_listed = id == own_node_id(call.clients) || std::ranges::count(shard, id, &Location::id) > 0;
    refuse(is_listed ? "ERR The specified node is not a master" : fmt::format("ERR Unknown node {:.128}", id));
  }
  resp::Reply reply = call.reply();
  reply.array(shard.size() - 1);
  for (const Location& node : std::span(shard).subspan(1)) reply.bulk(line_of(call, node, shard.front()));
}

void cluster_info(Call& call) {
  const Bytes host = host_of(call.connection.socket());
  const size_t nodes = within_zone(call.clients.locator.locate(query_for(host))).size();
  call.reply().verbatim(
      fmt::format("cluster_state:{0}\r\ncluster_slots_assigned:{1}\r\ncluster_slots_ok:{1}\r\ncluster_slots_pfail:0\r\n"
                  "cluster_slots_fail:0\r\ncluster_known_nodes:{2}\r\ncluster_size:1\r\ncluster_current_epoch:1\r\n"
                  "cluster_my_epoch:1\r\n",
                  call.clients.read_refusal() ? "fail" : "ok", kSlots, std::max<size_t>(nodes, 1)));
}

void own_id(Call& call) { call.reply().bulk(own_node_id(call.clients)); }
void own_shard_id(Call& call) { call.reply().bulk(hex_id(call.clients.backend.cluster())); }
void key_slot(Call& call) { call.reply().integer(slot_of(call.args[2])); }
void agree(Call& call) { call.reply().ok(); }

template <bool Anywhere>
void set_reads(Call& call) {
  if (call.session.redirection) call.session.redirection->reads_anywhere = Anywhere;
  call.reply().ok();
}

}  // namespace

std::vector<Handler> cluster_handlers() {
  return {{"cluster|slots", with_shard<describe_slots>},
          {"cluster|shards", with_shard<describe_shards>},
          {"cluster|nodes", with_shard<describe_nodes>},
          {"cluster|replicas", with_shard<describe_replicas>},
          {"cluster|slaves", with_shard<describe_replicas>},
          {"cluster|info", cluster_info},
          {"cluster|myid", own_id},
          {"cluster|myshardid", own_shard_id},
          {"cluster|keyslot", key_slot, kEager},
          {"readonly", set_reads<true>, kEager},
          {"readwrite", set_reads<false>, kEager},
          {"asking", agree, kEager}};
}

}  // namespace lockstep::server
