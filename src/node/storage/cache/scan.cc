// Read::scan: which records a scan gives, and what it is charged. Both depend on the data alone.
#include "common/base/codec.h"
#include "node/storage/cache/read.h"

namespace lockstep::cache {
namespace {

constexpr size_t kBytesPerRecordListed = 48;
constexpr size_t kOldBytesPerRecordListed = 96;    // in behaviour version 1
constexpr size_t kListedPerRecordMet = 32;         // about as many as one disk read brings
constexpr size_t kBytesPerPart = 256;              // of the table, even an empty one
constexpr uint64_t kDiskBytesPerScan = 32 * kKiB;  // the store makes only a few at a time
constexpr uint64_t kListedBytesMax = 4 * kKiB;     // of one record; the rest of a large one is skipped
constexpr uint64_t kErasedPerUnit = 4;
constexpr size_t kListedMin = 32;
constexpr uint64_t kLastHash = ~uint64_t{0};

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

uint64_t Read::expected_of_scan(Space space, uint64_t from, size_t count) const {
  const auto behind = static_cast<uint64_t>(__uint128_t{size(space).records} * (kLastHash - from) >> 64);
  return std::min<uint64_t>(count, behind - behind / 8);  // hashes are not spread quite evenly
}

// Before the disk is read, so that a scan which is not allowed waits for nothing.
void Read::announce_scan(Space space, uint64_t from, size_t count) {
  const auto [records, bytes] = size(space);
  count = std::min<uint64_t>(count, records);
  if (footprint_ != nullptr) {  // with some to spare, since a cursor moves when keys are added before it
    visit_marks(space, records, from, count + count / 4, [&](Mark mark) { footprint_->add(mark); });
  }
  if (footprint_limit() != nullptr) {
    visit_marks(space, records, from, count, [&](Mark mark) {
      if (!footprint_limit_->allows(mark)) exceed_records();
    });
  }
  const uint64_t bytes_each = kDiskBytesPerUnit + std::min(bytes / records, kListedBytesMax);
  count_disk_bytes(kDiskBytesPerScan + expected_of_scan(space, from, count) * bytes_each);
}

void Read::expect_scan(Space space, uint64_t from, size_t count) {
  const uint64_t expected = expected_of_scan(space, from, count);
  if (records_met() + expected / kListedPerRecordMet > limit().records) exceed_records();
  if (units() + expected > limit().units) charge(expected);
}

uint64_t Read::scan(Space space, uint64_t from, size_t count, Visitor<void(View name, View head)> visit) {
  charge(HashIndex::kPartBits);
  if (size(space).records == 0) return 0;
  count = std::max<size_t>(count, 1);
  announce_scan(space, from, count);

  // Where about twice `count` records should end. Looking no further at first spares sorting a whole part for a few.
  const uint64_t stride = kLastHash / std::max<uint64_t>(size(space).records / (2 * count + 2), 1);

  std::vector<Snapshot::Listed> found;
  Chosen chosen;  // since the visitor may write
  size_t listed = std::max(count + 1, kListedMin);
  uint64_t known_end = kLastHash;
  uint64_t next = 0;
  const uint64_t start = from;
  for (uint64_t end = 0; chosen.size() < count; from = end + 1) {
    // Asking for more each time gets quickly past a stretch of the store whose records have since been erased.
    if (from > known_end) listed = std::min(2 * listed, Windows::kListedMax);
    const Snapshot::Wanted wanted{space, from, from + std::min(stride, kLastHash - from), listed};
    const std::optional<Snapshot::Reach> reach = snapshot_->list(wanted, opened_, fetcher_, found);
    if (!reach) return 0;
    end = reach->listed;
    known_end = reach->known;

    for (const Snapshot::Listed& record : found) {
      if (chosen.size() >= count && record.hash != next - 1) break;
      count_units(1);
      count_scratch_bytes((prices().passes ? kBytesPerRecordListed : kOldBytesPerRecordListed) + record.name.size());
      chosen.add(record.name, record.head);
      next = record.hash + 1;
    }
    charge(0);  // not before, since it may evict what `found` points to
    if (end == kLastHash) break;
  }
  const uint64_t parts = ((chosen.size() < count ? kLastHash : next - 1) - start) >> (64 - HashIndex::kPartBits);
  charge_pass(parts * kBytesPerPart);
  // It has passed its share of what the transaction has erased.
  if (prices().searches) charge((parts * erasures_in(space) >> HashIndex::kPartBits) / kErasedPerUnit);
  if (footprint_ != nullptr) footprint_->add({space, start, chosen.size()}, next);
  count_records(1 + chosen.size() / kListedPerRecordMet);
  chosen.visit(visit);
  return chosen.size() < count ? 0 : next;
}

}  // namespace lockstep::cache
