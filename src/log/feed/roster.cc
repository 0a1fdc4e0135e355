#include "log/feed/roster.h"

#include "log/raft/membership.h"

namespace lockstep::feed {

bool Roster::observe(const Entry& entry) {
  bookmark_ = {{entry.term, entry.position}, entry.time};
  if (entry.control.empty()) return false;
  const auto control = deserialize<raft::Control>(entry.control);
  if (!control) return false;
  if (std::holds_alternative<raft::Rebuild>(*control)) {
    for (const auto& [incarnation, seat] : seats_) unseated_.push_back(seat.member);
    return !std::exchange(seats_, {}).empty();
  }
  const auto unseat = [&](View address) {
    std::erase_if(unseated_, [&](const Member& member) { return member.peer_address == address; });
    return std::erase_if(seats_, [&](const auto& seat) { return seat.second.member.peer_address == address; }) > 0;
  };
  if (const auto* remove = std::get_if<raft::Remove>(&*control)) return unseat(remove->address);
  const auto* join = std::get_if<raft::Join>(&*control);
  if (join == nullptr) return false;
  unseat(join->address);
  Member member = deserialize<Member>(join->description).value_or(Member{});
  member.peer_address = join->address;
  member.incarnation = entry.position;
  seats_[entry.position] = {.member = std::move(member)};
  return true;
}

bool Roster::accept(const Proposal& proposal) {
  const auto found = seats_.find(proposal.origin);
  if (found == seats_.end() || found->second.next_sequence != proposal.sequence) return false;
  ++found->second.next_sequence;
  return true;
}

Bytes Roster::encode() const { return serialize(*this); }

Result<Roster> Roster::decode(View bytes) {
  auto roster = deserialize<Roster>(bytes);
  if (!roster) return absl::DataLossError("the list of members is damaged");
  return std::move(*roster);
}

}  // namespace lockstep::feed
