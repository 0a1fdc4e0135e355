// Holds the changed records that one transaction has no room for in memory.
//
// The file is no part of the store and is never synced. It is removed after an abort, and after a crash the store
// removes it as it opens. Records are only appended, each with a checksum.
#pragma once

#include "node/storage/store/owned_batch.h"

namespace lockstep::cache {

class OverflowFile {
 public:
  // Where a record lies.
  struct Extent {
    uint64_t offset = 0;
    uint64_t bytes = 0;

    static Extent of(uint64_t offset, View name, size_t value_bytes);
  };
  // What all files of one cache share. It outlasts them.
  struct Ground {
    io::Env& env;
    Bytes directory;
    Callback<void(const Status&)> on_damage;  // is called in place of a read's `done`. A failed write stops the process
    uint64_t bytes = 0;                       // of all files
    uint64_t bytes_written = 0;               // ever
    uint64_t files_made = 0;
    std::unique_ptr<io::Worker> worker;
  };

  explicit OverflowFile(Ground& ground);
  OverflowFile(const OverflowFile&) = delete;
  OverflowFile& operator=(const OverflowFile&) = delete;
  ~OverflowFile();

  uint64_t append(const store::Key& key, View value);  // returns the record's offset
  // Then much is on its way to the disk, and the caller should append no more until `after_writes` is done.
  bool is_behind() const;
  void after_writes(Task done);
  void read(std::vector<Extent> ascending, Callback<void(store::OwnedBatch)> done);

 private:
  using Handle = std::shared_ptr<std::unique_ptr<io::File>>;  // only the worker looks inside

  void flush();
  void run(Callback<Status()> job, Callback<void(const Status&)> done);

  Ground& ground_;
  const Bytes path_;
  Handle file_ = std::make_shared<std::unique_ptr<io::File>>();
  Bytes buffer_;
  uint64_t flushed_bytes_ = 0;
  uint64_t awaited_bytes_ = 0;
};

}  // namespace lockstep::cache
