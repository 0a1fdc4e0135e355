#include "node/storage/store/table_writer.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace lockstep::store {
namespace {

constexpr size_t kBlockBytesGoal = 1536;        // only a block of one record is longer
constexpr size_t kSegmentRecordsGoal = 16'000;  // its arrays then fall just short of sizes that allocators round to
// A write costs the processor about the same whatever its length, but a cold read may have to wait behind it.
constexpr uint64_t kWriteBytesMin = 256 * kKiB;
constexpr uint64_t kWriteBytesMax = kMiB;
constexpr uint64_t kWritesPerTableMin = 4;

}  // namespace

TableWriter::TableWriter(TableFactory& factory, Depth depth, uint64_t expected_bytes)
    : factory_(factory),
      depth_(depth),
      expected_bytes_(expected_bytes),
      number_(factory.next_number++),
      buffer_(factory.has_readers
                  ? std::clamp(std::bit_floor(expected_bytes / kWritesPerTableMin), kWriteBytesMin, kWriteBytesMax)
                  : kWriteBytesMax) {}

void TableWriter::add(Point point, View record, uint64_t outside_bytes, bool erased) {
  const std::vector<uint64_t>& hashes = contents_.hashes;
  if (!hashes.empty() &&
      (point.space != contents_.space || (hashes.size() >= kSegmentRecordsGoal && point.hash != hashes.back()))) {
    end_segment();
  }
  if (block_.size() + record.size() + outside_bytes > kBlockBytesGoal) end_block();

  if (hashes.empty()) {
    contents_.space = point.space;
    contents_.offset = size();
  }
  if (block_.empty()) {
    contents_.block_starts.push_back(hashes.size());
    contents_.block_offsets.push_back(size() - contents_.offset);
    block_.resize(kBlockHeaderBytes);
  }
  contents_.hashes.push_back(point.hash);
  block_.append(record);
  if (erased) erasure_bytes_ += record.size();
  if (outside_bytes > 0) end_block();
}

Result<std::shared_ptr<Table>> TableWriter::finish() {
  if (size() == 0) return std::shared_ptr<Table>();
  end_segment();
  const Bytes index = encode_index(segments_);
  const TableId id{number_, {size(), index.size()}, hash64(index), erasure_bytes_};
  append(index);
  append(Bytes(align_up(size(), io::kBlockBytes) - size(), '\0'));
  write_buffer();
  RETURN_IF_ERROR(status_);
  return std::make_shared<Table>(id, path(), std::move(file_), std::move(segments_));
}

void TableWriter::end_block() {
  if (block_.empty()) return;
  seal_block(block_, {number_, written_bytes_ + buffered_bytes_});
  append(block_);
  block_.clear();
}

void TableWriter::end_segment() {
  end_block();
  contents_.block_offsets.push_back(size() - contents_.offset);
  segments_.emplace_back(std::exchange(contents_, {}), depth_);
}

void TableWriter::append(View bytes) {
  while (!bytes.empty()) {
    const size_t copied = bytes.copy(buffer_.data() + buffered_bytes_, buffer_.size() - buffered_bytes_);
    bytes.remove_prefix(copied);
    buffered_bytes_ += copied;
    if (buffered_bytes_ == buffer_.size()) write_buffer();
  }
}

void TableWriter::write_buffer() {
  if (status_.ok()) status_ = write_to_file({buffer_.data(), buffered_bytes_});
  factory_.bytes_written += buffered_bytes_;
  written_bytes_ += std::exchange(buffered_bytes_, 0);
}

Status TableWriter::write_to_file(View bytes) {
  if (!file_) RETURN_IF_ERROR(open_file());
  return bytes.empty() ? absl::OkStatus() : file_->write(written_bytes_, bytes);
}

Status TableWriter::open_file() {
  const Bytes path = this->path();
  // One that is finished before its first write knows its size.
  const uint64_t bytes = buffered_bytes_ < buffer_.size() ? buffered_bytes_ : expected_bytes_;
  const std::optional<Spares::Spare> spare =
      factory_.takes_spares ? factory_.spares.take(bytes + (bytes / 4)) : std::nullopt;
  if (spare) RETURN_IF_ERROR(factory_.disk.rename(spare->path, path));
  auto file = spare ? factory_.disk.open(path, io::Access::kDirect) : factory_.disk.create(path, io::Access::kDirect);
  RETURN_IF_ERROR(file.status());
  file_ = std::move(*file);
  return {};
}

}  // namespace lockstep::store
