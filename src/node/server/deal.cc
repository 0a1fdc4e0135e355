#include "node/server/deal.h"

#include <boost/crc.hpp>
#include <deque>

namespace lockstep::server {

uint16_t slot_of(View key) {
  const size_t open = key.find('{');
  const size_t close = key.find('}', open);
  if (close != View::npos && close > open + 1) key = key.substr(open + 1, close - open - 1);
  boost::crc_optimal<16, 0x1021, 0, 0, false, false> crc;
  crc.process_bytes(key.data(), key.size());
  return crc.checksum() % kSlots;
}

BucketRange home_of(const Deal& deal, size_t hand) {
  return {hand, hand * kBuckets / deal.hands.size(), (hand + 1) * kBuckets / deal.hands.size()};
}

std::vector<BucketRange> ranges_of(const Deal& deal, bool strict) {
  const auto weight_of = [&](const Deal::Hand& hand) { return strict && !hand.has_strict_port ? 0U : hand.weight; };
  size_t total = 0;
  for (const Deal::Hand& hand : deal.hands) total += weight_of(hand);
  if (total == 0) return {};

  std::vector<BucketRange> ranges;
  std::deque<BucketRange> spare;
  std::vector<size_t> lacking;
  for (size_t hand = 0, before = 0; hand < deal.hands.size(); ++hand) {
    const size_t through = before + weight_of(deal.hands[hand]);
    const size_t earned = (through * kBuckets / total) - (std::exchange(before, through) * kBuckets / total);
    const BucketRange home = home_of(deal, hand);
    const size_t kept = std::min(earned, home.end - home.first);
    if (kept > 0) ranges.push_back({hand, home.first, home.first + kept});
    if (home.first + kept < home.end) spare.push_back({hand, home.first + kept, home.end});
    lacking.push_back(earned - kept);
  }
  for (size_t hand = 0; hand < lacking.size(); ++hand) {
    while (lacking[hand] > 0) {
      BucketRange& from = spare.front();
      const size_t taken = std::min(lacking[hand], from.end - from.first);
      ranges.push_back({hand, from.first, from.first + taken});
      lacking[hand] -= taken;
      from.first += taken;
      if (from.first == from.end) spare.pop_front();
    }
  }
  std::ranges::sort(ranges, {}, &BucketRange::first);
  std::vector<BucketRange> joined;
  for (const BucketRange& range : ranges) {
    if (joined.empty() || joined.back().hand != range.hand) joined.push_back(range);
    joined.back().end = range.end;
  }
  return joined;
}

}  // namespace lockstep::server
