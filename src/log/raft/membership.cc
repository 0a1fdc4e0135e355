#include "log/raft/membership.h"

#include <algorithm>

namespace lockstep::raft {
namespace {

constexpr size_t kRemovedMax = 1024;

}  // namespace

void Membership::apply(Stamp stamp, const Control& control) {
  std::visit(Cases{
                 [](const Lead&) {},
                 [](const Rejoin&) {},
                 [&](const SetReplicas& change) { replicas = change.replicas; },
                 [&](const Join& join) {
                   Seat& seat = seats[join.address];
                   seat.usurper |= seat.admitted && !share_directory(seat.nonce, join.nonce);
                   seat.incarnation = stamp.position;
                   seat.nonce = join.nonce;
                   seat.description = join.description;
                 },
                 [&](const Admit& admit) {
                   for (auto& [address, seat] : seats) {
                     seat.admitted |= seat.incarnation <= admit.through;
                     seat.usurper &= seat.incarnation > admit.through;
                   }
                 },
                 [&](const CountCopies& counted) {
                   for (const Address& address : counted.addresses) {
                     if (const auto found = seats.find(address); found != seats.end()) found->second.holder = true;
                   }
                 },
                 [&](const Remove& remove) {
                   const auto gone = seats.extract(remove.address);
                   if (gone && remove.by_operator) removed.push_back(gone.mapped().nonce);
                   if (removed.size() > kRemovedMax) removed.erase(removed.begin());
                 },
                 [&](const Rebuild& rebuild) {
                   replicas = rebuild.replicas;
                   seats.clear();
                   rebuilds.push_back(stamp);
                 },
             },
             control);
}

bool Membership::has_replica(View address) const { return std::ranges::find(replicas, address) != replicas.end(); }

const Seat* Membership::find_seat(View address) const {
  const auto found = seats.find(address);
  return found == seats.end() ? nullptr : &found->second;
}

}  // namespace lockstep::raft
