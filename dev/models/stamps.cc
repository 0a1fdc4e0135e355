#include "models/stamps.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <set>

namespace lockstep::models {
namespace {

using Time = int8_t;
constexpr Time kNone = -1;
constexpr Time kEnd = 2;
constexpr int kLeader = 0;
constexpr int kRelay = 1;  // the follower that feeds the node
constexpr int kNode = 5;

enum class Place : uint8_t { kClient, kOnItsWay, kRelayed, kHeld, kStamped };
enum class Verdict : uint8_t { kUnheard, kBorneOut, kRefused };

struct State {
  uint8_t wrong = 0;  // a bit for each replica, and one for the node
  int8_t dead = -1;
  Time now = 0;
  std::array<Time, 6> clocks{};
  Time log_time = 0;

  Place place = Place::kClient;
  Time sent = kNone;
  Time stamp = kNone;
  std::array<Time, 6> readings{kNone, kNone, kNone, kNone, kNone, kNone};  // that the leader has, or will have
  std::array<Verdict, 3> verdicts{};
  bool is_applied = false;
  bool is_withdrawn = false;

  auto operator<=>(const State&) const = default;
};

class Model {
 public:
  using Take = std::function<void(const State&, std::string)>;

  Model(StampRule rule, int replicas) : rule_(rule), replicas_(replicas) {}

  void each_step(const State& state, const Take& take) const {
    pass_time(state, take);
    move_write(state, take);
    stamps_at_once() ? judge_stamp(state, take) : gather_readings(state, take);
  }

  std::string fault_of(const State& state) const {
    if (state.is_applied && state.stamp < state.sent) return "so it expires early";
    if (state.is_applied && state.is_withdrawn) return "so the nodes differ";
    const bool is_undecided = !state.is_applied && !state.is_withdrawn && state.dead > 0;
    const bool awaits_dead = rule_ == StampRule::kAllMustRefuse && is_undecided &&
                             state.verdicts.at(state.dead) == Verdict::kUnheard &&
                             state.verdicts.at(3 - state.dead) == Verdict::kRefused;
    return awaits_dead ? "so the log waits for a dead replica" : "";
  }

 private:
  bool stamps_at_once() const { return rule_ >= StampRule::kReplyWaits; }
  int majority() const { return (replicas_ / 2) + 1; }

  // Log time may lag by any amount, and is at most what a majority's clocks have reached.
  void pass_time(const State& state, const Take& take) const {
    if (State next = state; next.now++ < kEnd) {
      for (int machine = 0; machine <= kNode; ++machine) {
        if ((state.wrong >> machine & 1) == 0) next.clocks.at(machine) = next.now;
      }
      take(next, "time passes, and the wrong clocks stand still");
    }
    for (int machine = 0; machine <= kNode; ++machine) {
      for (Time time = 0; (state.wrong >> machine & 1) != 0 && time <= kEnd; ++time) {
        State next = state;
        next.clocks.at(machine) = time;
        take(next, fmt::format("clock {} is set to {}", machine, time));
      }
    }
    const auto is_later = [&](Time clock) { return clock > state.log_time; };
    if (State next = state; std::count_if(state.clocks.begin(), &state.clocks.at(replicas_), is_later) >= majority()) {
      ++next.log_time;
      take(next, "log time follows");
    }
  }

  void move_write(const State& state, const Take& take) const {
    State next = state;
    if (state.place == Place::kClient) {
      if (rule_ == StampRule::kReadingFromBefore) take(with_reading(state, kRelay), "replica 1 reads its clock");
      next.place = Place::kOnItsWay;
      next.sent = state.now;
      take(rule_ == StampRule::kNodesReading ? with_reading(next, kNode) : next, "the write is sent");
    } else if (state.place == Place::kOnItsWay || state.place == Place::kRelayed) {
      next.place = Place::kHeld;
      take(with_reading(next, kLeader), "it reaches the leader");
      if (state.place == Place::kRelayed || rule_ == StampRule::kRound || stamps_at_once()) return;
      next.place = Place::kRelayed;
      take(rule_ == StampRule::kReadingFromBefore ? next : with_reading(next, kRelay), "replica 1 passes it on");
    }
  }

  // The lowest of a machine's readings counts.
  static State with_reading(State state, int machine) {
    Time& reading = state.readings.at(machine);
    reading = reading == kNone ? state.clocks.at(machine) : std::min(reading, state.clocks.at(machine));
    return state;
  }

  void gather_readings(const State& state, const Take& take) const {
    if (state.place != Place::kHeld) return;
    for (int replica = 0; replica < replicas_; ++replica)
      take(with_reading(state, replica), fmt::format("replica {} answers a round", replica));
    const auto agrees = [&](Time reading) { return reading != kNone && reading <= state.log_time; };
    if (std::ranges::count_if(state.readings, agrees) < (rule_ == StampRule::kTwoAlwaysSuffice ? 2 : majority()))
      return;
    State next = stamped(state);
    next.is_applied = true;
    take(next, "it is stamped and applied");
  }

  void judge_stamp(const State& state, const Take& take) const {
    if (state.place == Place::kHeld && state.readings[kLeader] <= state.log_time) take(stamped(state), "it is stamped");
    if (state.place != Place::kStamped) return;
    for (const int follower : {1, 2}) {
      if (follower == state.dead) continue;
      State next = state;
      next.dead = static_cast<int8_t>(follower);
      if (state.dead < 0) take(next, fmt::format("replica {} dies", follower));
      if (state.verdicts.at(follower) != Verdict::kUnheard) continue;
      next = state;
      const bool agrees = state.clocks.at(follower) <= state.stamp;
      next.verdicts.at(follower) = agrees ? Verdict::kBorneOut : Verdict::kRefused;
      const bool commits = agrees || rule_ == StampRule::kReplyWaits;
      next.is_applied |= commits;
      take(next, fmt::format("replica {} {}", follower, commits ? "commits it, and its nodes apply it" : "refuses it"));
    }
    const auto refusals = std::ranges::count(state.verdicts, Verdict::kRefused);
    if (rule_ == StampRule::kReplyWaits || refusals < (rule_ == StampRule::kAllMustRefuse ? 2 : 1)) return;
    State next = state;
    next.is_withdrawn = true;
    take(next, "the leader withdraws it");
  }

  static State stamped(State state) {
    state.place = Place::kStamped;
    state.stamp = state.log_time;
    return state;
  }

  StampRule rule_;
  int replicas_;
};

}  // namespace

Finding search(StampRule rule, int replicas) {
  struct Visit {
    State state;
    size_t from;
    std::string step;
  };
  const Model model(rule, replicas);
  std::vector<Visit> visits;
  std::set<State> seen;
  const auto add = [&](const State& state, size_t from, std::string step) {
    if (seen.insert(state).second) visits.push_back({state, from, std::move(step)});
  };
  for (unsigned wrong = 0; wrong < 1U << replicas; ++wrong) {
    // The followers past the relay are alike, and only one rule reads the node's clock.
    if (std::popcount(wrong) != replicas / 2 || !std::has_single_bit((wrong >> 2) + 1)) continue;
    add({.wrong = static_cast<uint8_t>(wrong | (rule == StampRule::kNodesReading ? 1U << kNode : 0))}, SIZE_MAX,
        fmt::format("the replicas with wrong clocks are {:0{}b}, the leader last", wrong, replicas));
  }
  for (size_t at = 0; at < visits.size(); ++at) {
    const State state = visits[at].state;
    if (std::string fault = model.fault_of(state); !fault.empty()) {
      std::vector<std::string> steps{std::move(fault)};
      for (size_t back = at; back != SIZE_MAX; back = visits[back].from) steps.push_back(visits[back].step);
      std::ranges::reverse(steps);
      return {visits.size(), std::move(steps)};
    }
    model.each_step(state, [&](const State& next, std::string step) { add(next, at, std::move(step)); });
  }
  return {.states = visits.size()};
}

}  // namespace lockstep::models
