// A donor's conversation with one receiver. It makes a checkpoint, and reads from that no faster than the node's
// clients can bear. What is read and said is left to a subclass.
#pragma once

#include "node/storage/catchup/donor.h"

namespace lockstep::catchup {

class Transfer : public Conversation, public std::enable_shared_from_this<Transfer> {
 public:
  Transfer(Donor& donor, std::unique_ptr<wire::Link> link);

  bool holds_snapshot() const { return snapshot_ != nullptr; }
  size_t held_bytes() const;
  void checkpoint_if_due();
  void read_chunks();  // when the donor comes to it

 protected:
  struct Reading {
    Callback<Result<size_t>()> job;  // for a worker, and it may outlast the transfer. Returns the bytes of its chunks
    Task send;
  };

  virtual bool take(const Message& message) = 0;  // false: it is out of turn
  virtual void offer() = 0;                       // the snapshot
  virtual bool is_unfinished() const = 0;
  virtual bool wants_to_read() const = 0;
  virtual Reading next_reading(size_t enough_bytes) = 0;
  virtual size_t kept_bytes() const { return 0; }  // of chunks in memory
  // Such a reading takes several times as long as one that only copies, so it gives way, and a busy donor rests longer.
  virtual bool decodes_records() const { return true; }

  void prepare_snapshot(Position at_least);
  bool was_asked() const { return at_least_.has_value(); }
  const Donor::SnapshotPtr& snapshot() const { return snapshot_; }
  void release_snapshot() { snapshot_.reset(); }
  View zone() const { return donor_.source_.zone; }
  size_t receivers() const { return donor_.transfers_.size(); }
  void count_chunk(size_t bytes);
  void give(Message message);

 private:
  struct Outcome {  // of a reading
    Instant began;
    Instant ended;
    Result<size_t> bytes;
  };

  void on_received(Message message) final;
  void on_ended(const Status& cause) final;

  Instant now() const { return donor_.loop_.now(); }
  bool shares_disk();
  void advance();
  void join_queue();
  void on_read(const Outcome& outcome);

  Donor& donor_;
  const bool rests_;
  std::optional<Position> at_least_;
  bool waiting_ = false;  // for the moment of its checkpoint
  Donor::SnapshotPtr snapshot_;
  bool busy_ = false;  // resting or reading
  uint64_t disk_reads_ = 0;
  Instant shares_disk_until_;
  Instant paced_until_;
  Instant read_at_;
  Instant rested_at_;
  Duration lateness_{0};
  bool has_long_turns_ = false;
  std::unique_ptr<io::Alarm> poll_;
  std::unique_ptr<io::Alarm> rest_;
};

}  // namespace lockstep::catchup
