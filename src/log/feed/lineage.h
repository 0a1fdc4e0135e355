// Several clusters may be formed on copies of one restored directory. Each has an id of its own, which begins like the
// id that the restore gave to that data. A directory that no node has used yet can join any of them, and no other.
#pragma once

#include "common/base/bytes.h"

namespace lockstep::feed {

constexpr ClusterId kLineageBits = 0xffff'ffff'0000'0000;

constexpr ClusterId descendant_of(ClusterId restored, uint64_t random) {
  return (restored & kLineageBits) | (random & ~kLineageBits) | 1;
}
constexpr bool descends_from(ClusterId cluster, ClusterId restored) {
  return ((cluster ^ restored) & kLineageBits) == 0;
}

}  // namespace lockstep::feed
