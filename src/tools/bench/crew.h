// The generator processes that share one job. They meet through the database under test, so they need no address,
// port or secret of their own.
#pragma once

#include "common/base/serial.h"
#include "tools/bench/bulk_job.h"
#include "tools/bench/ledger.h"

namespace lockstep::bench {

struct CrewOptions {
  uint32_t threads = 4;  // in each process
  uint32_t part = 0;
  uint32_t parts = 1;
  Bytes name;  // tells this job's meetings from those of earlier jobs
};

class Crew {
 public:
  Crew(Target target, CrewOptions options);

  bool leads() const { return options_.part == 0; }
  bool alone() const { return options_.parts == 1; }
  uint32_t threads() const { return options_.threads; }
  Share share(uint32_t thread) const {
    return {(thread * options_.parts) + options_.part, options_.threads * options_.parts};
  }

  // The first meeting. Fails unless all parts give the same `job`, a description of what they are about to do.
  Status assemble(View job);

  // Waits until every part has made the same call, and gives each what all of them brought.
  template <typename T>
  Result<std::vector<T>> gather(T mine) {
    std::vector<T> all;
    if (alone()) {
      all.push_back(std::move(mine));
      return all;
    }
    const Result<std::vector<Bytes>> messages = exchange(serialize(mine));
    RETURN_IF_ERROR(messages.status());
    for (const Bytes& message : *messages) {
      std::optional<T> theirs = deserialize<T>(message);
      if (!theirs) return failure("part {} sent something unreadable; is it the same release?", all.size());
      all.push_back(*std::move(theirs));
    }
    return all;
  }

  // The same, merged into one.
  template <typename T>
  Result<T> merge(T mine) {
    Result<std::vector<T>> all = gather(std::move(mine));
    RETURN_IF_ERROR(all.status());
    for (size_t part = 1; part < all->size(); ++part) all->front().merge((*all)[part]);
    return std::move(all->front());
  }

 private:
  Bytes key(uint32_t part) const;
  Result<std::vector<Bytes>> exchange(const Bytes& mine);

  Target target_;
  CrewOptions options_;
  uint64_t meeting_ = 0;
};

}  // namespace lockstep::bench
