#include "sim/cluster/trial.h"

#include "sim/cluster/audience.h"
#include "sim/cluster/disaster.h"
#include "sim/cluster/eraser.h"
#include "sim/cluster/faults.h"
#include "sim/cluster/invariants.h"
#include "sim/cluster/large_jobs.h"
#include "sim/cluster/multiplexers.h"
#include "sim/cluster/queue.h"
#include "sim/cluster/reconnectors.h"
#include "sim/cluster/timekeeper.h"
#include "sim/cluster/workload.h"

namespace lockstep::sim {
namespace {

constexpr int kRounds = 2;
constexpr Duration kRecoveryMax = 15s;
constexpr Duration kPurgeMax = 10min;      // tiny tables come in thousands
constexpr uint64_t kWritesOfService = 30;  // more than can have been in flight
constexpr Duration kPoll = 20ms;

class Run {
 public:
  Run(World& world, uint64_t seed)
      : world_(world),
        verdict_(world),
        cluster_(world, world.rng().chance(0.2)),
        invariants_(cluster_, verdict_),
        workload_(cluster_, verdict_),
        queue_(cluster_, verdict_),
        reconnectors_(cluster_, verdict_),
        audience_(cluster_, verdict_),
        timekeeper_(cluster_, verdict_),
        multiplexers_(cluster_, verdict_),
        large_jobs_(cluster_, verdict_),
        eraser_(cluster_, verdict_, seed),
        faults_(cluster_, workload_) {}

  Trial run() {
    watch();
    recover();
    for (int round = 0; round <= kRounds && !verdict_.broken(); ++round) {
      if (round == kRounds && !ends_in_disaster()) break;
      workload_.set_running(true);
      queue_.set_running(true);
      reconnectors_.set_running(true);
      timekeeper_.set_running(true);
      multiplexers_.set_running(true);
      large_jobs_.set_running(true);
      eraser_.set_running(true);
      if (round == 0 && world_.rng().chance(0.15)) outlast_a_fault();
      round < kRounds ? faults_.strike_for(world_.between(1s, 6s)) : outlast_a_disaster();
      faults_.heal();
      recover();
      workload_.set_running(false);
      queue_.set_running(false);
      reconnectors_.set_running(false);
      timekeeper_.set_running(false);
      multiplexers_.set_running(false);
      large_jobs_.set_running(false);
      eraser_.set_running(false);
      wait("the last replies", [&] { return workload_.at_rest(); });
      wait("every job to be delivered", [&] { return queue_.drained(); });
      wait("a purge to succeed", [&] { return eraser_.at_rest(); }, kPurgeMax);
      compare_copies();
    }
    trial_.broken = verdict_.text();
    trial_.acknowledged = workload_.acknowledged();
    trial_.fingerprint = world_.fingerprint();
    return trial_;
  }

 private:
  void wait(View what, Visitor<bool()> done, Duration limit = kRecoveryMax) {
    const Duration end = world_.now() + limit;
    while (!verdict_.broken() && !done()) {
      verdict_.require(world_.now() < end, "waited in vain for {}: {}", what, cluster_.describe());
      world_.run_for(kPoll);
    }
  }

  // Restarts what stopped by itself, as a service manager would, and minds that nothing did so without a cause.
  void watch() {
    for (Member* member : cluster_.members()) {
      const std::optional<int> status = member->machine.running() ? std::nullopt : member->machine.exit_status();
      verdict_.require(status.value_or(0) == 0 || faults_.may_stop(*member), "{} gave up: {}", member->machine.name(),
                       member->last_words);
      if (status && member->wanted && !faults_.is_being_removed(*member)) member->start();
      node::Node* node = member->node();
      if (node == nullptr) continue;
      verdict_.require(!member->found_wrong() || faults_.may_be_corrupt(*member), "{} drifted", member->machine.name());
    }
    world_.after(kPoll, [this] { watch(); });
  }

  void recover() {
    wait("recovery", [&] { return faults_.over() && cluster_.healthy(); });
  }

  void outlast_a_fault() {
    faults_.disable_replica();
    const uint64_t before = workload_.acknowledged();
    wait("service beside a fault that lasts",
         [&] { return workload_.acknowledged() > before + kWritesOfService && cluster_.serves(); });
    faults_.heal();
    recover();
  }

  // Damage that lies undiscovered would be a further loss.
  bool ends_in_disaster() {
    const auto may_be_corrupt = [&](const Member* member) { return faults_.may_be_corrupt(*member); };
    return std::ranges::none_of(cluster_.members(), may_be_corrupt) && world_.rng().chance(0.15);
  }

  void outlast_a_disaster() {
    world_.run_for(world_.between(100ms, 1s));
    const Status order = world_.rng().chance(0.5) ? lose_zone_and_recover(cluster_) : lose_log_and_rebuild(cluster_);
    verdict_.require(order.ok(), "an operator's order failed: {}{}", message_of(order), cluster_.describe());
    world_.run_for(world_.between(0s, 2s));
  }

  // Asks every node, again if one of them is not ready.
  bool ask_all(Visitor<void(Connection&, Callback<void(bool)>)> ask) {
    std::deque<Connection> connections;
    size_t answers = 0;
    bool all = true;
    for (size_t node = 0; node < cluster_.nodes().size(); ++node) {
      ask(connections.emplace_back(cluster_, verdict_, node), [&](bool answered) {
        ++answers;
        all = all && answered;
      });
    }
    wait("an answer", [&] { return answers == connections.size(); });
    return all;
  }

  void compare_copies() {
    wait("every node to give every list", [&] {
      return ask_all(
          [&](Connection& connection, auto done) { workload_.read_everything(connection, std::move(done)); });
    });
    wait("digests at one position", [&] {
      std::set<int64_t> positions;
      std::set<Bytes> digests;
      const bool all = ask_all([&](Connection& connection, Callback<void(bool)> done) {
        connection.send({"LOCKSTEP", "DIGEST"}, [&, done = std::move(done)](const Answer& answer) mutable {
          const bool given = answer.is(resp::Type::kArray);
          if (given) positions.insert(answer.value.items.at(0).number);
          if (given) digests.emplace(answer.value.items.at(1).text);
          done(given);
        });
      });
      verdict_.require(positions.size() != 1 || digests.size() == 1, "the digests differ at one position");
      return all && positions.size() == 1;
    });
    recover();
    for (Member& member : cluster_.nodes()) {
      trial_.snapshots_installed += member.figure("snapshots_installed");
      trial_.repairs += member.figure("repairs");
    }
  }

  World& world_;
  Verdict verdict_;
  Cluster cluster_;
  Invariants invariants_;
  Workload workload_;
  Queue queue_;
  Reconnectors reconnectors_;
  Audience audience_;
  Timekeeper timekeeper_;
  Multiplexers multiplexers_;
  LargeJobs large_jobs_;
  Eraser eraser_;
  Faults faults_;
  Trial trial_;
};

}  // namespace

Trial run_trial(uint64_t seed, View planted_bug) {
  World world(seed);
  world.chaos().enable();
  if (!planted_bug.empty()) world.chaos().plant(planted_bug);
  return Run(world, seed).run();
}

}  // namespace lockstep::sim
