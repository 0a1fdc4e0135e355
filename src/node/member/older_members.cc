#include "node/member/older_members.h"

#include "node/machine/behaviour.h"

namespace lockstep::node {

std::vector<feed::Member> unseated_older_members(const machine::Checkpoint& state) {
  std::vector<feed::Member> members = state.roster.unseated();
  std::erase_if(members, [&](const feed::Member& member) {
    return member.behaviour_version >= machine::kBehaviourVersion || member.behaviour_version < state.catalog.behaviour;
  });
  return members;
}

void mind_older_members(const machine::Checkpoint& state, feed::LogClient& log) {
  for (const feed::Member& member : unseated_older_members(state)) log.keep_seat(member);
  // Later releases find it out from the copy that they fetch.
  constexpr uint32_t kBehaviourOf040 = 3;
  if (state.catalog.behaviour <= kBehaviourOf040) return;
  for (const auto& [incarnation, seat] : state.roster.seats()) {
    if (seat.member.behaviour_version == kBehaviourOf040) log.turn_away(seat.member);
  }
}

}  // namespace lockstep::node
