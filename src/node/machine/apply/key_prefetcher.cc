#include "node/machine/apply/key_prefetcher.h"

#include "common/base/prefetch.h"
#include "node/machine/admission/depths.h"
#include "node/machine/run/named_keys.h"

namespace lockstep::machine {
namespace {

using cache::Expected;

constexpr size_t kBatchSize = 32;                 // of keys, and of operations
constexpr size_t kKeysListedMax = 64;             // of one operation
constexpr size_t kOperationBytesMax = 16 * kKiB;  // a longer one is not worth decoding twice
constexpr size_t kAppliedKeysKept = 256;
constexpr size_t kCountedMax = 8192;
constexpr size_t kPrefetchedBytesMax = 512;  // of an operation's own
constexpr size_t kPrefetchedHeadBytes = 96;  // of those, which is mostly all that decoding reads
constexpr keyspace::Version kDecodingLead = 4;

bool all_cached(std::span<const Expected> keys) { return std::ranges::all_of(keys, &Expected::is_cached); }

}  // namespace

void KeyPrefetcher::prefetch_batch() {
  forget_applied();
  const keyspace::Version first = prefetched_ + 1;
  prefetched_ = look_up_batch(first, Expected::Use::kWrite);
  if (!pages_.empty()) prefetch_pages(first, prefetched_);
}

void KeyPrefetcher::expect_pages(QueuedOperation& plain, const types::LastPages& pages) {
  const size_t place = pages_expected_++ % kWritesWithPagesMax;
  if (place == pages_.size()) pages_.emplace_back();
  pages_[place] = pages;
  plain.pages = static_cast<uint16_t>(1 + place);
}

// Of a leaf's parent a write reads only a part and seldom changes any, so only the way to it is fetched.
void KeyPrefetcher::prefetch_pages(keyspace::Version first, keyspace::Version last) {
  absl::InlinedVector<Expected, kBatchSize> leaves;
  absl::InlinedVector<Expected, kBatchSize> parents;
  for (keyspace::Version version = first; version <= last; ++version) {
    const QueuedOperation& queued = queue_.at(version);
    if (queued.pages == 0) continue;
    const store::Space space = catalog_.databases[std::min(queued.plain.database, catalog_.database_count() - 1)].pages;
    const auto add = [&](std::span<const uint64_t> hashes, auto& list) {
      for (const uint64_t hash : hashes) {
        if (hash != 0) list.push_back({hash, space});
      }
    };
    add(pages_[queued.pages - 1].leaves, leaves);
    add(pages_[queued.pages - 1].parents, parents);
  }
  if (!parents.empty()) cache_.warm(parents, Expected::Use::kLookup);
  if (!leaves.empty()) cache_.warm(leaves, Expected::Use::kWrite);
}

void KeyPrefetcher::forget_applied() {
  const size_t applied = listed(queue_.front().version).first_key - first_key_;
  if (applied <= std::max(kAppliedKeysKept, keys_.size() / 2)) return;
  keys_.erase(keys_.begin(), keys_.begin() + static_cast<ptrdiff_t>(applied));
  if (keys_.capacity() > 4 * (keys_.size() + kAppliedKeysKept)) keys_.shrink_to_fit();
  first_key_ += applied;
}

bool KeyPrefetcher::are_cached(const QueuedOperation& queued) {
  if (queued.version > looked_up_) looked_up_ = look_up_batch(queued.version, Expected::Use::kLookup);
  return queued.lists_all_keys && all_cached(keys_from(queued, queued.key_count));
}

bool KeyPrefetcher::are_cached_now(const QueuedOperation& queued) {
  if (!queued.lists_all_keys) return false;
  const std::span keys = keys_from(queued, queued.key_count);
  cache_.warm(keys, Expected::Use::kLookup);
  return all_cached(keys);
}

keyspace::Version KeyPrefetcher::look_up_batch(keyspace::Version first, Expected::Use use) {
  const keyspace::Version end = std::min(first + kBatchSize, queue_.last_version() + 1);
  keyspace::Version next = first;
  size_t count = 0;
  for (; next < end && count < kBatchSize; ++next) {
    const QueuedOperation& queued = listed(next);
    count += queued.key_count;
    if (use != Expected::Use::kWrite) continue;
    prefetch_bytes(queued.bytes.data(), std::min(queued.bytes.size(), kPrefetchedBytesMax));
    if (queued.own != nullptr) prefetch_bytes(queued.own, sizeof *queued.own);
  }
  cache_.warm(keys_from(queue_.at(first), count), use);
  return next - 1;
}

// What has waited in a long queue has left the processor's cache. A plain write is listed without its bytes.
QueuedOperation& KeyPrefetcher::listed(keyspace::Version version) {
  while (listed_ < version) {
    if (++listed_ + kDecodingLead <= queue_.last_version()) {
      if (const QueuedOperation& next = queue_.at(listed_ + kDecodingLead); next.plain.command == nullptr)
        prefetch_bytes(next.bytes.data(), std::min(next.bytes.size(), kPrefetchedHeadBytes));
    }
    list(queue_.at(listed_));
  }
  return queue_.at(version);
}

void KeyPrefetcher::list(QueuedOperation& queued) {
  queued.first_key = first_key_ + keys_.size();
  if (const commands::Command* command = queued.plain.command) {
    keys_.push_back({queued.plain.key_hash, catalog_.keys_of(queued.plain.database)});
    queued.key_count = 1;
    queued.lists_all_keys = true;
    queued.kind = Depths::kind_of(*command);
    return;
  }
  const Operation* operation = queued.bytes.size() <= kOperationBytesMax ? queue_.decode(queued) : nullptr;
  if (operation == nullptr || operation->kind != Kind::kRequest) return;
  const Request& request = operation->request;
  size_t named = 0;
  for_each_named_key(request, catalog_, [&](store::Space space, View key) {
    if (++named <= kKeysListedMax) keys_.push_back({hash64(key), space});
  });
  const bool may_plan_scans = request.terms && request.terms->plan && !request.terms->plan->footprint.empty();
  queued.key_count = std::min(named, kKeysListedMax);
  queued.lists_all_keys = named <= kKeysListedMax && !may_plan_scans;
  queued.kind = Depths::kind_of(request);
}

size_t KeyPrefetcher::count_behind_first(View key) {
  const QueuedOperation& first = queue_.front();
  const auto behind = [&] { return keys_from(first, std::dynamic_extent).subspan(first.key_count); };
  const keyspace::Version last = std::min(first.version + kCountedMax, queue_.last_version());
  while (listed_ < last && behind().size() < kCountedMax) listed(listed_ + 1);
  return std::ranges::count(behind() | std::views::take(kCountedMax), hash64(key), &Expected::hash);
}

}  // namespace lockstep::machine
