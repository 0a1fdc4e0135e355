// Gives this node's data to peers that ask for it.
#pragma once

#include <deque>
#include <list>

#include "node/storage/catchup/protocol.h"

namespace lockstep::catchup {

class Transfer;

class Donor {
 public:
  using SnapshotPtr = std::shared_ptr<const store::Snapshot>;
  struct Source {
    Callback<Position()> applied;
    Callback<void(Callback<void(SnapshotPtr)>)> checkpoint;  // makes a new one
    Callback<void(const Status&)> on_damage;
    Callback<uint64_t()> disk_reads;  // that clients and the log have caused so far. May be null
    Bytes zone;
    Callback<uint64_t()> stored_bytes;
    Callback<void(size_t bytes)> on_large_chunk;  // more may follow, and each is copied on its way. May be null
  };

  // `bytes_per_second` is the most that one receiver gets of large data while others read the disk. A busier node gives
  // less.
  Donor(io::Loop& loop, Source source, uint64_t bytes_per_second);
  ~Donor();

  // With too many receivers already it hangs up, and the peer tries another donor.
  void accept(std::unique_ptr<wire::Link> link);
  void on_entry_applied();
  void hang_up();  // on the receivers that have snapshots, which frees the disk space that those keep
  bool has_just_hung_up() const { return loop_.now() < rests_until_; }
  void close() { transfers_.clear(); }
  uint64_t bytes_sent() const { return bytes_sent_; }
  uint64_t chunks_sent() const { return chunks_sent_; }
  bool is_giving() const;  // so it holds a snapshot

 private:
  friend class Transfer;

  void start_next_reading();

  io::Loop& loop_;
  Source source_;
  uint64_t bytes_per_second_;
  uint64_t bytes_sent_ = 0;
  uint64_t chunks_sent_ = 0;
  std::list<std::shared_ptr<Transfer>> transfers_;
  std::deque<std::weak_ptr<Transfer>> due_;  // to read a chunk
  bool reading_ = false;
  Instant rests_until_;
  std::unique_ptr<io::Alarm> next_reading_;
  std::unique_ptr<io::Worker> worker_;
  std::unique_ptr<io::Worker> prompt_worker_;  // for small data
};

}  // namespace lockstep::catchup
