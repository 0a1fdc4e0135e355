// How a Deal note divides the slots. Each member has an equal range as its home. It keeps as much of that as its weight
// earns, and the rest goes to those that earn more, so that few slots move when a node dies or slows down.
#pragma once

#include <bitset>

#include "node/server/notes.h"

namespace lockstep::server {

constexpr size_t kSlots = 16384;
uint16_t slot_of(View key);

// Slots move in buckets.
constexpr size_t kBuckets = 1024;
constexpr size_t kBucketSlots = kSlots / kBuckets;
using Buckets = std::bitset<kBuckets>;

struct BucketRange {
  size_t hand = 0;  // whose it is: an index into the deal
  size_t first = 0;
  size_t end = 0;
};

BucketRange home_of(const Deal& deal, size_t hand);
// In order, and covering all buckets unless no node has a weight. With `strict`, of the nodes that have a strict port.
std::vector<BucketRange> ranges_of(const Deal& deal, bool strict);

}  // namespace lockstep::server
