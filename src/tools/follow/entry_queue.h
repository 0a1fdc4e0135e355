// Entries that wait to be applied. A first copy can take longer than the log retains them, so most may lie on disk.
#pragma once

#include <deque>

#include "common/io/disk.h"
#include "log/feed/entry.h"

namespace lockstep::follow {

class EntryQueue {
 public:
  EntryQueue(io::Disk& disk, Bytes directory, size_t block_bytes = 8 * kMiB)
      : disk_(disk), directory_(std::move(directory)), block_bytes_(block_bytes) {}

  bool empty() const { return oldest_.empty() && !has_overflow(); }
  Status push(feed::Entry entry);
  Result<feed::Entry> pop();

 private:
  bool has_overflow() const { return files_read_ < files_written_ || !newest_.empty(); }

  io::Disk& disk_;
  Bytes directory_;
  size_t block_bytes_;
  std::deque<feed::Entry> oldest_;
  size_t oldest_bytes_ = 0;
  uint64_t files_read_ = 0;
  uint64_t files_written_ = 0;
  Bytes newest_;  // encoded, for the next file
};

}  // namespace lockstep::follow
