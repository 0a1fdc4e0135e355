// The simulation's true time, its events and its one source of chance.
#pragma once

#include <vector>

#include "common/base/bytes.h"
#include "common/base/random.h"

namespace lockstep::sim {

// A random length of time: evenly spread from `least` to `most`, and with `spike_chance` up to `spike` longer.
struct Delay {
  Duration least{0};
  Duration most{0};
  double spike_chance = 0;
  Duration spike{0};
};

class Timeline {
 public:
  explicit Timeline(uint64_t seed) : rng_(seed) {}

  Duration now() const { return now_; }  // since the world began
  Rng& rng() { return rng_; }
  Duration draw(const Delay& delay);

  void at(Duration time, Task event);  // events of one time run in the order added
  void after(Duration delay, Task event) { at(now_ + delay, std::move(event)); }
  // Runs the next event, if it comes by `limit`. Otherwise moves time to `limit` and returns false.
  bool step(Duration limit);

  void record(View happening);
  uint64_t fingerprint() const { return fingerprint_; }  // of all that has happened: equal when a seed is replayed

 private:
  struct Event {
    Duration time;
    uint64_t order;
    size_t slot;  // in `tasks_`, which keeps what the heap moves small
    auto operator<=>(const Event&) const = default;
  };

  Rng rng_;
  Duration now_{0};
  uint64_t added_ = 0;
  uint64_t fingerprint_ = 0;
  std::vector<Event> heap_;
  std::vector<Task> tasks_;
  std::vector<size_t> free_slots_;
};

}  // namespace lockstep::sim
