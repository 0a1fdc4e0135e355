// One machine's disk. Tests may call it directly, also while no process runs.
#pragma once

#include <map>
#include <set>

#include "common/io/disk.h"
#include "sim/file_contents.h"
#include "sim/loop.h"

namespace lockstep::sim {

// All that is on a disk, synced or not. Copies are cheap.
struct DiskImage {
  using Names = std::map<Bytes, uint64_t>;  // a file's path and number
  struct Renaming {                         // also a creation, with no `from`, and a removal, with no `to`
    Bytes directory;
    Bytes from;
    Bytes to;
    uint64_t file;
  };

  std::map<uint64_t, FileContents> files;
  Names names;
  Names saved_names;
  std::vector<Renaming> unsynced;
  std::set<Bytes> directories{"", "/"};
};

class Disk final : public io::Disk {
 public:
  struct Timing {
    Delay read{50us, 200us};
    Delay write{5us, 50us};
    Delay sync{100us, 1ms};
  };

  explicit Disk(Loop& loop) : loop_(loop) {}

  Result<std::unique_ptr<io::File>> open(View path, io::Access access) override;
  Result<std::unique_ptr<io::File>> create(View path, io::Access access) override;
  Status rename(View from, View to) override;
  Status remove(View path) override;
  Result<std::vector<Bytes>> list(View directory) override;
  Status make_directory(View path) override;
  Status sync_directory(View path) override;
  Status lock_directory(View path) override;
  void overlap(size_t count, Visitor<void(size_t)> call) override;
  std::unique_ptr<io::AsyncReader> reader(io::Loop& loop) override;

  Timing& timing() { return timing_; }
  void set_capacity(uint64_t bytes) { capacity_bytes_ = bytes; }  // past it, files cannot grow: ResourceExhausted
  void fail_reads(bool failing) { reads_fail_ = failing; }
  // While syncs fail, a file that is closed then loses what was not synced, and nobody is told.
  void fail_syncs(bool failing) { syncs_fail_ = failing; }
  void fail_removals(bool failing) { removals_fail_ = failing; }
  void delay_renames(Duration delay) { rename_delay_ = delay; }
  void fail_once(View path, int error) { single_faults_.emplace(path, error); }  // the next call on it, with that errno
  // Each call of any kind then fails with this chance. A write that does leaves a part, and a file may have been
  // renamed all the same.
  void fail_at_random(double chance, bool reads_too = true) { flakiness_ = {chance, reads_too}; }
  void hang(bool hung) { loop_.set_disk_hung(hung); }  // for calls on workers
  void spoil_sector(View path, uint64_t offset);       // it cannot be read until it is written or cut off
  void spoil_inode(View path);                         // the file cannot be opened any more
  void flip_bit(View path, uint64_t offset, int bit = 0);
  std::vector<Bytes> paths() const;  // of all files, sorted
  uint64_t used_bytes() const;
  size_t open_files() const { return open_.size(); }
  uint64_t changes() const { return changes_; }  // calls so far that wrote, synced or renamed

  DiskImage copy() const { return image_; }
  void restore(DiskImage image);  // while no process runs
  void wipe() { restore({}); }
  void lose_power();  // while no process runs

  // Runs `doomed`, and then puts the disk back as it was after a random number of its changes.
  void interrupt(Visitor<void()> doomed);

 private:
  class File;
  class Reader;
  std::unique_ptr<io::File> handle(uint64_t number, View path, io::Access access);
  void change_name(DiskImage::Renaming renaming);
  void note_change();
  Status luck(View path, bool reads = false);  // an error, if this call is to fail at random
  void forget_unreachable();

  Loop& loop_;
  Timing timing_;
  DiskImage image_;
  std::multiset<uint64_t> open_;
  std::set<std::pair<uint64_t, uint64_t>> bad_sectors_;  // by file and offset
  std::set<uint64_t> bad_inodes_;
  uint64_t files_made_ = 0;
  Duration rename_delay_{};
  uint64_t changes_ = 0;
  uint64_t capacity_bytes_ = UINT64_MAX;
  std::pair<double, bool> flakiness_;  // the arguments of `fail_at_random`
  bool reads_fail_ = false;
  bool syncs_fail_ = false;
  bool removals_fail_ = false;
  std::multimap<Bytes, int, std::less<>> single_faults_;
  std::optional<uint64_t> doomed_after_;  // the count of changes at which `interrupt` began
  DiskImage crash_image_;
};

}  // namespace lockstep::sim
