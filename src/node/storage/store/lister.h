// Store::list, on a thread of its own. For the loop only.
#pragma once

#include <deque>

#include "node/storage/store/run_stack.h"

namespace lockstep::store {

class Lister {
 public:
  Lister(io::Loop& loop, const RunStack& stack, Callback<void(const Status&)> on_damage);

  void list(Point from, size_t count, Callback<void(Listing)> done);

 private:
  // Only these hold runs and results. The others wait as a few words each, which the caller bounds.
  static constexpr size_t kUnderWayMax = 4;

  struct Request {
    Point from;
    size_t count;
    Callback<void(Listing)> done;
  };

  void start_waiting();

  const RunStack& stack_;
  Callback<void(const Status&)> on_damage_;
  std::deque<Request> waiting_;
  size_t under_way_ = 0;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace lockstep::store
