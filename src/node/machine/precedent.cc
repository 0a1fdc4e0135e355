#include "node/machine/precedent.h"

#include "common/base/codec.h"
#include "common/base/numbers.h"

namespace lockstep::machine {
namespace {

constexpr View kNotice = "refused ";

}  // namespace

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

bool flushes_scripts(const Operation& operation) {
  const auto is_flush = [](const Step& step) { return step.command->name == "script|flush"; };
  return operation.kind == Kind::kRequest && std::ranges::any_of(operation.request.steps, is_flush);
}

Bytes notice_of(keyspace::Version turned_down) { return fmt::format("{}{}", kNotice, turned_down); }

std::optional<keyspace::Version> notice_in(const Operation& operation) {
  if (operation.kind != Kind::kPlace || !operation.detail.starts_with(kNotice)) return std::nullopt;
  return parse_integer(operation.detail.substr(kNotice.size()));
}

bool is_vague(const feed::Roster& roster, feed::Incarnation member) {
  return roster.seats().at(member).member.behaviour_version < 3;
}

}  // namespace lockstep::machine
