// The files in a replica's directory (docs/formats/log.md). All calls block.
#pragma once

#include "common/io/disk.h"
#include "log/raft/membership.h"
#include "log/raft/record.h"

namespace lockstep::log {

constexpr uint32_t kFormatVersion = 1;

struct Place {
  uint64_t segment = 0;
  uint64_t offset = 0;
  auto operator<=>(const Place&) const = default;
  FIELDS(segment, offset)
};

// The file `base`, whose presence makes the directory a replica's.
struct Root {
  uint32_t version = kFormatVersion;
  ClusterId cluster = 0;
  raft::Base base;
  Place start;  // of the frame that holds the entry after the base
  FIELDS(version, cluster, base, start)

  bool requires_lists = false;  // as read: the file says that parts of the membership are in files beside it
  bool has_lists() const { return !base.membership.crew.empty() || !base.membership.removed.empty(); }
};
Bytes root_path(View directory);
Status write_root(io::Disk& disk, View directory, const Root& root);
Result<Root> read_root(io::Disk& disk, View directory);  // NotFound, DataLoss, or FailedPrecondition for its version

// The file `ballot` has two blocks that are overwritten in turn, so that a vote costs one fdatasync.
struct SavedHardState {
  uint32_t version = kFormatVersion;
  ClusterId cluster = 0;
  uint64_t count = 0;
  raft::HardState hard_state;
  FIELDS(version, cluster, count, hard_state)
};
Bytes hard_state_path(View directory);
Status write_hard_state(io::File& file, const SavedHardState& saved);
std::optional<SavedHardState> read_hard_state(io::File& file);

// The file `reserve` holds room for a new `base`, without which a full disk could not be trimmed.
Bytes reserve_path(View directory);

Bytes segment_path(View directory, uint64_t segment);
std::optional<uint64_t> segment_number(View name);

// Zeroed memory that direct I/O can use, and that records can then point into.
class Blocks {
 public:
  explicit Blocks(size_t bytes);
  std::span<char> span() const { return span_; }
  raft::Slice slice() const { return {owner_, {span_.data(), span_.size()}}; }

 private:
  std::shared_ptr<Bytes> owner_;
  std::span<char> span_;
};
Result<raft::Slice> read_blocks(io::File& file, uint64_t offset, size_t bytes);

// A segment is a series of frames, each one write of whole blocks. A synced block is never written again, so a torn
// write harms nothing that was acknowledged. A frame whose first position is already in the log replaces from there on.
struct Frame {
  ClusterId cluster = 0;
  uint64_t segment = 0;   // tells it from what a recycled file held before
  uint64_t previous = 0;  // the checksum of the frame before, so that none can go missing unnoticed
  raft::Records records;
  // So much of the segment just before it was not known to be synced when it was written, and may be missing after a
  // crash. It must be 0 unless the frame `can_overlap`.
  uint32_t unsynced_bytes = 0;

  bool can_overlap() const;  // it has room to say so
  uint64_t checksum() const;
  size_t bytes() const;  // on disk
};
Status write_frame(io::File& file, uint64_t offset, const Frame& frame, const Blocks& buffer);  // and does not sync it
// The frame at the start of `bytes`, if it is whole and belongs there.
std::optional<Frame> parse_frame(const raft::Slice& bytes, ClusterId cluster, uint64_t segment);

}  // namespace lockstep::log
