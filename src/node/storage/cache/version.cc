#include "node/storage/cache/version.h"

#include "node/storage/cache/cache.h"

namespace lockstep::cache {
namespace {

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

void History::remove(Version& version) {
  const auto place = std::ranges::find(versions_, &version);
  if (place == versions_.end()) return;
  Version* older = place == versions_.begin() ? nullptr : *std::prev(place);
  versions_.erase(place);
  for (Item* item : std::exchange(version.kept_, {})) {
    if (older != nullptr && find(item->key(), *older) == item) {
      older->kept_.push_back(item);
      continue;
    }
    items_.erase(items_.lower_bound({item->key(), version.number_}));
    bytes_ -= bytes_of(*item);
    Item::destroy(item);
  }
}

void History::keep(Item* item) {
  Version& newest = *versions_.back();
  items_.emplace(Place(item->key(), newest.number_), item);
  newest.kept_.push_back(item);
  bytes_ += bytes_of(*item);
}

void History::limit_to(size_t bytes) {
  if (bytes_ > bytes) versions_.front()->lose();
}

const Item* History::find(const store::Key& key, const Version& version) const {
  if (items_.empty()) return nullptr;
  const auto found = items_.lower_bound({key, version.number_});
  return found != items_.end() && found->first.first == key ? found->second : nullptr;
}

void History::visit(Space space, uint64_t from, uint64_t last, Visitor<void(const Item&)> visit) const {
  for (auto at = items_.lower_bound({{space, from, {}}, 0}); at != items_.end(); ++at) {
    if (at->second->space != space || at->second->hash > last) return;
    visit(*at->second);
  }
}

}  // namespace lockstep::cache
