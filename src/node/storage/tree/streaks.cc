// Reading ahead for writes that go through a tree's leaves in order, each of which learns its leaf from the one before.
#include "node/storage/tree/page.h"

namespace lockstep::tree {
namespace {

constexpr uint32_t kMissesByChance = 2;  // as when a leaf is joined with its neighbour
constexpr uint32_t kLeavesAheadMax = 64;

}  // namespace

void note_missed_leaf(const Home& home, Inner parent, uint32_t child, bool is_first_miss) {
  cache::Txn& txn = home.txn();
  const auto id_of = [&](uint32_t index) { return load<PageId>(parent.name(index).data()); };
  auto [misses, forward] = txn.fetcher().streaks().leading_to(id_of(child));
  if (!is_first_miss) misses = std::min(misses, kMissesByChance - 1);
  if (misses == 0 && child > 0) txn.fetcher().streaks().expect(id_of(child - 1), {1, false});

  const uint32_t step = forward ? 1 : -1;
  uint32_t ahead =
      misses < kMissesByChance ? 0 : std::min(kLeavesAheadMax, 4U << 2 * std::min(misses - kMissesByChance, 2U));
  if (parent.count(child) == 1) ahead = std::min<uint32_t>(ahead, txn.fetcher().huge_reads_at_once());
  for (child += step; child < parent.size(); child += step) {
    txn.fetcher().streaks().expect(id_of(child), {misses + 1, forward});  // it may be needed before it has arrived
    if (ahead-- == 0) break;
    txn.read_ahead(home.space(), parent.name(child), parent.count(child) == 1);
  }
}

}  // namespace lockstep::tree
