// Finds where records lie on disk, for one thread.
//
// A lookup passes dozens of runs, and little of their indexes is in the processor's cache. So it goes in four steps,
// each of which starts all the loads of the next: filters, the segments that pass, their prefixes, and the blocks of
// the first that matches. It then waits for memory four times, however many the runs and the lookups are.
#pragma once

#include "node/storage/store/run.h"

namespace lockstep::store {

class Locator {
 public:
  static constexpr size_t kTogetherMax = 16;

  struct Lookup {
    uint64_t hash = 0;
    std::optional<Location> location;  // as `locate` gives it
    RunSpan older_runs;                // as `locate` leaves them
  };

  void locate(const std::shared_ptr<const Runs>& runs, Space space, std::span<Lookup> lookups);
  bool may_hold(const std::shared_ptr<const Runs>& runs, Point point);

 private:
  // The parts that one run has of one space.
  struct Stretch {
    const uint64_t* last_hashes;
    const Run::Filter* filters;
    const Run::Part* parts;
    uint32_t count;
    uint32_t run;
  };
  struct Probe {
    const uint64_t* word;  // of the filter
    const Run::Part* part;
    uint32_t run;
    uint32_t lookup;
  };

  std::span<const Stretch> stretches_of(const std::shared_ptr<const Runs>& runs, Space space);
  std::span<const Probe> pass_filters(std::span<const Stretch> stretches, std::span<const Lookup> lookups);

  std::weak_ptr<const Runs> runs_;  // into which `spaces_` points. Holding them would keep their tables on the disk
  std::vector<std::pair<Space, std::vector<Stretch>>> spaces_;  // that have been asked for, and have any
  std::vector<Probe> probes_;
};

}  // namespace lockstep::store
