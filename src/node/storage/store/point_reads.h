// Reads single records from the loop: usually one disk read each, and no allocation for a small one.
#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>

#include "node/storage/store/run.h"

namespace lockstep::store {

class PointReads {
 public:
  static constexpr size_t kSlots = 192;  // reads at the disk at once; the others wait as keys, which the caller bounds
  static constexpr size_t kSlotBytes = 8 * kKiB;
  static constexpr size_t kLargeBytesMax = 2 * kMiB;  // for longer reads together. One may always go alone
  static constexpr size_t kMemoryBytes = (kSlots * kSlotBytes) + kLargeBytesMax;

  class Owner {
   public:
    virtual ~Owner() = default;
    virtual std::shared_ptr<const Runs> runs_with(Space space) = 0;
    virtual void on_read(const Key& key, std::optional<View> value) = 0;
    virtual void on_damage(const Status& cause) = 0;
  };

  // The tables' files must be closed before this is destroyed, since that is what ends their reads.
  PointReads(io::Loop& loop, Owner& owner, Duration delay);

  void read(const Key& key);
  uint64_t disk_reads() const { return disk_reads_; }

 private:
  struct Waiting {
    Key key;
    Instant due;
  };
  struct Slot {
    Key key;
    std::shared_ptr<const Runs> runs;
    RunSpan older_runs;
    Location location;
    Extent aligned;
    AlignedBuffer buffer;
    AlignedBuffer large_buffer;
  };

  void dispatch();
  bool can_start(Instant now) const;
  Slot* take_slot();
  void try_next_run(Slot& slot);
  void issue_large();
  void issue(Slot& slot, const AlignedBuffer& buffer);
  void on_disk_read(Slot& slot, const Result<size_t>& size);
  void release(Slot& slot);

  io::Loop& loop_;
  Owner& owner_;
  Duration delay_;
  boost::circular_buffer<Waiting> waiting_{kSlots};
  std::deque<Slot> slots_;
  std::vector<Slot*> free_;
  std::deque<Slot*> waiting_large_;
  size_t large_bytes_ = 0;
  Bytes scratch_;
  uint64_t disk_reads_ = 0;
  std::unique_ptr<io::Alarm> dispatch_;
};

}  // namespace lockstep::store
