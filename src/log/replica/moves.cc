#include "log/replica/moves.h"

#include <algorithm>

namespace lockstep::log {
namespace {

// With the directory's home as its origin.
feed::Provenance directory_at(View address, const raft::Membership& members) {
  feed::Provenance directory = feed::provenance_in(members.find_seat(address)->description);
  if (directory.origin == 0 || members.in_crew(address))
    directory.origin = static_cast<uint32_t>(raft::tag_of(address));
  return directory;
}

}  // namespace

bool is_pending_move(View address, const raft::Membership& members) {
  return directory_at(address, members).has_moved_to(address);
}

raft::Join with_home(raft::Join join, const raft::Membership& members) {
  feed::Provenance directory = feed::provenance_in(join.description);
  for (const auto& [address, seat] : members.seats) {
    if (!directory.is_from(address)) continue;
    const feed::Provenance there = directory_at(address, members);
    if (!directory.may_share_directory(there)) break;
    directory.origin = there.origin;
    join.description = feed::describe(deserialize<feed::Member>(join.description).value_or(feed::Member{}), directory);
    break;
  }
  return join;
}

std::vector<raft::Address> trail_of(View address, const raft::Membership& members) {
  const raft::Seat& own = *members.find_seat(address);
  const feed::Provenance directory = directory_at(address, members);
  const auto has_its_home = [&](View other) {
    if (!directory.is_from(other) && members.in_crew(other)) return false;  // without decoding every seat
    const feed::Provenance there = directory_at(other, members);
    return there.origin == directory.origin && there.may_share_directory(directory);
  };
  std::vector<raft::Address> trail;
  for (const auto& [other, seat] : members.seats) {
    if (has_its_home(other) || held_one_lock(own, seat)) trail.push_back(other);
  }
  std::ranges::sort(trail, {}, [&](View each) { return members.find_seat(each)->incarnation; });
  return trail;
}

std::optional<raft::Address> place_in_crew(const raft::Seat& seat, const raft::Membership& members) {
  const feed::Provenance directory = feed::provenance_in(seat.description);
  const auto place = std::ranges::find_if(members.crew, [&](View address) { return directory.is_from(address); });
  if (place == members.crew.end()) return std::nullopt;
  const auto& seats = members.seats.contains(*place) ? members.seats : members.last_seats;
  const auto last = seats.find(*place);
  if (last != seats.end() && !directory.may_share_directory(feed::provenance_in(last->second.description)))
    return std::nullopt;
  return *place;
}

// The nonces alone have too few bits for that in a large cluster.
bool held_one_lock(const raft::Seat& seat, const raft::Seat& other) {
  if (!raft::share_directory(seat.nonce, other.nonce)) return false;
  const uint32_t label = feed::provenance_in(seat.description).label;
  return label != 0 && label == feed::provenance_in(other.description).label;
}

}  // namespace lockstep::log
