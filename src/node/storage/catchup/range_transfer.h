// The donor's side of protocol.h: it streams one range after another.
#pragma once

#include "node/storage/catchup/transfer.h"

namespace lockstep::catchup {

class RangeTransfer final : public Transfer {
 public:
  using Transfer::Transfer;

 private:
  struct Walk;

  bool take(const Message& message) override;
  void offer() override { send(Offer{Bytes(snapshot()->checkpoint()), stock_ = snapshot()->stock()}); }
  bool is_unfinished() const override { return walk_ != nullptr; }
  bool wants_to_read() const override;
  Reading next_reading(size_t enough_bytes) override;
  bool decodes_records() const override { return false; }

  store::Stock stock_;
  std::shared_ptr<Walk> walk_;      // until the range's last chunk is sent
  std::deque<size_t> chunk_bytes_;  // of those that the receiver has yet to write
  uint64_t unwritten_bytes_ = 0;
};

}  // namespace lockstep::catchup
