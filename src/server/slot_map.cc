#include "server/slot_map.h"

#include <boost/crc.hpp>

namespace lockstep::server {
namespace {

// The node that gives the map may see the summons 2 s late. A write sent by the old map is answered within 2 s, and
// plain reads reflect it 2 s after that.
constexpr Duration kHandover = SlotMap::kRoundLife + 3 * 2s;

}  // namespace

uint16_t slot_of(View key) {
  const size_t open = key.find('{');
  const size_t close = key.find('}', open);
  if (close != View::npos && close > open + 1) key = key.substr(open + 1, close - open - 1);
  return boost::crc<16, 0x1021, 0, 0, false, false>(key.data(), key.size()) % kSlots;
}

SlotMap::SlotMap(io::Loop& loop, machine::Backend& backend, Announcer& announcer, Bytes strict_address)
    : roll_call(loop, backend, [this](Position summons) { answer(summons); }),
      backend_(backend),
      announcer_(announcer),
      strict_address_(std::move(strict_address)),
      handover_(loop.alarm([] {})) {}

void SlotMap::on_summons(feed::Incarnation origin) {
  roll_call.on_question(origin);
  if (backend_.state() == feed::NodeState::kServing) handover_->after(kHandover);
}

void SlotMap::answer(Position summons) {
  announcer_.post(Standing{summons, strict_address_});
  if (!std::ranges::all_of(backend_.members(), knows_all_notes)) announcer_.post(Presence{summons});
}

void SlotMap::on_standing(feed::Incarnation origin, const Standing& standing) {
  roll_call.on_answer(origin, standing.summons);
  standings_[origin] = standing;
  forget_former_members(standings_, backend_);
}

std::vector<SlotMap::Shard> SlotMap::deal(std::span<const feed::Member> present, bool strict) const {
  std::vector<Shard> shards;
  for (const feed::Member& member : present) {
    const auto standing = standings_.find(member.incarnation);
    View address = standing == standings_.end() ? View() : standing->second.strict_address;
    if (member.incarnation == backend_.incarnation()) address = strict_address_;
    if (!strict) address = member.client_address;
    if (!address.empty()) shards.push_back({member, Bytes(address)});
  }
  for (size_t index = 0; index < shards.size(); ++index) {
    shards[index].first_slot = static_cast<int64_t>(index * kSlots / shards.size());
    shards[index].last_slot = static_cast<int64_t>((index + 1) * kSlots / shards.size()) - 1;
  }
  return shards;
}

}  // namespace lockstep::server
