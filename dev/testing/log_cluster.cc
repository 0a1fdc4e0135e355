#include "testing/log_cluster.h"

#include "common/base/hash.h"
#include "common/base/logging.h"
#include "log/feed/origin.h"
#include "log/replica/rebuild.h"
#include "log/replica/recover.h"

namespace lockstep::testing {
namespace {

constexpr uint16_t kPort = 7000;

}  // namespace

ReplicaProgram::ReplicaProgram(io::Env& env, const log::Options& options)
    : endpoint(wire::make_endpoint(env.loop, env.network)) {
  auto opened = log::open_replica(env, *endpoint, options);
  if (!opened.ok()) DIE(message_of(opened.status()));
  replica = std::move(*opened);
  CHECK(endpoint->listen(on_any_host(options.address)).ok());
}

LogCluster::LogCluster(uint64_t seed, Shape shape)
    : shape_(std::move(shape)),
      world_(seed),
      admin_machine_(world_.add_machine("admin")),
      admin_endpoint_(wire::make_endpoint(admin_machine_.env().loop, admin_machine_.env().network)) {
  if (!shape_.planted.empty()) world_.chaos().plant(shape_.planted);
  ledger_.wall_at_start = admin_machine_.loop().wall_ms();
  for (size_t i = 0; i < shape_.replicas; ++i) addresses_.push_back(fmt::format("log{}:{}", i, kPort));
  while (replicas() < shape_.replicas) add_replica();
  while (nodes() < shape_.nodes) add_node();
}

sim::Machine& LogCluster::add_replica() {
  const size_t i = replicas();
  sim::Machine& machine = *replicas_.emplace_back(&world_.add_machine(fmt::format("log{}", i)));
  if (i == addresses_.size()) addresses_.push_back(machine.address(kPort));
  boot_replica(i);
  return machine;
}

void LogCluster::boot_replica(size_t i) {
  replicas_[i]->boot([this, i, directory_id = hash64(replicas_[i]->name())](io::Env& env) {
    const std::vector<Bytes>& list = frozen_lists_.contains(i) ? frozen_lists_[i] : addresses_;
    log::Options options{Bytes(kDirectory), addresses_[i],       list,
                         zone(i),           shape_.retain_bytes, shape_.drop_absent_after};
    if (shape_.identified) options.directory_id = directory_id;
    options.leader_zone = shape_.leader_zone;
    if (shape_.mementos) options.memento = &mementos_[&env];
    return std::make_unique<ReplicaProgram>(env, options);
  });
}

sim::Machine& LogCluster::add_node() {
  const size_t i = nodes();
  sim::Machine& machine = *nodes_.emplace_back(&world_.add_machine(fmt::format("node{}", i)));
  boot_node(i);
  return machine;
}

void LogCluster::move_node(size_t i) {
  nodes_[i]->kill();
  ++moves_[i];
  nodes_[i]->start();
}

void LogCluster::boot_node(size_t i) {
  nodes_[i]->boot([this, i, directory_id = hash64(nodes_[i]->name())](io::Env& env) {
    const feed::Member self{.peer_address = fmt::format("node{}:{}", i, kPort + moves_[i]), .zone = zone(i)};
    feed::ClientOptions options{.replicas = addresses_, .self = self, .directory_id = directory_id};
    if (shape_.identified)
      options.origin =
          std::make_shared<feed::Origin>(env.disk, Bytes(ToyNode::kDirectory), [](Task write) { write(); });
    options.promise = std::make_shared<feed::Promise>(env, Bytes(ToyNode::kDirectory), &node_mementos_[&env]);
    if (frozen_node_lists_.contains(i)) options.replicas = frozen_node_lists_[i];
    return std::make_unique<ToyNode>(env, ledger_, std::move(options));
  });
}

sim::Machine& LogCluster::add_twin(sim::DiskImage disk) {
  sim::Machine& machine = world_.add_machine(fmt::format("twin{}", world_.machines().size()));
  machine.kill();
  machine.disk().restore(std::move(disk));
  return machine;
}

sim::Machine& LogCluster::replace_replica(size_t i, sim::DiskImage disk) {
  reinstate_replica(i, add_twin(std::move(disk)));
  boot_replica(i);
  return *replicas_[i];
}

sim::Machine& LogCluster::replace_node(size_t i, sim::DiskImage disk) {
  reinstate_node(i, add_twin(std::move(disk)));
  boot_node(i);
  return *nodes_[i];
}

void LogCluster::reinstate_replica(size_t i, sim::Machine& machine) {
  replicas_[i] = &machine;
  world_.network().divert(fmt::format("log{}", i), machine.name());
}

void LogCluster::reinstate_node(size_t i, sim::Machine& machine) {
  nodes_[i] = &machine;
  world_.network().divert(fmt::format("node{}", i), machine.name());
}

std::optional<log::Standing> LogCluster::standing(size_t i, bool with_nodes) {
  const auto* program = replicas_[i]->program<ReplicaProgram>();
  return program == nullptr ? std::nullopt : std::optional(program->replica->standing(with_nodes));
}

std::optional<size_t> LogCluster::leader() {
  std::optional<size_t> leader;
  raft::Term term;
  for (size_t i = 0; i < replicas(); ++i) {
    if (const auto its = standing(i); its && its->leads() && its->term > term)
      std::tie(leader, term) = std::pair(i, its->term);
  }
  return leader;
}

Status LogCluster::init() {
  return administer<Result<ClusterId>>([](log::Admin& admin, auto done) { admin.init(std::move(done)); }).status();
}

log::Survey LogCluster::survey() {
  return administer<log::Survey>([](log::Admin& admin, auto done) { admin.survey(std::move(done)); });
}

Status LogCluster::command(const log::AdminRequest& request) {
  return administer<Status>(
      [&](log::Admin& admin, auto done) { admin.command(request, [](View) {}, std::move(done)); });
}

Status LogCluster::recover(bool absent_ended) {
  const auto plan = administer<Result<log::RecoveryPlan>>([&](log::Admin& admin, auto done) {
    plan_recovery(admin_machine_.loop(), admin, absent_ended, std::move(done));
  });
  RETURN_IF_ERROR(plan.status());
  return administer<Status>(
      [&](log::Admin& admin, auto done) { admin.found(plan->replica, plan->order, std::move(done)); });
}

Result<Bytes> LogCluster::rebuild() {
  const auto plan = administer<Result<log::RebuildPlan>>(
      [&](log::Admin& admin, auto done) { plan_rebuild(admin_machine_.loop(), admin, true, std::move(done)); });
  RETURN_IF_ERROR(plan.status());
  RETURN_IF_ERROR(administer<Status>(
      [&](log::Admin& admin, auto done) { admin.found(plan->replica, plan->order, std::move(done)); }));
  return plan->account;
}

bool LogCluster::poll_until(Visitor<bool()> done, Duration limit, Duration step) {
  for (const Duration end = world_.now() + limit; !done(); world_.run_for(step)) {
    if (world_.now() >= end) return false;
  }
  return true;
}

bool LogCluster::settles_within(Duration limit) {
  std::vector<std::optional<uint64_t>> awaited(nodes());
  std::optional<Position> target;
  return poll_until(
      [&] {
        bool all = true;
        for (size_t i = 0; i < nodes(); ++i) {
          ToyNode* toy = node(i);
          if (toy == nullptr) continue;
          const bool waiting = !awaited[i] || toy->acknowledged() <= *awaited[i];
          if (waiting && (!awaited[i] || toy->idle()) && toy->write(10)) awaited[i] = toy->acknowledged();
          all &= !waiting && toy->serving() && toy->applied() >= target.value_or(0);
        }
        if (!all || target) return all;
        target = ledger_.history.size() - 1;
        return false;
      },
      limit);
}

void LogCluster::load(Duration gap, size_t bytes) {
  gap_ = gap;
  write_bytes_ = bytes;
  ++load_generation_;
  for (size_t i = 0; i < nodes() && gap > 0us; ++i) keep_loading(i, load_generation_);
}

void LogCluster::keep_loading(size_t i, uint64_t generation) {
  world_.after(world_.between(0us, 2 * gap_), [this, i, generation] {
    if (generation != load_generation_) return;
    if (ToyNode* toy = node(i)) {
      toy->write(1 + world_.rng().below(2 * write_bytes_));
      if (world_.rng().chance(0.3)) toy->read_strictly();
    }
    keep_loading(i, generation);
  });
}

}  // namespace lockstep::testing
