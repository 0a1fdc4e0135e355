#include "node/storage/catchup/legacy/transfer.h"

namespace lockstep::catchup::legacy {
namespace {

constexpr size_t kMarkedBytesMax = 6 * kMiB;  // for all receivers; half of it for a lone one

}  // namespace

bool Transfer::take(const Message& message) {
  if (const Want* want = std::get_if<Want>(&message)) return answer(*want);
  const Ask* ask = std::get_if<Ask>(&message);
  if (ask == nullptr || was_asked()) return false;
  salt_ = ask->salt;
  from_.emplace();
  prepare_snapshot(ask->at_least);
  return true;
}

bool Transfer::answer(const Want& want) {
  if (marked_.empty()) return false;
  marked_bytes_ -= marked_.front()->bytes();
  std::optional<Records> records = marked_.front()->pick(want);
  marked_.pop_front();
  if (!records) return false;
  give(*std::move(records));
  return true;
}

bool Transfer::wants_to_read() const {
  return from_ && marked_bytes_ < kMarkedBytesMax / std::max<size_t>(receivers(), 2);
}

Transfer::Reading Transfer::next_reading(size_t enough_bytes) {
  auto chunks = std::make_shared<Chunks>();
  return {[chunks, snapshot = snapshot(), from = from_, salt = salt_, enough_bytes]() mutable -> Result<size_t> {
            size_t bytes = 0;
            for (; from && bytes < enough_bytes; from = chunks->back()->next()) {
              Chunk& chunk = *chunks->emplace_back(std::make_shared<Chunk>());
              chunk.read(*snapshot, *from, salt);
              RETURN_IF_ERROR(chunk.status());
              bytes += chunk.bytes();
            }
            return bytes;
          },
          [this, chunks] {
            for (const auto& chunk : *chunks) {
              count_chunk(chunk->bytes());
              give(Marks{chunk->last(), chunk->marks()});
              marked_bytes_ += marked_.emplace_back(chunk)->bytes();
              from_ = chunk->next();
            }
            if (!from_) release_snapshot();
          }};
}

}  // namespace lockstep::catchup::legacy
