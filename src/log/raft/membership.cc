#include "log/raft/membership.h"

#include <algorithm>

#include "common/base/hash.h"

namespace lockstep::raft {
namespace {

constexpr size_t kRemovedMax = 2048;

}  // namespace

AddressTag tag_of(View address) { return static_cast<AddressTag>(hash64(address) >> 1 | 1); }

CountCopies change_crew(std::vector<Address> entering, const std::vector<Address>& leaving) {
  entering.emplace_back();
  entering.insert(entering.end(), leaving.begin(), leaving.end());
  return {std::move(entering)};
}

void Membership::apply(Stamp stamp, const Control& control) {
  std::visit(Cases{
                 [&](const Lead& lead) {
                   if (std::ranges::count(lead.voters, Lead::kOperator) > 0) rebuilds.push_back(stamp);
                 },
                 [](const Rejoin&) {},
                 [&](const SetReplicas& change) { replicas = change.replicas; },
                 [&](const Join& join) {
                   Seat& seat = seats[join.address];
                   seat.usurper |= seat.admitted && !share_directory(seat.nonce, join.nonce);
                   seat.incarnation = stamp.position;
                   seat.nonce = join.nonce;
                   seat.description = join.description;
                   last_seats.erase(join.address);
                   std::erase(removed, static_cast<uint64_t>(tag_of(join.address)));
                 },
                 [&](const Admit& admit) {
                   for (auto& [address, seat] : seats) {
                     seat.admitted |= seat.incarnation <= admit.through;
                     seat.usurper &= seat.incarnation > admit.through;
                   }
                 },
                 [&](const CountCopies& counted) {
                   const bool names_crew = std::ranges::count(counted.addresses, Address()) > 0;
                   base_is_shared |= counted.addresses.empty();
                   bool enters = true;
                   for (const Address& address : counted.addresses) {
                     if (const auto found = seats.find(address); found != seats.end()) found->second.holder = true;
                     enters = enters && !address.empty();
                     if (names_crew) set_in_crew(address, enters);
                   }
                 },
                 [&](const Remove& remove) {
                   const auto gone = seats.extract(remove.address);
                   if (gone && in_crew(remove.address)) last_seats[remove.address] = gone.mapped();
                   if (!remove.by_operator) return;
                   set_in_crew(remove.address, false);
                   if (gone) removed.push_back(gone.mapped().nonce);
                   removed.push_back(tag_of(remove.address));
                   while (removed.size() > kRemovedMax) removed.erase(removed.begin());
                 },
                 [&](const Rebuild& rebuild) {
                   replicas = rebuild.replicas;
                   seats.clear();
                   crew.clear();
                   base_is_shared = false;
                   rebuilds.push_back(stamp);
                 },
             },
             control);
}

bool Membership::has_replica(View address) const { return std::ranges::find(replicas, address) != replicas.end(); }

bool Membership::was_removed(View address) const {
  // Earlier releases keep the tag when a node joins there.
  return !seats.contains(address) && !in_crew(address) &&
         std::ranges::count(removed, static_cast<uint64_t>(tag_of(address))) > 0;
}

bool Membership::in_crew(View address) const { return std::ranges::binary_search(crew, address, std::less<>()); }

void Membership::set_in_crew(const Address& address, bool in) {
  if (!in) last_seats.erase(address);
  if (in_crew(address) == in) return;
  const auto place = std::ranges::lower_bound(crew, address);
  in ? crew.insert(place, address) : crew.erase(place);
}

std::vector<Address> Membership::dropped() const {
  std::vector<Address> addresses = crew;
  std::erase_if(addresses, [&](const Address& address) { return seats.contains(address); });
  return addresses;
}

const Seat* Membership::find_seat(View address) const {
  const auto found = seats.find(address);
  return found == seats.end() ? nullptr : &found->second;
}

}  // namespace lockstep::raft
