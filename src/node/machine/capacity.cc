#include "node/machine/capacity.h"

#include <absl/container/flat_hash_map.h>

namespace lockstep::machine {
namespace {

const feed::Member* member_to_note(const Checkpoint& state, feed::Incarnation member) {
  const auto seat = state.roster.seats().find(member);
  return !state.catalog.has(Feature::kLimitsFollowMemory) || seat == state.roster.seats().end() ? nullptr
                                                                                                : &seat->second.member;
}

bool differs(const std::map<Bytes, uint64_t>& counted, const Bytes& address, uint64_t bytes) {
  const auto found = counted.find(address);
  return found == counted.end() || found->second != bytes;
}

std::optional<log::SmallNode> small_among(const std::map<Bytes, uint64_t>& sizes, bool is_memory) {
  if (sizes.empty()) return std::nullopt;
  std::vector<uint64_t> sorted;
  sorted.reserve(sizes.size());
  for (const auto& [address, bytes] : sizes) sorted.push_back(bytes);
  std::ranges::sort(sorted);
  const uint64_t usual = sorted[sorted.size() / 2];
  const auto least = std::ranges::min_element(sizes, {}, [](const auto& size) { return size.second; });
  if (least->second >= usual / 4 * 3) return std::nullopt;
  return log::SmallNode{least->first, is_memory, least->second, usual};
}

// It reaches 100 only past the room, since that is when a share refuses.
uint64_t percent_of(uint64_t used, uint64_t room) {
  return used == 0 ? 0 : static_cast<uint64_t>(__uint128_t{used - 1} * 100 / std::max<uint64_t>(room, 1));
}

}  // namespace

// A node counts as it is only once it has the data, or one that is too small for that would stop all writes before it
// is refused. Until then it counts as the member that it replaces did, if any.
void measure_capacity(Checkpoint& state) {
  keyspace::Capacity& capacity = state.catalog.capacity = {};
  auto& memories = state.catalog.since2.memory_bytes;
  auto& disks = state.catalog.since3.disk_bytes;
  const bool lists_disks = state.catalog.has(Feature::kDisksLogged);
  // Every node does this for every member that leaves, so it searches no tree (journal/a-thousand-nodes.md).
  absl::flat_hash_map<View, uint64_t> registered_disks(state.roster.seats().size());
  for (const auto& [incarnation, seat] : state.roster.seats()) {
    registered_disks[seat.member.peer_address] = seat.member.disk_bytes;
    if (!lists_disks) capacity.fit_disk(seat.member.disk_bytes);
  }
  std::erase_if(memories, [&](const auto& memory) { return !registered_disks.contains(memory.first); });
  auto disk = disks.begin();
  for (const auto& [address, bytes] : memories) {
    capacity.fit_memory(bytes);
    if (!lists_disks) continue;
    while (disk != disks.end() && disk->first < address) disk = disks.erase(disk);
    if (disk == disks.end() || disk->first != address)
      disk = disks.emplace_hint(disk, address, registered_disks[address]);
    capacity.fit_disk(disk++->second);
  }
  disks.erase(disk, disks.end());
}

void follow_members(Checkpoint& state, size_t members_before) {
  if (!state.catalog.has(Feature::kDisksLogged) || state.roster.seats().size() < members_before)
    measure_capacity(state);
}

std::vector<log::SmallNode> small_nodes(const keyspace::Catalog& catalog) {
  std::vector<log::SmallNode> nodes;
  if (auto node = small_among(catalog.since3.disk_bytes, false)) nodes.push_back(*std::move(node));
  if (auto node = small_among(catalog.since2.memory_bytes, true)) nodes.push_back(*std::move(node));
  return nodes;
}

uint64_t once_ids_percent(const keyspace::Catalog& catalog, const cache::Cache& cache) {
  using keyspace::Share;
  cache::SpaceSizes sizes = cache.sizes();
  const auto percent = [&](keyspace::Space space, Share share) {
    const cache::SpaceSize size = space == 0 ? cache::SpaceSize() : sizes[space];
    const keyspace::Capacity room = catalog.capacity.share(share);
    return std::max(percent_of(size.stored_bytes(), room.stored_bytes),
                    percent_of(size.index_bytes(), room.index_bytes));
  };
  return std::max({percent(catalog.since2.once.ids, Share::kNewOnceIds),
                   percent(catalog.brief_once.numbers, Share::kBriefOnceNumbers),
                   percent(catalog.brief_once.replies, Share::kBriefOnceReplies)});
}

bool wants_memory(const Checkpoint& state, feed::Incarnation member, uint64_t memory_bytes) {
  const feed::Member* own = member_to_note(state, member);
  if (own == nullptr) return false;
  return differs(state.catalog.since2.memory_bytes, own->peer_address, memory_bytes) ||
         (state.catalog.has(Feature::kDisksLogged) &&
          differs(state.catalog.since3.disk_bytes, own->peer_address, own->disk_bytes));
}

void note_memory(Checkpoint& state, feed::Incarnation member, View detail) {
  const feed::Member* own = member_to_note(state, member);
  const std::optional<uint64_t> bytes = deserialize<uint64_t>(detail);
  if (own == nullptr || !bytes) return measure_capacity(state);
  auto& disks = state.catalog.since3.disk_bytes;
  const bool is_new = state.catalog.since2.memory_bytes.insert_or_assign(own->peer_address, *bytes).second;
  disks.erase(own->peer_address);
  // Disks are listed only once they have been measured under behaviour 3. One more member then only lowers the limits.
  if (!is_new || disks.empty()) return measure_capacity(state);
  state.catalog.capacity.fit_memory(*bytes);
  state.catalog.capacity.fit_disk(disks[own->peer_address] = own->disk_bytes);
}

}  // namespace lockstep::machine
