#include "node/storage/cache/version.h"

#include "node/storage/cache/cache.h"

namespace lockstep::cache {
namespace {

constexpr size_t kPlacesKept = 4096;

size_t bytes_of(const Item& item) {
  constexpr size_t kEntryBytes = 80;
  return item.allocation() + kEntryBytes;
}

}  // namespace

Version::Version(Cache& cache, Task on_lost) : cache_(cache), on_lost_(std::move(on_lost)), total_(cache.total()) {
  for (const auto& [id, state] : cache.spaces_) {
    if (state->size.records > 0) sizes_[id] = state->size;
  }
  cache.history_.add(*this);
}

Version::~Version() { cache_.history_.remove(*this); }

void Version::rest(std::span<const uint64_t> hashes) { cache_.history_.rest(*this, hashes); }

void Version::lose() {
  if (!std::exchange(lost_, true) && on_lost_) on_lost_();
}

SpaceSize Version::size(Space space) const {
  const auto found = sizes_.find(space);
  return found == sizes_.end() ? SpaceSize{} : found->second;
}

void History::add(Version& version) {
  version.number_ = ++last_number_;
  versions_.push_back(&version);
}

void History::rest(Version& version, std::span<const uint64_t> hashes) {
  remove(version);
  version.number_ = UINT64_MAX;  // it sees every record as it is now
  version.resting_on_.assign(hashes.begin(), hashes.end());
  for (const uint64_t hash : hashes) resting_[hash].push_back(&version);
}

// What it wants has not changed since it was made, so it may as well be made now.
void History::wake(uint64_t hash) {
  for (auto found = resting_.find(hash); found != resting_.end(); found = resting_.find(hash)) {
    Version& version = *found->second.front();
    remove(version);
    add(version);
  }
}

void History::remove(Version& version) {
  for (const uint64_t hash : std::exchange(version.resting_on_, {})) {
    auto& versions = resting_.at(hash);
    versions.erase(std::ranges::find(versions, &version));
    if (versions.empty()) resting_.erase(hash);
  }
  const auto place = std::ranges::find(versions_, &version);
  if (place == versions_.end()) return;
  Version* older = place == versions_.begin() ? nullptr : *std::prev(place);
  versions_.erase(place);
  for (Item* item : std::exchange(version.kept_, {})) {
    older != nullptr&& find(item->key(), *older) == item ? older->kept_.push_back(item) : erase(item);
  }
  if (versions_.empty()) ordered_.reset();
  if (items_.capacity() > kPlacesKept + (8 * items_.size())) items_.rehash(0);
}

void History::erase(Item* item) {
  const auto found = items_.find(item->hash);
  auto& kept = found->second;
  kept.size() == 1 ? items_.erase(found) : void(kept.erase(std::ranges::find(kept, item, &Kept::item)));
  if (ordered_) ordered_->erase(place_of(item));
  bytes_ -= bytes_of(*item);
  Item::destroy(item);
}

void History::keep(Item* item) {
  Version& newest = *versions_.back();
  items_[item->hash].push_back({item, newest.number_});
  if (ordered_) ordered_->insert(place_of(item));
  newest.kept_.push_back(item);
  bytes_ += bytes_of(*item);
}

void History::limit_to(size_t bytes) {
  if (bytes_ > bytes) versions_.front()->lose();
}

const Item* History::find(const store::Key& key, const Version& version) const {
  const auto found = items_.find(key.hash);
  if (found == items_.end()) return nullptr;
  for (const auto& [item, last_version] : found->second) {
    if (last_version >= version.number_ && item->key() == key) return item;
  }
  return nullptr;
}

void History::visit(Space space, uint64_t from, uint64_t last, Visitor<void(const Item&)> visit) {
  if (!ordered_) {
    ordered_.emplace();
    for (const auto& [hash, kept] : items_) {
      for (const Kept& each : kept) ordered_->insert(place_of(each.item));
    }
  }
  for (auto at = ordered_->lower_bound({space, from, nullptr}); at != ordered_->end(); ++at) {
    const auto [its_space, hash, item] = *at;
    if (its_space != space || hash > last) return;
    visit(*item);
  }
}

}  // namespace lockstep::cache
