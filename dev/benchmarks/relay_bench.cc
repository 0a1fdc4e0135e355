// The latency of writes through the log and the relay tree, on simulated machines.
#include <CLI/CLI.hpp>

#include "log/feed/protocol.h"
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
  std::pair<int, int> hop_us{500, 1000};
  std::pair<int, int> sync_us{100, 1000};
  bool stalls = false;
  bool costs = false;
  double quota_cores = 1;
  Bytes limping;
  double stolen_share = 0;
  double hiccup_share = 0;
  bool lose_leader = false;
  int warm_up_s = 2;
  int seconds = 4;
  uint64_t seed = 1;
};

constexpr size_t kZones = 3;
constexpr Duration kStall = 200ms;
constexpr Duration kStallEvery = 10s;
constexpr Duration kStep = 1ms;
constexpr Duration kLimpStall = 30ms;
constexpr Duration kLimpEvery = 100ms;
constexpr Duration kLimpSettlesIn = 5s;
constexpr Duration kStolenSliceMax = 30ms;
constexpr double kStolenTimeMax = 1.0 / 3;
// Of small virtual machines whose packets pass through a tunnel (journal/relay-tree.md).
constexpr sim::Processor::Costs kCosts{.turn = 5us, .send = 10us, .packet = 35us, .byte_ns = 3};
constexpr Duration kApplyCost = 4us;
constexpr double kSlowestSpeed = 0.65;  // and the fastest twice that

double percentile_ms(std::vector<Duration> times, size_t percent) {
  std::ranges::sort(times);
  return times.empty() ? 0 : static_cast<double>(times[(times.size() - 1) * percent / 100].count()) / 1e3;
}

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
    if (options.costs) charge_costs();
    steal_time();
    keep_writing();
    world_.run_for(options.warm_up_s * 1s);
    if (!options.limping.empty()) limp();
  }

  void run() {
    const size_t leader = cluster_.leader().value();
    const sim::Processor& processor = machines_[leader]->loop().processor();
    const auto counts = [&] {
      return std::array{world_.network().bytes_sent(machines_[leader]->name()), processor.packets(),
                        static_cast<uint64_t>(processor.used().count()),
                        cluster_.standing(leader)->counters.bytes_written};
    };
    const auto before = counts();
    const std::vector<Use> used_before = uses();
    cluster_.ledger().visible_after_max = {};
    print_latency(write_times_in(options_.seconds * 1s));
    fmt::print("the last node has a write at most {} ms after the first\n", cluster_.ledger().visible_after_max / 1ms);
    print_levels(used_before);
    const auto rate = [&](size_t i) { return static_cast<double>(counts().at(i) - before.at(i)) / options_.seconds; };
    fmt::print("the leader logs {:.1f} MB/s, sends {:.1f}, and has {:.0f} packets a second and {:.2f} cores\n",
               rate(3) / 1e6, rate(0) / 1e6, rate(1), rate(2) / 1e6);
    if (options_.lose_leader) lose(leader);
    writing_ = false;
    CHECK(cluster_.settles_within(2s) && cluster_.ledger().violations.empty());
  }

 private:
  using Times = std::vector<std::vector<Duration>>;  // of each node

  struct Use {
    uint64_t packets;
    Duration time;
  };
  std::vector<Use> uses() const {
    std::vector<Use> uses;
    uses.reserve(machines_.size());
    for (sim::Machine* machine : machines_) {
      uses.push_back({machine->loop().processor().packets(), machine->loop().processor().used()});
    }
    return uses;
  }

  void note_depths() {
    CHECK(cluster_.poll_until([&] { return cluster_.leader().has_value(); }, 2s));
    const log::Standing standing = cluster_.standing(cluster_.leader().value(), true).value();
    for (const log::NodeStanding& node : standing.nodes) {
      const Bytes& address = node.member.peer_address;
      depths_[address.substr(0, address.find(':'))] = node.vitals ? node.vitals->depth : kDepthMax;
    }
  }

  void print_levels(const std::vector<Use>& before) {
    note_depths();
    const std::vector<Use> after = uses();
    std::map<uint32_t, std::vector<Use>> levels;
    for (size_t i = 0; i < machines_.size(); ++i) {
      if (i == cluster_.leader()) continue;
      levels[depths_[machines_[i]->name()]].push_back(
          {after[i].packets - before[i].packets, after[i].time - before[i].time});
    }
    for (const auto& [depth, level] : levels) {
      fmt::print("depth {}: {} machines, with up to {} packets a second and {:.2f} cores\n", depth, level.size(),
                 std::ranges::max(level, {}, &Use::packets).packets / options_.seconds,
                 static_cast<double>(std::ranges::max(level, {}, &Use::time).time.count()) / 1e6 / options_.seconds);
    }
  }

  void lay_wires() {
    world_.network().timing().delay = {options_.hop_us.first * 1us, options_.hop_us.second * 1us};
    for (sim::Machine* machine : machines_)
      machine->disk().timing().sync = {options_.sync_us.first * 1us, options_.sync_us.second * 1us};
    world_.network().timing().split_chance = 0;
    const Duration crossing = options_.zone_round_trip_ms * 500us;
    for (size_t from = 0; from < machines_.size() && crossing > 0us; ++from) {
      for (size_t to = 0; to < machines_.size(); ++to) {
        if (from % kZones == to % kZones) continue;
        world_.network().set_delay(machines_[from]->name(), machines_[to]->name(), {crossing, crossing});
      }
    }
    note_depths();
  }

  void charge_costs() {
    cluster_.ledger().apply_cost = kApplyCost;
    for (sim::Machine* machine : machines_) {
      sim::Processor::Costs costs = kCosts;
      costs.speed = kSlowestSpeed * (1 + world_.rng().fraction());
      costs.quota_cores = options_.quota_cores;
      machine->loop().processor().set_costs(costs);
    }
  }

  void steal_time() {
    for (size_t i = 0; i < machines_.size(); ++i) {
      const bool robbed = i >= kZones && world_.rng().fraction() < options_.stolen_share;
      if (robbed) robbed_nodes_.insert(i - kZones);
      const double share = robbed ? kStolenTimeMax * std::pow(world_.rng().fraction(), 2) : options_.hiccup_share;
      machines_[i]->loop().processor().lose_time(share, kStolenSliceMax);
    }
  }

  void keep_writing() {
    const Duration gap = Duration(1s) / options_.writes_per_s;
    world_.after(world_.between(0us, 2 * gap), [this] {
      const size_t index = world_.rng().below(options_.nodes);
      if (testing::ToyNode* node = cluster_.node(index)) node->write(options_.write_bytes);
      if (writing_) keep_writing();
    });
  }

  void limp() {
    const size_t leader = cluster_.leader().value();
    const auto top = std::ranges::find(depths_, 1U, &decltype(depths_)::value_type::second);
    const std::map<Bytes, std::vector<sim::Machine*>> choices{{"leader", {machines_[leader]}},
                                                              {"follower", {machines_[(leader + 1) % kZones]}},
                                                              {"relay", {&world_.machine(top->first)}},
                                                              {"all", machines_}};
    for (sim::Machine* machine : choices.at(options_.limping)) machine->loop().processor().limp(kLimpStall, kLimpEvery);
    world_.run_for(kLimpSettlesIn);
  }

  void lose(size_t leader) {
    if (options_.zone_round_trip_ms > 0) {
      for (size_t i = leader; i < machines_.size(); i += kZones) machines_[i]->power_off();
    } else {
      machines_[leader]->kill();
      for (size_t i = 8; i < machines_.size(); i += 10) i % 20 == 8 ? machines_[i]->kill() : machines_[i]->power_off();
    }
    double slowest = 0;
    for (const auto& times : write_times_in(3s)) slowest = std::max(slowest, percentile_ms(times, 100));
    fmt::print("after the loss, the slowest write takes {:.0f} ms\n", slowest);
  }

  void stall_some() {
    const auto paths = std::ssize(machines_) * std::ssize(machines_);
    for (due_ += paths * kStep; due_ >= kStallEvery; due_ -= kStallEvery) {
      const Bytes from(machines_[world_.rng().below(machines_.size())]->name());
      const Bytes to(machines_[world_.rng().below(machines_.size())]->name());
      if (depths_[from] != depths_[to]) world_.network().stall(from, to, kStall);
    }
  }

  Times take_write_times() {
    Times times;
    for (size_t i = 0; i < cluster_.nodes(); ++i) {
      if (cluster_.node(i) != nullptr && !robbed_nodes_.contains(i))
        times.push_back(cluster_.node(i)->take_write_times());
    }
    return times;
  }

  Times write_times_in(Duration length) {
    take_write_times();
    for (Duration passed{}; passed < length; passed += kStep) {
      if (options_.stalls) stall_some();
      world_.run_for(kStep);
    }
    return take_write_times();
  }

  static void print_latency(const Times& times) {
    std::vector<Duration> all;
    std::vector<Duration> tails;
    for (const auto& each : times) {
      all.insert(all.end(), each.begin(), each.end());
      tails.emplace_back(static_cast<int64_t>(percentile_ms(each, 99) * 1e3));
    }
    fmt::print("{} writes: p50 {:.1f} ms, p99 {:.1f}; a node's p99: median {:.1f}, 99th in 100 {:.1f}, worst {:.1f}\n",
               all.size(), percentile_ms(all, 50), percentile_ms(all, 99), percentile_ms(tails, 50),
               percentile_ms(tails, 99), percentile_ms(tails, 100));
  }

  Options options_;
  LogCluster cluster_;
  sim::World& world_ = cluster_.world();
  std::vector<sim::Machine*> machines_;  // the replicas first; they go round the zones
  std::map<Bytes, uint32_t> depths_;
  std::set<size_t> robbed_nodes_;  // their own writes are left out
  Duration due_{};
  bool writing_ = true;
};

}  // namespace
}  // namespace lockstep::feed

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): std::terminate names it
  lockstep::feed::Options options;
  CLI::App app("Measures writes through the log and the relay tree, on simulated machines.");
  app.add_option("--nodes", options.nodes)->check(CLI::PositiveNumber);
  app.add_option("--rate", options.writes_per_s, "Writes a second, from all nodes.")->check(CLI::Range(1, 200'000));
  app.add_option("--bytes", options.write_bytes);
  app.add_option("--warm-up", options.warm_up_s, "Seconds of writes before those measured.")
      ->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  app.add_option("--zones-ms", options.zone_round_trip_ms, "Three zones, so far apart.");
  app.add_option("--hop-us", options.hop_us, "The least and the most that a packet takes within a zone.");
  app.add_option("--sync-us", options.sync_us, "The least and the most that a sync takes.");
  // Gains a measure of detours, which took the write p99 at 1,000 nodes from 285 ms to 9.7 (journal/relay-tree.md).
  // Off, as the base case is a quiet network. Turn it on when changing them.
  app.add_flag("--stalls", options.stalls, "Each path between levels stands still for 200 ms in 10 s.");
  // Gains an estimate of processor load. Off, as the costs are guesses, fitted to one measurement (journal/scale.md).
  // Turn it on to compare designs by the leader's work (journal/leader-traffic.md).
  app.add_flag("--costs", options.costs, "Packets, bytes and applying take time, on machines of unequal speed.");
  app.add_option("--quota", options.quota_cores, "With --costs, each machine's cores; 0 for no quota.");
  app.add_option("--limp", options.limping, "What freezes for 30 ms in every 100, from 5 s before the measurement.")
      ->check(CLI::IsMember({"leader", "follower", "relay", "all"}));
  // Gains the time that the tree takes to mend; no journal entry records a figure for this flag. Off, as the base case
  // has no faults. Turn it on when changing failover.
  app.add_flag("--lose-leader", options.lose_leader, "Then lose it with its zone, or else with a tenth of the nodes.");
  app.add_option("--stolen", options.stolen_share,
                 "The share of the nodes whose hosts take up to a third of their time.")
      ->check(CLI::Range(0.0, 0.9));
  app.add_option("--hiccups", options.hiccup_share, "The share of its time that every other machine loses.")
      ->check(CLI::Range(0.0, 0.9));
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argc, argv);
  lockstep::testing::quiet_logs();
  lockstep::feed::Trial(options).run();
}
