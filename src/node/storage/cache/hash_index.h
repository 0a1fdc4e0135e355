// Finds one space's items by name, and walks them by ranges of hash.
//
// The top bits of a hash pick one of many small open-addressing parts, so growing never moves more than one part. A
// cell packs the next bits with the pointer, so probing, growing and closing gaps touch no other item. A table
// starts as one part, since a script can make spaces by the hundred thousand.
//
// One thread changes it. Others may find and fetch meanwhile, from inside an epoch.
#pragma once

#include "node/storage/cache/epochs.h"
#include "node/storage/cache/old_version.h"
#include "node/storage/cache/vacancies.h"

namespace lockstep::cache {

class HashIndex {
 public:
  static constexpr int kPartBits = Vacancies::kPartBits;
  static constexpr size_t kUsualBytes = 192;

  HashIndex() = default;  // one that stays empty
  // It keeps its own memory counted in `total_bytes`.
  HashIndex(Epochs& epochs, size_t& total_bytes) : epochs_(&epochs), total_bytes_(&total_bytes) {}
  HashIndex(const HashIndex&) = delete;
  HashIndex& operator=(const HashIndex&) = delete;
  ~HashIndex();

  // The first `expected_bytes` of the item come from memory side by side with its header, not after it. Another thread
  // may miss a record that is there, if an erasure moves its cell meanwhile.
  Item* find(uint64_t hash, View name, size_t expected_bytes = kUsualBytes, SnapshotNumber snapshot = kLatest) const {
    return part_of(hash).cells().find(hash, name, expected_bytes, snapshot);
  }
  // The same, but it gives nothing at all where a miss might be false.
  std::optional<Item*> find_surely(uint64_t hash, View name, size_t expected_bytes, SnapshotNumber snapshot) const {
    if (Item* item = find(hash, name, expected_bytes, snapshot)) return item;
    const Part part = part_of(hash);
    const uint32_t sequence = part.tally.sequence.load(std::memory_order_acquire);
    Item* item = part.cells().find(hash, name, 0, snapshot);
    if (item != nullptr || (sequence % 2 == 0 && part.tally.sequence.load(std::memory_order_acquire) == sequence))
      return item;
    return std::nullopt;
  }

  // A lookup is two cache misses, the second waiting for the first. Taking many lookups through these steps in turn
  // lets their misses overlap.
  void fetch_cell(uint64_t hash) const {
    const Cells cells = part_of(hash).cells();
    if (cells.size > 0) __builtin_prefetch(&cells.first[cells.home(tag_of(hash))]);
  }
  void fetch_cell_to_write(uint64_t hash) const {
    const Cells cells = part_of(hash).cells();
    if (cells.size > 0) prefetch_to_write(&cells.first[cells.home(tag_of(hash))]);
  }
  void fetch_to_insert_or_erase(uint64_t hash) const {
    prefetch_to_write(&part_of(hash).tally);
    fetch_cell_to_write(hash);
  }
  Item* fetch_item(uint64_t hash, size_t bytes = kUsualBytes) const {  // gives the likeliest one, if any
    Item* item = part_of(hash).cells().probe(hash, [](Cell /*cell*/) { return true; }).cell.seen_by(kLatest);
    if (item != nullptr) item->fetch(bytes);
    return item;
  }

  // These four are about a record's latest version, and leave its old ones.
  bool holds(const Item* item) const { return place_of_latest(item).cell.word != 0; }
  void insert(Item* item);
  void replace(const Item* old, Item* item);
  bool erase(const Item* item);  // returns whether it was there

  OldVersion* newest_old_version(const Item& named) const;
  void link(OldVersion* version);   // as the newest of its record, before the latest is replaced
  void unlink(OldVersion* newest);  // from its cell, which then leads to the next older one or to the latest

  // The last hash of the part that holds this one.
  uint64_t part_end(uint64_t hash) const { return hash | (~uint64_t{0} >> (is_split() ? kPartBits : 0)); }
  // In no order. Both ends are included, and lie in one part.
  void visit(uint64_t from, uint64_t last, Visitor<void(const Item&)> visit, SnapshotNumber snapshot = kLatest) const;
  // The same, but it may leave out an absent record of which `is_idle` has said, in this call or an earlier one, that
  // no transaction has it open. So whoever opens one has to say so.
  void visit_for_scan(uint64_t from, uint64_t last, Visitor<void(const Item&)> visit, SnapshotNumber snapshot,
                      Visitor<bool(const Item&)> is_idle);
  void note_opened(const Item& item) {
    if (item.present == 0) vacancies_.occupy(item.hash);
  }

 private:
  static constexpr int kPointerBits = 44;  // user addresses are below 2^47, and these are 8-byte aligned
  static constexpr int kTagBits = 63 - kPointerBits;
  static constexpr size_t kParts = size_t{1} << kPartBits;

  static uint64_t tag_of(uint64_t hash) { return (hash << kPartBits) >> (64 - kTagBits); }
  static uint64_t pack(const void* pointer);
  template <typename T>
  static T* unpack(uint64_t word) {
    return reinterpret_cast<T*>((word << (64 - kPointerBits)) >> (61 - kPointerBits));  // NOLINT(*-no-int-to-ptr)
  }

  // From the top: the tag, whether it points to an old version, and the pointer. It is 0 if empty.
  struct Cell {
    static Cell of(const Item* item);
    static Cell of(const OldVersion* version);

    uint64_t tag() const { return word >> (64 - kTagBits); }
    bool has_chain() const { return (word >> kPointerBits & 1) != 0; }
    OldVersion* chain() const { return unpack<OldVersion>(word); }
    // The writer may be editing the latest version of a record that has old ones, so its name is taken from those.
    const Item* named() const {
      return has_chain() ? chain()->item.load(std::memory_order_acquire) : unpack<Item>(word);
    }
    Item* seen_by(SnapshotNumber snapshot) const {
      return has_chain() ? chain()->seen_by(snapshot) : unpack<Item>(word);
    }

    uint64_t word = 0;
  };
  struct Place {
    Cell cell;
    uint32_t at = 0;
  };

  struct Cells {
    uint32_t home(uint64_t tag) const { return static_cast<uint32_t>((tag * size) >> kTagBits); }
    uint32_t after(uint32_t at) const { return at + 1 == size ? 0 : at + 1; }
    Cell get(uint32_t at) const { return {first[at].load(std::memory_order_acquire)}; }
    void set(uint32_t at, Cell cell) const { first[at].store(cell.word, std::memory_order_release); }
    void put(Cell cell) const;

    // The first cell with the hash's tag that `matches`, or else an empty one.
    Place probe(uint64_t hash, auto matches) const {
      if (size == 0) return {};
      const uint64_t tag = tag_of(hash);
      for (uint32_t at = home(tag);; at = after(at)) {
        const Cell cell = get(at);
        if (cell.word == 0 || (cell.tag() == tag && matches(cell))) return {cell, at};
        io::interleave();
      }
    }
    // Those with tags in this range. Each lies at its home or after it, with no empty cell between.
    void visit_tags(uint64_t from, uint64_t last, auto visit) const {
      const uint32_t homes = home(last) - home(from) + 1;
      for (uint32_t passed = 0, at = home(from); passed < size; ++passed, at = after(at)) {
        const Cell cell = get(at);
        if (cell.word == 0 && passed >= homes) return;
        if (cell.word != 0 && cell.tag() >= from && cell.tag() <= last) visit(cell);
      }
    }
    Item* find(uint64_t hash, View name, size_t expected_bytes, SnapshotNumber snapshot) const {
      const auto has_the_name = [&](Cell cell) {
        const Item* item = cell.named();
        item->fetch(expected_bytes);
        return item->name() == name;
      };
      return probe(hash, has_the_name).cell.seen_by(snapshot);
    }

    std::atomic<uint64_t>* first = nullptr;
    uint32_t size = 0;
  };

  struct Tally {
    std::atomic<uint32_t> sequence = 0;  // counts up before and after an erasure moves cells
    uint32_t count = 0;
  };
  struct Part {
    Cells cells() const {
      const uint64_t word = size_and_cells.load(std::memory_order_acquire);
      return {unpack<std::atomic<uint64_t>>(word), static_cast<uint32_t>(word >> kPointerBits)};
    }

    std::atomic<uint64_t>& size_and_cells;  // in one word, so that a reader gets a pair that belongs together
    Tally& tally;
  };
  // Every lookup reads the first array, and every insertion writes the second. Apart, the first stays in each core.
  template <size_t kCount>
  struct Parts {
    Part operator[](size_t index) { return {sizes_and_cells[index], tallies[index]}; }

    std::array<std::atomic<uint64_t>, kCount> sizes_and_cells{};
    std::array<Tally, kCount> tallies{};
  };

  bool is_split() const { return parts_.load(std::memory_order_relaxed) != nullptr; }
  Part part_of(uint64_t hash) const {
    Parts<kParts>* parts = parts_.load(std::memory_order_acquire);
    return parts != nullptr ? (*parts)[hash >> (64 - kPartBits)] : whole_[0];
  }
  Place place_of_latest(const Item* item) const {
    return part_of(item->hash).cells().probe(item->hash, [&](Cell cell) { return cell.seen_by(kLatest) == item; });
  }
  Place place_of(const Item& named) const;
  void add(uint64_t hash, Cell cell);
  void add_to(Part part, Cell cell);
  void remove_from(Part part, uint32_t gap);
  void resize(Part part, uint32_t size);
  void retire(Cells cells);
  void split();

  mutable Parts<1> whole_;  // until it is split
  std::atomic<Parts<kParts>*> parts_ = nullptr;
  Epochs* epochs_ = nullptr;
  size_t* total_bytes_ = nullptr;
  Vacancies vacancies_;
  alignas(64) size_t chains_without_latest_ = 0;  // it changes often, so it is kept from what readers need
};

}  // namespace lockstep::cache
