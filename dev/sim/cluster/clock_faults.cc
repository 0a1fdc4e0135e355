#include "sim/cluster/clock_faults.h"

#include "common/base/logging.h"

namespace lockstep::sim {
namespace {

constexpr Duration kDelayMax = 450ms;
constexpr int kDelaySteps = 10;
constexpr double kDriftMax = 0.04;

}  // namespace

ClockFaults::ClockFaults(Cluster& cluster)
    : cluster_(cluster),
      world_(cluster.world()),
      rng_(world_.rng()()),
      kind_(rng_.chance(0.25)  ? Kind::kRates
            : rng_.chance(0.5) ? Kind::kJumps
                               : Kind::kWalls),
      wall_is_kept_(kind_ == Kind::kRates && rng_.chance(0.3)) {
  std::deque<Member>& group = kind_ != Kind::kWalls && rng_.chance(0.2) ? cluster.nodes() : cluster.replicas();
  wrong_ = &group[rng_.below(group.size())];
  sharing_ = {wrong_};
  if (!wrong_->is_replica || rng_.chance(0.5)) return;
  for (Member& node : cluster.nodes()) {
    if (rng_.chance(0.6)) sharing_.push_back(&node);
  }
}

// Mostly near the promised bounds, where a fault is hardest to tell from a delay.
Duration ClockFaults::any_size() { return world_.between(0us, rng_.chance(0.6) ? 1s : rng_.chance(0.5) ? 5s : 100h); }

void ClockFaults::strike() {
  if (kind_ == Kind::kWalls) {
    return set_wall(rng_.chance(0.6) ? *wrong_ : cluster_.node(rng_.below(cluster_.nodes().size())));
  }
  if (kind_ == Kind::kRates && rng_.chance(0.6)) return rng_.chance(0.5) ? drift() : freeze();
  rng_.chance(0.3) && !wall_is_kept_ ? set_wall(*wrong_) : jump();
}

void ClockFaults::set_wall(Member& member) {
  const Duration error = rng_.chance(0.5) ? any_size() : -any_size();
  log_info("the wall clock of {} is set {} ms wrong", member.machine.name(), error / 1ms);
  for (Member* one : &member == wrong_ ? sharing_ : std::vector{&member}) one->machine.loop().set_wall_error(error);
}

void ClockFaults::jump() {
  const Duration size = any_size();
  log_info("the monotonic clock of {} jumps {} ms", wrong_->machine.name(), size / 1ms);
  const bool alone = rng_.chance(0.3);
  for (Member* member : sharing_) {
    member->machine.loop().step_clocks(size);
    if (alone) member->machine.loop().step_wall_clock(-size);
  }
}

void ClockFaults::drift() {
  const double rate = (2 * rng_.fraction() - 1) * kDriftMax;
  for (Member* member : sharing_) member->machine.loop().set_drift(rate);
}

void ClockFaults::freeze() {
  std::map<Member*, Instant> frozen_at;
  const Duration length = world_.between(0us, rng_.chance(0.7) ? 600ms : 3s);
  for (Member* member : sharing_) {
    if (!member->machine.running() || member->machine.paused()) continue;
    log_info("{} and its clocks stand still for {} ms", member->machine.name(), length / 1ms);
    member->pause();
    frozen_at[member] = member->machine.loop().now();
    if (!wall_is_kept_) member->standstills.emplace_back(world_.now(), world_.now() + length);
  }
  world_.run_for(length);
  for (Member* member : sharing_) {
    if (!frozen_at.contains(member) || !member->machine.paused()) continue;
    const Duration stood = member->machine.loop().now() - frozen_at[member];
    member->machine.loop().step_clocks(-stood);
    if (wall_is_kept_) member->machine.loop().step_wall_clock(stood);
    member->resume();
  }
}

// The delay grows by steps, so that no connection is given up, and then ends at once.
void ClockFaults::slow_paths() {
  heal();
  Member* leader = cluster_.leader();
  const Member& centre =
      leader != nullptr && rng_.chance(0.8) ? *leader : *cluster_.members()[rng_.below(cluster_.members().size())];
  const bool inward = rng_.chance(0.6);
  for (const Member& replica : cluster_.replicas()) {
    if (&replica == &centre || rng_.chance(0.1)) continue;
    auto& path = slow_paths_.emplace_back(centre.machine.name(), replica.machine.name());
    if (inward) std::swap(path.first, path.second);
  }
  const Duration delay = world_.between(0us, kDelayMax);
  log_info("paths {} {} grow {} ms slower", inward ? "to" : "from", centre.machine.name(), delay / 1ms);
  const auto at = [this](Duration time, Duration value) {
    world_.after(time, [this, value, slowing = slowings_] {
      if (slowing == slowings_) set_delay(value);
    });
  };
  for (int step = 1; step <= kDelaySteps; ++step) at(step * 50ms, delay * step / kDelaySteps);
  at(world_.between(kDelaySteps * 50ms, 5s), 0us);
}

void ClockFaults::set_delay(Duration delay) {
  const Delay usual = world_.network().timing().delay;
  for (const auto& [from, to] : slow_paths_)
    world_.network().set_delay(from, to, {usual.least + delay, usual.most + delay});
}

void ClockFaults::heal() {
  ++slowings_;
  set_delay(0us);
  slow_paths_.clear();
}

}  // namespace lockstep::sim
