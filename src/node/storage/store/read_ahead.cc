#include "node/storage/store/read_ahead.h"

namespace lockstep::store {
namespace {

constexpr size_t kWindowBytes = 16 * kKiB;
constexpr size_t kSpareBytes =
    64 * kKiB;  // on top of each share, or by chance one of the small runs would always be out
constexpr size_t kShareBytesMin = 32 * kKiB;
constexpr size_t kPieceBytesMax = kMiB;  // a cold read may have to wait behind it
constexpr size_t kFirstDivisor = 8;
constexpr size_t kFillsBetweenDeals = 4;

size_t spare_bytes_for(RunSpan runs, size_t buffer_bytes) {
  return align_down(std::clamp(buffer_bytes / 2 / std::max<size_t>(runs.size(), 1), kShareBytesMin, kSpareBytes),
                    io::kBlockBytes);
}

size_t data_bytes_of(RunSpan runs) {
  size_t bytes = 0;
  for (const auto& run : runs) bytes += run->data_bytes();
  return bytes;
}

}  // namespace

ReadAhead::ReadAhead(io::Disk& disk, RunSpan runs, size_t buffer_bytes)
    : disk_(disk),
      spare_bytes_(spare_bytes_for(runs, buffer_bytes)),
      shared_bytes_(align_down(std::min(buffer_bytes, data_bytes_of(runs)), io::kBlockBytes)),
      buffer_(shared_bytes_ + (std::max<size_t>(runs.size(), 1) * spare_bytes_)),
      divisor_(kFirstDivisor) {
  for (const auto& run : runs) streams_.emplace_back(*this, run->data_bytes());
  deal();
}

void ReadAhead::deal() {
  uint64_t total = 1;
  for (const Stream& stream : streams_) total += stream.weight;
  const auto due = [&](const Stream& stream) {
    return spare_bytes_ + align_down(__uint128_t{shared_bytes_} * stream.weight / total, io::kBlockBytes);
  };
  if (std::ranges::any_of(streams_, [&](const Stream& stream) { return due(stream) > stream.share_bytes() / 4 * 7; })) {
    char* next = buffer_.data();
    for (Stream& stream : streams_) {
      stream.move_to({next, due(stream)});
      next += stream.share_bytes();
    }
  }
  for (Stream& stream : streams_) stream.weight = 0;
}

std::vector<Window> ReadAhead::windows(RunSpan runs) {
  std::vector<Window> windows;
  for (Stream& stream : streams_) {
    stream.follow(*runs[windows.size()]);
    windows.emplace_back(kWindowBytes, &stream);
  }
  return windows;
}

// What cannot be read is left out: the walk may not need it, and reads it for itself if it does.
void ReadAhead::fill(io::Disk::Read* beside) {
  if (++fills_ % kFillsBetweenDeals == 0) deal();
  std::vector<Piece*> pieces;
  for (Stream& stream : streams_) stream.plan(divisor_, pieces);
  divisor_ = std::max<size_t>(divisor_ / 2, 1);
  std::vector<io::Disk::Read> reads;
  reads.reserve(pieces.size() + 1);
  for (const Piece* piece : pieces)
    reads.push_back({&piece->table->file(), piece->extent.offset, {piece->bytes, piece->extent.bytes}});
  if (beside != nullptr) reads.push_back(*beside);
  disk_.read_all(reads);
  if (beside != nullptr) *beside = reads.back();
  for (size_t index = 0; index < pieces.size(); ++index)
    pieces[index]->extent.bytes = align_down(reads[index].outcome.value_or(0), io::kBlockBytes);
}

void ReadAhead::Stream::follow(const Run& run) {
  tables_ = &run.contents().tables;
  if (place() == tables_->end()) table_ = nullptr;
}

void ReadAhead::Stream::move_to(std::span<char> share) {
  buffer_ = share;
  if (pieces_.empty()) return;
  table_ = pieces_.front().table;
  offset_ = pieces_.front().extent.offset;
  pieces_.clear();
  if (place() == tables_->end()) table_ = nullptr;
}

void ReadAhead::Stream::seek(const Table& table, uint64_t offset) {
  const auto holds = [&](const Piece& piece) {
    return piece.table == &table && offset >= piece.extent.offset && offset < piece.extent.end();
  };
  pieces_.erase(pieces_.begin(), std::ranges::find_if(pieces_, holds));
  offset = align_down(offset, io::kBlockBytes);
  if (pieces_.empty()) {
    table_ = &table;
    offset_ = offset;
  } else {
    Piece& first = pieces_.front();
    first.bytes += offset - first.extent.offset;
    first.extent = {offset, first.extent.end() - offset};
  }
}

Result<size_t> ReadAhead::Stream::read(const Table& table, uint64_t offset, std::span<char> into, size_t needed_bytes) {
  weight += into.size();
  seek(table, offset);
  size_t copied = copy(table, offset, into);
  if (copied < needed_bytes && into.size() <= kShareBytesMin / 4 * 3) {
    owner_.fill();
    copied = copy(table, offset, into);
  }
  if (copied >= needed_bytes) return copied;

  // It is a long value, which goes straight to its place.
  io::Disk::Read rest{&table.file(), offset + copied, into.subspan(copied)};
  seek(table, offset + into.size() - 1);  // the next read may begin in the last block of this one
  owner_.fill(&rest);
  return rest.outcome.ok() ? copied + *rest.outcome : rest.outcome;
}

size_t ReadAhead::Stream::copy(const Table& table, uint64_t offset, std::span<char> into) const {
  size_t copied = 0;
  for (const Piece& piece : pieces_) {
    const uint64_t at = offset + copied;
    if (piece.table != &table || at < piece.extent.offset || at >= piece.extent.end()) break;
    copied += View(piece.bytes, piece.extent.bytes)
                  .copy(into.data() + copied, into.size() - copied, at - piece.extent.offset);
  }
  return copied;
}

std::span<char> ReadAhead::Stream::free_stretch() const {
  if (pieces_.empty()) return buffer_;
  char* const first = pieces_.front().bytes;
  char* const end = pieces_.back().bytes + pieces_.back().extent.bytes;
  if (pieces_.back().bytes < first) return {end, first};
  char* const buffer_end = buffer_.data() + buffer_.size();
  return end < buffer_end ? std::span(end, buffer_end) : std::span(buffer_.data(), first);
}

void ReadAhead::Stream::plan(size_t divisor, std::vector<Piece*>& planned) {
  const uint64_t wanted_bytes = std::max(align_down(buffer_.size() / divisor, io::kBlockBytes), kShareBytesMin);
  uint64_t held_bytes = 0;
  for (const Piece& piece : pieces_) held_bytes += piece.extent.bytes;
  if (held_bytes > wanted_bytes / 4 * 3) return;
  while (held_bytes < wanted_bytes && table_ != nullptr) {
    const std::span<char> room = free_stretch();
    if (room.empty()) return;
    const uint64_t end = align_up(table_->id().index.end(), io::kBlockBytes);
    const uint64_t bytes = std::min({wanted_bytes - held_bytes, room.size(), kPieceBytesMax, end - offset_});
    planned.push_back(&pieces_.emplace_back(table_, Extent{offset_, bytes}, room.data()));
    held_bytes += bytes;
    if (offset_ += bytes; offset_ < end) continue;
    const auto next = std::next(place());
    table_ = next == tables_->end() ? nullptr : next->get();
    offset_ = 0;
  }
}

}  // namespace lockstep::store
