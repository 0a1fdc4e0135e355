#include "log/replica/scan.h"

#include <algorithm>

#include "common/io/files.h"

namespace lockstep::log {
namespace {

class Scanner {
 public:
  Scanner(Contents& contents, Visitor<void(const raft::LogRecord&)> visit) : contents_(contents), visit_(visit) {}

  // Takes the frames that continue the log. Any other good frame proves that something before it was lost, unless
  // that was still being written.
  void read(ClusterId cluster, uint64_t segment, const raft::Slice& bytes, size_t offset) {
    for (size_t expected = offset; offset < bytes.bytes.size();) {
      const auto frame = parse_frame({bytes.owner, bytes.bytes.substr(offset)}, cluster, segment);
      const bool straggler = frame && offset > expected && offset <= expected + frame->unsynced_bytes;
      contents_.stragglers |= straggler;
      if (frame && !straggler && contents_.damage.empty() && (offset != expected || !continues_log(*frame))) {
        contents_.damage = fmt::format("what follows position {} in segment {} is damaged",
                                       contents_.log.last().position, contents_.end.segment);
      }
      if (frame && !straggler && contents_.damage.empty()) {
        take(*frame, offset);
        expected = offset + frame->bytes();
      } else if (frame) {
        beyond_damage_ = std::max(beyond_damage_, {frame->records.back().stamp});
      }
      offset += frame ? frame->bytes() : io::kBlockBytes;
    }
  }
  std::optional<raft::Stamp> beyond_damage() const { return beyond_damage_; }

 private:
  bool continues_log(const Frame& frame) const {
    const raft::Log& log = contents_.log;
    const Position first = frame.records.front().position();
    return (contents_.last_checksum == 0 || frame.previous == contents_.last_checksum) &&
           first > log.base().stamp.position && first <= log.last().position + 1;
  }

  void take(const Frame& frame, size_t offset) {
    raft::Log& log = contents_.log;
    const Position first = frame.records.front().position();
    if (first <= log.last().position) log.drop_from(first);
    for (const raft::LogRecord& record : frame.records) {
      visit_(record);
      log.append(record);
    }
    log.evict(0, log.last().position);
    contents_.outline.add(frame, offset);
    contents_.last_checksum = frame.checksum();
    contents_.end = {frame.segment, offset + frame.bytes()};
  }

  Contents& contents_;
  Visitor<void(const raft::LogRecord&)> visit_;
  std::optional<raft::Stamp> beyond_damage_;
};

// A disk that reads nothing may be back in a moment, and then no log must have been cut for it.
bool disk_reads(io::Disk& disk, View directory) {
  return std::ranges::any_of(disk.list(directory).value_or(std::vector<Bytes>()), [&](const Bytes& name) {
    const auto file = disk.open(fmt::format("{}/{}", directory, name), io::Access::kDirect);
    return file.ok() && (*file)->size() > 0 && read_blocks(**file, 0, io::kBlockBytes).ok();
  });
}

struct Salvage {
  raft::Slice bytes;  // with zeros for the blocks that cannot be read
  std::optional<uint64_t> last_bad;
};

Result<Salvage> salvage(io::Disk& disk, View directory, io::File& file) {
  auto whole = read_blocks(file, 0, file.size());
  if (whole.ok()) return Salvage{*std::move(whole)};
  const Blocks blocks(file.size());
  Salvage found{blocks.slice()};
  found.bytes.bytes = found.bytes.bytes.substr(0, file.size());
  for (size_t offset = 0; offset < blocks.span().size(); offset += io::kBlockBytes) {
    const std::span<char> block = blocks.span().subspan(offset, io::kBlockBytes);
    if (file.read(offset, block).ok()) continue;
    if (!disk_reads(disk, directory)) return whole.status();
    if (file.read(offset, block).ok()) continue;
    std::ranges::fill(block, 0);
    found.last_bad = offset;
  }
  return found;
}

Result<Salvage> salvage_segment(io::Disk& disk, View directory, uint64_t segment) {
  auto file = disk.open(segment_path(directory, segment), io::Access::kDirect);
  if (io::is_spoilt(file.status()) && disk_reads(disk, directory)) {
    file = disk.open(segment_path(directory, segment), io::Access::kDirect);
    if (io::is_spoilt(file.status())) return Salvage{.last_bad = UINT64_MAX};
  }
  if (!file.ok()) return file.status();
  return salvage(disk, directory, **file);
}

// Unreadable counts as damaged.
Result<Root> salvage_root(io::Disk& disk, View directory) {
  auto root = read_root(disk, directory);
  if (root.ok() || !io::is_to_blame(disk, root_path(directory)) || !disk_reads(disk, directory)) return root;
  root = read_root(disk, directory);
  if (root.ok() || absl::IsFailedPrecondition(root.status())) return root;
  return absl::DataLossError(root.status().message());
}

// Leaves `contents` as if the frames of the saved outline had been read, provided that their segments are there.
void skip_outlined(io::Disk& disk, View directory, Contents& contents) {
  std::optional<Outline> outline = Outline::load(disk, directory, contents.root);
  if (!outline) return;
  std::vector<uint64_t> segments;
  for (const auto* extent = outline->extents().first_after_segment(0); extent != nullptr;
       extent = outline->extents().first_after_segment(extent->place.segment)) {
    segments.push_back(extent->place.segment);
  }
  const auto opens = [&](uint64_t segment) {
    return disk.open(segment_path(directory, segment), io::Access::kBuffered).ok();
  };
  if (!std::ranges::all_of(segments, opens)) return;
  contents.end = outline->end();
  // One whose entries were all replaced has no extent, but is a link in the chain of frames.
  std::ranges::copy_if(contents.unused, std::back_inserter(contents.segments), [&](uint64_t segment) {
    return segment >= contents.root.start.segment && segment < contents.end.segment;
  });
  contents.log = outline->log_after(contents.root.base);
  contents.unread_through = contents.log.last().position;
  contents.last_checksum = outline->last_checksum();
  contents.outline = *std::move(outline);
}

}  // namespace

Result<Contents> scan(io::Disk& disk, View directory, Visitor<void(const raft::LogRecord&)> visit, Reading reading) {
  Contents contents;
  const auto names = disk.list(directory);
  if (!names.ok()) return names.status();
  for (const Bytes& name : *names) {
    if (const auto number = segment_number(name)) contents.unused.push_back(*number);
  }
  auto root = salvage_root(disk, directory);
  if (absl::IsNotFound(root.status())) return contents;
  if (!root.ok() && !absl::IsDataLoss(root.status())) return root.status();
  contents.root = root.value_or(Root{});
  contents.log = raft::Log(contents.root.base);
  contents.end = contents.root.start;
  if (root.ok() && reading == Reading::kAfterOutline) skip_outlined(disk, directory, contents);
  const Place start = contents.end;
  if (!root.ok()) {
    contents.damage = message_of(root.status());
  } else if (std::ranges::count(contents.unused, start.segment) == 0) {
    contents.damage = fmt::format("segment {} is missing", start.segment);
  }
  const auto hard_state_file = disk.open(hard_state_path(directory), io::Access::kDirect);
  auto saved = hard_state_file.ok() ? read_hard_state(**hard_state_file) : std::nullopt;
  if (saved && root.ok() && saved->cluster != root->cluster) saved.reset();
  contents.saved = saved.value_or(SavedHardState{.cluster = contents.root.cluster});

  Scanner scanner(contents, visit);
  bool unreadable = false;
  for (const uint64_t segment : contents.unused) {
    if (segment < start.segment) continue;
    const auto found = salvage_segment(disk, directory, segment);
    if (!found.ok()) return found.status();
    const uint64_t from = segment == start.segment ? start.offset : 0;
    ++contents.segments_read;
    scanner.read(contents.saved.cluster, segment, found->bytes, from);
    // It may have held the last frame, which would pass for a torn one.
    if (found->last_bad >= from) {
      if (contents.damage.empty()) contents.damage = fmt::format("segment {} has a block that cannot be read", segment);
      unreadable = true;
    }
    if (contents.end.segment == segment) contents.segments.push_back(segment);
  }
  std::erase_if(contents.unused,
                [&](uint64_t segment) { return std::ranges::binary_search(contents.segments, segment); });
  contents.reached = unreadable ? raft::kAnyStamp : scanner.beyond_damage().value_or(raft::kAnyStamp);
  if (!saved && contents.damage.empty()) {
    contents.damage = "the hard state is damaged or missing";
    contents.reached = contents.log.last();
  }
  return contents;
}

}  // namespace lockstep::log
