#include "node/storage/cache/windows.h"

namespace lockstep::cache {
namespace {

constexpr int kListingsMax = 4;
constexpr int kIdleListingsMax = 2;  // the store makes one at a time, and an urgent one would wait behind these
constexpr size_t kRecentMax = 8;
constexpr size_t kRecentShare = 16;  // of the cache's budget
constexpr size_t kRecentBytesAlwaysAllowed = 1536 * kKiB;
constexpr size_t kRecentNamesMax = 4096;
constexpr size_t kRecentNameBytesMax = 256;
constexpr uint64_t kEvictionsWhileRecent = 50'000;  // each has to look at every window
constexpr size_t kNamesAhead = 1024;                // for a scan that goes on where a window ended
constexpr size_t kSpareNames = 64;

// What a window keeps of an evicted item takes more memory than the item gave back, so evicting would never end. It
// shows a shorter range instead.
void narrow_if_overfull(Window& window) {
  const size_t names_max = 2 * std::min(window.count, Windows::kListedMax) + kSpareNames;
  if (window.heads.size() <= names_max) return;
  const uint64_t highest = window.heads.rbegin()->first.first;
  if (highest == window.from) return;
  window.heads.erase(window.heads.lower_bound({highest, {}}), window.heads.end());
  window.last = highest - 1;
}

}  // namespace

std::unique_ptr<Windows::Claim> Windows::open(Space space, uint64_t from, size_t count, Callback<int()> urgency,
                                              Task on_ready) {
  const Window* before = from > 0 ? showing(space, from - 1) : nullptr;
  auto window = std::make_shared<Window>(Window{.space = space,
                                                .from = from,
                                                .count = before != nullptr ? std::max(count, kNamesAhead) : count,
                                                .urgency = std::move(urgency),
                                                .on_ready = std::move(on_ready)});
  queued_.push_back(window);
  list_more();
  return std::make_unique<Claim>(*this, std::move(window));
}

const Window* Windows::showing(Space space, uint64_t hash) const {
  for (size_t index = current_.size(); index-- > 0;) {
    if (const auto window = current_[index].lock(); window && window->shows(space, hash)) return window.get();
  }
  return nullptr;
}

void Windows::list_more() {
  if (paused_) return;
  if (listing_ < kListingsMax) std::erase_if(queued_, [](const auto& weak) { return weak.expired(); });
  while (listing_ < kListingsMax && !queued_.empty()) {
    const auto first = std::ranges::max_element(queued_, {}, [](const auto& weak) { return weak.lock()->urgency(); });
    const std::shared_ptr<Window> window = first->lock();
    if (listing_ >= kIdleListingsMax && window->urgency() == 0) return;
    queued_.erase(first);
    ++listing_;
    std::erase_if(current_, [](const auto& weak) { return weak.expired(); });
    current_.push_back(window);
    store_.list(window->space, window->from, window->count,
                [this, weak = std::weak_ptr(window)](store::Listing listing) {
                  --listing_;
                  if (const auto alive = weak.lock()) fill(alive, std::move(listing));
                  list_more();
                });
  }
}

void Windows::fill(const std::shared_ptr<Window>& window, store::Listing listing) {
  window->last = std::min(window->last, listing.last);
  window->ready = true;
  evictions_since_listing_ = 0;
  absl::erase_if(window->heads, [&](const auto& kept) { return kept.first.first > listing.last; });
  size_t name_bytes = 0;
  for (auto& item : listing.items) {
    if (item.hash > window->last) break;
    name_bytes += item.name.size();
    window->heads.try_emplace({item.hash, std::move(item.name)}, std::move(item.head));
  }
  window->bytes = sizeof(Window) + name_bytes + window->heads.size() * kBytesPerListed;
  claimed_bytes_ += window->bytes;
  if (window->heads.size() <= kRecentNamesMax && name_bytes <= window->heads.size() * kRecentNameBytesMax)
    keep_recent(window);
  std::exchange(window->on_ready, nullptr)();
}

void Windows::keep_recent(std::shared_ptr<Window> window) {
  recent_.push_front(std::move(window));
  size_t bytes = 0;
  for (const auto& each : recent_) bytes += each->bytes;
  const size_t bytes_max = std::max(cache_bytes_ / kRecentShare, kRecentBytesAlwaysAllowed);
  for (; recent_.size() > (bytes > bytes_max ? 1 : kRecentMax); recent_.pop_back()) bytes -= recent_.back()->bytes;
}

void Windows::keep_in_windows(const Item& item) {
  if (++evictions_since_listing_ == kEvictionsWhileRecent) recent_.clear();
  std::erase_if(current_, [&](const std::weak_ptr<Window>& weak) {
    const std::shared_ptr<Window> window = weak.lock();
    if (!window || !window->covers(item.space, item.hash)) return !window;
    window->heads[{item.hash, Bytes(item.name())}] =
        item.present != 0 ? std::optional(Bytes(Window::head_of(item))) : std::nullopt;
    narrow_if_overfull(*window);
    if (window->heads.size() > kRecentNamesMax || item.name_bytes > kRecentNameBytesMax) std::erase(recent_, window);
    return false;
  });
}

}  // namespace lockstep::cache
