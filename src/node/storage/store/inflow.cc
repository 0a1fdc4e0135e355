#include "node/storage/store/inflow.h"

namespace lockstep::store {

Status Inflow::add(const Chunk& chunk) {
  for (Decoder in(chunk.records); !in.empty();) {
    const auto space = static_cast<Space>(in.varint());
    const BlockEntry record = BlockEntry::decode(in);
    const View outside = in.raw(record.outside_bytes());
    const Point point{space, hash64(record.name)};
    if (!in.ok() || point < previous_ || !rest_.holds(point))
      return absl::InvalidArgumentError("the donor sent malformed records");
    if (writer_ && writer_->size() >= table_bytes_ && point != previous_) RETURN_IF_ERROR(end_piece(point));
    if (!writer_) writer_.emplace(factory_, depth_, table_bytes_);
    writer_->add(point, record.encoded, outside.size(), record.erased());
    writer_->add_outside(outside);
    previous_ = point;
  }
  return chunk.last ? end_piece(rest_.until) : Status();
}

Status Inflow::end_piece(std::optional<Point> until) {
  Piece piece{.range = {rest_.from, until}};
  if (writer_) {
    const Result<std::shared_ptr<Table>> table = writer_->finish();
    RETURN_IF_ERROR(table.status());
    piece.table = (*table)->id();
    piece.file_bytes = (*table)->file_bytes();
    for (const Segment& segment : (*table)->segments()) piece.spaces.push_back(segment.first().space);
    piece.file = std::move(**table).take_file();
    writer_.reset();
  }
  pieces_.push_back(std::move(piece));
  if (until) rest_.from = *until;
  return {};
}

void Inflow::discard_unfinished() {
  if (!writer_) return;
  const Bytes path = writer_->path();
  writer_.reset();
  factory_.disk.remove(path).IgnoreError();  // it may have no file yet, and the next opening removes any that stays
}

}  // namespace lockstep::store
