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
}

}  // namespace lockstep::node
