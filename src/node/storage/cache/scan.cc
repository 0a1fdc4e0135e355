// Txn::scan: the cache laid over windows of the store, one part of the table at a time.
#include "common/base/codec.h"
#include "node/storage/cache/txn.h"

namespace lockstep::cache {
namespace {

constexpr size_t kBytesPerRecordListed = 48;
constexpr size_t kOldBytesPerRecordListed = 96;    // in behaviour version 1
constexpr size_t kListedPerRecordMet = 32;         // about as many as one disk read brings
constexpr size_t kBytesPerPart = 256;              // of the table, even an empty one
constexpr uint64_t kDiskBytesPerScan = 32 * kKiB;  // the store makes only a few at a time
constexpr uint64_t kListedBytesMax = 4 * kKiB;     // of one record; the rest of a large one is skipped
constexpr size_t kListedMin = 32;
constexpr uint64_t kLastHash = ~uint64_t{0};

struct Found {
  uint64_t hash;
  View name;
  View head;
};

// Copies of names and heads, in less memory than they are charged as.
class Chosen {
 public:
  size_t size() const { return size_; }

  void add(View name, View head) {
    ++size_;
    const bool full = !blocks_.empty() && blocks_.back().size() >= kBlockBytes;
    if (full) blocks_.back().shrink_to_fit();
    if (full || blocks_.empty()) blocks_.emplace_back();
    Encoder(blocks_.back()).string(name).string(head);
  }

  void visit(Visitor<void(View name, View head)> visit) {
    for (Bytes& kept : blocks_) {
      const Bytes block = std::move(kept);
      for (Decoder in(block); !in.empty();) {
        const View name = in.string();
        visit(name, in.string());
      }
    }
  }

 private:
  static constexpr size_t kBlockBytes = 64 * kKiB;

  std::vector<Bytes> blocks_;
  size_t size_ = 0;
};

}  // namespace

// The record as this transaction sees it, given the cache's item, if there is one.
const Item* Txn::seen(const store::Key& key, const Item* cached) const {
  if (const Item* own = kind_ == Kind::kAside ? seen_aside(key) : nullptr) return own;
  return cached != nullptr && cached->slot != 0 ? slots_[cached->slot - 1].item : cached;
}

uint64_t Txn::expected_of_scan(Space space, uint64_t from, size_t count) const {
  const auto behind = static_cast<uint64_t>(__uint128_t{size(space).records} * (kLastHash - from) >> 64);
  return std::min<uint64_t>(count, behind - behind / 8);  // hashes are not spread quite evenly
}

// Before the disk is read, so that a scan which is not allowed waits for nothing.
void Txn::announce_scan(Space space, uint64_t from, size_t count) {
  const auto [records, bytes] = size(space);
  count = std::min<uint64_t>(count, records);
  if (footprint_ != nullptr) {  // with some to spare, since a cursor moves when keys are added before it
    visit_marks(space, records, from, count + count / 4, [&](Mark mark) { footprint_->add(mark); });
  }
  if (tether() != nullptr) {
    visit_marks(space, records, from, count, [&](Mark mark) {
      if (!tether_->allows(mark)) pass_records_max();
    });
  }
  const uint64_t bytes_each = kDiskBytesPerUnit + std::min(bytes / records, kListedBytesMax);
  count_for_disk(kDiskBytesPerScan + expected_of_scan(space, from, count) * bytes_each);
}

void Txn::expect_scan(Space space, uint64_t from, size_t count) {
  const uint64_t expected = expected_of_scan(space, from, count);
  if (records_met_ + expected / kListedPerRecordMet > limit_.records) pass_records_max();
  if (units_ + expected > limit_.units) charge(expected);
}

void Txn::want_scan(const Footprint::Range& range) {
  const SpaceState* state = cache_.find_space(range.space);
  if (state == nullptr || state->cached_records == state->size.records) return;
  if (cache_.windows_.showing(range.space, range.from) != nullptr) return;
  wanted_.push_back({range.space, range.from, range.records_to_list()});
  cold_ = true;
}

uint64_t Txn::scan(Space space, uint64_t from, size_t count, Visitor<void(View name, View head)> visit) {
  charge(HashIndex::kPartBits);
  if (size(space).records == 0) return 0;
  count = std::max<size_t>(count, 1);
  announce_scan(space, from, count);

  static const Window kNothingMore;
  // Where about twice `count` records should end. Looking no further at first spares sorting a whole part for a few.
  const uint64_t stride = kLastHash / std::max<uint64_t>(size(space).records / (2 * count + 2), 1);

  std::vector<Found> found;
  Chosen chosen;  // since the visitor may write
  size_t listed = std::max(count + 1, kListedMin);
  uint64_t window_end = kLastHash;
  uint64_t next = 0;
  const uint64_t start = from;
  for (uint64_t end = 0; chosen.size() < count; from = end + 1) {
    const SpaceState* state = &cached_space(space);
    const bool whole = state->cached_records == state->size.records && !cold_;
    if (!whole && kind_ == Kind::kShared) give_up();
    const Window* window = whole ? &kNothingMore : cache_.windows_.showing(space, from);
    // Asking for more each time gets quickly past a stretch of the store whose records have since been erased.
    if (from > window_end) listed = std::min(2 * listed, Windows::kListedMax);
    while (window == nullptr) {
      if (!may_suspend()) {
        wanted_.push_back({space, from, listed});
        cold_ = true;
        return 0;
      }
      hold_->await_listing(space, from, listed);
      suspend();
      state = &cached_space(space);
      window = cache_.windows_.showing(space, from);
    }
    window_end = window->last;
    end = std::min({state->table.part_end(from), window->last, from + std::min(stride, kLastHash - from)});

    found.clear();
    const auto add = [&](const Item* item) {
      if (item->present != 0) found.push_back({item->hash, item->name(), Window::head_of(*item)});
    };
    state->table.visit(from, end, [&](const Item& cached) { add(seen(cached.key(), &cached)); });
    if (kind_ == Kind::kAside) {
      cache_.history_.visit(space, from, end, [&](const Item& old) {
        if (const Item* item = seen_aside(old.key())) add(item);
      });
    }
    for (auto at = window->heads.lower_bound({from, {}}); at != window->heads.end() && at->first.first <= end; ++at) {
      const auto& [hash, name] = at->first;
      const Item* item = seen({space, hash, name}, state->table.find(hash, name));
      const std::optional<Bytes>& head = at->second;
      if (head && (item == nullptr || item->loading != 0)) found.push_back({hash, name, *head});
    }
    const auto order = [](const Found& record) { return std::pair(record.hash, record.name); };
    std::ranges::sort(found, {}, order);
    found.resize(found.size() - std::ranges::unique(found, {}, order).size());  // the history repeats some

    for (const Found& record : found) {
      if (chosen.size() >= count && record.hash != next - 1) break;
      ++units_;
      count_bytes((passes_cost_ ? kBytesPerRecordListed : kOldBytesPerRecordListed) + record.name.size());
      chosen.add(record.name, record.head);
      next = record.hash + 1;
    }
    charge(0);  // not before, since it may evict what `found` points to
    if (end == kLastHash) break;
  }
  charge_pass((((chosen.size() < count ? kLastHash : next - 1) - start) >> (64 - HashIndex::kPartBits)) *
              kBytesPerPart);
  if (footprint_ != nullptr) footprint_->add({space, start, chosen.size()}, next);
  records_met_ += 1 + chosen.size() / kListedPerRecordMet;
  if (records_met_ > limit_.records) throw OverWorkLimit{};
  chosen.visit(visit);
  return chosen.size() < count ? 0 : next;
}

}  // namespace lockstep::cache
