#include "node/storage/store/table_jobs.h"

#include <algorithm>

namespace lockstep::store {
namespace {

constexpr size_t kMergeBufferBytesMin = 512 * kKiB;
constexpr size_t kMergeBufferBytes = 2 * kMiB;
constexpr uint64_t kReadsPerTableByteMax = 4;  // a leg through garbage ends too, so that its inputs can go
constexpr size_t kChangesPrefetched = 16;
constexpr size_t kValuesPrefetched = 3;
constexpr size_t kPrefetchedValueBytes = 2 * kKiB;
constexpr size_t kStepsBetweenRests = 256;
constexpr uint64_t kBytesBetweenLooks = 16 * kKiB;

struct Sorted {
  Space space;
  uint32_t index;
  uint64_t hash;

  Point point() const { return {space, hash}; }
};

// Only a store of many gigabytes has tables so large that the second term counts. Its merges have dozens of inputs.
size_t merge_buffer_bytes(uint64_t table_bytes) {
  return std::max(std::clamp(table_bytes / 2, kMergeBufferBytesMin, kMergeBufferBytes), table_bytes / 128);
}

uint64_t change_bytes(const Change& change) {
  return change.key.name.size() + change.value.value_or(View()).size() + kBlockHeaderBytes;
}

std::vector<Sorted> sort_changes(const Batch& batch, uint64_t& bytes) {
  std::vector<Sorted> order;
  order.reserve(batch.size());
  for (uint32_t index = 0, size = batch.size(); index < size; ++index) {
    if (index % kStepsBetweenRests == 0) io::give_way();
    if (index + kChangesPrefetched < size) batch.prefetch(index + kChangesPrefetched);
    const Change change = batch.at(index);
    order.push_back({change.key.space, index, change.key.hash});
    bytes += change_bytes(change);
  }
  size_t comparisons = 0;
  std::ranges::sort(order, [&](const Sorted& a, const Sorted& b) {
    if (++comparisons % (16 * kStepsBetweenRests) == 0) io::give_way();
    if (a.space != b.space) return a.space < b.space;
    return a.hash != b.hash ? a.hash < b.hash : batch.at(a.index).key.name < batch.at(b.index).key.name;
  });
  return order;
}

// A batch's changes are scattered in memory, and key order visits them at random. So a change is fetched in two
// steps, well before its turn.
void prefetch_changes(const Batch& batch, std::span<const Sorted> coming) {
  if (coming.size() > kChangesPrefetched) batch.prefetch(coming[kChangesPrefetched].index);
  if (coming.size() <= kValuesPrefetched) return;
  const View value = batch.at(coming[kValuesPrefetched].index).value.value_or(View());
  prefetch_bytes(value.data(), std::min(value.size(), kPrefetchedValueBytes));
}

}  // namespace

uint64_t plain_bytes(const Batch& batch) {
  uint64_t bytes = 0;
  for (size_t index = 0, size = batch.size(); index < size; ++index) bytes += change_bytes(batch.at(index));
  return bytes;
}

Result<Tables> write_batch(TableFactory& factory, const Batch& batch, const Runs& older, uint64_t table_bytes) {
  uint64_t bytes_left = 0;
  const std::vector<Sorted> order = sort_changes(batch, bytes_left);
  Tables tables;
  if (order.empty()) return tables;
  const bool overlaps =
      std::ranges::any_of(older, [&](const auto& run) { return !run->parts_from(order.front().point()).empty(); });

  RecordEncoder encoder;
  for (auto next = order.begin(); next != order.end();) {
    TableWriter writer(factory, overlaps ? Depth::kNewer : Depth::kOldest, std::min(bytes_left, table_bytes));
    do {
      if ((next - order.begin()) % kChangesPrefetched == 0) io::give_way();
      prefetch_changes(batch, {next, order.end()});
      const Change change = batch.at(next->index);
      bytes_left -= change_bytes(change);
      const auto [record, outside] = encoder.encode(change);
      writer.add(next->point(), record, outside.size(), !change.value);
      writer.add_outside(outside);
      ++next;
    } while (next != order.end() && (writer.size() < table_bytes || next->point() == std::prev(next)->point()));
    Result<std::shared_ptr<Table>> table = writer.finish();
    RETURN_IF_ERROR(table.status());
    tables.push_back(std::move(*table));
  }
  return tables;
}

MergeLeg::MergeLeg(TableFactory& factory, Runs inputs, Depth depth, uint64_t table_bytes, uint64_t output_bytes,
                   std::unique_ptr<ReadAhead> ahead)
    : inputs_(std::move(inputs)),
      table_bytes_(table_bytes),
      ahead_(ahead ? std::move(ahead)
                   : std::make_unique<ReadAhead>(factory.disk, inputs_, merge_buffer_bytes(table_bytes))),
      cursor_(inputs_, {}, ahead_->windows(inputs_)),
      writer_(factory, depth, std::min(table_bytes, output_bytes)) {}

Status MergeLeg::step(uint64_t bytes, std::optional<RunSpan> older) {
  const uint64_t step_end = bytes_read() + bytes;
  uint64_t read = bytes_read();
  uint64_t unlooked_bytes = 0;
  do {
    RunCursor* at = cursor_.next();
    if (at == nullptr) return cursor_.status().ok() ? finish(std::nullopt) : cursor_.status();
    const Point point = Point::of(at->key());
    const bool full =
        writer_.size() >= table_bytes_ || read >= (kReadsPerTableByteMax * table_bytes_) + kMergeBufferBytes;
    if (full && previous_ && *previous_ != point) return finish(point);
    previous_ = point;

    const BlockEntry& record = at->record();
    if (!record.erased() || !older || may_hold(*older, point)) {
      writer_.add(point, record.encoded, record.outside_bytes(), record.erased());
      if (!at->copy_outside([&](View piece) { writer_.add_outside(piece); })) return at->status();
    }
    // An erasure may have made the cursor pass much more than itself.
    unlooked_bytes += record.erased() ? kKiB : record.encoded.size() + record.outside_bytes();
    if (unlooked_bytes >= kBytesBetweenLooks) {
      unlooked_bytes = 0;
      read = bytes_read();
    }
  } while (read < step_end);
  return absl::OkStatus();
}

Status MergeLeg::finish(std::optional<Point> rest) {
  Result<std::shared_ptr<Table>> table = writer_.finish();
  RETURN_IF_ERROR(table.status());
  table_ = std::move(*table);
  rest_ = rest;
  finished_ = true;
  return absl::OkStatus();
}

}  // namespace lockstep::store
