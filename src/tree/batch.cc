// Changing items without their leaves. A change waits in the page above its leaf. Once a page holds too many, the leaf
// with the most takes them all, so one read and one write of a leaf serve several changes.
#include "tree/page.h"
#include "tree/pending.h"
#include "tree/restructure.h"

namespace lockstep::tree {
namespace {

// So that no page outgrows its 16-bit offsets before it is split.
constexpr size_t kChangesPerPass = 128;
constexpr size_t kSharesOfOneLeafMax = 4;
constexpr size_t kBytesMergedPerUnit = kKiB;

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

struct Backlog {
  explicit Backlog(Inner inner) {
    size_t most = 0;
    for (uint32_t child = 0; child < inner.size() && inner.has_notes(); ++child) {
      const size_t own = inner.pending(child).size();
      bytes += own;
      if (own > most) most = own, fullest = child;
    }
  }

  size_t bytes = 0;
  uint32_t fullest = 0;
};

}  // namespace

class Tree::Batch {
 public:
  explicit Batch(Tree& tree) : tree_(tree), home_(tree.home_), pages_(home_, tree.shape_) {}

  void apply_to_root(Changes changes) {
    if (is_leaf(home_.root())) {
      Scratch pending;
      combine({}, changes, pending);
      pages_.set_root(with_pending(home_.root(), pending.view()));
      return;
    }
    apply(Node(home_), changes);
    if (const View root = home_.root(); entries(root) == 1 || pages_.oversized(root)) pages_.set_root(Bytes(root));
  }

 private:
  // Leaves the page itself out of bounds if need be.
  void apply(Node node, Changes changes) {
    const bool above_leaves = Inner(node.page()).height() == 1;
    if (above_leaves) flush_excess(node);
    while (!changes.empty() && !node.page().empty()) {
      const uint32_t child = tree_.route(node.page(), changes.front().item);
      const Changes own = changes.first(count_for(Inner(node.page()), child, changes));
      changes = changes.subspan(own.size());
      above_leaves ? hold(node, child, own) : pass_down(node, child, own);
    }
    if (!above_leaves || node.page().empty()) return;
    // The next change to this page will flush that leaf, and need not wait for it.
    const Inner inner(node.page());
    if (const Backlog backlog(inner); is_excess(inner, backlog)) {
      home_.txn().read_ahead(home_.space(), inner.name(backlog.fullest));
    }
  }

  static size_t count_for(Inner inner, uint32_t child, Changes changes) {
    if (child + 1 == inner.size()) return changes.size();
    const View end = inner.separator(child + 1);
    size_t count = 1;
    while (count < changes.size() && changes[count].item < end) ++count;
    return count;
  }

  void pass_down(Node node, uint32_t child, Changes changes) {
    const cache::Record record = open_child(home_, Inner(node.page()), child);
    if (!record.exists()) return;
    const uint32_t entries_before = entries(record.value());
    apply(Node(record), changes);
    const View below = record.value();
    const bool shrank = entries(below) < entries_before;
    if (pages_.oversized(below) || (shrank && pages_.undersized(below))) {
      place(node, child, below, shrank);
    } else {
      set_count(node, child, items_below(below));
    }
  }

  void hold(Node node, uint32_t child, Changes changes) {
    const Inner inner(node.page());
    Scratch pending;
    const int gain = combine(inner.pending(child), changes, pending);
    const int64_t count = inner.count(child);
    // A leaf with one item may be huge, and must not be flushed by a change that is not its own.
    if (std::min(count, count + gain) <= 1 || pending.view().size() > kSharesOfOneLeafMax * tree_.shape_.pending_bytes) {
      flush(node, child, pending.view());
      return;
    }
    set_count(node, child, count + gain);
    set_pending(node, child, pending.view());
  }

  bool is_excess(Inner inner, const Backlog& backlog) const {
    return backlog.bytes > size_t{inner.size()} * tree_.shape_.pending_bytes;
  }

  // It comes before the page's new changes, so that which leaves it needs does not depend on them.
  void flush_excess(Node node) {
    for (;;) {
      const Inner inner(node.page());
      const Backlog backlog(inner);
      if (!is_excess(inner, backlog) || !flush(node, backlog.fullest, inner.pending(backlog.fullest))) return;
    }
  }

  bool flush(Node node, uint32_t child, View pending) {
    const cache::Record leaf = open_child(home_, Inner(node.page()), child);
    if (!leaf.exists()) return false;
    home_.txn().charge(leaf.value().size() / kBytesMergedPerUnit);
    const Bytes merged = with_pending(leaf.value(), pending);
    place(node, child, merged, entries(merged) < entries(leaf.value()));
    return !node.page().empty();
  }

  void place(Node node, uint32_t child, View below, bool shrank) {
    // A copy, since taking a page's id may write to the home.
    node.assign(pages_.place(Bytes(node.page()), child, Bytes(below), shrank));
  }

  static void set_count(Node node, uint32_t child, uint32_t count) {
    if (count != Inner(node.page()).count(child)) node.splice(Inner::count_offset(child), sizeof count, bytes_of(count));
  }

  static void set_pending(Node node, uint32_t child, View pending) {
    if (const Inner bare(node.page()); !bare.has_notes()) {
      node.splice(node.page().size(), 0, Bytes(bare.size() * Inner::kNoteEndsBytes, '\0'));
    }
    const View page = node.page();
    const Inner inner(page);
    const View old = inner.pending(child);
    const size_t offset = old.data() - page.data();
    if (old.size() != pending.size()) {
      const size_t ends_offset = inner.pending_end_offset(child);
      Scratch ends;
      for (size_t at = ends_offset; at <= inner.pending_end_offset(inner.size() - 1); at += sizeof(uint16_t)) {
        ends.raw(bytes_of(static_cast<uint16_t>(load<uint16_t>(page.data() + at) + pending.size() - old.size())));
      }
      node.splice(ends_offset, ends.view().size(), ends.view());
    }
    node.splice(offset, old.size(), pending);
  }

  Tree& tree_;
  Home& home_;
  Pages pages_;
};

void Tree::apply(Changes changes) {
  home_.txn().charge(changes.size() / 2);
  // Counts have 32 bits, and a tree that fills them has a root far above its leaves.
  if (paged() && Inner(home_.root()).height() > 2 && size() + std::ranges::count(changes, true, &Change::adds) > kItemsMax) {
    throw cache::OverWorkLimit{};
  }
  for (Batch batch(*this); !changes.empty();) {
    const Changes pass = changes.first(std::min(changes.size(), kChangesPerPass));
    batch.apply_to_root(pass);
    changes = changes.subspan(pass.size());
  }
}

}  // namespace lockstep::tree
