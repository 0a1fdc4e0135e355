// Lets a write that has been refused keep its random draw when its client sends it again.
//
// Under overload costly work is refused first. If each attempt drew anew, the draws that stand would mostly be cheap.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>

#include "node/machine/checkpoint.h"
#include "node/machine/request.h"

namespace lockstep::machine {

class Draws {
 public:
  // After that a seed is dropped, however often it has been tried, since its write may be one that can never run.
  static constexpr Duration kKept = 60s;

  explicit Draws(const Checkpoint& state) : state_(state) {}

  // The seed that a new write must draw with, if any. A script under ONCE has the same one on every node. Another write
  // takes one that an equal write has left here.
  std::optional<uint64_t> seed_for(const Request& request, Instant now);
  // A write that drew with that seed has had no effect. `request` is null if its bytes are no longer at hand.
  void on_refused(const Request* request, uint64_t seed, Instant now);
  bool keeps_any() const { return !unclaimed_.empty(); }

 private:
  bool has_seed_by_number(const Request& request) const;
  void forget_old(Instant now);

  const Checkpoint& state_;
  std::deque<std::pair<Instant, uint64_t>> seeds_;            // by their first refusal
  absl::flat_hash_map<uint64_t, uint64_t> fingerprints_;      // of the write, for each of those
  absl::btree_set<std::pair<uint64_t, uint64_t>> unclaimed_;  // a fingerprint and a seed
};

}  // namespace lockstep::machine
