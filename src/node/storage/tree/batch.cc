// Changing items without their leaves. A change waits in an inner page, in the note of the child that it is for. Once a
// page holds too many, the children with the most take theirs, so one read and write of a child serve many changes.
#include <algorithm>
#include <numeric>

#include "common/base/hash.h"
#include "node/storage/tree/page.h"
#include "node/storage/tree/pending.h"
#include "node/storage/tree/restructure.h"

namespace lockstep::tree {
namespace {

// So that no page outgrows its 16-bit offsets before it is split.
constexpr size_t kChangesPerPass = 128;
constexpr size_t kSharesOfOneChildMax = 4;

// A page, whether it is the root or a record.
class Node {
 public:
  explicit Node(Home& home) : home_(&home) {}
  explicit Node(cache::Record record) : record_(record) {}

  View page() const { return home_ != nullptr ? home_->root() : record_.value(); }
  void splice(size_t offset, size_t removed, View inserted) {
    home_ != nullptr ? home_->splice_root(offset, removed, inserted) : record_.splice(offset, removed, inserted);
  }
  void assign(View bytes) { splice(0, page().size(), bytes); }

 private:
  Home* home_ = nullptr;
  cache::Record record_;
};

using Children = absl::InlinedVector<uint32_t, 16>;

// Those that must take their changes for the page to be within its share. The last
// comes first, so that splitting one moves none of the others.
Children overdue(Inner inner, const Shape& shape) {
  if (!inner.has_notes()) return {};
  absl::InlinedVector<uint16_t, 128> sizes(inner.size());
  inner.pending_sizes({sizes.data(), sizes.size()});
  size_t bytes = std::accumulate(sizes.begin(), sizes.end(), size_t{0});
  const size_t allowed = size_t{inner.size()} * shape.pending_bytes_at(inner.height());
  Children children;
  while (bytes > allowed) {
    const auto most = std::ranges::max_element(sizes);
    bytes -= std::exchange(*most, 0);
    children.push_back(most - sizes.begin());
  }
  std::ranges::sort(children, std::greater());
  return children;
}

}  // namespace

class Tree::Batch {
 public:
  Batch(Tree& tree, Writing writing) : tree_(tree), home_(tree.home_), pages_(home_, tree.shape_), writing_(writing) {}

  void apply_to_root(Changes changes) {
    if (is_leaf(home_.root())) {
      if (only_looks()) return;
      Scratch pending;
      combine({}, changes, pending);
      pages_.set_root(with_pending(home_.root(), pending.view()));
      return;
    }
    apply(Node(home_), changes);
    mend_root();
  }

  void settle_root(View key) {
    settle(Node(home_), key);
    mend_root();
  }

 private:
  bool only_looks() const {
    return writing_ == Writing::kNever || (writing_ == Writing::kWhileWarm && home_.txn().cold());
  }

  void mend_root() {
    const View root = home_.root();
    if (is_leaf(root)) return;
    if (items_below(root) == 0) {
      pages_.erase(0, 0);
    } else if (entries(root) == 1 || pages_.oversized(root)) {
      pages_.set_root(Bytes(root));
    }
  }

  // These two leave the page itself out of bounds if need be.
  void apply(Node node, Changes changes) {
    // Before the new changes, so that which pages it needs does not depend on them.
    for (const uint32_t child : overdue(Inner(node.page()), tree_.shape_)) {
      // An only child could be emptied, and leave the changes nowhere to go.
      if (child >= entries(node.page()) || entries(node.page()) == 1) continue;
      if (const View pending = Inner(node.page()).pending(child); !pending.empty()) flush(node, child, Bytes(pending));
    }
    while (!changes.empty() && !node.page().empty()) {
      const uint32_t child = tree_.route(node.page(), changes.front().item);
      const Changes own = changes.first(count_for(Inner(node.page()), child, changes));
      changes = changes.subspan(own.size());
      hold(node, child, own);
    }
    if (!node.page().empty()) read_ahead(Inner(node.page()));
  }

  void settle(Node node, View key) {
    const uint32_t child = tree_.route(node.page(), key);
    const Inner inner(node.page());
    if (!inner.pending(child).empty()) {
      flush(node, child, Bytes(inner.pending(child)));
    } else if (inner.height() > 1) {
      edit_below(node, child, [&](Node below) { settle(below, key); });
    }
  }

  static size_t count_for(Inner inner, uint32_t child, Changes changes) {
    if (child + 1 == inner.size()) return changes.size();
    const View end = inner.separator(child + 1);
    size_t count = 1;
    while (count < changes.size() && changes[count].item < end) ++count;
    return count;
  }

  void hold(Node node, uint32_t child, Changes changes) {
    const Inner inner(node.page());
    const size_t share = tree_.shape_.pending_bytes_at(inner.height());
    if (share == 0 && inner.height() > 1 && inner.pending(child).empty()) {
      edit_below(node, child, [&](Node below) { apply(below, changes); });
      return;
    }
    Scratch pending;
    const int gain = combine(inner.pending(child), changes, pending);
    const int64_t count = inner.count(child);
    // A leaf with one item may be huge, and should not be flushed by a change that is not its own.
    if (std::min(count, count + gain) <= 1 || pending.view().size() > kSharesOfOneChildMax * share) {
      flush(node, child, pending.view());
    } else if (!only_looks()) {
      set_count(node, child, count + gain);
      set_notes(node, child, std::nullopt, pending.view());
    }
  }

  // `pending` stands for all of the child's changes, and does not point into the page.
  void flush(Node node, uint32_t child, View pending) {
    if (Inner(node.page()).height() == 1) {
      flush_to_leaf(node, child, pending);
      return;
    }
    const ChangeList changes = changes_in(pending);
    edit_below(node, child, [&](Node below) {
      if (!only_looks()) set_notes(node, child, std::nullopt, {});
      apply(below, changes);
    });
  }

  void flush_to_leaf(Node node, uint32_t child, View pending) {
    cache::Record leaf = open_child(home_, Inner(node.page()), child);
    if (!leaf.exists() || only_looks()) return;
    home_.txn().charge(leaf.value().size() / kBytesMergedPerUnit);
    Bytes merged = with_pending(leaf.value(), pending);
    const bool shrank = entries(merged) < entries(leaf.value());
    if (!is_in_bounds(merged, shrank)) {
      place(node, child, std::move(merged), shrank);
      return;
    }
    leaf.assign(merged);
    set_count(node, child, entries(merged));
    set_notes(node, child, pages_.filter_for(merged), {});
  }

  // Of an inner child whose note is empty by the end.
  void edit_below(Node node, uint32_t child, Visitor<void(Node below)> edit) {
    const cache::Record record = open_child(home_, Inner(node.page()), child);
    if (!record.exists()) return;
    const uint32_t entries_before = entries(record.value());
    edit(Node(record));
    if (!Inner(node.page()).pending(child).empty()) return;  // it has only looked
    const View below = record.value();
    if (const bool shrank = entries(below) < entries_before; is_in_bounds(below, shrank)) {
      set_count(node, child, items_below(below));
    } else {
      place(node, child, Bytes(below), shrank);
    }
  }

  bool is_in_bounds(View page, bool shrank) const {
    return !pages_.oversized(page) && !(shrank && pages_.undersized(page));
  }

  void place(Node node, uint32_t child, Bytes below, bool shrank) {
    // A copy, since taking a page's id may write to the home.
    node.assign(pages_.place(Bytes(node.page()), child, std::move(below), shrank));
  }

  // The next change to this page will flush those children, and need not wait for them.
  void read_ahead(Inner inner) {
    absl::InlinedVector<PageId, 16> ids;  // since a page that is only looked at may leave memory meanwhile
    for (const uint32_t child : overdue(inner, tree_.shape_)) ids.push_back(inner.child(child).id);
    const bool are_leaves = inner.height() == 1;
    for (const PageId id : ids) {
      const View name = bytes_of(id);
      if (home_.txn().read_ahead(home_.space(), name) || are_leaves) continue;
      const cache::Item* below = home_.txn().table_of(home_.space()).find(hash64(name), name);
      if (below != nullptr && below->loading == 0 && !is_leaf(below->value())) read_ahead(Inner(below->value()));
    }
  }

  static void set_count(Node node, uint32_t child, uint32_t count) {
    if (count == Inner(node.page()).count(child)) return;
    node.splice(Inner::count_offset(child), sizeof count, bytes_of(count));
  }

  // Without `filter`, the old one stays.
  static void set_notes(Node node, uint32_t child, std::optional<View> filter, View pending) {
    if (const Inner bare(node.page()); !bare.has_notes()) {
      if (filter.value_or("").empty() && pending.empty()) return;
      node.splice(node.page().size(), 0, Bytes(bare.size() * Inner::kNoteEndsBytes, '\0'));
    }
    const View page = node.page();
    const Inner inner(page);
    const View old_filter = inner.filter(child);
    const View old_pending = inner.pending(child);
    const size_t offset = (filter ? old_filter : old_pending).data() - page.data();
    const size_t removed = old_pending.end() - page.data() - offset;
    Scratch notes;
    notes.raw(filter.value_or("")).raw(pending);

    const size_t ends_offset = inner.note_ends_offset(child);
    const View old_ends = page.substr(ends_offset, (inner.size() - child) * Inner::kNoteEndsBytes);
    Scratch ends;
    ends.raw(old_ends);
    shift_ends(ends.span().first(sizeof(uint16_t)), filter.value_or(old_filter).size() - old_filter.size());
    shift_ends(ends.span().subspan(sizeof(uint16_t)), notes.view().size() - removed);
    if (ends.view() != old_ends) node.splice(ends_offset, old_ends.size(), ends.view());
    node.splice(offset, removed, notes.view());
  }

  Tree& tree_;
  Home& home_;
  Pages pages_;
  Writing writing_;
};

void Tree::settle(View key) {
  while (!home_.txn().cold() && seek(key).has_pending()) Batch(*this, Writing::kAlways).settle_root(key);
}

void Tree::apply(Changes changes, Writing writing) {
  // Counts have 32 bits, and a tree that fills them has a root far above its leaves.
  if (paged() && Inner(home_.root()).height() > 2 &&
      size() + std::ranges::count(changes, true, &Change::adds) > kItemsMax) {
    throw cache::OverWorkLimit{};
  }
  const bool scattered = are_scattered(changes.size());
  for (Batch batch(*this, writing); !changes.empty();) {
    size_t count = std::min(changes.size(), scattered ? kPrefetchedMax : kChangesPerPass);
    // Those two may be a key's new item and its old one. A leaf that held both could be split between them, and a
    // search for the key would from then on look on one side only.
    if (count < changes.size() && changes[count - 1].adds && !changes[count].adds && !shape_.cuts_passes_anywhere)
      --count;
    const Changes pass = changes.first(count);
    if (scattered) {
      std::array<View, kPrefetchedMax> items;
      std::ranges::transform(pass, items.begin(), &Change::item);
      prefetch(std::span(items).first(pass.size()), Purpose::kApply);
    }
    batch.apply_to_root(pass);
    if (writing != Writing::kNever) home_.note_change();
    changes = changes.subspan(pass.size());
  }
}

}  // namespace lockstep::tree
