#include "node/storage/cache/hash_index.h"

#include "common/base/check.h"

namespace lockstep::cache {
namespace {

constexpr uint32_t kCellsMin = 8;
constexpr uint32_t kUnsplitItemsMax = 512;

}  // namespace

uint64_t HashIndex::cell_of(const Item* item) {
  const uint64_t pointer = reinterpret_cast<uintptr_t>(item) >> 3;
  CHECK(pointer >> kPointerBits == 0);
  return tag_of(item->hash) << kPointerBits | pointer;
}

void HashIndex::Part::put(uint64_t cell) {
  uint32_t at = home(cell >> kPointerBits);
  while (cells[at] != 0) at = after(at);  // NOLINT(clang-analyzer-core.UndefinedBinaryOperatorResult): they are zeroed
  cells[at] = cell;
}

uint32_t HashIndex::Part::place_of(uint64_t cell) const {
  uint32_t at = home(cell >> kPointerBits);
  for (; cells[at] != cell; at = after(at)) CHECK(cells[at] != 0);
  return at;
}

void HashIndex::resize(Part& part, uint32_t size) {
  Part resized{std::make_unique<uint64_t[]>(size), size, part.count};
  for (uint32_t at = 0; at < part.size; ++at) {
    if (part.cells[at] != 0) resized.put(part.cells[at]);
  }
  cells_ = cells_ + size - part.size;
  part = std::move(resized);
}

void HashIndex::split() {
  const Part whole = std::move(parts_.front());
  parts_ = std::vector<Part>(size_t{1} << kPartBits);
  cells_ = 0;
  for (const uint64_t cell : std::span(whole.cells.get(), whole.size)) {
    if (cell != 0) insert(item_of(cell));
  }
}

void HashIndex::insert(Item* item) {
  if (parts_.size() == 1 && parts_.front().count == kUnsplitItemsMax) split();
  Part& part = part_of(item);
  if (uint64_t{++part.count} * 4 > uint64_t{part.size} * 3) resize(part, std::max(kCellsMin, part.size * 3 / 2));
  part.put(cell_of(item));
}

void HashIndex::replace(const Item* old, Item* item) {
  Part& part = part_of(old);
  part.cells[part.place_of(cell_of(old))] = cell_of(item);
}

void HashIndex::erase(const Item* item) {
  Part& part = part_of(item);
  uint32_t gap = part.place_of(cell_of(item));
  const auto distance = [&](uint32_t from, uint32_t to) { return to >= from ? to - from : to + part.size - from; };
  for (uint32_t at = part.after(gap); part.cells[at] != 0; at = part.after(at)) {
    if (distance(part.home(part.cells[at] >> kPointerBits), at) < distance(gap, at)) continue;
    part.cells[gap] = part.cells[at];
    gap = at;
  }
  part.cells[gap] = 0;
  if (--part.count < part.size / 4 && part.size >= 2 * kCellsMin) resize(part, part.size / 2);
}

void HashIndex::visit(uint64_t from, uint64_t last, Visitor<void(const Item&)> visit) const {
  const Part& part = parts_[place_of_part(from)];
  for (uint32_t at = 0; at < part.size; ++at) {
    const uint64_t cell = part.cells[at];
    const uint64_t tag = cell >> kPointerBits;
    if (cell == 0 || (parts_.size() > 1 && (tag < tag_of(from) || tag > tag_of(last)))) continue;
    const Item& item = *item_of(cell);
    if (item.hash >= from && item.hash <= last) visit(item);
  }
}

}  // namespace lockstep::cache
