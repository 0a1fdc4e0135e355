#include "node/storage/store/table.h"

#include <absl/strings/cord.h>

#include <algorithm>
#include <charconv>
#include <utility>
#include "common/io/files.h"

namespace lockstep::store {
namespace {

constexpr View kTableSuffix = ".table";
constexpr const char* kDamagedTable = "table";  // the payload of a status
constexpr View kIndexMagic = "LSTABLE1";
constexpr size_t kAheadBytesMin = 8 * kKiB;

std::shared_ptr<const Table::Index> shared(Table::Index index) {
  index.shrink_to_fit();
  return std::make_shared<const Table::Index>(std::move(index));
}

}  // namespace

Bytes table_name(uint64_t number) { return fmt::format("{:08}{}", number, kTableSuffix); }

Bytes table_path(View directory, uint64_t number) { return fmt::format("{}/{}", directory, table_name(number)); }

std::optional<uint64_t> table_number(View file_name) {
  uint64_t number = 0;
  const auto [rest, error] = std::from_chars(file_name.begin(), file_name.end(), number);
  return error == std::errc() && View(rest, file_name.end()) == kTableSuffix ? std::optional(number) : std::nullopt;
}

Result<std::unique_ptr<io::File>> open_table_file(io::Disk& disk, View path) {
  Result<std::unique_ptr<io::File>> file = disk.open(path, io::Access::kDirect);
  if (absl::IsNotFound(file.status())) return absl::DataLossError(fmt::format("{} is missing", path));
  if (io::is_spoilt(file.status())) return absl::DataLossError(file.status().message());
  return file;
}

std::optional<uint64_t> damaged_table(const Status& damage) {
  const auto name = damage.GetPayload(kDamagedTable);
  return name ? table_number(Bytes(*name)) : std::nullopt;
}

Bytes encode_index(const std::vector<Segment>& segments) {
  Bytes index;
  Encoder out(index);
  out.raw(kIndexMagic).varint(segments.size());
  for (const Segment& segment : segments) segment.encode(out);
  return index;
}

std::optional<std::vector<Segment>> decode_index(View index, uint64_t data_bytes) {
  Decoder in(index);
  if (in.raw(kIndexMagic.size()) != kIndexMagic) return std::nullopt;
  std::vector<Segment> segments;
  for (size_t left = in.count(); left > 0; --left) {
    Segment segment = Segment::decode(in);
    const Extent extent = segment.extent();
    if (!in.ok() || extent.offset > data_bytes || extent.bytes > data_bytes - extent.offset) return std::nullopt;
    if (!segments.empty() && segments.back().last() >= segment.first()) return std::nullopt;
    segments.push_back(std::move(segment));
  }
  if (!in.finished() || segments.empty()) return std::nullopt;
  return segments;
}

Table::Table(TableId id, Bytes path, std::unique_ptr<io::File> file, Index segments)
    : Table(id, std::move(path), std::move(file), shared(std::move(segments))) {}

Table::Table(TableId id, Bytes path, std::unique_ptr<io::File> file, std::shared_ptr<const Index> index)
    : id_(id),
      path_(std::move(path)),
      file_(std::move(file)),
      file_bytes_(file_->size()),
      alignment_(file_->alignment()),
      index_(std::move(index)) {
  for (const Segment& segment : *index_) memory_bytes_ += segment.memory_bytes();
}

Result<std::shared_ptr<Table>> Table::open(io::Disk& disk, View directory, const TableId& id) {
  const Bytes path = table_path(directory, id.number);
  Result<std::unique_ptr<io::File>> file = open_table_file(disk, path);
  RETURN_IF_ERROR(file.status());
  const uint64_t size = (*file)->size();
  if (id.index.offset > size || id.index.bytes > size - id.index.offset) {
    return absl::DataLossError(fmt::format("{} is damaged: it has been cut short", path));
  }

  auto table = std::make_shared<Table>(id, path, std::move(*file), std::vector<Segment>());
  Window window(0);
  const Result<View> index = window.read(*table, id.index);
  RETURN_IF_ERROR(index.status());
  auto segments = hash64(*index) == id.index_checksum ? decode_index(*index, id.index.offset) : std::nullopt;
  if (!segments) return table->damage(id.index.offset);
  return std::make_shared<Table>(id, path, std::move(table->file_), std::move(*segments));
}

Status Table::damage(uint64_t offset, const Status& disk_error) const {
  const View cause = disk_error.ok() ? "its checksum does not match" : message_of(disk_error);
  Status status = absl::DataLossError(fmt::format("{} is damaged at byte {}: {}", path_, offset, cause));
  status.SetPayload(kDamagedTable, absl::Cord(absl::string_view(table_name(id_.number))));
  return status;
}

void Window::prefetch(Extent extent) const {
  if (extent.offset < held_.offset || extent.offset >= held_.end()) return;
  prefetch_bytes(buffer_.data() + (extent.offset - held_.offset), std::min(extent.bytes, held_.end() - extent.offset));
}

Result<View> Window::read(const Table& table, Extent extent) {
  if (extent.bytes == 0) return View();
  const bool same_table = table_number_ == table.id().number;
  if (!same_table || extent.offset < held_.offset || extent.end() > held_.end()) {
    const uint64_t file_end = table.id().index.end();
    if (extent.offset > file_end || extent.bytes > file_end - extent.offset) return table.damage(extent.offset);
    const bool skipped = same_table && extent.offset > held_.end() + kAheadBytesMin;
    const size_t grown_bytes = std::max(skipped ? 0 : 4 * ahead_bytes_, kAheadBytesMin);
    ahead_bytes_ = std::min(expected_bytes_ > 0 ? std::exchange(expected_bytes_, 0) : grown_bytes, ahead_bytes_max_);

    const uint64_t wanted = std::min(std::max(extent.bytes, ahead_bytes_), file_end - extent.offset);
    const Extent whole = table.aligned({extent.offset, wanted});
    const size_t usual_bytes = ahead_bytes_ + (2 * io::kBlockBytes);
    const size_t buffer_bytes = std::max(whole.bytes, usual_bytes);
    if (buffer_.size() < buffer_bytes || buffer_.size() > buffer_bytes + ahead_bytes_max_) {
      buffer_ = {};
      buffer_ = AlignedBuffer(buffer_bytes);
    }

    table_number_.reset();
    const std::span<char> into = buffer_.first(whole.bytes);
    const Result<size_t> size = source_ != nullptr
                                    ? source_->read(table, whole.offset, into, extent.end() - whole.offset)
                                    : table.file().read(whole.offset, into);
    if (!size.ok() || whole.offset + *size < extent.end()) return table.damage(extent.offset, size.status());
    table_number_ = table.id().number;
    held_ = {whole.offset, *size};
    bytes_read_ += *size;
  }
  return View(buffer_.data() + (extent.offset - held_.offset), extent.bytes);
}

}  // namespace lockstep::store
