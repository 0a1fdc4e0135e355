#include "node/storage/store/cursor.h"

#include <algorithm>
#include <cmath>

#include "common/io/loop.h"

namespace lockstep::store {
namespace {

constexpr size_t kAheadBytesMin = 64 * kKiB;
constexpr size_t kAheadBytesMax = kMiB;  // a cold read may have to wait behind it
constexpr size_t kOutsidePieceBytes = 128 * kKiB;
constexpr uint64_t kPrefetchedBytes = 2 * kKiB;  // ahead of the block in use: what a disk has written is in no cache

}  // namespace

RunCursor::RunCursor(const Run& run, Point from, Window window)
    : from_(std::max(from, run.floor())), window_(std::move(window)) {
  parts_ = run.parts_from(from_);
  if (parts_.empty()) return;
  const Segment& segment = *parts_.front().segment;
  offset_ = from_ > segment.first() ? segment.seek(from_.hash) : segment.extent().offset;
  window_.begin_at(*parts_.front().table, offset_);
}

void RunCursor::expect_end_near(uint64_t hash) {
  if (parts_.empty()) return;
  const Segment& segment = *parts_.front().segment;
  const uint64_t last_block = segment.seek(std::clamp(hash, segment.first().hash, segment.last().hash));
  window_.expect(std::min(last_block - std::min(last_block, offset_) + io::kBlockBytes, kAheadBytesMin));
}

bool RunCursor::next() {
  do {
    if (block_.empty() && !next_block()) return false;
    record_ = BlockEntry::decode(block_);
    if (!block_.ok()) return fail();
    if (record_.outside_bytes() > 0) {
      if (!block_.empty()) return fail();
      record_copy_ = record_.encoded;
      Decoder copy(record_copy_);
      record_ = BlockEntry::decode(copy);
      offset_ += record_.outside_bytes();
    }
    key_.name = record_.name;
    key_.hash = hash64(record_.name);
  } while (Point::of(key_) < from_);
  return true;
}

std::optional<View> RunCursor::value(Bytes& scratch) {
  std::optional<View> outside = View();
  if (record_.outside_bytes() > 0) outside = read({offset_ - record_.outside_bytes(), record_.outside_bytes()});
  if (!outside) return std::nullopt;
  const std::optional<View> value = value_of(record_, *outside, scratch);
  if (!value) fail();
  return value;
}

std::optional<View> RunCursor::head(Bytes& scratch) {
  const std::optional<View> head = head_of(record_, scratch);
  if (!head) fail();
  return head;
}

bool RunCursor::copy_outside(Visitor<void(View)> take) {
  for (uint64_t left = record_.outside_bytes(); left > 0;) {
    const std::optional<View> piece = read({offset_ - left, std::min(left, kOutsidePieceBytes)});
    if (!piece) return false;
    take(*piece);
    left -= piece->size();
  }
  return true;
}

bool RunCursor::append_outside(Bytes& out) {
  if (record_.outside_bytes() == 0) return true;
  const size_t start = out.size();
  if (!copy_outside([&](View piece) { out.append(piece); })) return false;
  return record_.is_checksum_of(View(out).substr(start)) || fail();
}

bool RunCursor::next_block() {
  if (parts_.empty() || !status_.ok()) return false;
  io::give_way();
  if (offset_ >= parts_.front().segment->extent().end()) {
    parts_ = parts_.subspan(1);
    if (parts_.empty()) return false;
    offset_ = parts_.front().segment->extent().offset;
  }
  const auto [table, segment] = parts_.front();
  key_.space = segment->first().space;

  const std::optional<View> header = read({offset_, kBlockHeaderBytes});
  if (!header) return false;
  // The size is not yet checked, and must not make us allocate more than the index allows.
  const uint64_t size = block_bytes(*header);
  if (size > kInlineBytesMax && offset_ + size > segment->block_end(offset_)) return fail();
  const std::optional<View> block = read({offset_, size});
  if (!block) return false;
  const std::optional<View> records = open_block(*block, {table->id().number, offset_});
  if (!records) return fail();
  block_ = Decoder(*records);
  window_.prefetch({offset_ + std::max(size, kPrefetchedBytes), std::min(size, kPrefetchedBytes)});
  offset_ += size;
  return true;
}

bool RunCursor::fail() {
  status_ = parts_.front().table->damage(offset_);
  return false;
}

std::optional<View> RunCursor::read(Extent extent) {
  const Result<View> bytes = window_.read(*parts_.front().table, extent);
  if (bytes.ok()) return *bytes;
  status_ = bytes.status();
  return std::nullopt;
}

// A read costs about the same whatever its length. Their number is least with shares by the square root of the size.
std::vector<Window> windows_for(RunSpan runs, size_t buffer_bytes, size_t least_bytes_each) {
  double total = 1;
  for (const auto& run : runs) total += std::sqrt(run->data_bytes());
  std::vector<Window> windows;
  for (const auto& run : runs) {
    const auto share = static_cast<size_t>(static_cast<double>(buffer_bytes) * std::sqrt(run->data_bytes()) / total);
    windows.emplace_back(std::clamp<size_t>(align_down(share, io::kBlockBytes), least_bytes_each, kAheadBytesMax));
  }
  return windows;
}

MergedCursor::MergedCursor(RunSpan runs, Point from, std::vector<Window> windows) {
  CHECK(windows.size() == runs.size());
  for (size_t age = 0; age < runs.size(); ++age) {
    cursors_.push_back(std::make_unique<RunCursor>(*runs[age], from, std::move(windows[age])));
  }
}

void MergedCursor::expect_end_near(uint64_t hash) {
  for (const auto& cursor : cursors_) cursor->expect_end_near(hash);
}

RunCursor* MergedCursor::next() {
  bool intact = true;
  if (!started_) {
    started_ = true;
    for (size_t age = 0; age < cursors_.size() && intact; ++age) {
      order_.insert(order_.begin(), {0, cursors_[age].get(), age});
      intact = advance(0);
    }
  } else if (!order_.empty()) {
    intact = order_[0].cursor->status().ok();
    while (intact && order_.size() > 1 && order_[1].is_at_key_of(order_[0])) intact = advance(1);
    intact = intact && advance(0);
  }
  if (!intact) order_.clear();
  return order_.empty() ? nullptr : order_.front().cursor;
}

Status MergedCursor::status() const {
  for (const auto& cursor : cursors_) RETURN_IF_ERROR(cursor->status());
  return absl::OkStatus();
}

uint64_t MergedCursor::bytes_read() const {
  uint64_t bytes = 0;
  for (const auto& cursor : cursors_) bytes += cursor->bytes_read();
  return bytes;
}

bool MergedCursor::Entry::comes_before(const Entry& other) const {
  if (point != other.point) return point < other.point;
  return std::tie(cursor->key().name, age) < std::tie(other.cursor->key().name, other.age);
}

// Moves one cursor on, and back to its place in the order.
bool MergedCursor::advance(size_t place) {
  Entry moved = order_[place];
  if (!moved.cursor->next()) {
    order_.erase(order_.begin() + static_cast<ptrdiff_t>(place));
    return moved.cursor->status().ok();
  }
  moved.point = (__uint128_t{moved.cursor->key().space} << 64) | moved.cursor->key().hash;
  for (; place + 1 < order_.size() && !moved.comes_before(order_[place + 1]); ++place)
    order_[place] = order_[place + 1];
  order_[place] = moved;
  return true;
}

}  // namespace lockstep::store
