// Tells in constant time and memory whether a record may have changed since some operation, even if it is cold by now.
//
// A place remembers which hash was last noted there, and when that and any other were. So the answer is never a wrong
// "no". It is a wrong "yes" only if two other records have changed in the same place since.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace lockstep::cache {

class RecentChanges {
 public:
  // Versions never fall from one call to the next.
  void note(uint64_t hash, uint64_t version) {
    Place& place = places_[hash % kPlaces];
    place = {tag_of(hash), version, place.tag == tag_of(hash) ? place.others_version : place.version};
  }
  void note_all(uint64_t version) { all_version_ = version; }

  bool any_since(uint64_t hash, uint64_t version) const {
    const Place& place = places_[hash % kPlaces];
    return std::max(all_version_, place.tag == tag_of(hash) ? place.version : place.others_version) > version;
  }

 private:
  static constexpr size_t kPlaces = 4096;

  struct Place {
    uint64_t tag : 12;
    uint64_t version : 52;
    uint64_t others_version;
  };

  static uint64_t tag_of(uint64_t hash) { return hash >> 52; }

  std::vector<Place> places_ = std::vector<Place>(kPlaces);
  uint64_t all_version_ = 0;
};

}  // namespace lockstep::cache
