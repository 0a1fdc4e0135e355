// Brings into memory what one operation will need, outside the order of the log, by running it dry until it is warm.
#pragma once

#include "machine/applier.h"

namespace lockstep::machine {

class DryRun {
 public:
  struct Ground {
    io::Env& env;
    cache::Cache& cache;
    Runner& runner;
    const Applier& applier;
    const Checkpoint& state;
  };

  // `wake` is called from the loop when it is time to call `advance` again.
  DryRun(const Ground& ground, Task wake)
      : ground_(ground), seed_(ground.env.loop.entropy()), hold_(ground.cache, std::move(wake)) {}

  // Returns whether it is over: the operation is warm, or running it again and again would cost more than it saves.
  // A null request is a sweep at log time `now`.
  bool advance(const Request* request, UnixMs now = 0) {
    if (hold_.waiting()) return false;
    if (ground_.applier.suspended() || hold_.waits() >= kWaitsMax || hold_.is_stubborn()) return true;
    now = std::max(now, ground_.state.time);
    const Runner::Run how{.purpose = Runner::Purpose::kPrepare,
                          .now = now,
                          .clock = now,
                          .version = ground_.state.version + 1,
                          .seed = seed_,
                          .hold = was_cold() ? &hold_ : nullptr,
                          .warm_units_max = warm_units_max_};
    resp::Reply unwritten(nullptr, nullptr);
    Outcome outcome;
    const Runner::End end =
        ground_.runner.run(request, how, unwritten, outcome, [&]() -> cache::Hold& { return hold_; });
    records_ = ground_.runner.txn().records_met();
    // A run that was not cut short has met nearly all. Where values lead to more keys, that soon shows.
    warm_units_max_ =
        ground_.runner.ran_through() ? ground_.runner.txn().units_until_cold() + kUnitsToStayWarm : UINT64_MAX;
    return end != Runner::End::kCold;
  }

  void set_apart() { hold_.set_apart(); }
  bool waiting() const { return hold_.waiting(); }
  bool was_cold() const { return hold_.waits() > 0; }
  size_t records() const { return records_; }  // that the last run met

 private:
  static constexpr int kWaitsMax = 128;
  // The loop is held for each run, so one that meets nothing cold for this long is taken to be warm.
  static constexpr uint64_t kUnitsToSeemWarm = 150'000;
  static constexpr uint64_t kUnitsToStayWarm = 50'000;

  Ground ground_;
  uint64_t seed_;  // each run must draw alike, or it would meet other cold records each time
  cache::Hold hold_;
  size_t records_ = 0;
  uint64_t warm_units_max_ = kUnitsToSeemWarm;
};

}  // namespace lockstep::machine
