// Writes one table. Its calls block.
#pragma once

#include <atomic>

#include "node/storage/store/block.h"
#include "node/storage/store/spares.h"
#include "node/storage/store/table.h"

namespace lockstep::store {

// Where a store's tables are made, from any of its threads.
struct TableFactory {
  io::Disk& disk;
  Bytes directory;
  Spares& spares;
  std::atomic<uint64_t> next_number = 1;
  std::atomic<uint64_t> bytes_written = 0;
  bool has_readers = true;  // who may have to wait behind a long write
  bool takes_spares = true;
};

class TableWriter {
 public:
  // It may take a spare file, of up to a little more than `expected_bytes`.
  TableWriter(TableFactory& factory, Depth depth, uint64_t expected_bytes);

  // In key order. The record's `outside_bytes` follow, through `add_outside`.
  void add(Point point, View record, uint64_t outside_bytes, bool erased);
  void add_outside(View bytes) { append(bytes); }

  Bytes path() const { return table_path(factory_.directory, number_); }
  uint64_t size() const { return written_bytes_ + buffered_bytes_ + block_.size(); }
  // Reports any failure since the start. It does not sync. Null, and no file, if nothing was added.
  Result<std::shared_ptr<Table>> finish();

 private:
  void end_block();
  void end_segment();
  void append(View bytes);
  void write_buffer();
  Status write_to_file(View bytes);
  Status open_file();

  TableFactory& factory_;
  Depth depth_;
  uint64_t expected_bytes_;
  uint64_t number_;
  std::unique_ptr<io::File> file_;
  Status status_;

  AlignedBuffer buffer_;
  size_t buffered_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t erasure_bytes_ = 0;
  Bytes block_;
  Segment::Contents contents_;
  std::vector<Segment> segments_;
};

}  // namespace lockstep::store
