#include "log/raft/succession.h"

#include <algorithm>
#include <set>

#include "log/raft/crew.h"

namespace lockstep::raft {

std::optional<Stamp> admitted_loss(const State& state) {
  const auto known = [&](const Address& replica) {
    return state.log.latest().has_replica(replica) || state.log.replicas_named().contains(replica);
  };
  if (state.hard_state.lost || std::ranges::all_of(state.listed, known)) return state.hard_state.lost;
  return kPerhapsOld;
}

std::vector<Address> former_replicas(const State& state) {
  std::set<Address> known = state.log.replicas_named();
  for (const Address& listed : state.listed) {
    if (state.log.latest().had_replica(listed)) known.insert(listed);
  }
  for (const Address& replica : state.replicas()) known.erase(replica);
  return {known.begin(), known.end()};
}

Position known_to_last(const State& state) {
  Position through = std::max({state.shown, state.trimmable, state.log.lasts_through()});
  for (const auto& [node, copy] : state.copies) {
    if (state.log.holds(copy.last)) through = std::max(through, copy.last.position);
  }
  return through;
}

bool a_node_is_ahead(const State& state) {
  // The other replicas may have gone on without an order of which no node has heard, and in a lower epoch. Nothing was
  // acknowledged under it, so it gives way.
  std::vector<Stamp> rebuilds = state.log.latest().rebuilds;
  while (!rebuilds.empty() && state.log.is_recovery_order(rebuilds.back()) &&
         rebuilds.back().position > known_to_last(state))
    rebuilds.pop_back();
  return std::ranges::any_of(state.copies, [&](const auto& copy) {
    // No order gives up what is written after it, as it may be by replicas that have forgotten the order. A rebuilt log
    // has no time of its own until it has members.
    const bool is_later = copy.second.time > state.log.latest_time() && !state.log.latest().seats.empty();
    const bool given_up = !rebuilds.empty() && copy.second.last.term < rebuilds.back().term && !is_later;
    return !given_up && !state.log.holds(copy.second.last);
  });
}

// Half of the crew, with half of its seated members, includes one of the quorum that checkpointed. An empty node tells
// nothing.
std::optional<std::vector<Address>> nodes_to_hear(const State& state) {
  const Log& log = state.log;
  const Crew crew(log);
  std::map<AddressTag, const Seat*> members;
  std::set<Address> absent;
  for (const auto& [address, seat] : crew.members()) {
    members[tag_of(address)] = seat;
    absent.emplace(address);
  }
  const Position left_at = log.node_left_at();
  std::set<AddressTag> heard;
  size_t nameless = 0;
  for (const auto& [node, copy] : state.copies) {
    absent.erase(node.address);
    if (copy.last.position == 0 || !log.holds(copy.last)) continue;
    const Seat* here = log.latest().find_seat(node.address);
    const bool seated = here != nullptr && here->nonce == node.nonce && crew.has(node.address);
    const auto member = members.find(seated || copy.origin == 0 ? tag_of(node.address) : copy.origin);
    if (member == members.end()) {
      // An older release left no origin. What has come past the last removal is at least not a removed member's.
      nameless += copy.origin == 0 && copy.last.position >= left_at ? 1 : 0;
    } else if (const Seat* seat = member->second;
               seat == nullptr || share_directory(seat->nonce, node.nonce) || copy.last.position >= seat->incarnation) {
      heard.insert(member->first);  // and not a directory that the member has replaced
    }
  }
  const size_t seated = std::ranges::count_if(heard, [&](AddressTag member) { return members.at(member) != nullptr; });
  const bool enough = heard.size() + nameless >= half_of(crew.size()) && seated + nameless >= half_of(crew.seated());
  if (!state.copies.empty() && (absent.empty() || enough)) return std::nullopt;
  return std::vector(absent.begin(), absent.end());
}

}  // namespace lockstep::raft
