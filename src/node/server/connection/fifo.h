// A queue in one piece of memory. Unlike std::deque it holds next to none while it is empty, as most connections' are.
#pragma once

#include <span>
#include <utility>
#include <vector>

namespace lockstep::server {

template <typename T>
class Fifo {
 public:
  std::span<const T> items() const { return std::span(items_).subspan(first_); }
  void push(T item) { items_.push_back(std::move(item)); }
  T& operator[](size_t index) { return items_[first_ + index]; }
  T pop() {
    T item = std::move(items_[first_++]);
    if (2 * first_ >= items_.size()) {
      items_.erase(items_.begin(), items_.begin() + std::exchange(first_, 0));
      if (items_.empty() && items_.capacity() > kKept) items_.shrink_to_fit();
    }
    return item;
  }

 private:
  static constexpr size_t kKept = 32;

  std::vector<T> items_;
  size_t first_ = 0;
};

}  // namespace lockstep::server
