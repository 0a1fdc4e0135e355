// The donor's side of messages.h.
#pragma once

#include "node/storage/catchup/legacy/chunk.h"
#include "node/storage/catchup/transfer.h"

namespace lockstep::catchup::legacy {

class Transfer final : public catchup::Transfer {
 public:
  using catchup::Transfer::Transfer;

 private:
  using Chunks = std::deque<std::shared_ptr<Chunk>>;

  bool take(const Message& message) override;
  void offer() override { send(Offer{Bytes(snapshot()->checkpoint())}); }
  bool is_unfinished() const override { return from_ || !marked_.empty(); }
  bool wants_to_read() const override;
  Reading next_reading(size_t enough_bytes) override;
  size_t kept_bytes() const override { return marked_bytes_; }

  bool answer(const Want& want);

  uint64_t salt_ = 0;
  std::optional<Chunk::Start> from_;  // none once the last chunk has been read
  Chunks marked_;                     // these wait for a Want
  size_t marked_bytes_ = 0;
};

}  // namespace lockstep::catchup::legacy
