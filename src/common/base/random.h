// Seeded chance that is the same on every machine and in every release, which the standard distributions are not.
#pragma once

#include <cstdint>
#include <limits>

namespace lockstep {

// The SplitMix64 sequence.
class Rng {
 public:
  using result_type = uint64_t;

  explicit Rng(uint64_t seed) : state_(seed) {}

  uint64_t operator()() {
    uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }
  uint64_t below(uint64_t bound) { return static_cast<uint64_t>((static_cast<__uint128_t>((*this)()) * bound) >> 64); }
  double fraction() { return static_cast<double>((*this)() >> 11) * 0x1.0p-53; }  // in [0, 1)
  bool chance(double probability) { return fraction() < probability; }
  bool operator==(const Rng&) const = default;

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

 private:
  uint64_t state_;
};

}  // namespace lockstep
