#include "log/replica/layout.h"

#include <absl/strings/numbers.h>

#include "common/base/hash.h"
#include "common/io/files.h"

namespace lockstep::log {
namespace {

constexpr View kRootName = "base";
constexpr View kRemovedName = "removed";  // beside the base, which older releases must still be able to read
constexpr View kCrewName = "crew";        // likewise
constexpr View kDroppedName = "dropped";  // likewise
// A base that needs those three files spells its version in two bytes. Older releases read the same number, and would
// refuse any further field.
constexpr std::array<uint8_t, 2> kVersionWithLists{0x80 | kFormatVersion, 0};
constexpr View kSegmentPrefix = "segment-";
constexpr uint32_t kFrameMagic = 0x474f4c4c;  // "LLOG"

struct FrameHeader {
  uint32_t magic;
  uint32_t version;
  uint64_t cluster;
  uint64_t segment;
  uint64_t previous;
  uint64_t record_bytes;
  uint64_t checksum;
};
static_assert(sizeof(FrameHeader) == 48);

size_t whole_blocks(size_t bytes) { return (bytes + io::kBlockBytes - 1) / io::kBlockBytes * io::kBlockBytes; }

size_t record_bytes(const raft::Records& records) {
  size_t bytes = 0;
  for (const raft::LogRecord& record : records) bytes += record.size();
  return bytes;
}

template <typename List>
Status read_list(io::Disk& disk, View directory, View name, List& list, bool is_required) {
  const Result<Bytes> bytes = io::read_sealed(disk, directory, name);
  if (absl::IsNotFound(bytes.status()))
    return is_required ? absl::DataLossError(fmt::format("{}/{} is missing", directory, name)) : Status();
  RETURN_IF_ERROR(bytes.status());
  auto stored = deserialize<List>(*bytes);
  if (!stored) return absl::DataLossError(fmt::format("{}/{} is damaged", directory, name));
  list = std::move(*stored);
  return {};
}

template <typename List>
Status write_list(io::Disk& disk, View directory, View name, const List& list) {
  if (List stored; read_list(disk, directory, name, stored, true).ok() && serialize(stored) == serialize(list))
    return {};
  return io::write_sealed(disk, directory, name, serialize(list));
}

bool has_list_files(io::Disk& disk, View directory) {
  return std::ranges::any_of(std::array{kRemovedName, kCrewName, kDroppedName}, [&](View name) {
    return !absl::IsNotFound(io::read_sealed(disk, directory, name).status());
  });
}

}  // namespace

Bytes root_path(View directory) { return fmt::format("{}/{}", directory, kRootName); }

Status write_root(io::Disk& disk, View directory, const Root& root) {
  Bytes bytes = serialize(root);
  // Files that are left from an earlier base must not pass for this one's.
  if (!root.has_lists() && !has_list_files(disk, directory)) return io::write_sealed(disk, directory, kRootName, bytes);
  RETURN_IF_ERROR(write_list(disk, directory, kRemovedName, root.base.membership.removed));
  RETURN_IF_ERROR(write_list(disk, directory, kCrewName, root.base.membership.crew));
  RETURN_IF_ERROR(write_list(disk, directory, kDroppedName, root.base.membership.last_seats));
  return io::write_sealed(disk, directory, kRootName, bytes.replace(0, 1, bytes_of(kVersionWithLists)));
}

Result<Root> read_root(io::Disk& disk, View directory) {
  const auto bytes = io::read_sealed(disk, directory, kRootName);
  if (!bytes.ok()) return bytes.status();
  if (const uint64_t version = Decoder(*bytes).varint(); version != kFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("{} is in log format {}, and this release reads format {}", directory, version, kFormatVersion));
  }
  auto root = deserialize<Root>(*bytes);
  if (!root) return absl::DataLossError(fmt::format("{} is damaged", root_path(directory)));
  root->requires_lists = bytes->starts_with(bytes_of(kVersionWithLists));
  raft::Membership& members = root->base.membership;
  RETURN_IF_ERROR(read_list(disk, directory, kRemovedName, members.removed, root->requires_lists));
  RETURN_IF_ERROR(read_list(disk, directory, kCrewName, members.crew, root->requires_lists));
  RETURN_IF_ERROR(read_list(disk, directory, kDroppedName, members.last_seats, root->requires_lists));
  return std::move(*root);
}

Bytes hard_state_path(View directory) { return fmt::format("{}/ballot", directory); }

Status write_hard_state(io::File& file, const SavedHardState& saved) {
  const Bytes contents = serialize(saved);
  Bytes sealed;
  Encoder(sealed).fixed(hash64(contents)).string(contents);
  const Blocks block(io::kBlockBytes);
  std::ranges::copy(sealed, block.span().begin());
  RETURN_IF_ERROR(file.write(saved.count % 2 * io::kBlockBytes, block.slice().bytes));
  return file.sync();
}

std::optional<SavedHardState> read_hard_state(io::File& file) {
  std::optional<SavedHardState> newest;
  for (const size_t offset : {size_t{0}, io::kBlockBytes}) {
    const auto block = read_blocks(file, offset, io::kBlockBytes);
    if (!block.ok()) continue;
    Decoder in(block->bytes);
    const auto checksum = in.fixed<uint64_t>();
    const View contents = in.string();
    const auto saved = checksum == hash64(contents) ? deserialize<SavedHardState>(contents) : std::nullopt;
    if (saved && (!newest || saved->count > newest->count)) newest = saved;
  }
  return newest;
}

Bytes reserve_path(View directory) { return fmt::format("{}/reserve", directory); }

Bytes segment_path(View directory, uint64_t segment) {
  return fmt::format("{}/{}{:012}", directory, kSegmentPrefix, segment);
}

std::optional<uint64_t> segment_number(View name) {
  uint64_t number = 0;
  if (!name.starts_with(kSegmentPrefix)) return std::nullopt;
  if (!absl::SimpleAtoi(to_absl(name.substr(kSegmentPrefix.size())), &number)) return std::nullopt;
  return number;
}

Blocks::Blocks(size_t bytes) : owner_(std::make_shared<Bytes>(whole_blocks(bytes) + io::kBlockBytes, '\0')) {
  void* start = owner_->data();
  size_t room = owner_->size();
  span_ = {static_cast<char*>(std::align(io::kBlockBytes, whole_blocks(bytes), start, room)), whole_blocks(bytes)};
}

Result<raft::Slice> read_blocks(io::File& file, uint64_t offset, size_t bytes) {
  const Blocks blocks(bytes);
  const auto read = file.read(offset, blocks.span());
  if (!read.ok()) return read.status();
  raft::Slice slice = blocks.slice();
  slice.bytes = slice.bytes.substr(0, *read);
  return slice;
}

// Each record has a checksum of its own, so this need only bind them together.
uint64_t Frame::checksum() const {
  uint64_t sum = hash64(bytes_of(std::array{cluster, segment, previous}));
  for (const raft::LogRecord& record : records) sum = hash64(bytes_of(record.checksum), sum);
  return sum;
}

size_t Frame::bytes() const { return whole_blocks(sizeof(FrameHeader) + record_bytes(records)); }

// The count follows the records in their last sector, so that no crash keeps them without it.
bool Frame::can_overlap() const {
  constexpr size_t kSectorBytes = 512;
  const size_t used = (sizeof(FrameHeader) + record_bytes(records)) % kSectorBytes;
  return used != 0 && used + sizeof unsynced_bytes <= kSectorBytes;
}

Status write_frame(io::File& file, uint64_t offset, const Frame& frame, const Blocks& buffer) {
  const std::span<char> room = buffer.span();
  size_t filled = 0;
  const auto put = [&](View bytes) -> Status {
    while (!bytes.empty()) {
      if (filled == room.size()) {
        RETURN_IF_ERROR(file.write(offset, {room.data(), filled}));
        offset += std::exchange(filled, 0);
      }
      const size_t taken = bytes.copy(room.data() + filled, room.size() - filled);
      bytes.remove_prefix(taken);
      filled += taken;
    }
    return {};
  };
  RETURN_IF_ERROR(put(bytes_of(FrameHeader{kFrameMagic, kFormatVersion, frame.cluster, frame.segment, frame.previous,
                                           record_bytes(frame.records), frame.checksum()})));
  for (const raft::LogRecord& record : frame.records) RETURN_IF_ERROR(put(record.whole.bytes));
  if (frame.unsynced_bytes != 0) RETURN_IF_ERROR(put(bytes_of(frame.unsynced_bytes)));
  std::memset(room.data() + filled, 0, whole_blocks(filled) - filled);
  return file.write(offset, {room.data(), whole_blocks(filled)});
}

std::optional<Frame> parse_frame(const raft::Slice& bytes, ClusterId cluster, uint64_t segment) {
  Decoder in(bytes.bytes);
  const auto header = in.fixed<FrameHeader>();
  if (header.magic != kFrameMagic || header.version != kFormatVersion || header.cluster != cluster ||
      header.segment != segment) {
    return std::nullopt;
  }
  auto records = raft::parse_records({bytes.owner, in.raw(header.record_bytes)});
  if (!records || records->empty()) return std::nullopt;
  Frame frame{cluster, segment, header.previous, std::move(*records)};
  if (frame.checksum() != header.checksum || frame.bytes() > bytes.bytes.size()) return std::nullopt;
  if (frame.can_overlap()) frame.unsynced_bytes = in.fixed<uint32_t>();
  return frame;
}

}  // namespace lockstep::log
