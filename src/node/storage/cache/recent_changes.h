// Tells in constant time and memory whether a record may have changed since some operation, even if it is cold by now.
//
// A place remembers which hash was last noted there, and when that and any other were. So the answer is never a wrong
// "no". It is a wrong "yes" only if two other records have changed in the same place since.
//
// One thread notes changes, and any may ask. The answer covers at least all that was published before the question.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <vector>

#include "common/base/prefetch.h"

namespace lockstep::cache {

class alignas(64) RecentChanges {
 public:
  // Versions never fall from one call to the next.
  void note(uint64_t hash, uint64_t version) {
    Place& place = places_[hash % kPlaces];
    const uint64_t last = place.last.load(std::memory_order_relaxed);
    if (tag_of(last) != tag_of(hash)) place.others_version.store(last & kVersionBits, std::memory_order_relaxed);
    place.last.store(tag_of(hash) | version, std::memory_order_release);
  }
  void fetch_place_of(uint64_t hash) const { prefetch_to_write(&places_[hash % kPlaces]); }
  void fetch_place_to_ask(uint64_t hash) const { __builtin_prefetch(&places_[hash % kPlaces]); }
  void note_all(uint64_t version) { all_version_.store(version, std::memory_order_relaxed); }

  void expect_question(uint64_t hash) const { __builtin_prefetch(&places_[hash % kPlaces]); }
  bool any_since(uint64_t hash, uint64_t version) const {
    const Place& place = places_[hash % kPlaces];
    const uint64_t last = place.last.load(std::memory_order_acquire);
    const uint64_t changed =
        tag_of(last) == tag_of(hash) ? last & kVersionBits : place.others_version.load(std::memory_order_relaxed);
    return std::max(all_version_.load(std::memory_order_relaxed), changed) > version;
  }

 private:
  static constexpr size_t kPlaces = 8192;
  static constexpr uint64_t kVersionBits = (uint64_t{1} << 52) - 1;

  struct Place {
    std::atomic<uint64_t> last;  // a tag and a version
    std::atomic<uint64_t> others_version;
  };

  static uint64_t tag_of(uint64_t hash) { return hash & ~kVersionBits; }

  std::vector<Place> places_ = std::vector<Place>(kPlaces);
  std::atomic<uint64_t> all_version_ = 0;
};

}  // namespace lockstep::cache
