#include "node/storage/cache/hash_index.h"

#include <sanitizer/lsan_interface.h>

#include "common/base/check.h"
#include "common/io/index_memory.h"

namespace lockstep::cache {
namespace {

constexpr uint32_t kCellsMin = 8;
constexpr uint32_t kUnsplitItemsMax = 512;

// The word before the cells has their number, for `free_cells`.
using Word = std::atomic<uint64_t>;

Word* make_cells(uint32_t size) {
  Word* words = io::IndexAllocator<Word>().allocate(size + 1);
  std::uninitialized_value_construct_n(words, size + 1);
  words->store(size, std::memory_order_relaxed);
#if __has_feature(address_sanitizer)
  __lsan_ignore_object(words);  // the only pointer to them is packed, which the leak checker cannot follow
#endif
  return words + 1;
}

void free_cells(Word* first) {
  if (first != nullptr) io::IndexAllocator<Word>().deallocate(first - 1, first[-1].load(std::memory_order_relaxed) + 1);
}

}  // namespace

HashIndex::~HashIndex() {
  const std::unique_ptr<Parts<kParts>> parts(parts_.load());
  if (parts) *total_bytes_ -= sizeof *parts;
  for (size_t index = 0; index < (parts ? kParts : 1); ++index) {
    const Cells cells = (parts ? (*parts)[index] : whole_[0]).cells();
    if (cells.size > 0) *total_bytes_ -= cells.size * sizeof(Cell);
    free_cells(cells.first);
  }
}

uint64_t HashIndex::pack(const void* pointer) {
  const uint64_t word = reinterpret_cast<uintptr_t>(pointer) >> 3;
  CHECK(word >> kPointerBits == 0);
  return word;
}

HashIndex::Cell HashIndex::Cell::of(const Item* item) { return {tag_of(item->hash) << (64 - kTagBits) | pack(item)}; }

HashIndex::Cell HashIndex::Cell::of(const OldVersion* version) {
  return {tag_of(version->item.load()->hash) << (64 - kTagBits) | uint64_t{1} << kPointerBits | pack(version)};
}

void HashIndex::Cells::put(Cell cell) const {
  uint32_t at = home(cell.tag());
  while (get(at).word != 0) at = after(at);
  set(at, cell);
}

HashIndex::Place HashIndex::place_of(const Item& named) const {
  return part_of(named.hash).cells().probe(named.hash, [&](Cell cell) {
    return cell.named() == &named || cell.named()->name() == named.name();
  });
}

// A reader that is still in the old cells finds what was true at this moment, which is during its lookup.
void HashIndex::resize(Part part, uint32_t size) {
  CHECK(size >> (64 - kPointerBits) == 0);
  const Cells old = part.cells();
  const Cells resized{make_cells(size), size};
  for (uint32_t at = 0; at < old.size; ++at) {
    if (old.get(at).word != 0) resized.put(old.get(at));
  }
  part.size_and_cells.store(uint64_t{size} << kPointerBits | pack(resized.first), std::memory_order_release);
  *total_bytes_ += size * sizeof(Cell);
  retire(old);
}

void HashIndex::retire(Cells cells) {
  if (cells.size == 0) return;
  const size_t bytes = cells.size * sizeof(Cell);
  *total_bytes_ -= bytes;
  epochs_->retire(cells.first, bytes, [](void* first, void* /*owner*/) { free_cells(static_cast<Word*>(first)); });
}

void HashIndex::split() {
  const Cells whole = whole_[0].cells();
  auto parts = std::make_unique<Parts<kParts>>();
  for (uint32_t at = 0; at < whole.size; ++at) {
    const Cell cell = whole.get(at);
    if (cell.word != 0) add_to((*parts)[cell.named()->hash >> (64 - kPartBits)], cell);
  }
  parts_.store(parts.release(), std::memory_order_release);
  *total_bytes_ += sizeof(Parts<kParts>);
  retire(whole);
}

void HashIndex::add(uint64_t hash, Cell cell) {
  if (!is_split() && whole_[0].tally.count == kUnsplitItemsMax) split();
  add_to(part_of(hash), cell);
}

void HashIndex::add_to(Part part, Cell cell) {
  const uint32_t size = part.cells().size;
  if (uint64_t{++part.tally.count} * 4 > uint64_t{size} * 3) resize(part, std::max(kCellsMin, size * 3 / 2));
  part.cells().put(cell);
}

void HashIndex::remove_from(Part part, uint32_t gap) {
  const Cells cells = part.cells();
  const auto distance = [&](uint32_t from, uint32_t to) { return to >= from ? to - from : to + cells.size - from; };
  const uint32_t sequence = part.tally.sequence.load(std::memory_order_relaxed);
  part.tally.sequence.store(sequence + 1,
                            std::memory_order_relaxed);  // whoever sees a cell that is set below sees this too
  for (uint32_t at = cells.after(gap); cells.get(at).word != 0; at = cells.after(at)) {
    if (distance(cells.home(cells.get(at).tag()), at) < distance(gap, at)) continue;
    cells.set(std::exchange(gap, at), cells.get(at));
    io::interleave();
  }
  cells.set(gap, {});
  part.tally.sequence.store(sequence + 2, std::memory_order_release);
  if (--part.tally.count < cells.size / 4 && cells.size >= 2 * kCellsMin) resize(part, cells.size / 2);
}

void HashIndex::insert(Item* item) {
  vacancies_.occupy(item->hash);
  OldVersion* chain = chains_without_latest_ > 0 ? newest_old_version(*item) : nullptr;
  if (chain == nullptr) return add(item->hash, Cell::of(item));
  chain->latest.store(item, std::memory_order_release);
  --chains_without_latest_;
}

void HashIndex::replace(const Item* old, Item* item) {
  vacancies_.occupy(item->hash);
  const auto [cell, at] = place_of_latest(old);
  CHECK(cell.word != 0);
  if (cell.has_chain()) return cell.chain()->latest.store(item, std::memory_order_release);
  part_of(old->hash).cells().set(at, Cell::of(item));
}

bool HashIndex::erase(const Item* item) {
  const auto [cell, at] = place_of_latest(item);
  if (cell.has_chain()) {
    cell.chain()->latest.store(nullptr, std::memory_order_release);
    ++chains_without_latest_;
  } else if (cell.word != 0) {
    remove_from(part_of(item->hash), at);
  }
  return cell.word != 0;
}

OldVersion* HashIndex::newest_old_version(const Item& named) const {
  const Cell cell = place_of(named).cell;
  return cell.has_chain() ? cell.chain() : nullptr;
}

void HashIndex::link(OldVersion* version) {
  const Item& named = *version->item.load();
  vacancies_.occupy(named.hash);
  const auto [cell, at] = place_of(named);
  version->latest.store(cell.seen_by(kLatest), std::memory_order_relaxed);
  if (cell.has_chain()) {
    version->older.store(cell.chain(), std::memory_order_relaxed);
    cell.chain()->newer = version;
  }
  if (cell.word == 0) ++chains_without_latest_;
  cell.word == 0 ? add(named.hash, Cell::of(version)) : part_of(named.hash).cells().set(at, Cell::of(version));
  io::interleave();
}

void HashIndex::unlink(OldVersion* newest) {
  const uint64_t hash = newest->item.load()->hash;
  const Part part = part_of(hash);
  const auto [cell, at] =
      part.cells().probe(hash, [own = Cell::of(newest)](Cell each) { return each.word == own.word; });
  if (cell.word == 0) return;  // its space has been dropped and made again
  Item* latest = newest->latest.load();
  if (OldVersion* older = newest->older.load()) {
    older->latest.store(latest, std::memory_order_release);
    io::interleave();
    part.cells().set(at, Cell::of(older));
  } else if (latest != nullptr) {
    part.cells().set(at, Cell::of(latest));
  } else {
    --chains_without_latest_;
    remove_from(part, at);
  }
}

void HashIndex::visit(uint64_t from, uint64_t last, Visitor<void(const Item&)> visit, SnapshotNumber snapshot) const {
  const Cells cells = part_of(from).cells();
  const bool tags_are_ordered = is_split();
  for (uint32_t at = 0; at < cells.size; ++at) {
    const Cell cell = cells.get(at);
    if (tags_are_ordered && (cell.tag() < tag_of(from) || cell.tag() > tag_of(last))) continue;
    const Item* item = cell.seen_by(snapshot);
    if (item != nullptr && item->hash >= from && item->hash <= last) visit(*item);
  }
}

void HashIndex::visit_for_scan(uint64_t from, uint64_t last, Visitor<void(const Item&)> visit, SnapshotNumber snapshot,
                               Visitor<bool(const Item&)> is_idle) {
  if (!is_split()) return this->visit(from, last, visit, snapshot);
  Vacancies::Stretches vacant = Vacancies::within(from, last);
  const Cells cells = part_of(from).cells();
  vacancies_.visit_occupied(from, last, [&](uint64_t range_from, uint64_t range_last) {
    cells.visit_tags(tag_of(range_from), tag_of(range_last), [](Cell cell) { __builtin_prefetch(cell.named()); });
    cells.visit_tags(tag_of(range_from), tag_of(range_last), [&](Cell cell) {
      const Vacancies::Stretches stretch = Vacancies::stretch_of(cell.tag() << (64 - kPartBits - kTagBits));
      const Item* item = cell.seen_by(snapshot);
      if (!cell.has_chain() && item->present == 0 && item->loading == 0 && is_idle(*item)) return;
      vacant &= ~stretch;
      if (item != nullptr && item->hash >= from && item->hash <= last) visit(*item);
    });
  });
  vacancies_.add(from, vacant);
}

}  // namespace lockstep::cache
