// Reads ahead for a transaction that waits at each miss, by the footprint of an earlier run of it.
#pragma once

#include "node/storage/cache/footprint.h"

namespace lockstep::cache {

class Itinerary {
 public:
  Itinerary() = default;
  explicit Itinerary(std::shared_ptr<const Bytes> footprint)
      : footprint_(std::move(footprint)), rest_(footprint_ ? *footprint_ : View()) {}

  void count(size_t value_bytes) {  // a record that the transaction has met
    ++met_;
    met_bytes_ += value_bytes + 1;
  }
  // After that: visits the records that will soon be met, each of them once.
  void visit_near(Visitor<void(const store::Key&)> visit) {
    const uint64_t until = met_ + std::clamp<uint64_t>(kBytesAhead * met_ / met_bytes_, 1, kRecordsAhead);
    const auto on_record = [&](const store::Key& key) {
      if (++passed_ > met_) visit(key);
    };
    while (passed_ < until && !rest_.empty()) rest_ = Footprint::read(rest_, on_record, [](const Footprint::Range&) {});
  }

 private:
  static constexpr uint64_t kRecordsAhead = 1024;
  static constexpr uint64_t kBytesAhead = kMiB;

  std::shared_ptr<const Bytes> footprint_;
  View rest_;
  uint64_t passed_ = 0;
  uint64_t met_ = 0;
  uint64_t met_bytes_ = 0;
};

}  // namespace lockstep::cache
