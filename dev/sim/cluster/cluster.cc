#include "sim/cluster/cluster.h"

#include <ranges>

#include "node/server/server.h"

namespace lockstep::sim {
namespace {

constexpr uint16_t kPeerPort = 7000;

template <typename T>
T one_of(Rng& rng, std::initializer_list<T> choices) {
  return *(choices.begin() + rng.below(choices.size()));
}

uint64_t value_in(const std::vector<machine::Figure>& figures, View name) {
  const auto found = std::ranges::find(figures, name, &machine::Figure::name);
  return found == figures.end() ? 0 : found->value;
}

server::PortAddresses ports_of(View machine) {
  const auto at = [&](int port) { return fmt::format("{}:{}", machine, port); };
  return {.plain = at(6379), .strict = at(6380), .cluster = at(6381)};
}

}  // namespace

struct Member::ReplicaProcess {
  std::unique_ptr<wire::Endpoint> endpoint;
  std::unique_ptr<log::Replica> replica;
};

struct Member::NodeProcess {
  NodeProcess(Member& member, io::Env& env, const node::Options& options)
      : owner(member),
        endpoint(wire::make_endpoint(env.loop, env.network)),
        node(env, *endpoint, options, [&member](const Status& cause) { member.give_up(cause); }),
        server(env, node, {.listen = ports_of(member.machine.name()), .advertised = ports_of(member.machine.name())}) {}
  ~NodeProcess() {
    owner.last_checkpoint_ = checkpoint();
    node.detach();
  }
  Position checkpoint() {
    if (node.state() == feed::NodeState::kDiverged) return 0;
    if (node.machine() != nullptr) owner.last_checkpoint_ = node.machine()->checkpointed();
    return owner.last_checkpoint_;  // a copy that is closed is still on disk
  }

  Member& owner;
  std::unique_ptr<wire::Endpoint> endpoint;
  node::Node node;
  server::Server server;
};

Member::Member(World& world, const Bytes& name, log::Options options)
    : machine(world.add_machine(name)), is_replica(true), world_(world) {
  machine.boot([this, options = std::move(options)](io::Env& env) {
    auto process = std::make_unique<ReplicaProcess>(wire::make_endpoint(env.loop, env.network));
    CHECK(process->endpoint->listen(Cluster::peer_address(machine.name())).ok());
    auto replica = log::open_replica(env, *process->endpoint, options);
    if (replica.ok()) {
      process->replica = *std::move(replica);
    } else {
      give_up(replica.status());
    }
    return process;
  });
}

Member::Member(World& world, const Bytes& name, node::Options options)
    : machine(world.add_machine(name)), is_replica(false), node_options(std::move(options)), world_(world) {
  machine.loop().forbid_waits();
  machine.loop().set_cores(one_of(world.rng(), {1, 2, 2, 4, 4}));
  machine.loop().timing().thread_load = one_of(world.rng(), {0.0, 0.7, 1.0});
  machine.boot([this](io::Env& env) {
    node_options.memento = &memento;
    auto process = std::make_unique<NodeProcess>(*this, env, node_options);
    CHECK(process->endpoint->listen(node_options.self.peer_address).ok() && process->server.start().ok());
    if (const Status status = process->node.start(); !status.ok()) give_up(status);
    return process;
  });
}

void Member::give_up(const Status& cause) {
  last_words = message_of(cause);
  disturbed_ = world_.now();
  machine.loop().stop(1);
}

log::Replica* Member::replica() const {
  const ReplicaProcess* process = is_replica && machine.running() ? machine.program<ReplicaProcess>() : nullptr;
  return process != nullptr ? process->replica.get() : nullptr;
}

node::Node* Member::node() const {
  NodeProcess* process = !is_replica && machine.running() ? machine.program<NodeProcess>() : nullptr;
  return process != nullptr ? &process->node : nullptr;
}

Position Member::checkpoint() const {
  return node() != nullptr ? machine.program<NodeProcess>()->checkpoint() : last_checkpoint_;
}

uint64_t Member::figure(View name) const {
  if (node() == nullptr) return 0;
  return value_in(node()->figures(), name);
}

uint64_t Member::server_figure(View name) const {
  return node() != nullptr ? value_in(machine.program<NodeProcess>()->server.figures(), name) : 0;
}

void Member::start() {
  if (spare) return;
  wanted = true;
  if (machine.running()) return;
  started = disturbed_ = world_.now();
  stopping_ = false;
  machine.start();
}

void Member::stop() {
  wanted = false;
  if (!machine.running() || std::exchange(stopping_, true)) return;
  machine.loop().post([this] {
    if (is_replica) return replica() != nullptr ? replica()->stop() : void();
    NodeProcess* process = machine.program<NodeProcess>();
    process->server.drain([this, process] { process->node.stop([this] { machine.loop().stop(0); }); });
  });
}

void Member::crash(bool power_loss) {
  wanted = false;
  disturbed_ = world_.now();
  power_loss ? machine.power_off() : machine.kill();
}

void Member::lose_disk(bool power_loss, DiskImage instead) {
  crash(power_loss);
  machine.disk().restore(std::move(instead));
  ++disks_lost;
  last_checkpoint_ = 0;
}

void Member::move() { node_options.self.peer_address = fmt::format("{}:{}", machine.name(), kPeerPort + ++moves_); }

void Member::retire() {
  crash(false);
  spare = true;
}

void Member::pause() { machine.pause(); }

void Member::resume() {
  if (machine.paused()) disturbed_ = world_.now();
  machine.resume();
}

Duration Member::unaware_of(Duration time) const {
  Duration stood{0};
  for (const auto& [begin, end] : standstills | std::views::reverse) {
    if (begin < time && end > std::max(time - 2s - stood, started)) stood += std::min(end, time) - begin;
  }
  return stood;
}

Cluster::Cluster(World& world, bool with_relays)
    : world_(world),
      clients_(world.add_machine("clients").env()),
      endpoint_(wire::make_endpoint(clients_.loop, clients_.network)) {
  Rng& rng = world.rng();
  world.network().timing().delay.most = one_of(rng, {300us, 300us, 3000us});
  std::vector<Bytes> addresses(one_of(rng, {3, 3, 3, 5}));
  const auto replica_name = [](size_t index) { return fmt::format("log{}", index); };
  for (size_t index = 0; index < addresses.size(); ++index) addresses[index] = peer_address(replica_name(index));
  const int node_count = one_of(rng, {1, 2, 3, 3, 3, 3, 5}) + (with_relays ? 2 : 0);
  // A zone without a replica hangs from one node, so even a few make a tree.
  const Bytes zone = with_relays ? "far" : "";

  log::Options log_options{.directory = "data", .replicas = addresses};
  log_options.zone = with_relays ? "near" : "";
  log_options.retain_bytes = one_of(rng, {256 * kKiB, kMiB, 4 * kMiB});
  if (node_count >= 3 && rng.chance(0.3)) log_options.drop_absent_after = 1500ms;
  for (size_t index = 0; index <= addresses.size(); ++index) {
    log_options.address = peer_address(replica_name(index));
    members_.push_back(&replicas_.emplace_back(world, replica_name(index), log_options));
  }
  log_options_ = log_options;
  replicas_.back().retire();
  addresses.push_back(log_options.address);
  for (int index = 0; index < node_count; ++index) {
    const Bytes name = fmt::format("node{}", index);
    const node::Options options{.directory = "data",
                                .replicas = addresses,
                                .self = {.peer_address = peer_address(name),
                                         .client_address = client_address(index),
                                         .zone = zone,
                                         .disk_bytes = kGiB},
                                .memory_bytes = one_of(rng, {64 * kKiB, kMiB, 64 * kMiB}),
                                .read_delay = one_of(rng, {0us, 0us, 2000us}),
                                .audit_interval = 2s};
    members_.push_back(&nodes_.emplace_back(world, name, options));
  }
  disk_timing_.sync.most = one_of(rng, {1ms, 1ms, 15ms});
  for (Member* member : members_) {
    member->machine.loop().set_drift((rng.fraction() - 0.5) / 1000);
    member->machine.disk().timing() = disk_timing_;
  }
  second_admin_.emplace(clients_.loop, *endpoint_, log_options.replicas);
  admin_.emplace(clients_.loop, *endpoint_, log_options.replicas).init([](const Result<ClusterId>& formed) {
    CHECK(formed.ok());
  });
}

Bytes Cluster::client_address(size_t node, server::Port port) const {
  return ports_of(fmt::format("node{}", node))[port];
}

Bytes Cluster::peer_address(View machine) { return fmt::format("{}:{}", machine, kPeerPort); }

Member& Cluster::duplicate(const Member& replica, DiskImage disk) {
  duplicated_.insert(&replica);
  log_options_.address = peer_address(replica.machine.name());
  Member& twin = duplicates_.emplace_back(world_, fmt::format("twin{}", duplicates_.size()), log_options_);
  twin.lose_disk(false, std::move(disk));
  twin.start();
  return twin;
}

Member* Cluster::leader() {
  const auto found = std::ranges::find_if(replicas_, [](const Member& member) {
    return member.replica() != nullptr && member.replica()->standing(false).leads();
  });
  return found == replicas_.end() ? nullptr : &*found;
}

bool Cluster::serves() {
  return std::ranges::all_of(nodes_, [&](const Member& node) {
    return node.spare || (!node.disturbed_since(world_.now()) && !node.node()->refusal());
  });
}

bool Cluster::healthy() {
  return leader() != nullptr && serves() && std::ranges::all_of(replicas_, [&](const Member& member) {
           return member.spare || (!member.disturbed_since(world_.now()) && member.replica() != nullptr &&
                                   member.replica()->standing(false).trusted);
         });
}

Bytes Cluster::describe() {
  Bytes text;
  for (const Member* member : members_) {
    if (member->spare) continue;
    text +=
        fmt::format("\n  {}{}: ", member->machine.name(), member->disturbed_since(world_.now()) ? " (disturbed)" : "");
    if (member->replica() != nullptr) {
      const log::Standing standing = member->replica()->standing(false);
      text += fmt::format("leader '{}', trusted {}, full {}, holds {} to {}, commit {}", standing.leader,
                          standing.trusted, standing.full, standing.first, standing.last.position, standing.commit);
    } else if (node::Node* node = member->node()) {
      const std::optional<machine::Refusal> refusal = node->refusal();
      text += fmt::format("state {}, refusal {}, incarnation {}, applied {}", static_cast<int>(node->state()),
                          refusal ? static_cast<int>(*refusal) : -1, node->incarnation(), node->applied());
      for (const View name : {"apply_backlog_bytes", "apply_stalls", "cache_bytes", "checkpoints", "disk_reads"}) {
        text += fmt::format(", {} {}", name, member->figure(name));
      }
    } else {
      text += "down " + member->last_words;
    }
  }
  return text;
}

}  // namespace lockstep::sim
