// The keys of the items in a stream's tree, which sort as bytes. docs/formats/keys.md lists them.
#pragma once

#include <absl/container/inlined_vector.h>

#include "common/base/codec.h"
#include "node/data/streams/id.h"

namespace lockstep::streams {

// Entries come last, so that adding one appends to the tree.
enum class Section : char { kGroup, kInGroup, kEntry };
enum class Part : char { kConsumer, kPending, kOwned };  // of one group

class ItemKey {
 public:
  explicit ItemKey(Section section) : bytes_{static_cast<char>(section)} {}

  ItemKey with(Part part) const;
  ItemKey with(Id id) const;
  ItemKey with(View name) const;
  ItemKey successor() const;  // the least key past all that start with this one, which does not end in an id

  View view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  absl::InlinedVector<char, 80> bytes_;
};

Id read_id(Decoder& in);
Bytes read_name(Decoder& in);

}  // namespace lockstep::streams
