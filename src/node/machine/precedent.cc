#include "node/machine/precedent.h"

#include "common/base/codec.h"

namespace lockstep::machine {

void each_operation(const feed::Entry& entry, feed::Roster& roster,
                    Visitor<void(OperationId, feed::Incarnation origin, View bytes)> visit) {
  roster.observe(entry);
  uint32_t index = 0;
  for (const feed::Proposal& proposal : entry.proposals) {
    if (!roster.accept(proposal)) continue;
    for (Decoder in(proposal.payload); !in.empty();) visit({entry.position, index++}, proposal.origin, in.string());
  }
}

std::optional<Fence> fence_in(const Operation& operation) {
  if (operation.kind != Kind::kAdmission) return std::nullopt;
  const std::optional<Word> word = deserialize<Word>(operation.detail);
  const auto* fence = word ? std::get_if<Fence>(&*word) : nullptr;
  return fence != nullptr ? std::optional(*fence) : std::nullopt;
}

bool has_vague_fences(const feed::Roster& roster, feed::Incarnation member) {
  return roster.seats().at(member).member.behaviour_version < 3;
}

}  // namespace lockstep::machine
