#include "node/server/routing/locator.h"

#include "common/base/hash.h"
#include "node/server/commands/info.h"

namespace lockstep::server {

using State = Liveness::State;

Bytes host_of(const io::Socket& client) {
  constexpr View kMappedPrefix = "::ffff:";  // by which a listener of IPv6 shows a client of IPv4
  Bytes host = io::Address::parse(client.peer_address()).value_or(io::Address{}).host;
  return host.starts_with(kMappedPrefix) ? host.substr(kMappedPrefix.size()) : host;
}

Locator::Inquiry::Inquiry(Locator& locator) : locator_(locator), barrier_(locator.backend_.request_barrier()) {
  locator.barrier_awaited_ = barrier_;
}

bool Locator::Inquiry::is_waiting() const {
  return locator_.liveness_.is_asking(awaited_) && !locator_.liveness_.has_answered(awaited_, *began_at_);
}

// All nodes are then at one position, so they have heard the same.
bool Locator::Inquiry::are_all_held_up() {
  const Position received = locator_.backend_.vouched_by(locator_.backend_.incarnation());
  if (held_up_at_ == 0) held_up_at_ = received;
  return received != 0 && !locator_.liveness_.is_joining() && !locator_.ask_unknown();
}

bool Locator::Inquiry::is_informed() { return are_all_held_up() || is_informed_by_log(); }

bool Locator::Inquiry::is_informed_by_log() {
  if (locator_.barrier_passed_ < barrier_ || locator_.liveness_.is_joining()) return false;
  if (!began_at_) began_at_ = locator_.backend_.shown();
  if (is_waiting()) return false;
  awaited_ = locator_.ask_unknown().value_or(0);
  return awaited_ == 0;
}

std::optional<Locator::Locations> Locator::Inquiry::locate(const Query& query, Duration silence_max) {
  const bool is_held_up = are_all_held_up();
  if (!is_held_up && silence_max == 0us && !std::exchange(has_guessed_, true)) locator_.ask_likely_one(query);
  if (!is_held_up && !is_informed_by_log()) return std::nullopt;
  Locations found = locator_.locate(query);
  if (found.empty()) return found;
  const feed::Incarnation first = found.front().node;
  if (first == locator_.backend_.incarnation()) return found;
  if (is_held_up) return locator_.backend_.vouched_by(first) >= held_up_at_ ? std::optional(found) : std::nullopt;
  if (locator_.liveness_.has_answered(first, *began_at_)) return found;
  if (locator_.liveness_.was_heard_within(first, silence_max)) return found;
  locator_.liveness_.ask(first, *began_at_);
  if (silence_max == 0us) awaited_ = first;  // else the inquiry may yet do without its answer
  return std::nullopt;
}

Locator::Locations Locator::locate(const Query& query) {
  Locations found;
  for (const feed::Member* member : rank(query, false)) {
    const Result<io::Address> address = io::Address::parse(liveness_.ports_of(member->incarnation)[query.port]);
    found.push_back({member->incarnation, id_of(*member), member->zone, address.value_or(io::Address{})});
  }
  return found;
}

std::optional<feed::Incarnation> Locator::node_for(View host, Port port) {
  ask_unknown();
  const std::vector<const feed::Member*> first = rank({.host = host, .port = port}, true);
  return first.empty() ? std::nullopt : std::optional(first.front()->incarnation);
}

std::optional<io::Address> Locator::master_elsewhere(View host) {
  const std::optional<feed::Incarnation> master = node_for(host, Port::kCluster);
  if (!master || master == backend_.incarnation()) return std::nullopt;
  if (!liveness_.is_up(*master)) return io::Address{};
  liveness_.check(*master);  // a node is found dead only if somebody asks
  return io::Address::parse(liveness_.ports_of(*master).cluster).value_or(io::Address{});
}

const feed::Member* Locator::own_member() {
  const auto own = std::ranges::find(members(), backend_.incarnation(), &feed::Member::incarnation);
  return own == members_.end() ? nullptr : &*own;
}

Bytes Locator::id_of(const feed::Member& member) { return hex_id(hash64(member.peer_address)); }

bool Locator::on_barrier(uint64_t number) {
  return std::exchange(barrier_passed_, std::max(barrier_passed_, number)) < barrier_awaited_;
}

const std::vector<feed::Member>& Locator::members() {
  if (const auto stamp = backend_.members_stamp(); std::exchange(members_stamp_, stamp) != stamp) {
    members_ = backend_.members();
    std::ranges::sort(members_, {}, &feed::Member::peer_address);
  }
  return members_;
}

std::vector<const feed::Member*> Locator::rank(const Query& query, bool with_unknown) {
  const feed::Member* own = own_member();
  if (own == nullptr) return {};
  const auto zone_size = static_cast<size_t>(std::ranges::count(members_, own->zone, &feed::Member::zone));
  const uint64_t seed = hash64(query.host, query.preferred ? *query.preferred + 1 : 0);

  // Whether it is preferred, whether it is of this zone, and its hash for the address. The greatest comes first.
  using Merit = std::tuple<bool, bool, uint64_t>;
  std::vector<std::pair<Merit, const feed::Member*>> candidates;
  size_t place_in_zone = 0;
  for (const feed::Member& member : members_) {
    const bool is_near = member.zone == own->zone;
    const bool is_preferred = is_near && query.preferred && place_in_zone++ == *query.preferred % zone_size;
    const State state = liveness_.state_of(member);
    const bool has_port = state == State::kUp && !liveness_.ports_of(member.incarnation)[query.port].empty();
    if (has_port || (with_unknown && state == State::kUnknown))
      candidates.emplace_back(Merit{is_preferred, is_near, hash64(member.peer_address, seed)}, &member);
  }
  const auto end = candidates.begin() + static_cast<ptrdiff_t>(std::min(query.count, candidates.size()));
  std::partial_sort(candidates.begin(), end, candidates.end(), std::greater());
  std::vector<const feed::Member*> ranked;
  for (const auto& [merit, member] : std::span(candidates.begin(), end)) ranked.push_back(member);
  return ranked;
}

void Locator::ask_likely_one(const Query& query) {
  const std::vector<const feed::Member*> likely = rank(query, true);
  if (!likely.empty() && likely.front() != own_member()) liveness_.ask(likely.front()->incarnation, backend_.shown());
}

std::optional<feed::Incarnation> Locator::ask_unknown() {
  std::optional<feed::Incarnation> unknown;
  for (const feed::Member& member : members()) {
    if (liveness_.state_of(member) != State::kUnknown) continue;
    unknown = member.incarnation;
    liveness_.ask(member.incarnation, 0);
  }
  return unknown;
}

}  // namespace lockstep::server
