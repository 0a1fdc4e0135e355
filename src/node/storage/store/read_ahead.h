// Reads ahead for a walk through many runs, in all of them at once.
//
// A busy disk is slow to answer, whatever is asked of it and however many ask. Hashes are evenly spread, so runs whose
// shares of the buffer follow their sizes use them up at about the same time. When one has, all are filled again
// together, and the walk waits for the disk once for each buffer of data, however many the runs are.
//
// A merge that is under way leaves runs which cover only a part of the hashes, and a run may lack a space. So the
// shares are dealt again whenever the walk has lately drawn on a run far more than its share allows for.
#pragma once

#include <algorithm>
#include <deque>

#include "node/storage/store/run.h"

namespace lockstep::store {

// It must outlive its windows.
class ReadAhead {
 public:
  // It takes `buffer_bytes`, and 32 to 64 KB for each run.
  ReadAhead(io::Disk& disk, RunSpan runs, size_t buffer_bytes);

  // One for each of the runs, which must outlive them. A later walk may go on through what is left of the same runs.
  std::vector<Window> windows(RunSpan runs);

 private:
  struct Piece {
    const Table* table;
    Extent extent;  // shortened to what could be read
    char* bytes;
  };

  class Stream final : public Window::Source {
   public:
    Stream(ReadAhead& owner, uint64_t run_bytes) : weight(run_bytes), owner_(owner) {}

    void follow(const Run& run);
    void seek(const Table& table, uint64_t offset) override;
    Result<size_t> read(const Table& table, uint64_t offset, std::span<char> into, size_t needed_bytes) override;
    void plan(size_t divisor, std::vector<Piece*>& planned);
    size_t share_bytes() const { return buffer_.size(); }
    void move_to(std::span<char> share);  // it will read again what it held

    uint64_t weight;  // the bytes that were lately asked of it; at first, all of its run's

   private:
    Tables::const_iterator place() const { return std::ranges::find(*tables_, table_, &Tables::value_type::get); }
    std::span<char> free_stretch() const;  // where the next piece may lie
    size_t copy(const Table& table, uint64_t offset, std::span<char> into) const;

    ReadAhead& owner_;
    std::span<char> buffer_;  // a ring, in which the pieces lie in order
    const Tables* tables_ = nullptr;
    const Table* table_ = nullptr;  // with `offset_`, where the next piece begins
    uint64_t offset_ = 0;
    std::deque<Piece> pieces_;
  };

  void deal();
  void fill(io::Disk::Read* beside = nullptr);

  io::Disk& disk_;
  const size_t spare_bytes_;   // for each run
  const size_t shared_bytes_;  // by weight
  const AlignedBuffer buffer_;
  size_t fills_ = 0;
  std::deque<Stream> streams_;
  size_t divisor_;  // of the shares, since a walk may well be short
};

}  // namespace lockstep::store
