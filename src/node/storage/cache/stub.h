// A *stub* stands in a transaction's slot for an item whose value has left memory. It has the name, as much of the
// value as a scan shows, and a note of how long the rest is and where it lies. The cache's index never has one.
#pragma once

#include "common/base/codec.h"
#include "node/storage/cache/item.h"

namespace lockstep::cache {

struct Stub {
  static constexpr size_t kValueBytesMin = 64;  // a shorter value takes no more room than its stub would

  uint64_t offset = 0;  // in the OverflowFile, if it stands for a change
  uint64_t value_bytes = 0;

  // These take the items of a slot, none of which is otherwise `unread`.
  static bool is(const Item& item) { return item.unread != 0; }
  static Stub of(const Item& stub) { return load<Stub>(stub.value().data() + store::Listing::kHeadBytes); }
  static size_t value_bytes_of(const Item& item) { return is(item) ? of(item).value_bytes : item.value_bytes; }

  static Item* make(const Item& whole, uint64_t offset) {
    Bytes value(whole.value().substr(0, store::Listing::kHeadBytes));
    value.append(bytes_of(Stub{offset, whole.value_bytes}));
    Item* stub = make_lone_item(whole.key(), value).release();  // in a slab, it would keep that from being emptied
    stub->unread = 1;
    return stub;
  }
};

}  // namespace lockstep::cache
