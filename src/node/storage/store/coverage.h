// How far each range of keys has come, in a store that is being brought up to date from its peers.
#pragma once

#include <map>

#include "node/storage/store/store.h"

namespace lockstep::store {

class Coverage {
 public:
  struct Stretch {
    Range range;
    Since since;
  };

  explicit Coverage(Since everywhere = {}) : first_(everywhere) {}

  std::vector<Stretch> within(const Range& range) const;  // in order, and together the whole of it
  void set(const Range& range, Since since);

  FIELDS(first_, later_)

 private:
  Since at(Point point) const;

  Since first_;
  std::map<Point, Since> later_;  // each holds from its point to the next
};

}  // namespace lockstep::store
