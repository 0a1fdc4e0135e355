#include "node/storage/tree/descent.h"

#include "common/base/hash.h"
#include "node/storage/tree/tree.h"

namespace lockstep::tree {

void PageHint::fetch(const cache::HashIndex& table) const {
  table.fetch_cell(hash);
  prefetch_bytes(item, sizeof(cache::Item) + sizeof(PageId) + kHeaderBytes);
  prefetch_bytes(bytes.data(), bytes.size());
  if (id == nullptr) return;
  __builtin_prefetch(id);
  __builtin_prefetch(count);
}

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

bool Descent::step(const cache::HashIndex& table, PageHints& hints) {
  switch (state_) {
    case State::kRoutes:
      route(table, hints);
      return true;
    case State::kAwaitsCell:
      item_ = table.fetch_item(hash_, kLineBytes + (height_ == 1 ? leaf_bytes_ : 0));
      state_ = State::kAwaitsItem;
      return true;
    case State::kAwaitsItem:
      arrive(hints);
      return state_ == State::kRoutes;
    default:
      return false;
  }
}

bool Descent::may_join() const {
  constexpr size_t kFramingBytesMax = 16;  // of an item besides its key, if its value is short
  return height_ > 0 && page_.size() < Shape().leaf_bytes / 4 + key_.size() + kFramingBytesMax;
}

void Descent::route(const cache::HashIndex& table, PageHints& hints) {
  const Inner inner(page_);
  const uint32_t child = inner.route(key_, [](uint32_t /*child*/) { return false; });
  const View name = inner.name(child);
  if (item_ != nullptr)
    hint(hints, {hash_, item_, inner.searched_bytes(), name.data(), page_.data() + Inner::count_offset(child)});
  table.fetch_cell(hash_ = hash64(name));
  height_ = inner.height();
  state_ = State::kAwaitsCell;
}

void Descent::arrive(PageHints& hints) {
  if (item_ == nullptr || item_->hash != hash_ || item_->present == 0) {
    state_ = State::kCold;
    return;
  }
  item_->note_awaited();
  page_ = item_->value();
  state_ = is_leaf(page_) ? State::kAtLeaf : State::kRoutes;
  if (state_ == State::kRoutes) return fetch_lines(Inner(page_).searched_bytes());
  hint(hints, {hash_, item_, page_.substr(0, kInnerBytes)});
}

void Descent::hint(PageHints& hints, const PageHint& hint) const {
  if (hints.empty() || hints.back().hash != hash_)
    hints.push_back(hint);  // two descents side by side may meet one page
}

}  // namespace lockstep::tree
