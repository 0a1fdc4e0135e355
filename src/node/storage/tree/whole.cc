#include "node/storage/tree/whole.h"

#include "node/storage/tree/page.h"
#include "node/storage/tree/pending.h"

namespace lockstep::tree {
namespace {

Bytes copy_page(const Home& from, View original, Home& to) {
  Bytes page(original);
  if (is_leaf(page)) return page;
  const Inner inner(page);
  for (uint32_t child = 0; child < inner.size(); ++child) {
    const Bytes below = copy_page(from, open_child(from, inner, child).value(), to);
    const PageId id = to.new_id();
    to.txn().fresh(to.space(), bytes_of(id)).assign(below);
    std::memcpy(page.data() + inner.id_offset(child), &id, sizeof id);
  }
  return page;
}

Result<Bytes> stored_page(const store::Snapshot& snapshot, store::Space space, View name) {
  Result<std::optional<Bytes>> page = snapshot.get(store::Key::of(space, name));
  RETURN_IF_ERROR(page.status());
  std::optional<Bytes>& bytes = *page;
  if (!bytes) return absl::DataLossError("a page of a large collection is missing from the store");
  return *std::move(bytes);
}

void each_in_leaf(View leaf, Visitor<void(View item)> visit) {
  LeafReader reader(leaf);
  for (uint32_t count = entries(leaf); count > 0; --count) visit(reader.next());
}

}  // namespace

void add_garbage(View root, Bytes& garbage) {
  if (is_leaf(root)) return;
  const Inner inner(root);
  for (uint32_t child = 0; child < inner.size(); ++child) garbage.append(inner.name(child));
}

void add_garbage(PageId root_record, Bytes& garbage) { garbage.append(bytes_of(root_record)); }

// Taking the newest ids first keeps `garbage` to one step's children for each level of the tree.
void reclaim(cache::Txn& txn, store::Space space, Bytes& garbage, size_t pages_max, size_t bytes_max) {
  Bytes below;
  size_t freed_bytes = 0;
  for (size_t pages = 0; pages < pages_max && freed_bytes < bytes_max && !garbage.empty(); ++pages) {
    const size_t rest = garbage.size() - sizeof(PageId);
    cache::Record record = txn.find_maybe_huge(space, View(garbage).substr(rest));
    garbage.resize(rest);
    freed_bytes += record.value().size();
    add_garbage(record.value(), below);
    record.erase();
  }
  garbage += below;
}

void copy(const Home& from, Home& to) { to.splice_root(0, 0, copy_page(from, from.root(), to)); }

Status walk(const store::Snapshot& snapshot, store::Space space, View root, Visitor<void(View item)> visit) {
  if (is_leaf(root)) {
    each_in_leaf(root, visit);
    return {};
  }
  const Inner inner(root);
  for (uint32_t child = 0; child < inner.size(); ++child) {
    const Result<Bytes> bytes = stored_page(snapshot, space, inner.name(child));
    RETURN_IF_ERROR(bytes.status());
    const View pending = inner.pending(child);
    RETURN_IF_ERROR(walk(snapshot, space, pending.empty() ? View(*bytes) : with_pending(*bytes, pending), visit));
  }
  return {};
}

void Cursor::enter(View page) {
  if (is_leaf(page)) {
    each_in_leaf(page, [&](View item) { items_.emplace_back(item); });
    std::ranges::reverse(items_);
  } else {
    const Inner inner(page);
    for (uint32_t child = inner.size(); child-- > 0;) pages_.push_back(inner.child(child).id);
  }
}

Result<std::optional<View>> Cursor::peek() {
  while (items_.empty() && !pages_.empty()) {
    const Result<Bytes> page = stored_page(snapshot_, space_, bytes_of(pages_.back()));
    RETURN_IF_ERROR(page.status());
    pages_.pop_back();
    enter(*page);
  }
  return items_.empty() ? std::nullopt : std::optional<View>(items_.back());
}

}  // namespace lockstep::tree
