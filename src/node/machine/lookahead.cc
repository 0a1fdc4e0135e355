#include "node/machine/lookahead.h"

#include "node/machine/depths.h"
#include "node/machine/named_keys.h"

namespace lockstep::machine {
namespace {

using Use = cache::Expected::Use;

constexpr size_t kTogether = 32;
constexpr size_t kKeysListedMax = 64;             // of one operation
constexpr size_t kOperationBytesMax = 16 * kKiB;  // a longer one is not worth decoding twice
constexpr size_t kPassedKeysKept = 1024;
constexpr size_t kCountedMax = 8192;

}  // namespace

Lookahead::Keys Lookahead::add(View operation) {
  Keys keys{.first = end()};
  if (operation.size() > kOperationBytesMax || !operation_.decode(operation) || operation_.kind != Kind::kRequest)
    return keys;
  size_t named = 0;
  for_each_named_key(operation_.request, catalog_, [&](store::Space space, View key) {
    if (++named <= kKeysListedMax) keys_.push_back({hash64(key), space, Use::kWrite});
  });
  keys.count = std::min(named, kKeysListedMax);
  if (named == keys.count) keys.kind = Depths::kind_of(operation_.request);
  return keys;
}

size_t Lookahead::count_behind(const Keys& keys, View key) const {
  const std::span behind = std::span(keys_).subspan(keys.first + keys.count - begin_);
  return std::ranges::count(behind.first(std::min(behind.size(), kCountedMax)), hash64(key), &cache::Expected::hash);
}

std::span<cache::Expected> Lookahead::batch_from(uint64_t first) {
  return std::span(keys_).subspan(first - begin_, std::min<uint64_t>(end() - first, kTogether));
}

void Lookahead::prepare(const Keys& keys) {
  if (const size_t passed = keys.first - begin_; passed > std::max(kPassedKeysKept, keys_.size() / 2)) {
    keys_ = std::vector(keys_.begin() + static_cast<ptrdiff_t>(passed), keys_.end());
    begin_ = keys.first;
  }
  prepared_ = std::max(prepared_, keys.first);
  do {
    const std::span batch = batch_from(prepared_);
    cache_.warm(batch);
    prepared_ += batch.size();
  } while (prepared_ < keys.first + keys.count);
}

cache::Expected::State Lookahead::coldest_of(const Keys& keys) {
  looked_up_ = std::max({looked_up_, prepared_, keys.first});
  while (looked_up_ < keys.first + keys.count) {
    const std::span batch = batch_from(looked_up_);
    std::array<cache::Expected, kTogether> lookups;
    for (size_t index = 0; index < batch.size(); ++index)
      lookups[index] = {batch[index].hash, batch[index].space, Use::kLookup};
    cache_.warm(std::span(lookups).first(batch.size()));
    for (size_t index = 0; index < batch.size(); ++index) batch[index].state = lookups[index].state;
    looked_up_ += batch.size();
  }
  auto coldest = cache::Expected::State::kCached;
  for (const cache::Expected& key : std::span(keys_).subspan(keys.first - begin_, keys.count))
    coldest = std::min(coldest, key.state);
  return coldest;
}

}  // namespace lockstep::machine
