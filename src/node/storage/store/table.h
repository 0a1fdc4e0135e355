// A file of blocks in key order, followed by their index. It never changes while in use, so any thread may use it.
#pragma once

#include "node/storage/store/aligned_buffer.h"
#include "node/storage/store/segment.h"

namespace lockstep::store {

// What the manifest knows of a table.
struct TableId {
  uint64_t number = 0;
  Extent index;
  uint64_t index_checksum = 0;
  uint64_t erasure_bytes = 0;
};

Bytes table_name(uint64_t number);
Bytes table_path(View directory, uint64_t number);
std::optional<uint64_t> table_number(View file_name);
Result<std::unique_ptr<io::File>> open_table_file(io::Disk& disk, View path);  // DataLoss if it is missing
std::optional<uint64_t> damaged_table(const Status& damage);  // its number, if Table::damage made that status

Bytes encode_index(const std::vector<Segment>& segments);
// None unless the segments are in order and lie within `data_bytes`.
std::optional<std::vector<Segment>> decode_index(View index, uint64_t data_bytes);

class Table {
 public:
  using Index = std::vector<Segment>;

  Table(TableId id, Bytes path, std::unique_ptr<io::File> file, Index segments);
  Table(TableId id, Bytes path, std::unique_ptr<io::File> file, std::shared_ptr<const Index> index);
  static Result<std::shared_ptr<Table>> open(io::Disk& disk, View directory, const TableId& id);

  const TableId& id() const { return id_; }
  const Bytes& path() const { return path_; }
  io::File& file() const { return *file_; }
  std::unique_ptr<io::File> take_file() && { return std::move(file_); }
  const Index& segments() const { return *index_; }
  const std::shared_ptr<const Index>& index() const { return index_; }
  bool is_lent() const { return index_.use_count() > 1; }  // see loans.h
  uint64_t data_bytes() const { return id_.index.offset; }
  uint64_t file_bytes() const { return file_bytes_; }  // a file that was used before may go on past the index
  size_t memory_bytes() const { return memory_bytes_; }

  Extent aligned(Extent extent) const {
    const uint64_t offset = align_down(extent.offset, alignment_);
    return {offset, align_up(extent.end(), alignment_) - offset};
  }
  Status damage(uint64_t offset, const Status& disk_error = {}) const;  // DataLoss

 private:
  TableId id_;
  Bytes path_;
  std::unique_ptr<io::File> file_;
  uint64_t file_bytes_;
  size_t alignment_;
  std::shared_ptr<const Index> index_;
  size_t memory_bytes_ = sizeof(Table);
};

// Blocking reads of tables through one buffer. It reads further ahead the longer that the reads stay in sequence.
class Window {
 public:
  // What it reads in place of the files.
  class Source {
   public:
    virtual ~Source() = default;
    virtual void seek(const Table& table, uint64_t offset) = 0;  // no read will begin before that block
    // It may give no more than is needed, if the rest would take a wait.
    virtual Result<size_t> read(const Table& table, uint64_t offset, std::span<char> into, size_t needed_bytes) = 0;
  };

  explicit Window(size_t ahead_bytes_max, Source* source = nullptr)
      : ahead_bytes_max_(ahead_bytes_max), source_(source) {}

  void begin_at(const Table& table, uint64_t offset) {
    if (source_ != nullptr) source_->seek(table, offset);
  }
  void expect(size_t bytes) { expected_bytes_ = bytes; }  // sizes the next read from the disk
  Result<View> read(const Table& table, Extent extent);   // the view lasts until the next call
  void prefetch(Extent extent) const;                     // the part of it that is in the buffer
  uint64_t bytes_read() const { return bytes_read_; }

 private:
  size_t ahead_bytes_max_;
  Source* source_;
  size_t ahead_bytes_ = 0;
  size_t expected_bytes_ = 0;
  AlignedBuffer buffer_;
  std::optional<uint64_t> table_number_;
  Extent held_;
  uint64_t bytes_read_ = 0;
};

}  // namespace lockstep::store
