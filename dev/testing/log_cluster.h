// Real log replicas and real log clients, with toy state machines, on simulated machines "log0"... and "node0"...
#pragma once

#include "log/feed/promise.h"
#include "log/replica/admin.h"
#include "log/replica/replica.h"
#include "testing/toy_node.h"

namespace lockstep::testing {

// A replica as a program for `sim::Machine::boot`.
struct ReplicaProgram {
  ReplicaProgram(io::Env& env, const log::Options& options);

  std::unique_ptr<wire::Endpoint> endpoint;
  std::unique_ptr<log::Replica> replica;
};

class LogCluster {
 public:
  struct Shape {
    size_t replicas = 3;
    size_t nodes = 3;
    size_t zones = 0;  // members go round them
    uint64_t retain_bytes = log::kRetainBytesMin;
    Duration drop_absent_after = 5min;
    Bytes planted;
    bool mementos = false;   // each machine keeps one, even without power
    bool identified = true;  // directories say whose they are, which those of releases up to 0.3.0 do not
    Bytes leader_zone;
  };
  static constexpr View kDirectory = "/log";

  LogCluster(uint64_t seed, Shape shape);  // starts every process
  ~LogCluster() { world_.kill_all(); }

  sim::World& world() { return world_; }
  Ledger& ledger() { return ledger_; }
  const std::vector<Bytes>& addresses() const { return addresses_; }
  size_t replicas() const { return replicas_.size(); }
  size_t nodes() const { return nodes_.size(); }
  sim::Machine& replica_machine(size_t i) { return *replicas_[i]; }
  sim::Machine& node_machine(size_t i) { return *nodes_[i]; }
  ToyNode* node(size_t i) {
    return nodes_[i]->paused() ? nullptr : nodes_[i]->program<ToyNode>();
  }  // null unless running
  std::optional<log::Standing> standing(size_t i, bool with_nodes = false);
  std::optional<size_t> leader();
  Bytes zone(size_t i) const { return shape_.zones == 0 ? "" : fmt::format("zone{}", i % shape_.zones); }

  // Each member starts with a list of all replicas there have been. This replica keeps the list as it is now instead.
  void freeze_list(size_t replica) { frozen_lists_.try_emplace(replica, addresses_); }
  void freeze_node_list(size_t node) { frozen_node_lists_.try_emplace(node, addresses_); }
  sim::Machine& add_replica();
  sim::Machine& add_node();
  void lose_memento(size_t node) { node_mementos_[&nodes_[node]->env()] = {}; }  // as in a new container
  void move_node(size_t i);  // restarts it on its directory, at the next port
  // Starts a second process with that member's address, on a new machine with this disk. The address leads there from
  // now on, and so do the accessors. The first process is left as it is.
  sim::Machine& replace_replica(size_t i, sim::DiskImage disk = {});
  sim::Machine& replace_node(size_t i, sim::DiskImage disk = {});
  // Gives the address back to a machine that had it.
  void reinstate_replica(size_t i, sim::Machine& machine);
  void reinstate_node(size_t i, sim::Machine& machine);

  // Each runs the world until it is done.
  Status init();
  log::Survey survey();
  Status command(const log::AdminRequest& request);
  Status recover(bool absent_ended = false);
  Result<Bytes> rebuild();  // gives its account
  template <typename T>
  T administer(Visitor<void(log::Admin&, Callback<void(T)>)> start) {
    log::Admin admin(admin_machine_.env().loop, *admin_endpoint_, addresses_);
    std::optional<T> outcome;
    start(admin, [&](T value) { outcome = std::move(value); });
    CHECK(world_.run_until([&] { return outcome.has_value(); }, 10min));
    return std::move(*outcome);
  }
  bool poll_until(Visitor<bool()> done, Duration limit, Duration step = 2ms);
  // Until every running node has had a new write acknowledged and all have applied it.
  bool settles_within(Duration limit);

  // Each running node writes and reads strictly about once in `gap`, until the next call. Zero stops.
  void load(Duration gap, size_t bytes);

 private:
  sim::Machine& add_twin(sim::DiskImage disk);
  void boot_replica(size_t i);
  void boot_node(size_t i);
  void keep_loading(size_t node, uint64_t generation);

  Shape shape_;
  sim::World world_;
  Ledger ledger_{world_};
  std::vector<Bytes> addresses_;
  std::map<size_t, std::vector<Bytes>> frozen_lists_;
  std::map<size_t, std::vector<Bytes>> frozen_node_lists_;
  std::map<size_t, size_t> moves_;
  std::map<const io::Env*, log::Memento> mementos_;
  std::map<const io::Env*, feed::Promise::Memento> node_mementos_;
  std::vector<sim::Machine*> replicas_;
  std::vector<sim::Machine*> nodes_;
  sim::Machine& admin_machine_;
  std::unique_ptr<wire::Endpoint> admin_endpoint_;
  Duration gap_{};
  size_t write_bytes_ = 0;
  uint64_t load_generation_ = 0;
};

}  // namespace lockstep::testing
