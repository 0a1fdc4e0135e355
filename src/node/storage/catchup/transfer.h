// The donor's side of protocol.h, for one receiver. It makes a checkpoint, and streams one range after another from
// that, no faster than the node's clients can bear.
#pragma once

#include "node/storage/catchup/donor.h"

namespace lockstep::catchup {

class Transfer final : public Conversation, public std::enable_shared_from_this<Transfer> {
 public:
  Transfer(Donor& donor, std::unique_ptr<wire::Link> link);

  bool holds_snapshot() const { return snapshot_ != nullptr; }
  size_t held_bytes() const;
  void checkpoint_if_due();
  void read_chunks();  // when the donor has come to it

 private:
  struct Walk;

  void on_received(Message message) override;
  void on_ended(const Status& cause) override;

  bool take(const Message& message);  // false: it is out of turn
  Instant now() const { return donor_.loop_.now(); }
  bool shares_disk();
  void advance();
  void queue_for_reading();
  void on_read(size_t bytes, Instant began);
  void send_chunks();

  Donor& donor_;
  const bool rests_;
  std::optional<Position> at_least_;
  bool waiting_ = false;  // for the moment of its checkpoint
  Donor::SnapshotPtr snapshot_;
  store::Stock stock_;
  std::shared_ptr<Walk> walk_;      // until the range's last chunk is sent
  std::deque<size_t> chunk_bytes_;  // of those that the receiver has yet to write
  uint64_t unwritten_bytes_ = 0;
  bool busy_ = false;  // resting or reading
  uint64_t disk_reads_ = 0;
  Instant shares_disk_until_;
  Instant paced_until_;
  Instant read_at_;
  Instant rested_at_;
  Duration lateness_{0};
  std::unique_ptr<io::Alarm> poll_;
  std::unique_ptr<io::Alarm> rest_;
};

}  // namespace lockstep::catchup
