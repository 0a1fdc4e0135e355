#include "node/storage/tree/whole.h"

#include "node/storage/tree/page.h"
#include "node/storage/tree/pending.h"

namespace lockstep::tree {
namespace {

Bytes copy_page(const Home& from, View original, Home& to) {
  Bytes page(original);
  if (is_leaf(page)) return page;
  const Inner inner(page);
  for (uint32_t child = 0; child < inner.size() && from.txn().waits_at_misses(); ++child) {
    from.txn().read_ahead(from.space(), inner.name(child), inner.count(child) == 1);
  }
  for (uint32_t child = 0; child < inner.size(); ++child) {
    cache::Record source = open_child(from, inner, child);
    const Bytes below = copy_page(from, source.value(), to);
    source.let_go();
    const PageId id = to.new_id();
    to.txn().create(to.space(), bytes_of(id), below);
    std::memcpy(page.data() + inner.id_offset(child), &id, sizeof id);
  }
  return page;
}

// Until `visit` returns false.
Status each_stored_page(const store::Snapshot& snapshot, std::span<const store::Key> keys, Visitor<bool(Bytes)> visit) {
  bool missing = false;
  RETURN_IF_ERROR(snapshot.get_each(keys, [&](std::optional<Bytes> page) {
    missing = !page;
    return page && visit(*std::move(page));
  }));
  return missing ? absl::DataLossError("a page of a large collection is missing from the store") : Status();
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
  std::vector<store::Key> keys;
  keys.reserve(inner.size());
  for (uint32_t child = 0; child < inner.size(); ++child) keys.push_back(store::Key::of(space, inner.name(child)));
  Status status;
  uint32_t child = 0;
  RETURN_IF_ERROR(each_stored_page(snapshot, keys, [&](const Bytes& page) {
    const View pending = inner.pending(child++);
    status = walk(snapshot, space, pending.empty() ? View(page) : with_pending(page, pending), visit);
    return status.ok();
  }));
  return status;
}

void Cursor::enter(View page) {
  if (is_leaf(page)) {
    each_in_leaf(page, [&](View item) { items_.emplace_back(item); });
    std::ranges::reverse(items_);
  } else {
    const Inner inner(page);
    for (uint32_t child = inner.size(); child-- > 0;) pages_.push_back({inner.child(child).id});
  }
}

Status Cursor::read_next_pages() {
  constexpr size_t kPagesMax = 24;
  constexpr size_t kBytesMax = 64 * kKiB;
  std::vector<store::Key> keys;
  for (auto page = pages_.rbegin(); page != pages_.rend() && !page->bytes && keys.size() < kPagesMax; ++page) {
    keys.push_back(store::Key::of(space_, bytes_of(page->id)));
  }
  auto page = pages_.rbegin();
  size_t held_bytes = 0;
  return each_stored_page(snapshot_, keys, [&](Bytes bytes) {
    held_bytes += page++->bytes.emplace(std::move(bytes)).size();
    return held_bytes < kBytesMax;
  });
}

Result<std::optional<View>> Cursor::peek() {
  while (items_.empty() && !pages_.empty()) {
    if (!pages_.back().bytes) RETURN_IF_ERROR(read_next_pages());
    const std::optional<Bytes> page = std::move(pages_.back().bytes);
    pages_.pop_back();
    if (page) enter(*page);
  }
  return items_.empty() ? std::nullopt : std::optional<View>(items_.back());
}

}  // namespace lockstep::tree
