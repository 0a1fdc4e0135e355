#include "node/data/types/entries.h"

#include "node/data/keyspace/homes.h"
#include "node/data/types/layout.h"
#include "node/data/types/name_tree.h"

namespace lockstep::types {
namespace {

template <bool kValued>
View next_value(Packed& packed) {
  return kValued ? packed.next() : View();
}

}  // namespace

template <bool kValued>
std::optional<typename Entries<kValued>::Found> Entries<kValued>::find_packed(View body, View name) const {
  Packed packed(body);
  charge_search(txn(), packed.entries());
  while (packed.more()) {
    const size_t offset = packed.offset();
    const View stored = packed.next();
    const size_t value_offset = packed.offset();
    const View value = next_value<kValued>(packed);
    if (same(stored, name)) return Found{offset, value_offset, packed.offset(), value};
  }
  return std::nullopt;
}

template <bool kValued>
uint64_t Entries<kValued>::size() const {
  if (!has_tree(body())) return Packed(body()).entries();
  keyspace::BodyHome home(db_, object_, contents_offset(body()));
  return NameTree(home).size();
}

template <bool kValued>
std::optional<View> Entries<kValued>::get(View name) const {
  txn().charge(1);
  if (const View packed = body(); !has_tree(packed)) {
    const std::optional<Found> found = find_packed(packed, name);
    return found ? std::optional(found->value) : std::nullopt;
  }
  keyspace::BodyHome home(db_, object_, contents_offset(body()));
  return NameTree(home).get(name);
}

template <bool kValued>
void Entries<kValued>::each(Range range, Visit visit) const {
  if (has_tree(body())) {
    keyspace::BodyHome home(db_, object_, contents_offset(body()));
    NameTree(home).each(range, visit);
    return;
  }
  Packed packed(body());
  charge_search(txn(), packed.entries());
  txn().charge(std::min<uint64_t>(range.count, packed.entries()) / 4);
  for (uint64_t index = 0; packed.more() && index < range.first + range.count; ++index) {
    const View name = packed.next();
    const View value = next_value<kValued>(packed);
    if (index >= range.first) visit(name, value);
  }
}

template <bool kValued>
uint64_t Entries<kValued>::scan(uint64_t cursor, uint64_t count, Visit visit) const {
  if (!has_tree(body())) {
    each({}, visit);
    return 0;
  }
  keyspace::BodyHome home(db_, object_, contents_offset(body()));
  return NameTree(home).scan(cursor, count, visit);
}

template <bool kValued>
bool Entries<kValued>::erase(View name) {
  txn().charge(1);
  if (has_tree(body())) {
    keyspace::BodyHome home(db_, object_, contents_offset(body()));
    if (!NameTree(home).erase(name)) return false;
  } else {
    const std::optional<Found> found = find_packed(body(), name);
    if (!found) return false;
    splice_packed(object_, found->offset, found->end - found->offset, {}, -1);
  }
  object_.record({kValued ? "HDEL" : "SREM", key(), name});
  return true;
}

template <bool kValued>
void Entries<kValued>::move_to_table() {
  const Bytes old(body());
  object_.set_body(kEmptyTree);
  keyspace::BodyHome home(db_, object_, kTreeOffset);
  NameTree(home).fill([&](NameTree::Visit add) {
    for (Packed packed(old); packed.more();) {
      const View name = packed.next();
      add(name, next_value<kValued>(packed));
    }
  });
}

template <bool kValued>
bool Entries<kValued>::can_create_packed(std::span<const View> strings) const {
  if (object_ || !db_.context().catalog.has(Feature::kPackedCreation)) return false;
  constexpr size_t kStep = kValued ? 2 : 1;
  constexpr size_t kLengthBytesMax = 3;
  size_t bytes = kPackedOffset;
  size_t longest = 0;
  for (const View string : strings) {
    bytes += kLengthBytesMax + string.size();
    longest = std::max(longest, string.size());
  }
  if (!fits_packed(strings.size() / kStep, bytes, longest)) return false;
  for (size_t index = 0; index < strings.size(); index += kStep) {
    txn().charge(1);
    charge_search(txn(), index / kStep);
    for (size_t earlier = 0; earlier < index; earlier += kStep) {
      if (same(strings[earlier], strings[index])) return false;
    }
  }
  return true;
}

template <bool kValued>
void Entries<kValued>::create_packed(Layout layout, std::span<const View> strings) {
  const auto entries = static_cast<uint16_t>(strings.size() / (kValued ? 2 : 1));
  tree::Scratch packed;
  packed.raw(bytes_of(layout)).raw(bytes_of(entries));
  for (const View string : strings) packed.string(string);
  create_if_absent(packed.view());
}

template class Entries<false>;
template class Entries<true>;

}  // namespace lockstep::types
