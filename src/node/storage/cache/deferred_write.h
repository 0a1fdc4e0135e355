// Changes only copies of its own, which the commit puts into the cache. So its transaction may pause at any charge
// while others read. It may commit changes only if nobody else has since its snapshot was taken.
#pragma once

#include "node/storage/cache/write.h"

namespace lockstep::cache {

class DeferredWrite final : public Write {
 public:
  DeferredWrite(Cache& cache, ReadSet& opened, WorkMeter& meter) : Write(cache, opened, meter, own_total_) {}

  void begin(Snapshot& snapshot) override;
  void undo_all() override;
  SpaceSize size(Space space) const override;

 private:
  SpaceState& counted_space(Space space) override;
  bool may_edit(const Change& /*change*/) const override { return false; }
  void settle_changes(bool committed) override;
  void install_all();

  Snapshot* snapshot_ = nullptr;
  absl::flat_hash_map<Space, std::unique_ptr<SpaceState>> own_spaces_;  // for their sizes
  SpaceSize own_total_;
};

}  // namespace lockstep::cache
