#include "sim/timeline.h"

#include <algorithm>

#include "common/base/hash.h"

namespace lockstep::sim {

Duration Timeline::draw(const Delay& delay) {
  const auto up_to = [this](Duration most) { return Duration(rng_.below(std::max<int64_t>(most.count(), 0) + 1)); };
  const Duration usual = delay.least + up_to(delay.most - delay.least);
  return delay.spike_chance > 0 && rng_.chance(delay.spike_chance) ? usual + up_to(delay.spike) : usual;
}

void Timeline::at(Duration time, Task event) {
  if (free_slots_.empty()) {
    free_slots_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const size_t slot = free_slots_.back();
  free_slots_.pop_back();
  tasks_[slot] = std::move(event);
  heap_.push_back({std::max(time, now_), added_++, slot});
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

bool Timeline::step(Duration limit) {
  if (heap_.empty() || heap_.front().time > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
  const Event event = heap_.back();
  heap_.pop_back();
  now_ = event.time;
  fingerprint_ = Rng(fingerprint_ + now_.count())();
  Task task = std::exchange(tasks_[event.slot], nullptr);
  free_slots_.push_back(event.slot);
  task();
  return true;
}

void Timeline::record(View happening) { fingerprint_ = hash64(happening, fingerprint_); }

}  // namespace lockstep::sim
