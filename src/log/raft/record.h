// One log entry as bytes. The leader encodes it once; replicas, disks and data nodes all pass on those same bytes.
#pragma once

#include <deque>
#include <span>

#include "log/raft/types.h"

namespace lockstep::raft {

// Bytes, and what keeps them alive.
struct Slice {
  SharedBytes owner;
  View bytes;

  static Slice of(Bytes bytes);
};

struct LogRecord {
  Slice whole;
  uint64_t checksum = 0;
  Stamp stamp;
  UnixMs time = 0;
  uint64_t seed = 0;
  View control;  // a serialized Control, or empty
  View body;     // opaque to consensus

  Position position() const { return stamp.position; }
  size_t size() const { return whole.bytes.size(); }
};
using Records = std::vector<LogRecord>;

LogRecord make_record(Stamp stamp, UnixMs time, uint64_t seed, View control, std::span<const Slice> body);
// Nothing, unless `bytes` is whole records with good checksums and consecutive positions.
std::optional<Records> parse_records(const Slice& bytes);
std::vector<Slice> slices_of(std::span<const LogRecord> records);

// The newest records, without gaps, kept in memory.
class Tail {
 public:
  bool empty() const { return records_.empty(); }
  Position first() const { return end_ - records_.size(); }
  Position end() const { return end_; }  // one past the last
  bool has(Position position) const { return position >= first() && position < end_; }
  const LogRecord& at(Position position) const { return records_[position - first()]; }
  size_t bytes() const { return bytes_; }
  // From `from` up to `through`, stopping once `bytes_enough` are reached.
  Records range(Position from, Position through, size_t bytes_enough) const;

  void restart(Position next);
  void push(LogRecord record);  // the one at `end`
  void drop_from(Position position);
  // Drops the oldest records, none after `through`, until at most `bytes_max` are left.
  void shrink(size_t bytes_max, Position through);

 private:
  std::deque<LogRecord> records_;
  Position end_ = 1;
  size_t bytes_ = 0;
};

}  // namespace lockstep::raft
