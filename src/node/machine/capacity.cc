#include "node/machine/capacity.h"

namespace lockstep::machine {
namespace {

const Bytes* address_to_note(const Checkpoint& state, feed::Incarnation member) {
  const auto seat = state.roster.seats().find(member);
  return state.catalog.behaviour < 2 || seat == state.roster.seats().end() ? nullptr
                                                                           : &seat->second.member.peer_address;
}

}  // namespace

// A member that restarts counts with the memory that it had, until it says otherwise. A new one counts once it has the
// data, or one that is too small for that would stop all writes before it is refused.
void measure_capacity(Checkpoint& state) {
  keyspace::Capacity& capacity = state.catalog.capacity = {};
  auto said = std::exchange(state.catalog.since2.memory_bytes, {});
  for (const auto& [incarnation, seat] : state.roster.seats()) {
    if (state.catalog.behaviour < 3 || said.contains(seat.member.peer_address)) {
      capacity.fit_disk(seat.member.disk_bytes);
    }
    if (auto memory = said.extract(seat.member.peer_address)) {
      capacity.fit_memory(memory.mapped());
      state.catalog.since2.memory_bytes.insert(std::move(memory));
    }
  }
}

bool wants_memory(const Checkpoint& state, feed::Incarnation member, uint64_t memory_bytes) {
  const Bytes* address = address_to_note(state, member);
  if (address == nullptr) return false;
  const auto said = state.catalog.since2.memory_bytes.find(*address);
  return said == state.catalog.since2.memory_bytes.end() || said->second != memory_bytes;
}

void note_memory(Checkpoint& state, feed::Incarnation member, View detail) {
  const Bytes* address = address_to_note(state, member);
  const std::optional<uint64_t> bytes = deserialize<uint64_t>(detail);
  if (address != nullptr && bytes) state.catalog.since2.memory_bytes[*address] = *bytes;
  measure_capacity(state);
}

}  // namespace lockstep::machine
