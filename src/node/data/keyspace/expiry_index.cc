#include "node/data/keyspace/expiry_index.h"

#include "node/storage/tree/whole.h"

namespace lockstep::keyspace {
namespace {

constexpr size_t kTimeBytes = Header::kIndexedTimeBytes;

tree::Shape shape_in(uint32_t behaviour) {
  return {.ordered = true,
          .leaf_bytes = 1024,
          .root_bytes = 1024,
          .moves_in_two_steps = !has_feature(behaviour, Feature::kOneStepMoves)};
}

// The time, most significant byte first, and then the key.
class Item {
 public:
  Item(UnixMs time, View key) {
    const uint64_t swapped = __builtin_bswap64(time);
    bytes_.raw(bytes_of(swapped).substr(sizeof swapped - kTimeBytes)).raw(key);
  }
  View view() const { return bytes_.view(); }

 private:
  tree::Scratch bytes_;
};

UnixMs time_of(View item) {
  UnixMs time = 0;
  for (const char byte : item.substr(0, kTimeBytes)) time = time << 8 | static_cast<uint8_t>(byte);
  return time;
}

}  // namespace

ExpiryIndex::ExpiryIndex(const Database& db)
    : home_(db, kRootName),
      tree_(home_, shape_in(db.context().catalog.behaviour)),
      only_loads_(db.context().only_loads) {}

void ExpiryIndex::insert(UnixMs time, View key) {
  const Item item(time, key);
  if (const tree::Location location = tree_.seek(item.view()); !only_loads_) tree_.insert(location);
}

void ExpiryIndex::move(UnixMs from, UnixMs to, View key) {
  const Item old(from, key);
  const Item item(to, key);
  only_loads_ ? tree_.load_for_move(old.view(), item.view()) : tree_.move(old.view(), item.view());
}

void ExpiryIndex::erase(UnixMs time, View key) {
  const Item item(time, key);
  const tree::Location location = tree_.seek(item.view());
  if (location.rest() == View()) tree_.erase(location);
}

void ExpiryIndex::erase_first(uint64_t count) { tree_.erase(tree::Range{0, count}); }

uint64_t ExpiryIndex::count_before(UnixMs time) const {
  const Item item(std::max<UnixMs>(time, 0), {});
  const tree::Location location = tree_.seek(item.view());
  return location.reached() ? location.rank() : 0;
}

UnixMs ExpiryIndex::first_time() const {
  UnixMs first = kNever;
  tree_.each({0, 1}, tree::Direction::kForward, [&](View item) { first = time_of(item); });
  return first;
}

void ExpiryIndex::search(uint64_t count, Visitor<bool(View key)> visit) const {
  tree_.search({0, count}, tree::Direction::kForward, [&](View item) { return visit(item.substr(kTimeBytes)); });
}

Status ExpiryIndex::each_until(const store::Snapshot& records, Space pages, UnixMs time,
                               Visitor<void(View key)> visit) {
  const auto root = records.get(store::Key::of(pages, kRootName));
  if (!root.ok() || !*root) return root.status();
  return tree::walk(records, pages, **root, [&](View item) {
    if (time_of(item) <= time) visit(item.substr(kTimeBytes));
  });
}

}  // namespace lockstep::keyspace
