// Makes tables of the chunks that a peer's Outflow gives for one range. Its calls block.
#pragma once

#include "node/storage/store/table_writer.h"

namespace lockstep::store {

class Inflow {
 public:
  // A part of the range that has arrived whole.
  struct Piece {
    Range range;
    std::optional<TableId> table;    // none if it has no records
    std::shared_ptr<io::File> file;  // through which that was written, and has yet to be synced
    uint64_t file_bytes = 0;
    std::vector<Space> spaces;
  };

  Inflow(TableFactory& factory, const Range& range, Depth depth, uint64_t table_bytes)
      : factory_(factory), rest_(range), depth_(depth), table_bytes_(table_bytes), previous_(range.from) {}

  // InvalidArgument: the records are malformed, out of order or outside the range. Any other failure is the disk's.
  Status add(const Chunk& chunk);
  std::vector<Piece> take_pieces() { return std::exchange(pieces_, {}); }
  uint64_t unfinished_bytes() const { return writer_ ? writer_->size() : 0; }
  void discard_unfinished();

 private:
  Status end_piece(std::optional<Point> until);

  TableFactory& factory_;
  Range rest_;  // that no piece has
  const Depth depth_;
  const uint64_t table_bytes_;
  Point previous_;
  std::optional<TableWriter> writer_;
  std::vector<Piece> pieces_;
};

}  // namespace lockstep::store
