// The point reads of the store's loop. That loop alone applies writes, and so bounds a whole cluster's. On a machine
// with cores to spare, a thread of their own finds, reads, checks and decompresses the records, and the loop only takes
// them.
//
// The loop still makes lone reads, for which waking a thread would be the larger cost. It also repeats each that the
// thread leaves to it: a large one, one that has failed, or one whose answer has no room.
#pragma once

#include "node/storage/store/point_reads.h"

namespace lockstep::store {

// It is used as a PointReads is, and calls its owner only on the loop.
class OffloadedReads {
 public:
  OffloadedReads(io::Env& env, PointReads::Owner& owner, size_t memory_bytes, Duration delay);
  OffloadedReads(const OffloadedReads&) = delete;
  OffloadedReads& operator=(const OffloadedReads&) = delete;
  ~OffloadedReads();

  void read(const Key& key);
  bool may_hold(const Key& key) { return own_.may_hold(key); }
  void hurry() { own_.hurry(); }  // the thread's never wait for others
  void submit();
  void set_has_clients(bool has_clients);
  uint64_t disk_reads() const { return own_.disk_reads() + offloaded_disk_reads_; }

 private:
  class Reader;
  struct Answers;

  void dispatch();
  void offload(std::vector<Key> keys, std::shared_ptr<const Runs> runs);
  void take_arrived();
  void take(const Answers& answers);

  io::Env& env_;
  PointReads::Owner& owner_;
  const size_t memory_bytes_;
  const Duration delay_;
  bool has_spare_core_;
  PointReads own_;
  std::vector<Key> waiting_;
  size_t offloaded_ = 0;  // and not yet answered
  uint64_t offloaded_disk_reads_ = 0;
  std::vector<Answers> arrived_;
  std::unique_ptr<io::Alarm> dispatch_;
  std::unique_ptr<io::Alarm> taker_;    // unlike a posted task, it is silent once the store is being closed
  std::unique_ptr<io::Thread> thread_;  // started when first needed
  std::shared_ptr<Reader> reader_;      // answers that are on their way when it ends are dropped
};

}  // namespace lockstep::store
