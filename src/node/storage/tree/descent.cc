#include "node/storage/tree/descent.h"

#include "common/base/hash.h"
#include "node/storage/tree/tree.h"

namespace lockstep::tree {

void Descent::begin(View root, View key, size_t leaf_bytes) {
  *this = {};
  key_ = key;
  page_ = root;
  leaf_bytes_ = leaf_bytes;
  state_ = is_leaf(root) ? State::kAtLeaf : State::kRoutes;
}

void Descent::begin(PageId root, View key, size_t leaf_bytes) {
  begin(View(), key, leaf_bytes);
  hash_ = hash64(bytes_of(root));
  state_ = State::kAwaitsCell;
}

bool Descent::step(const cache::HashIndex& table) {
  switch (state_) {
    case State::kRoutes:
      route(table);
      return true;
    case State::kAwaitsCell:
      item_ = table.fetch_item(hash_, kLineBytes + (height_ == 1 ? leaf_bytes_ : 0));
      state_ = State::kAwaitsItem;
      return true;
    case State::kAwaitsItem:
      arrive();
      return state_ == State::kRoutes;
    default:
      return false;
  }
}

bool Descent::may_join() const {
  constexpr size_t kFramingBytesMax = 16;  // of an item besides its key, if its value is short
  return height_ > 0 && page_.size() < Shape().leaf_bytes / 4 + key_.size() + kFramingBytesMax;
}

void Descent::route(const cache::HashIndex& table) {
  const Inner inner(page_);
  const uint32_t child = inner.route(key_, [](uint32_t /*child*/) { return false; });
  parent_hash_ = hash_;
  table.fetch_cell(hash_ = hash64(inner.name(child)));
  height_ = inner.height();
  state_ = State::kAwaitsCell;
}

void Descent::arrive() {
  if (item_ == nullptr || item_->hash != hash_ || item_->present == 0) {
    state_ = State::kCold;
    return;
  }
  ++pages_;
  item_->note_awaited();
  page_ = item_->value();
  state_ = is_leaf(page_) ? State::kAtLeaf : State::kRoutes;
  if (state_ == State::kRoutes) fetch_lines(Inner(page_).searched_bytes());
}

}  // namespace lockstep::tree
