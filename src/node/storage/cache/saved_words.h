// The undo log for replicated state that is not in records: the old contents of words of memory.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace lockstep::cache {

class SavedWords {
 public:
  using Word = uint32_t;

  size_t size() const { return saved_.size(); }
  void save(std::span<std::byte> part) {
    for (size_t at = 0; at < part.size(); at += sizeof(Word)) {
      std::memcpy(&saved_.emplace_back(Saved{&part[at]}).old, &part[at], sizeof(Word));
    }
  }
  void restore_to(size_t size) {
    for (; saved_.size() > size; saved_.pop_back()) std::memcpy(saved_.back().at, &saved_.back().old, sizeof(Word));
  }
  // For when nothing will be restored to a point past `size`: only each word's first save after it then matters.
  // So a loop that changes the same few words takes no more memory as it goes.
  void forget_repeats_after(size_t size) {
    if (saved_.size() < crowded_) return;
    absl::flat_hash_set<const std::byte*> seen;
    const auto is_repeat = [&](const Saved& saved) { return !seen.insert(saved.at).second; };
    saved_.resize(saved_.size() - std::ranges::remove_if(std::span(saved_).subspan(size), is_repeat).size());
    crowded_ = kFew + (2 * saved_.size());
  }
  void clear() {
    saved_.clear();
    if (saved_.capacity() > kFew) *this = {};
  }

 private:
  static constexpr size_t kFew = 1024;

  struct Saved {
    std::byte* at = nullptr;
    Word old = 0;
  };

  std::vector<Saved> saved_;
  size_t crowded_ = kFew;
};

}  // namespace lockstep::cache
