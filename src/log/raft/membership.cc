#include "log/raft/membership.h"

#include <algorithm>

#include "common/base/hash.h"

namespace lockstep::raft {
namespace {

constexpr size_t kRemovedMax = 2048;

// Stands in `removed` for the address of a data node. Its top bits tell it from the other items there.
constexpr uint64_t kNodeAddressBits = make_nonce(UINT64_MAX, 0);
uint64_t removal_at(View address) { return kNodeAddressBits | static_cast<uint64_t>(tag_of(address)); }

}  // namespace

AddressTag tag_of(View address) { return static_cast<AddressTag>(hash64(address) >> 1 | 1); }

CountCopies enter_crew(std::vector<Address> entering) {
  entering.emplace_back();
  return {std::move(entering)};
}

void Membership::apply(Stamp stamp, const Control& control) {
  const auto set_replicas = [&](const std::vector<Address>& next) {
    for (const Address& former : std::exchange(replicas, next)) {
      if (!has_replica(former)) removed.push_back(tag_of(former));
    }
  };
  std::visit(Cases{
                 [&](const Lead& lead) {
                   if (lead.is_ordered()) rebuilds.push_back(stamp);
                 },
                 [](const Rejoin&) {},
                 [&](const SetReplicas& change) { set_replicas(change.replicas); },
                 [&](const Join& join) {
                   Seat& seat = seats[join.address];
                   seat.usurper |= seat.admitted && !share_directory(seat.nonce, join.nonce);
                   seat.incarnation = stamp.position;
                   seat.nonce = join.nonce;
                   seat.description = join.description;
                   last_seats.erase(join.address);
                   std::erase(removed, removal_at(join.address));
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
                   if (const auto last = last_seats.find(remove.address); gone || last != last_seats.end())
                     removed.push_back(gone ? gone.mapped().nonce : last->second.nonce);
                   removed.push_back(removal_at(remove.address));
                   set_in_crew(remove.address, false);
                 },
                 [&](const Rebuild& rebuild) {
                   set_replicas(rebuild.replicas);
                   // A node may have joined at such an address, by an entry that this log has lost.
                   std::erase_if(removed, [](uint64_t item) { return item >= kNodeAddressBits; });
                   seats.clear();
                   crew.clear();
                   base_is_shared = false;
                   rebuilds.push_back(stamp);
                 },
             },
             control);
  while (removed.size() > kRemovedMax) removed.erase(removed.begin());
}

void Membership::forget_orders_before(uint32_t epoch) {
  const Stamp forgotten{{epoch, 0}, 1};
  if (!std::ranges::binary_search(rebuilds, forgotten))
    rebuilds.insert(std::ranges::lower_bound(rebuilds, forgotten), forgotten);
}

std::optional<Stamp> Membership::last_rebuild_without_log() const {
  const auto forgotten = std::ranges::find(rebuilds.rbegin(), rebuilds.rend(), Position{1}, &Stamp::position);
  if (forgotten == rebuilds.rend() || forgotten == rebuilds.rbegin()) return std::nullopt;
  return *std::prev(forgotten);
}

bool Membership::has_replica(View address) const { return std::ranges::find(replicas, address) != replicas.end(); }

bool Membership::had_replica(View address) const {
  return std::ranges::count(removed, static_cast<uint64_t>(tag_of(address))) > 0;
}

bool Membership::was_removed(View address) const {
  // Earlier releases keep the tag when a node joins there.
  return !seats.contains(address) && !in_crew(address) && std::ranges::count(removed, removal_at(address)) > 0;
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
