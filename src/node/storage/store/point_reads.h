// Reads single records from a loop: usually one disk read each, and no allocation for a small one.
#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>

#include "node/storage/store/locator.h"

namespace lockstep::store {

class PointReads {
 public:
  static constexpr size_t kSmallBytes = 8 * kKiB;
  static constexpr size_t kLargeBytesMax = 2 * kMiB;  // for longer reads together. One may always go alone
  static constexpr size_t kMemoryBytes = kLargeBytesMax + (3 * kMiB / 2);  // unless the disk is slow

  class Owner {
   public:
    virtual ~Owner() = default;
    virtual std::shared_ptr<const Runs> runs_with(Space space) = 0;
    virtual bool admits(const Key& /*key*/, size_t /*buffer_bytes*/) { return true; }  // before each disk read
    virtual void on_read(const Key& key, std::optional<View> value) = 0;
    virtual void on_failure(const Key& key, const Status& cause) = 0;  // DataLoss, unless it was not admitted
  };

  // The reads at the disk at once follow `memory_bytes`. The others wait as keys, which the caller bounds.
  PointReads(io::Loop& loop, io::Disk& disk, Owner& owner, size_t memory_bytes, Duration delay);

  void read(const Key& key);  // the name stays valid until it is answered
  bool may_hold(const Key& key) { return locator_.may_hold(owner_.runs_with(key.space), Point::of(key)); }
  void hurry() { reader_->hurry(); }
  void submit() {
    dispatch();
    reader_->submit();
  }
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
  };

  void dispatch();
  bool can_start(Instant now) const;
  Slot* take_slot();
  void try_at(Slot& slot, const std::optional<Location>& location);
  void issue_large();
  void issue(Slot& slot);
  void on_disk_read(Slot& slot, const Result<View>& bytes);
  void release(Slot& slot);

  io::Loop& loop_;
  Owner& owner_;
  Duration delay_;
  const size_t slots_max_;
  boost::circular_buffer<Waiting> waiting_{Locator::kTogetherMax};
  Locator locator_;
  std::deque<Slot> slots_;
  std::vector<Slot*> free_;
  std::deque<Slot*> waiting_large_;
  size_t large_bytes_ = 0;
  Bytes scratch_;
  uint64_t disk_reads_ = 0;
  std::unique_ptr<io::Alarm> dispatch_;
  std::unique_ptr<io::AsyncReader> reader_;  // ends first, since the slots keep its files open
};

}  // namespace lockstep::store
