// What one transaction does about cold records: it starts their disk reads, and either suspends until they arrive or
// notes them and runs on. None of this changes an outcome or a charge, as only a run that is not cold counts.
#pragma once

#include <vector>

#include "node/storage/cache/cache.h"
#include "node/storage/cache/itinerary.h"
#include "node/storage/cache/work_meter.h"

namespace lockstep::cache {

class Fetcher {
 public:
  // Giving up goes through `meter`.
  Fetcher(Cache& cache, WorkMeter& meter) : cache_(cache), meter_(meter) {}

  // `hold` is the one that an earlier, cold run of the same transaction waited with.
  void begin(Hold* hold) {
    hold_ = hold;
    kept_at_start_ = hold != nullptr ? hold->kept() : Hold::Kept();
    unforeseen_ = 0;
    cold_ = in_apply_ = reads_ahead_ = may_explore_ = explores_ = is_too_large_to_keep_ = false;
  }
  // After a cold run, has `hold` wait for what it missed and keep what it opened.
  void wait_with(Hold& hold, const ReadSet& opened);
  uint64_t kept_bytes_max() const;  // so much of that is sure to be kept
  void end() {
    if (cold_ || !placeholders_.empty()) forget_misses();
  }

  bool cold() const { return cold_ || meter_.gave_up(); }
  void make_cold() { cold_ = true; }
  [[noreturn]] void give_up() { meter_.give_up(); }  // on what cannot be fetched
  bool is_rerun() const { return hold_ != nullptr; }
  size_t misses() const { return missed_.size(); }  // distinct cold records met so far
  size_t listings_missed() const { return wanted_.size(); }

  // The transaction is the log's next operation, so all behind it wait while it does. That lasts until `begin`.
  void set_in_apply() { in_apply_ = true; }
  bool in_apply() const { return in_apply_; }
  uint64_t misses_in_apply() const { return misses_in_apply_; }  // grows when the log has to wait for a record

  // From now on a miss makes the transaction's hold wait and calls `suspend`, in place of running on cold. That returns
  // true once the hold is ready, or false to give up.
  enum class Suspends : uint8_t { kAlways, kWhileReadingAhead };
  void suspend_with(Callback<bool()> suspend, Suspends when = Suspends::kAlways) {
    suspend_ = std::move(suspend);
    suspends_ = when;
  }
  bool suspends_at_all_misses() const { return suspend_ && suspends_ == Suspends::kAlways && !cold(); }
  bool may_wait_for_jobs() const { return explores_ || suspends_at_all_misses(); }
  // Meanwhile the caller reads ahead for all that it will need, so a write does better to wait at a miss than to run
  // again. One that cannot wait gives up at its first miss, if it is allowed to.
  void set_reads_ahead(bool reads_ahead) { reads_ahead_ = reads_ahead && in_apply_; }

  // A script that waits at each miss would read its cold keys one by one. If that goes on, its dry run may *explore*:
  // it runs on cold, without any reads, only so that its footprint names them.
  void allow_exploring() { may_explore_ = hold_ != nullptr && !hold_->footprint; }
  bool explores() const { return explores_; }
  Itinerary itinerary() const;
  bool was_too_large_to_keep() const { return hold_ != nullptr && hold_->lost_records_; }  // in an earlier run
  void on_too_large_to_keep();  // no hold could keep all its records for a second run
  void unpin_earlier_reads();   // those of its cold runs, if it can wait for them again

  // Each of these returns true if it has suspended, after which the caller looks again.
  bool wait_for(const store::Key& key, Lookup::Expect expect);      // a record that the cache is loading
  bool wait_to_glance(const store::Key& key);                       // any record of a space that the cache has
  bool wait_for_listing(Space space, uint64_t from, size_t count);  // else the run is cold
  // Suspends until the job calls `done`, which it may also do after the transaction has given up.
  void wait_for_job(Visitor<void(Task done)> start);
  // The transaction runs on without this record. It throws once the run has found enough to wait for.
  void note_miss(Item* placeholder, size_t records_opened);
  Item* make_placeholder(const store::Key& key);  // which, unlike the cache's, lasts until `end`
  void want_scan(const Footprint::Range& range);  // makes it cold, unless that scan can begin without the disk
  void release_listings();                        // all but the latest

  // For a later transaction: it is not charged, and leaves this one warm. Returns whether a read began.
  enum class Urge : uint8_t { kIfRoom, kAlways };
  bool read_ahead(const store::Key& key, Lookup::Expect expect, Urge urge);
  // The same for operations that are in the log already, however much dry runs hold. Gives the value if it is in
  // memory, as it is now whatever this transaction sees. The view ends with the next charge or lookup.
  View look_ahead(Space space, View name);
  size_t looks_ahead_max() const { return cache_.budget_bytes() / kBudgetBytesPerLookAhead; }  // that the cache keeps
  size_t huge_reads_at_once() const { return cache_.loads_.queue().huge_at_once(); }
  uint64_t loads_begun() const { return cache_.counters().misses; }  // by anybody
  Streaks& streaks() { return cache_.streaks_; }

 private:
  static constexpr size_t kBudgetBytesPerLookAhead = 24 * kKiB;

  struct WantedListing {
    Space space;
    uint64_t from;
    size_t count;
  };

  bool may_suspend() const { return suspend_ && !cold() && (suspends_ == Suspends::kAlways || reads_ahead_); }
  void suspend();
  void want_listing(const WantedListing& listing);
  size_t misses_max(size_t records_opened) const;
  void forget_misses();

  Cache& cache_;
  WorkMeter& meter_;
  Hold* hold_ = nullptr;
  Hold::Kept kept_at_start_;
  uint32_t unforeseen_ = 0;  // misses while reading ahead
  bool cold_ = false;
  bool in_apply_ = false;
  bool reads_ahead_ = false;
  bool may_explore_ = false;
  bool explores_ = false;
  bool is_too_large_to_keep_ = false;
  Suspends suspends_ = Suspends::kAlways;
  Callback<bool()> suspend_;
  uint64_t misses_in_apply_ = 0;
  std::vector<Item*> missed_;
  std::vector<WantedListing> wanted_;
  std::vector<Item*> placeholders_;
};

}  // namespace lockstep::cache
