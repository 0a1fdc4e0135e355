#include "node/storage/catchup/range_transfer.h"

namespace lockstep::catchup {
namespace {

constexpr size_t kChunksPerWindowMin = 4;

}  // namespace

struct RangeTransfer::Walk {
  Donor::SnapshotPtr snapshot;
  Want want;
  std::unique_ptr<store::Outflow> outflow;
  std::vector<store::Chunk> chunks;  // read and not yet sent

  Result<size_t> read(size_t enough_bytes) {
    if (!outflow) outflow = snapshot->changes(want.range, want.since);
    const size_t chunk_bytes = std::min(want.window_bytes / kChunksPerWindowMin, kChunkBytesMax);
    size_t bytes = 0;
    do {
      Result<store::Chunk> chunk = outflow->read(chunk_bytes);
      RETURN_IF_ERROR(chunk.status());
      bytes += chunks.emplace_back(*std::move(chunk)).records.size();
    } while (!chunks.back().last && !chunks.back().records.empty() && bytes + chunk_bytes <= enough_bytes);
    return bytes;
  }
};

bool RangeTransfer::take(const Message& message) {
  return std::visit(Cases{
                        [&](const Ask& ask) {
                          if (walk_ || (was_asked() && !holds_snapshot())) return false;
                          if (!ask.zone.empty() && !zone().empty() && ask.zone != zone()) return false;
                          release_snapshot();
                          stock_ = {};
                          prepare_snapshot(ask.at_least);
                          return true;
                        },
                        [&](const Want& want) {
                          if (walk_ || !stock_.history.covers(want.since)) return false;
                          walk_ = std::make_shared<Walk>(snapshot(), want);
                          return true;
                        },
                        [&](const Written&) {
                          if (chunk_bytes_.empty()) return false;
                          unwritten_bytes_ -= chunk_bytes_.front();
                          chunk_bytes_.pop_front();
                          return true;
                        },
                        [](const auto&) { return false; },
                    },
                    message);
}

bool RangeTransfer::wants_to_read() const { return walk_ && unwritten_bytes_ < walk_->want.window_bytes; }

Transfer::Reading RangeTransfer::next_reading(size_t enough_bytes) {
  return {[walk = walk_, bytes = std::min(enough_bytes, walk_->want.window_bytes)] { return walk->read(bytes); },
          [this] {
            for (store::Chunk& chunk : std::exchange(walk_->chunks, {})) {
              unwritten_bytes_ += chunk_bytes_.emplace_back(chunk.records.size());
              count_chunk(chunk.records.size());
              if (chunk.last) walk_.reset();
              give(std::move(chunk));
            }
          }};
}

}  // namespace lockstep::catchup
