#include "log/raft/succession.h"

#include <algorithm>

namespace lockstep::raft {

std::optional<Stamp> admitted_loss(const State& state) {
  const auto known = [&](const Address& replica) { return state.log.has_named(replica); };
  if (state.hard_state.lost || std::ranges::all_of(state.listed, known)) return state.hard_state.lost;
  return kPerhapsOld;
}

bool a_node_is_ahead(const State& state) {
  const std::vector<Stamp>& rebuilds = state.log.latest().rebuilds;
  return std::ranges::any_of(state.copies, [&](const auto& copy) {
    const bool given_up = !rebuilds.empty() && copy.second.term < rebuilds.back().term;
    return !given_up && !state.log.holds(copy.second);
  });
}

// Any half of the members includes one of the majority that checkpointed. An empty node tells nothing.
std::optional<std::vector<Address>> nodes_to_hear(const State& state) {
  std::map<View, Position> furthest;
  for (const auto& [node, stamp] : state.copies)
    furthest[node.address] = std::max(furthest[node.address], stamp.position);
  std::vector<Address> absent;
  size_t members = 0;
  size_t copies = 0;
  for (const auto& [address, seat] : state.log.latest().seats) {
    if (!state.log.trims_by(seat)) continue;
    ++members;
    const auto found = furthest.find(address);
    if (found == furthest.end()) absent.push_back(address);
    copies += found != furthest.end() && found->second > 0 ? 1 : 0;
  }
  // A member may return at another address. A copy that has come past the last removal is not a former member's.
  const Position left_at = std::max<Position>(state.log.node_left_at(), 1);
  for (const auto& [address, position] : furthest)
    copies += position >= left_at && state.log.latest().find_seat(address) == nullptr ? 1 : 0;
  if (!state.copies.empty() && (absent.empty() || 2 * copies >= members)) return std::nullopt;
  return absent;
}

}  // namespace lockstep::raft
