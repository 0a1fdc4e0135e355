#include "node/data/keyspace/recent_removals.h"

#include <ranges>

#include "node/data/keyspace/upkeep.h"

namespace lockstep::keyspace {
namespace {

constexpr size_t kCacheBytesPerRemoval = 512;
constexpr size_t kRemovalsMax = 1 << 20;  // a search of all takes a few milliseconds

uint32_t hash_of(int database, View key) { return static_cast<uint32_t>(hash64(key, database) >> 32); }

}  // namespace

void RecentRemovals::note(int database, View key, Version version) {
  const size_t size_max = std::min(cache_.budget_bytes() / kCacheBytesPerRemoval, kRemovalsMax);
  const auto is_too_far = [&] { return version - complete_after_ > UINT32_MAX; };
  for (; !removals_.empty() && (removals_.size() >= size_max || is_too_far()); removals_.pop_front())
    complete_after_ = version_of(removals_.front());
  if (is_too_far()) complete_after_ = version - 1;
  removals_.push_back({hash_of(database, key), static_cast<uint32_t>(version)});
}

// Unless the list has its key.
bool RecentRemovals::has_stayed_absent(const Watch& watch) const {
  if (watch.database >= catalog_.database_count()) return false;
  const Upheavals& upheavals = catalog_.upheavals[watch.database];
  return watch.version >= std::max({complete_after_, upheavals.swap, upheavals.unlisted_removal}) &&
         cache_.is_known_absent(store::Key::of(catalog_.keys_of(watch.database), watch.key));
}

std::vector<Watch> RecentRemovals::renewed(std::span<const Watch> watches, Version version, UnixMs time) const {
  std::vector<Watch> all(watches.begin(), watches.end());
  std::vector<Watch*> absent;
  absl::flat_hash_map<uint32_t, Version> last_removals;
  Version oldest = version;
  for (Watch& watch : all) {
    if (watch.version >= version || !has_stayed_absent(watch)) continue;
    absent.push_back(&watch);
    last_removals[hash_of(watch.database, watch.key)] = 0;
    oldest = std::min(oldest, watch.version);
  }
  if (absent.empty()) return all;
  for (const Removal& removal : std::views::reverse(removals_)) {
    if (version_of(removal) <= oldest) break;
    if (const auto last = last_removals.find(removal.hash); last != last_removals.end())
      last->second = std::max(last->second, version_of(removal));
  }
  for (Watch* watch : absent) {
    if (last_removals.at(hash_of(watch->database, watch->key)) > watch->version) continue;
    watch->version = version;
    watch->time = std::max(watch->time, time);
  }
  return all;
}

}  // namespace lockstep::keyspace
