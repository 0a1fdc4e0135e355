// How a sorted set's two trees are shaped, which depends on whether it has outgrown memory.
#pragma once

#include <algorithm>

#include "node/data/types/layout.h"
#include "node/data/types/name_tree.h"
#include "node/data/types/score.h"

namespace lockstep::types {

static_assert(tree::kShortKeyBytesMax + ScoreBytes::kBytesMax <= tree::kChangeBytesMax);

// Whether its changes can go through Tree::apply.
inline bool is_short(View member) { return member.size() <= tree::kShortKeyBytesMax - NameTree::kKeyOverheadBytes; }

inline bool is_buffered(const keyspace::Object& object) { return layout_of(object.body()) == Layout::kBuffered; }

inline uint64_t memory_per_member(const keyspace::Catalog& catalog, View body) {
  return catalog.capacity.memory_bytes / std::max<uint64_t>(tree::Tree::size_of(body.substr(kIndexedOffset)), 1);
}

// Large leaves keep the pages above them few. The changes that wait for leaves get about a sixth of memory.
inline tree::Shape buffered_shape(const keyspace::Catalog& catalog, View body, bool of_index) {
  constexpr uint32_t kPendingBytesMax = 400;
  constexpr uint32_t kUpperPendingBytes = 128;
  const auto for_leaf =
      static_cast<uint32_t>(15 * std::clamp<uint64_t>(memory_per_member(catalog, body), 6, kPendingBytesMax / 15));
  return {.leaf_bytes = 4 * kKiB,
          .pending_bytes = {for_leaf, kPendingBytesMax, kUpperPendingBytes},
          .filter_by = of_index ? NameTree::key_of : nullptr,
          .cuts_passes_anywhere = !catalog.has(Feature::kSoundSortedSetSplits)};
}

inline tree::Shape shape_for(const keyspace::Object& object, bool of_index) {
  if (!object) return {};
  const keyspace::Catalog& catalog = object.context().catalog;
  if (is_buffered(object)) return buffered_shape(catalog, object.body(), of_index);
  return {.cuts_passes_anywhere = !catalog.has(Feature::kSoundSortedSetSplits),
          .moves_in_two_steps = !catalog.has(Feature::kOneStepMoves)};
}

}  // namespace lockstep::types
