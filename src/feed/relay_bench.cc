// The relay tree's latency on simulated machines, which charge nothing for processors or bandwidth.
#include <CLI/CLI.hpp>

#include "testing/log_cluster.h"
#include "testing/quiet.h"

namespace lockstep::feed {
namespace {

using testing::LogCluster;

struct Options {
  size_t nodes = 300;
  size_t writes_per_s = 1500;
  size_t write_bytes = 1000;
  int zone_round_trip_ms = 0;
  bool stalls = false;
  uint64_t seed = 1;
};

constexpr size_t kZones = 3;
constexpr Duration kStall = 200ms;
constexpr Duration kStallEvery = 10s;
constexpr Duration kStep = 1ms;

class Trial {
 public:
  explicit Trial(const Options& options)
      : options_(options),
        cluster_(
            options.seed,
            {.nodes = options.nodes, .zones = options.zone_round_trip_ms > 0 ? kZones : 0, .retain_bytes = 32 * kMiB}) {
    for (size_t i = 0; i < kZones; ++i) machines_.push_back(&cluster_.replica_machine(i));
    for (size_t i = 0; i < options.nodes; ++i) machines_.push_back(&cluster_.node_machine(i));
    CHECK(cluster_.init().ok() && cluster_.settles_within(3s));
    world_.run_for(4s);
    lay_wires();
    cluster_.load(Duration(1s) * options.nodes / options.writes_per_s, options.write_bytes);
    world_.run_for(1s);
  }

  void run() {
    const size_t leader = cluster_.leader().value();
    const auto sent = [&] { return static_cast<double>(world_.network().bytes_sent(machines_[leader]->name())); };
    const double sent_before = sent();
    const std::vector<double> steady = write_ms_in(4s);
    fmt::print("write p50 {:.1f} ms, p99 {:.1f} ms; the leader sends {:.1f} MB/s; ", steady[steady.size() / 2],
               steady[steady.size() * 99 / 100], (sent() - sent_before) / 4e6);
    if (options_.zone_round_trip_ms > 0) {
      for (size_t i = leader; i < machines_.size(); i += kZones) machines_[i]->power_off();
    } else {
      machines_[leader]->kill();
      for (size_t i = 8; i < machines_.size(); i += 10) i % 20 == 8 ? machines_[i]->kill() : machines_[i]->power_off();
    }
    fmt::print("after the loss, the slowest takes {:.0f} ms\n", write_ms_in(3s).back());
    CHECK(cluster_.settles_within(2s) && cluster_.ledger().violations.empty());
  }

 private:
  void lay_wires() {
    world_.network().timing().delay = {500us, 1ms};
    const Duration crossing = options_.zone_round_trip_ms * 500us;
    for (size_t from = 0; from < machines_.size() && crossing > 0us; ++from) {
      for (size_t to = 0; to < machines_.size(); ++to) {
        if (from % kZones == to % kZones) continue;
        world_.network().set_delay(machines_[from]->name(), machines_[to]->name(), {crossing, crossing});
      }
    }
    const log::Standing standing = cluster_.standing(cluster_.leader().value(), true).value();
    for (const log::NodeStanding& node : standing.nodes) {
      const Bytes& address = node.member.peer_address;
      depths_[address.substr(0, address.find(':'))] = node.vitals.value().depth;
    }
  }

  // Only paths that lead down the tree stall, since a throttled path still has room for proposals.
  void stall_some() {
    const auto paths = std::ssize(machines_) * std::ssize(machines_);
    for (due_ += paths * kStep; due_ >= kStallEvery; due_ -= kStallEvery) {
      const Bytes from(machines_[world_.rng().below(machines_.size())]->name());
      const Bytes to(machines_[world_.rng().below(machines_.size())]->name());
      if (depths_[from] < depths_[to]) world_.network().stall(from, to, kStall);
    }
  }

  // Sorted. Of a node's writes that end in one step, it takes the slowest.
  std::vector<double> write_ms_in(Duration length) {
    std::vector<double> times;
    for (Duration passed{}; passed < length; passed += kStep) {
      if (options_.stalls) stall_some();
      world_.run_for(kStep);
      for (size_t i = 0; i < cluster_.nodes(); ++i) {
        const Duration time = cluster_.node(i) == nullptr ? 0us : cluster_.node(i)->take_slowest_write();
        if (time > 0us && passed > 0us) times.push_back(static_cast<double>(time.count()) / 1e3);
      }
    }
    std::ranges::sort(times);
    return times;
  }

  Options options_;
  LogCluster cluster_;
  sim::World& world_ = cluster_.world();
  std::vector<sim::Machine*> machines_;  // the replicas first; they go round the zones
  std::map<Bytes, uint32_t> depths_;
  Duration due_{};
};

}  // namespace
}  // namespace lockstep::feed

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): std::terminate names it
  lockstep::feed::Options options;
  CLI::App app("Measures writes through the relay tree, and then loses the leader with a tenth of the nodes.");
  app.add_option("--nodes", options.nodes)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.writes_per_s, "Writes a second, from all nodes.")->check(CLI::PositiveNumber);
  app.add_option("--bytes", options.write_bytes);
  app.add_option("--zones-ms", options.zone_round_trip_ms, "Three zones, so far apart. The leader's is lost.");
  app.add_flag("--stalls", options.stalls, "Each path down the tree stands still for 200 ms in 10 s.");
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  lockstep::testing::quiet_logs();
  lockstep::feed::Trial(options).run();
}
