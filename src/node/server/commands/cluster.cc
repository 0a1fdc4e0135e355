// What clients learn of the other nodes: the cluster map in its three forms, and WAIT.
#include "common/base/hash.h"
#include "common/io/address.h"
#include "node/commands/arguments.h"
#include "node/server/clients.h"
#include "node/server/commands/info.h"
#include "node/server/commands/roll_job.h"
#include "node/server/slots.h"

namespace lockstep::server {
namespace {

Flow wait_for_nodes(Call& call) {
  Clients& clients = call.clients;
  const auto plan = [&] {
    const auto enough = static_cast<size_t>(std::max<int64_t>(commands::to_integer(call.args[1]), 0));
    const Duration limit = commands::to_timeout_from_ms(call.args[2], clients.loop.wall_ms());
    return RollJob::Plan{.roll_call = &clients.pings,
                         .question = Ping{},
                         .asked = clients.backend.members(),
                         .limit = limit,
                         .enough = enough,
                         .blocking = true};
  };
  Flow flow{};
  if (const auto present = RollJob::of(call, plan).gather(call, flow)) {
    call.reply().integer(std::max<int64_t>(std::ssize(*present) - 1, 0));
  }
  return flow;
}

// A transaction cannot wait, and its writes have only just been applied here.
void wait_in_transaction(Call& call) {
  commands::to_integer(call.args[1]);
  commands::to_timeout_from_ms(call.args[2], call.clients.loop.wall_ms());
  call.reply().integer(0);
}

struct SlotRange {
  int64_t first = 0;
  int64_t last = 0;
};

struct Shard {
  Bytes id;
  io::Address address;
  bool own = false;
  std::vector<SlotRange> ranges;
};

Bytes id_of(const feed::Member& member) { return hex_id(hash64(member.peer_address)); }

template <void (*Describe)(Call&, const std::vector<Shard>&)>
void with_shards(Call& call) {
  for (const feed::Member& member : call.clients.backend.members()) {
    if (member.incarnation != call.clients.backend.incarnation()) continue;
    const io::Address address = io::Address::parse(member.client_address).value_or(io::Address{});
    return Describe(call, {{id_of(member), address, true, {{0, kSlots - 1}}}});
  }
  refuse("ERR this node has not joined the cluster yet");
}

void describe_slots(Call& call, const std::vector<Shard>& shards) {
  std::map<int64_t, std::pair<int64_t, const Shard*>> by_first_slot;
  for (const Shard& shard : shards) {
    for (const SlotRange& range : shard.ranges) by_first_slot[range.first] = {range.last, &shard};
  }
  resp::Reply reply = call.reply();
  reply.array(by_first_slot.size());
  for (const auto& [first, rest] : by_first_slot) {
    const auto& [last, shard] = rest;
    reply.array(3);
    reply.integer(first);
    reply.integer(last);
    reply.array(4);
    reply.bulk(shard->address.host);
    reply.integer(shard->address.port);
    reply.bulk(shard->id);
    reply.map(0);
  }
}

void describe_shards(Call& call, const std::vector<Shard>& shards) {
  resp::Reply reply = call.reply();
  reply.array(shards.size());
  for (const Shard& shard : shards) {
    Fields fields(reply, 2);
    fields.named("slots").array(2 * shard.ranges.size());
    for (const SlotRange& range : shard.ranges) {
      reply.integer(range.first);
      reply.integer(range.last);
    }
    fields.named("nodes").array(1);
    Fields(reply, 7)
        .text("id", shard.id)
        .integer("port", shard.address.port)
        .text("ip", shard.address.host)
        .text("endpoint", shard.address.host)
        .text("role", "master")
        .integer("replication-offset", call.clients.backend.shown())
        .text("health", "online");
  }
}

void describe_nodes(Call& call, const std::vector<Shard>& shards) {
  Bytes text;
  for (const Shard& shard : shards) {
    text += fmt::format("{} {}:{}@0 {}master - 0 0 {} connected", shard.id, shard.address.host, shard.address.port,
                        shard.own ? "myself," : "", &shard - shards.data() + 1);
    for (const SlotRange& range : shard.ranges) text += fmt::format(" {}-{}", range.first, range.last);
    text += '\n';
  }
  call.reply().verbatim(text);
}

void cluster_info(Call& call) {
  const bool serving = !call.clients.read_refusal();
  call.reply().verbatim(
      fmt::format("cluster_state:{0}\r\ncluster_slots_assigned:{1}\r\ncluster_slots_ok:{1}\r\ncluster_slots_pfail:0\r\n"
                  "cluster_slots_fail:0\r\ncluster_known_nodes:{2}\r\ncluster_size:{2}\r\ncluster_current_epoch:{2}"
                  "\r\ncluster_my_epoch:1\r\n",
                  serving ? "ok" : "fail", kSlots, call.clients.backend.member_count()));
}

void own_id(Call& call) {
  for (const feed::Member& member : call.clients.backend.members()) {
    if (member.incarnation == call.clients.backend.incarnation()) return call.reply().bulk(id_of(member));
  }
  refuse("ERR this node has not joined the cluster yet");
}

void key_slot(Call& call) { call.reply().integer(slot_of(call.args[2])); }

void no_replicas(Call& call) { call.reply().array(0); }
void agree(Call& call) { call.reply().ok(); }

}  // namespace

std::vector<Handler> cluster_handlers() {
  Handler wait("wait", wait_in_transaction);
  wait.stepwise = wait_for_nodes;
  return {{"cluster|slots", with_shards<describe_slots>},
          {"cluster|shards", with_shards<describe_shards>},
          {"cluster|nodes", with_shards<describe_nodes>},
          {"cluster|info", cluster_info},
          {"cluster|myid", own_id},
          {"cluster|keyslot", key_slot, kEager},
          {"cluster|replicas", no_replicas},
          {"cluster|slaves", no_replicas},
          {"cluster|myshardid", own_id},
          {"readonly", agree, kEager},
          {"readwrite", agree, kEager},
          {"asking", agree, kEager},
          wait};
}

}  // namespace lockstep::server
