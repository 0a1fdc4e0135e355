// Lets out the disk reads of large transactions only as fast as the disk takes them. Asked for all at once, a hundred
// thousand would stand for a second in front of everyone else's, and could not be taken back.
#pragma once

#include <absl/container/inlined_vector.h>

#include <boost/intrusive/list.hpp>

#include "node/storage/cache/item.h"

namespace lockstep::cache {

class Hold;

// A disk read that is under way, or waits in the load queue.
struct Load : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  struct Waiter {
    Hold* hold;
    size_t place;  // among that hold's loads
  };
  Item* item = nullptr;  // a placeholder, which the load owns
  absl::InlinedVector<Waiter, 1> waiters;
  std::optional<uint64_t> tag;  // see Cache::read_ahead
  bool issued = false;
  bool is_pinned = false;
  bool may_be_huge = false;
  bool forsaken = false;  // by a waiter. One that never had any is wanted all the same
  std::optional<Instant> let_out_at;
};

class LoadQueue {
 public:
  static constexpr size_t kMissesAtOnce = 128;  // of each transaction, which do not queue

  // `forget` ends a load that was never issued, or returns false if it cannot just now.
  LoadQueue(io::Loop& loop, store::Store& store, Callback<bool(Load&)> forget)
      : loop_(loop), store_(store), forget_(std::move(forget)), alarm_(loop.alarm([this] { let_out(); })) {}

  void add(Load& load);    // a new one
  void issue(Load& load);  // ahead of its turn, unless it has been issued
  // For one that may take megabytes. Only a few of those are under way at once, fewer the larger the last have been.
  void hold_back(Load& load);
  size_t huge_at_once() const;
  void set_work_bytes(size_t bytes);  // of one operation
  void on_read(const Load& load, size_t bytes);

 private:
  using Loads = boost::intrusive::list<Load, boost::intrusive::constant_time_size<false>>;

  void let_out();
  void let_out(Loads& loads, size_t& under_way, size_t under_way_max);

  io::Loop& loop_;
  store::Store& store_;
  Callback<bool(Load&)> forget_;
  Loads waiting_;
  Loads held_back_;
  size_t huge_bytes_at_once_ = 16 * kMiB;
  size_t huge_under_way_ = 0;
  size_t huge_bytes_ = 2 * kMiB;  // the largest of late
  size_t under_way_ = 0;
  size_t under_way_max_ = 1024;
  Duration quickest_ = Duration::max();  // of the reads since it was last idle
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::cache
