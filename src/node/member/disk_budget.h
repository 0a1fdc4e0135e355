// Keeps a node within its --disk while checkpoints, or the log's tail, take room beside its data.
//
// It shares the room out between the store and the tail. As that runs short it slows the cluster's writes (brake.h),
// and in the end gives up whatever holds an old checkpoint: a copy for a peer, an RDB file, a digest or a long read.
#pragma once

#include "node/member/brake.h"
#include "node/member/disk_room.h"
#include "node/member/dump_slot.h"
#include "node/member/seeker.h"
#include "node/storage/catchup/tail.h"

namespace lockstep::node {

class DiskBudget {
 public:
  DiskBudget(io::Loop& loop, const Options& options, machine::LongReads& long_reads, DumpSlot& dump)
      : loop_(loop), options_(options), long_reads_(long_reads), dump_(dump), room_(loop, options) {}

  // The node as it is now. Each pointer may be null.
  struct Situation {
    Copy* copy = nullptr;
    const Seeker* seeker = nullptr;
    catchup::Tail* tail = nullptr;
    bool has_tail_files = false;  // of that, or of one that has been discarded
    bool is_serving = false;
    machine::Outbox* outbox = nullptr;
  };
  [[nodiscard]] bool fit(const Situation& node);  // false if the data is too much for this disk

  // Returns whether a fit is due. On a small disk, far less than a tick's writes can fill what room there is.
  bool on_entry(size_t bytes) { return (bytes_since_fit_ += bytes) > options_.self.disk_bytes / 256; }

  DiskRoom& room() { return room_; }
  uint64_t bytes_beside_tail() const { return room_.bytes() - tail_bytes_max(); }  // for a store that is being filled
  uint64_t used_bytes() const { return used_bytes_; }                              // as of the last fit
  uint64_t brakings() const { return brakings_; }

 private:
  uint64_t tail_bytes_max() const;
  void give_up_checkpoints(const Situation& node, const store::Usage& usage, uint64_t disk_bytes);
  void brake(machine::Outbox* outbox, uint64_t room_bytes, uint64_t steps);

  io::Loop& loop_;
  const Options& options_;
  machine::LongReads& long_reads_;
  DumpSlot& dump_;
  DiskRoom room_;
  size_t bytes_since_fit_ = 0;
  uint64_t used_bytes_ = 0;
  Brake brake_;
  Instant braked_at_;
  uint64_t brakings_ = 0;
};

}  // namespace lockstep::node
