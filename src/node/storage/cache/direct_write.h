// Changes records in the cache at once, in place where nobody else needs the old bytes. So nothing else may use the
// cache until its transaction ends, which reads a LiveSnapshot.
#pragma once

#include "node/storage/cache/write.h"

namespace lockstep::cache {

class DirectWrite final : public Write {
 public:
  DirectWrite(Cache& cache, ReadSet& opened, WorkMeter& meter) : Write(cache, opened, meter, cache.spaces_.total()) {}

  SpaceSize size(Space space) const override;

 private:
  SpaceState& counted_space(Space space) override { return cache().spaces_.find_or_make(space); }
  bool may_edit(const Change& change) const override;
  void settle_changes(bool committed) override;
};

}  // namespace lockstep::cache
