#include "node/data/types/strings.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <span>

#include "common/base/codec.h"

namespace lockstep::types {
namespace {

// Comparing strings takes a call and two cache misses. So they are sorted by 8 bytes at a time, held as a number.
constexpr size_t kDepthMax = 32;
constexpr size_t kFew = 8;
constexpr size_t kUnpausedMax = 16'384;

struct Headed {
  uint64_t head;
  uint32_t index;
};

uint64_t head_at(View string, size_t depth) {
  uint64_t head = 0;
  if (depth + sizeof head <= string.size()) return __builtin_bswap64(load<uint64_t>(string.data() + depth));
  if (depth < string.size()) string.copy(reinterpret_cast<char*>(&head), sizeof head, depth);
  return __builtin_bswap64(head);
}

void sort_heads(std::span<Headed> run, cache::Txn& txn) {
  const auto less = [](const Headed& left, const Headed& right) { return left.head < right.head; };
  if (run.size() > kUnpausedMax) return boost::sort::pdqsort_branchless(run.begin(), run.end(), txn.pausing(less));
  boost::sort::pdqsort_branchless(run.begin(), run.end(), less);
}

void sort_from(size_t depth, std::span<Headed> run, const Strings& strings) {
  if (run.size() <= kFew || depth == kDepthMax) {
    std::ranges::sort(run, strings.txn().pausing(std::less()),
                      [&](const Headed& one) { return std::pair(strings[one.index], one.index); });
    return;
  }
  for (Headed& one : run) one.head = head_at(strings[one.index], depth);
  sort_heads(run, strings.txn());
  for (size_t first = 0, end = 0; first < run.size(); first = end) {
    while (end < run.size() && run[end].head == run[first].head) ++end;
    if (end - first > 1) sort_from(depth + sizeof(uint64_t), run.subspan(first, end - first), strings);
    if (first / kUnpausedMax != end / kUnpausedMax) strings.txn().pause();
  }
}

}  // namespace

std::vector<uint32_t> Strings::order() const {
  if (size() > kUnpausedMax) txn_.expect_growth(size() * (sizeof(Headed) + sizeof(uint32_t)));
  std::vector<Headed> all(size());
  for (uint32_t index = 0; index < all.size(); ++index) all[index].index = index;
  sort_from(0, all, *this);
  std::vector<uint32_t> order(size());
  std::ranges::transform(all, order.begin(), &Headed::index);
  return order;
}

std::vector<View> Strings::sorted() const {
  std::vector<View> views;
  views.reserve(size());
  for (const uint32_t index : order()) views.push_back((*this)[index]);
  return views;
}

}  // namespace lockstep::types
