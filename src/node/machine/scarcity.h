// Whether a request that an older release logged behind an operation may have been refused for room, a script or a
// function.
//
// Such a log has no notices, and only running the operation would tell. So this goes by the most that the requests
// can have stored.
#pragma once

#include <set>

#include "node/machine/request.h"

namespace lockstep::machine {

class Scarcity {
 public:
  // Every request from the operation's entry on. `is_vague`: it is a later one, and its node logs no notices.
  void note(const Request& request, size_t bytes, bool is_vague);
  bool is_possible(const keyspace::Catalog& catalog, const cache::Cache& cache) const;  // as of before that entry

 private:
  bool has_vague_requests_ = false;
  bool touches_scripts_ = false;
  bool touches_functions_ = false;
  bool has_vague_uses_ = false;  // of either, since then; or pops, which may have had to wait
  uint64_t bytes_ = 0;
  uint64_t largest_bytes_ = 0;
  uint64_t multipliers_ = 0;  // requests that may store far more than their own bytes
  std::set<uint64_t> once_ids_;
};

}  // namespace lockstep::machine
