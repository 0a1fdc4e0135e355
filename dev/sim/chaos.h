// The tests' answers to io::Chaos.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "common/base/random.h"
#include "common/io/env.h"

namespace lockstep::sim {

class Chaos final : public io::Chaos {
 public:
  explicit Chaos(uint64_t seed) : seed_(seed), rng_(seed) {}

  // From now on the seed gives each rare path a chance of its own; for half of them it is none.
  void enable(bool enabled = true) { enabled_ = enabled; }
  void force(View path, double chance) { find(path).forced = chance; }  // whether or not it is enabled
  void plant(View bug) { bugs_.emplace(bug); }

  bool sometimes(View path) override;
  bool planted(View bug) override { return bugs_.contains(bug); }

 private:
  struct Path {
    double drawn = 0;
    std::optional<double> forced;
  };
  Path& find(View path);

  uint64_t seed_;
  Rng rng_;
  bool enabled_ = false;
  std::map<Bytes, Path, std::less<>> paths_;
  std::set<Bytes, std::less<>> bugs_;
};

}  // namespace lockstep::sim
