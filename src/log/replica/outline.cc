#include "log/replica/outline.h"

#include <algorithm>

#include "common/io/files.h"

namespace lockstep::log {
namespace {

constexpr View kFileName = "outline";
constexpr size_t kExtentBytes = 512 * kKiB;

}  // namespace

void Extents::add(const Frame& frame, uint64_t offset) {
  const Position first = frame.records.front().position();
  const Position end = frame.records.back().position() + 1;
  while (!extents_.empty() && extents_.back().first >= first) extents_.pop_back();
  if (!extents_.empty()) {
    Extent& last = extents_.back();
    if (last.end == first && last.place.segment == frame.segment && last.place.offset + last.bytes == offset &&
        last.bytes + frame.bytes() <= kExtentBytes) {
      last.end = end;
      last.bytes += frame.bytes();
      return;
    }
    last.end = first;
  }
  extents_.push_back({first, end, {frame.segment, offset}, frame.bytes()});
}

const Extents::Extent* Extents::find(Position position) const {
  const auto found = std::ranges::upper_bound(extents_, position, {}, &Extent::end);
  return found != extents_.end() && found->first <= position ? &*found : nullptr;
}

const Extents::Extent* Extents::first_after_segment(uint64_t segment) const {
  const auto found =
      std::ranges::upper_bound(extents_, segment, {}, [](const Extent& extent) { return extent.place.segment; });
  return found == extents_.end() ? nullptr : &*found;
}

void Extents::drop_through(Position position) {
  extents_.erase(extents_.begin(), std::ranges::upper_bound(extents_, position, {}, &Extent::first));
}

void Outline::add(const Frame& frame, uint64_t offset) {
  extents_.add(frame, offset);
  while (!landmarks_.empty() && landmarks_.back().stamp.position >= frame.records.front().position())
    landmarks_.pop_back();
  for (const raft::LogRecord& record : frame.records) {
    last_entry_ = {record.stamp, record.time, Bytes(record.control)};
    if (landmarks_.empty() || landmarks_.back().stamp.term != record.stamp.term || !record.control.empty() ||
        record.position() % raft::kTimeKeptEvery == 0) {
      landmarks_.push_back(last_entry_);
    }
  }
  last_frame_ = {frame.segment, offset};
  last_frame_bytes_ = frame.bytes();
  last_checksum_ = frame.checksum();
}

void Outline::drop_through(Position position) {
  extents_.drop_through(position);
  std::erase_if(landmarks_, [&](const Landmark& landmark) { return landmark.stamp.position <= position; });
}

void Outline::clear() { *this = {}; }

raft::Log Outline::log_after(raft::Base base) const {
  raft::Log log(std::move(base));
  const auto append = [&](const Landmark& entry) {
    log.skip_to(entry.stamp.position);
    log.append({.stamp = entry.stamp, .time = entry.time, .control = entry.control});
  };
  std::ranges::for_each(landmarks_, append);
  if (last_entry_.stamp != log.last()) append(last_entry_);
  log.skip_to(last_entry_.stamp.position + 1);
  return log;
}

// A frame's checksum depends on all frames before it, so the last one shows whether the outline is of this history.
std::optional<Outline> Outline::load(io::Disk& disk, View directory, const Root& root) {
  auto outline = deserialize<Outline>(io::read_sealed(disk, directory, kFileName).value_or(""));
  if (!outline) return std::nullopt;
  outline->drop_through(root.base.stamp.position);
  const Extents::Extent* first = outline->extents_.find(root.base.stamp.position + 1);
  if (first == nullptr || first->place < root.start) return std::nullopt;
  const Place last = outline->last_frame_;
  const auto file = disk.open(segment_path(directory, last.segment), io::Access::kDirect);
  if (!file.ok()) return std::nullopt;
  const auto bytes = read_blocks(**file, last.offset, outline->last_frame_bytes_);
  const auto frame = parse_frame(bytes.value_or(raft::Slice()), root.cluster, last.segment);
  return frame && frame->checksum() == outline->last_checksum_ ? outline : std::nullopt;
}

Status Outline::save(io::Disk& disk, View directory, View serialized) {
  return io::write_sealed(disk, directory, kFileName, serialized);
}

Status Outline::discard(io::Disk& disk, View directory) {
  const Status removed = disk.remove(fmt::format("{}/{}", directory, kFileName));
  if (!removed.ok()) return absl::IsNotFound(removed) ? Status() : removed;
  return disk.sync_directory(directory);
}

}  // namespace lockstep::log
