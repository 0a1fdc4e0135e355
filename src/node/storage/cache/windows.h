// What the store holds in ranges of hashes, for scans. With the cache laid over it, a window is always current.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "node/storage/cache/item.h"

namespace lockstep::cache {

struct Window {
  using Name = std::pair<uint64_t, Bytes>;  // a hash and a name

  Space space = 0;
  uint64_t from = 0;
  uint64_t last = ~uint64_t{0};
  bool ready = false;
  absl::btree_map<Name, std::optional<Bytes>> heads;  // none: known to be absent

  size_t count = 0;         // to list
  size_t bytes = 0;         // of what was listed
  Callback<int()> urgency;  // while it waits to be listed
  Task on_ready;

  bool covers(Space in, uint64_t hash) const { return in == space && hash >= from && hash <= last; }
  bool shows(Space in, uint64_t hash) const { return ready && covers(in, hash); }
  static View head_of(const Item& item) { return item.value().substr(0, store::Listing::kHeadBytes); }
};

// Lists a few windows at a time, keeps them current, and keeps the latest for the next step of the same scan.
class Windows {
 public:
  static constexpr size_t kListedMax = 16 * kKiB;  // at once by the store
  static constexpr size_t kBytesPerListed = 160;

  struct Claim {
    Claim(Windows& owner, std::shared_ptr<Window> claimed) : windows(owner), window(std::move(claimed)) {}
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim() { windows.claimed_bytes_ -= window->bytes; }

    Windows& windows;
    std::shared_ptr<Window> window;
  };

  explicit Windows(store::Store& store) : store_(store) {}

  // The most urgent are listed first. Both functions are called only while the caller still has the claim.
  std::unique_ptr<Claim> open(Space space, uint64_t from, size_t count, Callback<int()> urgency, Task on_ready);
  void set_cache_bytes(size_t bytes) { cache_bytes_ = bytes; }  // the latest that it keeps may take a share of that
  size_t claimed_bytes() const { return claimed_bytes_; }
  const Window* showing(Space space, uint64_t hash) const;  // whoever opened it

  // An item that leaves the cache may be newer than a listing, so its windows keep it, and the listing gives way.
  void keep(const Item& item) {
    if (!current_.empty()) keep_in_windows(item);
  }
  // No listing begins while the store lacks records that the cache lacks too.
  void set_paused(bool paused) {
    paused_ = paused;
    list_more();
  }

 private:
  void list_more();
  void fill(const std::shared_ptr<Window>& window, store::Listing listing);
  void keep_recent(std::shared_ptr<Window> window);
  void keep_in_windows(const Item& item);

  store::Store& store_;
  std::deque<std::weak_ptr<Window>> queued_;
  int listing_ = 0;
  bool paused_ = false;
  size_t cache_bytes_ = 0;
  size_t claimed_bytes_ = 0;
  std::vector<std::weak_ptr<Window>> current_;  // being listed, or ready
  std::deque<std::shared_ptr<Window>> recent_;
  uint64_t evictions_since_listing_ = 0;
};

}  // namespace lockstep::cache
