#include "node/data/types/name_tree.h"

#include "common/base/hash.h"
#include "node/data/keyspace/body.h"
#include "node/data/types/strings.h"

namespace lockstep::types {
namespace {

// An item is 16 bits of the name's hash with the high byte first, the length-prefixed name, and the value. With so few
// bits, the neighbours in a large table have equal hashes and similar names, which the leaves store only once.
using keyspace::NameHash;

NameHash hash_of_item(View item) { return __builtin_bswap16(load<NameHash>(item.data())); }

}  // namespace

View NameTree::write_key(tree::Scratch& key, View name) {
  return key.raw(bytes_of(static_cast<NameHash>(hash64(name)))).string(name).view();
}

View NameTree::name_of(View item) { return keyspace::name_in(item); }

View NameTree::key_of(View item) { return item.substr(0, name_of(item).end() - item.data()); }

std::optional<View> NameTree::get(View name) const {
  tree::Scratch key;
  return tree_.get(write_key(key, name)).rest;
}

NameTree::Place::Place(const NameTree& table, View name) : location_(table.tree_.seek(write_key(key_, name))) {}

void NameTree::unpack(View item, Visit visit) {
  const View name = name_of(item);
  visit(name, item.substr(name.end() - item.data()));
}

void NameTree::each(tree::Range range, Visit visit) const {
  tree_.each(range, tree::Direction::kForward, [&](View item) { unpack(item, visit); });
}

uint64_t NameTree::scan(uint64_t cursor, uint64_t count, Visit visit) const {
  if (cursor > UINT16_MAX) return 0;
  const NameHash from = __builtin_bswap16(static_cast<NameHash>(cursor));
  const tree::Location start = tree_.seek(bytes_of(from));
  if (!start.reached()) return 0;

  // A step ends early when its items are large, but never between two of one hash.
  size_t bytes = 0;
  NameHash last = 0;
  uint64_t next = 0;
  tree_.search({.first = start.rank()}, tree::Direction::kForward, [&](View item) {
    if ((count == 0 || bytes > kMiB) && hash_of_item(item) != last) {
      next = hash_of_item(item);
      return false;
    }
    last = hash_of_item(item);
    count -= std::min<uint64_t>(count, 1);
    bytes += item.size();
    unpack(item, visit);
    return true;
  });
  return next;
}

void NameTree::set(const Place& place, View value) {
  if (place.value()) {
    tree_.replace(place.location_, value);
  } else {
    tree_.insert(place.location_, value);
  }
}

bool NameTree::set(View name, View value) {
  const Place place(*this, name);
  set(place, value);
  return !place.value();
}

void NameTree::fill(Visitor<void(Visit add)> source) {
  Strings strings(txn_);
  source([&](View name, View value) {
    tree::Scratch key;
    strings.add(write_key(key, name), value);
  });
  tree_.fill(strings.sorted());
}

bool NameTree::erase(View name) {
  const Place place(*this, name);
  if (place.value()) erase(place);
  return place.value().has_value();
}

}  // namespace lockstep::types
