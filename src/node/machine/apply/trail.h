// The records that this node's latest scripts have met, and that nobody had named (links.h).
//
// Another node finds each of those only when it has read the one before. If its disk is slower or its cache colder, it
// falls further behind with each. So when it says that it does, the trail is logged, and it reads them side by side.
#pragma once

#include "node/machine/operation.h"
#include "node/storage/cache/footprint.h"

namespace lockstep::machine {

class Trail {
 public:
  // Where the next run adds its records. The oldest make way.
  cache::Footprint& end() {
    if (newer_.bytes() > kHalfBytes) older_ = std::exchange(newer_, {}).take();
    return newer_;
  }
  // The detail of a Kind::kPlace, if there are new records.
  std::optional<Bytes> take() {
    const Bytes footprint = std::exchange(older_, {}) + std::exchange(newer_, {}).take();
    return footprint.empty() ? std::nullopt : std::optional(Bytes(kPrefix) + footprint.substr(0, kLoggedBytesMax));
  }
  static std::optional<View> footprint_in(View operation) {
    if (!operation.starts_with(static_cast<char>(Kind::kPlace)) || !operation.substr(1).starts_with(kPrefix))
      return std::nullopt;
    return operation.substr(1 + kPrefix.size());
  }

 private:
  static constexpr View kPrefix = "trail ";
  static constexpr size_t kHalfBytes = 64 * kKiB;
  static constexpr size_t kLoggedBytesMax = 4 * kHalfBytes;

  Bytes older_;
  cache::Footprint newer_;
};

}  // namespace lockstep::machine
