#include "node/data/types/set.h"

#include "common/base/numbers.h"
#include "node/data/keyspace/homes.h"
#include "node/data/types/layout.h"
#include "node/data/types/name_tree.h"

namespace lockstep::types {
namespace {

// For integers as they are printed.
bool less_integer(View left, View right) {
  const bool negative = left[0] == '-';
  if (negative != (right[0] == '-')) return negative;
  if (negative) std::swap(left, right);
  return left.size() != right.size() ? left.size() < right.size() : left < right;
}

size_t offset_for_integer(View body, View member) {
  for (Packed packed(body); packed.more();) {
    const size_t offset = packed.offset();
    if (less_integer(member, packed.next())) return offset;
  }
  return body.size();
}

}  // namespace

bool Set::add(View member) {
  const bool is_new = insert(member);
  if (is_new) object_.record({"SADD", key(), member});
  return is_new;
}

uint64_t Set::add_all(std::span<const View> members) {
  if (!can_create_packed(members)) return std::ranges::count_if(members, [&](View member) { return add(member); });
  std::vector<View> ordered(members.begin(), members.end());
  const auto integers_end = std::ranges::find_if(ordered, [](View member) { return !parse_integer(member); });
  std::sort(ordered.begin(), integers_end, less_integer);
  create_packed(integers_end == ordered.end() ? Layout::kIntegers : Layout::kPacked, ordered);
  for (const View member : members) object_.record({"SADD", key(), member});
  return members.size();
}

bool Set::insert(View member) {
  txn().charge(1);
  create_if_absent(kEmptyIntegers);
  if (const View packed = body(); layout_of(packed) != Layout::kTree) {
    if (find_packed(packed, member)) return false;
    if (fits_packed(Packed(packed).entries() + 1, packed.size() + member.size(), member.size())) {
      size_t offset = packed.size();
      if (layout_of(packed) == Layout::kIntegers && parse_integer(member)) {
        offset = offset_for_integer(packed, member);
      } else if (layout_of(packed) == Layout::kIntegers) {
        object_.splice(0, 1, bytes_of(Layout::kPacked));
      }
      splice_packed(object_, offset, 0, tree::Scratch().string(member).view(), 1);
      return true;
    }
    move_to_table();
  }
  keyspace::BodyHome home(db_, object_, kTreeOffset);
  return NameTree(home).set(member, {});
}

void Set::fill(size_t count, Visitor<void(Visitor<void(View member)> add)> source) {
  if (count <= kPackedEntriesMax) return source([&](View member) { add(member); });
  create_if_absent(kEmptyTree);
  keyspace::BodyHome home(db_, object_, kTreeOffset);
  NameTree(home).fill([&](NameTree::Visit add) {
    source([&](View member) {
      object_.record({"SADD", key(), member});
      add(member, {});
    });
  });
}

}  // namespace lockstep::types
