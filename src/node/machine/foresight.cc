#include "node/machine/foresight.h"

namespace lockstep::machine {
namespace {

constexpr uint32_t kFirstBehaviour = 3;  // older programs announce nothing, and decide every bounce anew

bool counts(const keyspace::Skips& skips, OperationId operation_id) {
  return skips.known_from != 0 && operation_id.position >= skips.known_from;
}

}  // namespace

Status Foresight::check(const Checkpoint& state, const std::set<OperationId>& skipped) {
  const keyspace::Skips& skips = state.catalog.since3.skips;
  for (const OperationId& id : skipped) {
    if (id.position > state.position || !counts(skips, id)) continue;
    if (std::ranges::any_of(skips.made, [&](const auto& made) { return OperationId{made.position, made.index} == id; }))
      continue;
    return failure(
        "this node's data is past operation {}.{}, which was not skipped. If no node has served with that --skip, take "
        "it off every node, and start those that cannot get past on empty directories. If one has, start this node on "
        "an empty directory",
        id.position, id.index);
  }
  return {};
}

bool Foresight::is_needed(const Checkpoint& state, const std::set<OperationId>& skipped) {
  return !Foresight(state, skipped).skips_.empty();
}

Bytes Foresight::announcement_of(OperationId skipped) {
  return fmt::format("skip {}.{}", skipped.position, skipped.index);
}

Foresight::Foresight(const Checkpoint& state, const std::set<OperationId>& skipped)
    : state_(state), roster_(state.roster), read_to_(state.position) {
  for (const OperationId& id : skipped) {
    if (id.position > state.position) skips_[id];
  }
  for (const keyspace::Skips::Made& made : state.catalog.since3.skips.made) {
    if (made.horizon > state.position) skips_[{made.position, made.index}].horizon = made.horizon;
  }
  if (!skips_.empty()) first_held_ = skips_.begin()->first.position;
}

void Foresight::read(const feed::Entry& entry, feed::Incarnation own) {
  if (!reading_ || entry.position != read_to_ + 1) return;
  read_to_ = entry.position;
  Operation operation;
  each_operation(entry, roster_, [&](OperationId operation_id, feed::Incarnation origin, View bytes) {
    if (operation_id.position < first_held_ || !operation.decode(bytes)) return;
    if (const auto fence = fence_in(operation)) fenced_.insert({fence->bounced, origin, fence->connection});
    for (auto& [id, skip] : skips_) {
      if (operation.kind == Kind::kPlace && operation.detail == announcement_of(id)) skip.announcers.insert(origin);
    }
  });
  for (auto& [id, skip] : skips_) {
    if (skip.horizon != 0 || skip.announcers.empty()) continue;
    const auto is_awaited = [&](const auto& seat) { return awaits(skip, seat.second.member); };
    const auto announced = [&](const auto& seat) { return skip.announcers.contains(seat.first); };
    if (std::ranges::none_of(roster_.seats(), is_awaited) && std::ranges::any_of(roster_.seats(), announced))
      skip.horizon = entry.position;
  }
  // A horizon that came with the copy is before this process joined.
  reading_ = entry.position < own || std::ranges::any_of(skips_, [](const auto& skip) { return !skip.second.horizon; });
}

bool Foresight::awaits(const Skip& skip, const feed::Member& member) {
  return skip.horizon == 0 && member.behaviour_version >= kFirstBehaviour &&
         !skip.announcers.contains(member.incarnation);
}

std::vector<Bytes> Foresight::awaited() const {
  std::vector<Bytes> addresses;
  for (const auto& [incarnation, seat] : roster_.seats()) {
    if (std::ranges::any_of(skips_, [&](const auto& skip) { return awaits(skip.second, seat.member); }))
      addresses.push_back(seat.member.peer_address);
  }
  return addresses;
}

// Whoever sent a request before a horizon has left by then, so all its fences have been read.
Precedent::Fate Foresight::fate_of(OperationId operation_id, const Attempt& attempt, uint32_t /*behaviour*/) const {
  for (const auto& [id, skip] : skips_) {
    if (id <= operation_id && operation_id.position <= skip.horizon && counts(state_.catalog.since3.skips, id))
      return fenced_.contains(attempt) ? Fate::kBounced : Fate::kRan;
  }
  return Fate::kOpen;
}

void Foresight::on_entry_applied(Position position, keyspace::Skips& skips) {
  for (const auto& [id, skip] : skips_) {
    if (id.position == position && counts(skips, id)) skips.made.push_back({id.position, id.index, skip.horizon});
  }
}

}  // namespace lockstep::machine
