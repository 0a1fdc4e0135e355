#include "node/data/types/hash.h"

#include "node/data/keyspace/homes.h"
#include "node/data/types/layout.h"
#include "node/data/types/table.h"

namespace lockstep::types {

bool Hash::set(View field, View value) {
  txn().charge(1);
  create_if_absent(kEmptyPacked);
  if (const View packed = body(); layout_of(packed) == Layout::kPacked) {
    const std::optional<Found> found = find_packed(packed, field);
    const size_t bytes = packed.size() + value.size() + (found ? 0 : field.size()) - (found ? found->value.size() : 0);
    if (fits_packed(Packed(packed).entries() + (found ? 0 : 1), bytes, std::max(field.size(), value.size()))) {
      tree::Scratch entry;
      if (found) {
        object_.splice(found->value_offset, found->end - found->value_offset, entry.string(value).view());
      } else {
        splice_packed(object_, packed.size(), 0, entry.string(field).string(value).view(), 1);
      }
      return !found;
    }
    move_to_table();
  }
  object_.touch();
  keyspace::BodyHome home(db_, object_, kTreeOffset);
  return Table(home).set(field, value);
}

}  // namespace lockstep::types
