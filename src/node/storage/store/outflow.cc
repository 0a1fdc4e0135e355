#include "node/storage/store/outflow.h"

#include "node/storage/store/cursor.h"
#include "node/storage/store/read_ahead.h"

namespace lockstep::store {
namespace {

constexpr uint64_t kReadBytesPerChunkMax = 4 * kMiB;  // so that a walk through garbage shows progress too

Runs newer_than(RunSpan runs, Position position) {
  while (!runs.empty() && position > 0 && runs.back()->interval().through <= position)
    runs = runs.first(runs.size() - 1);
  return {runs.begin(), runs.end()};
}

class RunsOutflow final : public Outflow {
 public:
  RunsOutflow(io::Disk& disk, RunSpan runs, const Range& range, Since since, size_t ahead_bytes)
      : runs_(newer_than(runs, since.values)),
        range_(range),
        with_erasures_(since.needs_erasures()),
        ahead_(disk, runs_, ahead_bytes),
        cursor_(runs_, range.from, ahead_.windows(runs_)) {}

  Result<Chunk> read(size_t bytes_max) override {
    Chunk chunk;
    chunk.records.reserve(bytes_max);
    const uint64_t read_end = cursor_.bytes_read() + kReadBytesPerChunkMax;
    if (!std::exchange(started_, true)) at_ = cursor_.next();
    for (; at_ != nullptr && range_.holds(Point::of(at_->key())); at_ = cursor_.next()) {
      const BlockEntry& record = at_->record();
      if (record.erased() && cursor_.bytes_read() > read_end) return chunk;
      if (record.erased() && !with_erasures_) continue;
      const size_t size = chunk.records.size() + kSpaceBytesMax + record.encoded.size() + record.outside_bytes();
      if (size > bytes_max && !chunk.records.empty()) return chunk;
      if (size > bytes_max) chunk.records.reserve(size);
      RETURN_IF_ERROR(append_to(chunk.records));
    }
    RETURN_IF_ERROR(cursor_.status());
    chunk.last = true;
    return chunk;
  }

 private:
  static constexpr size_t kSpaceBytesMax = 5;

  Status append_to(Bytes& records) {
    Encoder(records).varint(at_->key().space).raw(at_->record().encoded);
    return at_->append_outside(records) ? Status() : at_->status();
  }

  const Runs runs_;
  const Range range_;
  const bool with_erasures_;
  ReadAhead ahead_;
  MergedCursor cursor_;
  bool started_ = false;
  RunCursor* at_ = nullptr;
};

}  // namespace

std::unique_ptr<Outflow> make_outflow(io::Disk& disk, RunSpan runs, const Range& range, Since since,
                                      size_t ahead_bytes) {
  return std::make_unique<RunsOutflow>(disk, runs, range, since, ahead_bytes);
}

}  // namespace lockstep::store
