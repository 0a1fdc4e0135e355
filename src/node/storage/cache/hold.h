// Waits for what a cold transaction missed, and keeps all that it touched in memory until it has run again.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "common/io/loop.h"
#include "node/storage/cache/windows.h"

namespace lockstep::cache {

class Cache;
struct Load;

// Ends before its cache does.
class Hold {
 public:
  class Group;

  static constexpr int kStubbornWaits = 8;

  // `wake` is called from the loop, outside any transaction, each time the wait ends. It may destroy the hold.
  Hold(Cache& cache, Task wake) : cache_(cache), wake_(std::move(wake)) {}
  Hold(const Hold&) = delete;
  Hold& operator=(const Hold&) = delete;
  ~Hold();

  // Reads and keeps the first things in a Footprint's bytes, outside any transaction. Returns the rest, for after the
  // wait.
  View fetch(View footprint);

  bool waiting() const { return missing_ > 0 || queued_; }
  bool awaits_listing() const { return listings_missing_ > 0; }
  int waits() const { return waits_; }
  void forget_wait() { --waits_; }  // the last run missed only what others had asked for
  // Whether its transaction finds so few misses in each run that running it again for them is quadratic. Or its scans
  // need more windows than can be kept from one run to the next, or it has run so often that it may never get through.
  bool is_stubborn() const {
    return lost_windows_ || footprint != nullptr || waits_ >= kWaitsMax ||
           (waits_ >= kStubbornWaits && units_per_miss_ > kUnitsPerDiskRead);
  }

  // Other holds stop keeping things once too much is held. The entry being applied must always get on.
  void make_urgent();
  // Likewise, and others keep as much as if it were not there. Call it first, and for one hold at a time.
  void set_apart() { urgent_ = apart_ = true; }
  // Its operation is in the log, and all behind it wait for it, so its scans go before those of reads and preflights.
  void set_logged() { logged_ = true; }

  std::shared_ptr<const Bytes> footprint;  // of a run that has explored (see Fetcher), for later ones to read ahead by

 private:
  friend class Cache;
  friend class Fetcher;

  static constexpr uint64_t kUnitsPerDiskRead = 200;
  static constexpr int kWaitsMax = 64;

  struct Kept {
    size_t pins = 0;
    size_t bytes = 0;
  };
  Kept kept() const { return {pins_.size(), bytes_}; }
  void let_go(Kept except);  // which it kept first
  void unpin(Kept except);   // likewise, but it goes on waiting
  void forsake(Load*& load);
  void keep(uint64_t hash, size_t bytes);
  void await(Load& load);
  void await_listing(Space space, uint64_t from, size_t count);
  bool windows_are_crowded() const;
  void listed();
  void arrived(const Load& load, size_t bytes);
  size_t expected_bytes() const;
  void one_less();
  void wake_unless_waiting();

  Cache& cache_;
  Task wake_;
  absl::InlinedVector<uint64_t, 4> pins_;
  absl::InlinedVector<Load*, 2> loads_;  // null once they have arrived
  std::vector<std::unique_ptr<Windows::Claim>> windows_;
  size_t listed_bytes_ = 0;  // what they count for among the held bytes
  size_t bytes_ = 0;
  size_t arrived_bytes_ = 0;  // whether it could keep them or not
  size_t bytes_max_ = 0;
  uint64_t units_per_miss_ = 0;  // what the last cold run spent to find each miss
  int missing_ = 0;
  int listings_missing_ = 0;  // among those
  int waits_ = 0;
  bool lost_windows_ = false;
  bool lost_records_ = false;  // more have arrived than it may keep
  bool run_can_shed_ = false;  // and so go on past its limit on bytes
  bool urgent_ = false;
  bool apart_ = false;
  bool logged_ = false;
  bool queued_ = false;  // to be woken
};

// What all holds of one cache share: the count of the memory that they keep, and the line in which they are woken.
class Hold::Group {
 public:
  explicit Group(io::Loop& loop) : waker_(loop.alarm([this] { wake_all(); })) {}

  // What is kept `apart`, as by a running transaction on a snapshot, does not make other holds keep less.
  void add_bytes(size_t bytes, bool apart) { (apart ? apart_bytes_ : bytes_) += bytes; }
  void remove_bytes(size_t bytes, bool apart) { (apart ? apart_bytes_ : bytes_) -= bytes; }
  size_t bytes() const { return bytes_; }  // without those
  size_t total_bytes() const { return bytes_ + apart_bytes_; }

  bool favours(Hold& hold);  // so it may keep more than the limit. That is the first to ask, until it ends
  bool unpin_favoured(size_t bytes_allowed);  // if it keeps more and is not urgent. Returns whether it did
  void wake_later(Hold& hold);
  void forget(Hold& hold);  // which ends

 private:
  void wake_all();

  size_t bytes_ = 0;
  size_t apart_bytes_ = 0;
  Hold* favoured_ = nullptr;
  std::vector<Hold*> woken_;
  std::unique_ptr<io::Alarm> waker_;
};

}  // namespace lockstep::cache
