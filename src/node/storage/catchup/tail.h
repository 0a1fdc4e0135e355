// Holds the log's newest entries on disk while a copy is fetched and brought up to date, however long that takes and
// however little the log retains. It lasts no longer than the process.
#pragma once

#include <atomic>
#include <deque>

#include "common/io/env.h"
#include "log/feed/entry.h"

namespace lockstep::catchup {

class Tail {
 public:
  // `on_change` is called when there may be more to take or more room. `directory` is emptied, and again
  // after this has ended, so all that use it must have the same worker.
  Tail(io::Disk& disk, io::Worker& worker, Bytes directory, uint64_t disk_bytes_max, Task on_change);
  ~Tail();
  static void clear(io::Disk& disk, View directory);  // blocks

  void append(feed::Entry entry);
  bool full() const;                              // pause the entries for now
  void set_limit(uint64_t disk_bytes_max);        // what arrives past it stays in memory
  uint64_t bytes() const { return file_bytes_; }  // on disk, at most
  uint64_t room_bytes() const { return disk_bytes_max_ - std::min(disk_bytes_max_, file_bytes_ + newest_bytes_); }

  // The oldest entries, some megabytes at most. None if they must first be read, and then `on_change` follows.
  std::vector<feed::Entry> take();
  void skip_through(Position position);  // before the first `take`, which may still give some of those entries
  bool empty() const { return files_.empty() && newest_.empty(); }
  const Status& status() const { return status_; }  // of the disk

 private:
  struct File {
    Bytes path;
    size_t bytes = 0;  // at most
    Position last = 0;
    // The worker's.
    size_t length = 0;
    uint64_t checksum = 0;
  };

  void run(Callback<Status(io::Disk&)> job, Task done);
  void write_if_due();
  void read_oldest();

  io::Disk& disk_;
  io::Worker& worker_;
  Bytes directory_;
  uint64_t disk_bytes_max_;
  Task on_change_;
  Status status_;

  std::vector<feed::Entry> newest_;
  size_t newest_bytes_ = 0;
  std::deque<std::shared_ptr<File>> files_;
  uint64_t files_made_ = 0;
  uint64_t file_bytes_ = 0;
  int writes_ = 0;
  bool reading_ = false;
  std::vector<feed::Entry> oldest_;  // the first file's, once read
  std::shared_ptr<std::atomic<bool>> ended_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace lockstep::catchup
