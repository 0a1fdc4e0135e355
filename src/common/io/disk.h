// Files. Their calls block, so while serving they belong on a Worker, or go through an AsyncReader. All are
// thread-safe. A crash keeps any part of what was not synced, and of creations, renames and removals in an unsynced
// directory.
//
// After a failed sync, what was unsynced may never reach the disk, though reads still show it. Then:
// - Every later sync of that File fails too. So the syncs of one File take turns.
// - A sync of another File may succeed. So sync through the one that wrote: a file system may ignore direct access.
// - A File that is then opened for direct access shows only what the disk has. A buffered one may still show more.
#pragma once

#include <span>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/status.h"

namespace lockstep::io {

class Loop;

// Direct access bypasses the page cache, which would count against the memory limit. Its offsets, lengths and buffer
// addresses are multiples of `File::alignment`, which divides this.
constexpr size_t kBlockBytes = 4096;
enum class Access : uint8_t { kBuffered, kDirect };

class File {
 public:
  virtual ~File() = default;

  virtual Result<size_t> read(uint64_t offset, std::span<char> into) = 0;  // short only at the end of the file
  virtual Status write(uint64_t offset, View bytes) = 0;
  virtual Status sync() = 0;
  virtual Status resize(uint64_t size) = 0;
  virtual uint64_t size() = 0;
  virtual size_t alignment() const = 0;
};

// Reads that leave a loop free. It belongs to that loop's thread. Destroying it, which a `done` may not do, waits for
// the reads that are at the disk, and calls no more `done`.
class AsyncReader {
 public:
  using Done = Callback<void(const Result<View>&)>;  // the view ends with the call

  virtual ~AsyncReader() = default;
  // Reads issued in one turn go to the disk together. Callers bound their bytes. The file must last until `done` is
  // called or the reader ends.
  virtual void read(File& file, uint64_t offset, size_t bytes, Done done) = 0;
  // On a busy loop, reads may wait a moment for others. Those issued up to the end of this turn do not.
  virtual void hurry() {}
  // Those issued so far go to the disk at once, so that it works while the caller does. No `done` is called from here.
  virtual void submit() {}
};

class Disk {
 public:
  virtual ~Disk() = default;

  // A small pipe opens as a file that holds what it gave, as often as asked.
  virtual Result<std::unique_ptr<File>> open(View path, Access access) = 0;    // NotFound if it is missing
  virtual Result<std::unique_ptr<File>> create(View path, Access access) = 0;  // empty, whatever was there
  virtual Status rename(View from, View to) = 0;                               // of a file
  virtual Status remove(View path) = 0;                                        // an open file stays readable
  virtual Result<std::vector<Bytes>> list(View directory) = 0;                 // names, sorted
  virtual Status make_directory(View path) = 0;                                // with its parents; it may exist already
  virtual Status sync_directory(View path) = 0;
  virtual Status lock_directory(View path) = 0;  // until the process ends; fails if another process holds it

  // Makes `call(0)` and on, perhaps from other threads, so that their waits for the disk pass together.
  virtual void overlap(size_t count, Visitor<void(size_t index)> call) = 0;

  struct Read {
    File* file;  // one of its own
    uint64_t offset;
    std::span<char> into;
    Result<size_t> outcome = Result<size_t>();  // a failure until it has been made

    void make() { outcome = file->read(offset, into); }
  };
  // Likewise for reads, which may need no threads.
  virtual void read_all(std::span<Read> reads) {
    overlap(reads.size(), [&](size_t index) { reads[index].make(); });
  }

  virtual std::unique_ptr<AsyncReader> reader(Loop& loop) = 0;  // of its own files; call it on that loop

  // What it has had to do without so far. Each makes it slower.
  struct Lacks {
    bool io_uring = false;
    bool direct_io = false;
  };
  virtual Lacks lacks() const { return {}; }
  virtual void warn_of_lacks() {}  // from now on, in the log, once for each

  // From now on, accepted connections leave the process able to have so many files open. Returns how many it could.
  virtual int reserve_files(int wanted) { return wanted; }
};

}  // namespace lockstep::io
