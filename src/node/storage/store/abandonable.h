// A snapshot whose calls fail as Cancelled once another thread has set a flag, so that a long job on it ends soon.
#pragma once

#include <atomic>

#include "node/storage/store/store.h"

namespace lockstep::store {

class Abandonable final : public Snapshot {
 public:
  Abandonable(const Snapshot& snapshot, const std::atomic<bool>& abandoned)
      : snapshot_(snapshot), abandoned_(abandoned) {}

  View checkpoint() const override { return snapshot_.checkpoint(); }
  Result<std::optional<Bytes>> get(const Key& key) const override {
    return abandoned_ ? absl::CancelledError() : snapshot_.get(key);
  }
  Status get_each(std::span<const Key> keys, Visitor<bool(std::optional<Bytes>)> visit) const override {
    const Status status =
        snapshot_.get_each(keys, [&](std::optional<Bytes> value) { return !abandoned_ && visit(std::move(value)); });
    return abandoned_ ? absl::CancelledError() : status;
  }
  Status scan(Space space, uint64_t hash, Visitor<bool(const Key&, View)> visit) const override {
    const Status status =
        snapshot_.scan(space, hash, [&](const Key& key, View value) { return !abandoned_ && visit(key, value); });
    return abandoned_ ? absl::CancelledError() : status;
  }
  void end_scans() const override { snapshot_.end_scans(); }

 private:
  const Snapshot& snapshot_;
  const std::atomic<bool>& abandoned_;
};

}  // namespace lockstep::store
