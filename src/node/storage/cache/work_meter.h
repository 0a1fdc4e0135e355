// Counts the work of one operation, and stops it at its limit.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/base/bytes.h"
#include "node/storage/store/store.h"

namespace lockstep::cache {

// What one command, transaction or script may do. It is counted from the log and the data alone, so it runs out at
// the same point on every node. A unit is about half a microsecond: an element handled, or a record looked up.
struct WorkLimit {
  uint64_t units = 1'000'000;
  uint64_t bytes = 32 * kMiB;        // that it holds. Without a WorkingSet, all that it has touched or written counts
  uint64_t records = UINT64_MAX;     // see WorkMeter::records_met
  uint64_t disk_units = UINT64_MAX;  // see WorkMeter::disk_units

  bool operator==(const WorkLimit&) const = default;
};
struct OverWorkLimit {};  // thrown; only the outermost runner catches it

// An operation can be stopped in two ways, which both throw OverWorkLimit. Passing the limit is part of its outcome.
// *Giving up* is this node's own affair: the run counts for nothing, and is made again elsewhere or later.
class WorkMeter {
 public:
  static constexpr uint64_t kDiskBytesPerUnit = 128;

  // What older behaviour versions do for nothing, and must go on doing so when their logs are replayed.
  struct Prices {
    bool passes = true;         // from behaviour 2; see `charge_pass`
    bool huge_records = false;  // from behaviour 3
    bool large_jobs = false;    // from behaviour 4: commands give back what they no longer hold
    bool searches = false;      // from behaviour 5: `charge_search`, and what scans and matches do in vain
  };

  WorkMeter() = default;
  WorkMeter(const WorkMeter&) = delete;
  WorkMeter& operator=(const WorkMeter&) = delete;
  virtual ~WorkMeter() = default;

  // Begins a run. The prices and `pause_with` carry over from the last one.
  void reset(const WorkLimit& limit) {
    patience_ = {UINT64_MAX, UINT64_MAX};
    gave_up_ = overcounts_ = false;
    idle_bytes_ = peak_bytes_ = 0;
    restart_limit(limit);
  }
  void set_prices(Prices prices) { prices_ = prices; }
  Prices prices() const { return prices_; }

  // These may call the pause, and may have the cache evict what the operation has not opened.
  void charge(uint64_t units) {
    units_ += units;
    if (units_ > next_check_) check();
  }
  void charge_pass(uint64_t bytes) {  // for copying, hashing or comparing so many
    if (bytes >= kBytesPassedPerUnit && prices_.passes) charge(bytes / kBytesPassedPerUnit);
  }
  void charge_search(View sought) {  // in a command's own hash table, which hashes it and compares it
    if (prices_.searches) charge(2 * (sought.size() / kBytesPassedPerUnit));
  }
  void charge_bytes(uint64_t bytes) {  // for memory that a command takes besides records
    scratch_bytes_ += bytes;
    charge_lasting_bytes(bytes);
  }
  void charge_lasting_bytes(uint64_t bytes) {  // for memory that outlasts the command
    charge_pass(bytes);
    count_bytes(bytes);
    if (bytes_ > kQuietBytes) take(bytes);
  }
  void expect_growth(size_t bytes);  // of memory that is not charged

  // These neither pause nor evict.
  void count_units(uint64_t units) { units_ += units; }  // which the next charge holds against the limit
  void count_bytes(uint64_t bytes) {
    bytes_ += bytes;
    if (bytes_ > bytes_max_) exceed_bytes();
  }
  void count_scratch_bytes(uint64_t bytes) {
    scratch_bytes_ += bytes;
    count_bytes(bytes);
  }
  void add_bytes(uint64_t bytes) { bytes_ += bytes; }  // which the next count holds against the limit
  void refund_bytes(uint64_t bytes) {                  // that have been freed
    scratch_bytes_ -= std::min(scratch_bytes_, bytes);
    refund_lasting_bytes(bytes);
  }
  void refund_lasting_bytes(uint64_t bytes) {
    peak_bytes_ = peak_bytes();
    bytes_ -= std::min(bytes_, bytes);
  }
  void set_idle_bytes(uint64_t bytes) {  // see WorkingSet
    peak_bytes_ = peak_bytes();
    idle_bytes_ = bytes;
  }
  // What `charge_bytes` has charged since `scratch_bytes` was so has been freed, as its command has ended.
  uint64_t scratch_bytes() const { return scratch_bytes_; }
  void free_scratch_since(uint64_t before) {
    if (scratch_bytes_ > before && prices_.large_jobs) refund_bytes(scratch_bytes_ - before);
  }
  void count_records(uint64_t records) {
    records_met_ += records;
    if (records_met_ > limit_.records) throw OverWorkLimit{};
  }
  void count_erasure(store::Space space) { ++erasures_[space]; }  // once for each record
  [[noreturn]] void exceed_records();                             // as if it had met one too many
  void count_disk_bytes(uint64_t bytes) {
    disk_bytes_ += bytes;
    if (disk_units() > limit_.disk_units) throw OverWorkLimit{};
  }
  void charge_allowance(uint64_t units) { count_disk_bytes(units * kDiskBytesPerUnit); }  // other work that counts so
  // For the records met since `records_met` was so, if they lie apart and the write before decides which they are.
  void charge_scattered(uint64_t met_before);

  // The counts last until the next run begins.
  uint64_t units() const { return units_; }
  uint64_t bytes() const { return bytes_; }
  uint64_t idle_bytes() const { return idle_bytes_; }
  uint64_t peak_bytes() const { return std::max(peak_bytes_, bytes_ + idle_bytes_); }  // of both together
  // Those that were there before the operation, or are cold. One that a scan only lists counts for a fraction.
  uint64_t records_met() const { return records_met_; }
  uint64_t erasures_in(store::Space space) const {
    const auto found = erasures_.find(space);
    return found != erasures_.end() ? found->second : 0;
  }
  // What its writes and scans may cost the disk, if none of it is in memory. Only an allowance limits this.
  uint64_t disk_units() const { return disk_bytes_ / kDiskBytesPerUnit; }
  // How far a scan gets past the limit depends on what is in memory, so that must not be counted.
  void forget_units_past_limit() { units_ = units_ > limit_.units ? limit_.units + 1 : units_; }

  const WorkLimit& limit() const { return limit_; }
  void set_limit(const WorkLimit& limit) {
    limit_ = limit;
    apply_limits();
  }
  void lift_limit() { set_limit({UINT64_MAX, UINT64_MAX}); }  // for bounded bookkeeping after the work is done
  bool is_lifted() const { return limit_.bytes == UINT64_MAX; }
  void restart_limit(const WorkLimit& limit) {
    units_ = bytes_ = scratch_bytes_ = records_met_ = disk_bytes_ = 0;
    if (!erasures_.empty()) erasures_.clear();
    set_limit(limit);
  }

  // Past so many units or bytes this run gives up, whatever its limit.
  void give_up_past(const WorkLimit& patience) {
    patience_ = patience;
    apply_limits();
  }
  // Its bytes are only an upper bound, which must decide nothing. So it gives up past these, and never fails for them.
  void overcount_up_to(uint64_t bytes) {
    overcounts_ = true;
    give_up_past({patience_.units, std::min(patience_.bytes, bytes)});
  }
  void check_patience() {
    if (bytes_ + idle_bytes_ > patience_.bytes) give_up();
  }
  bool has_patience() const { return patience_.units != UINT64_MAX; }  // so its caller is ready for it to give up
  [[noreturn]] void give_up();         // nothing that the run has made means anything, and it must abort
  void abandon() { gave_up_ = true; }  // the same without throwing
  bool gave_up() const { return gave_up_; }

  // This is called every few hundred units, and may let others run. It returns false to give up.
  void pause_with(Callback<bool()> pause) { pause_ = std::move(pause); }
  void pause();                      // for long work that was charged beforehand
  void pause_and_carry_on();         // for work that has to be finished in any case
  void pause_owing(uint64_t units);  // for long work that is charged at its end, and has come to so much
  auto pausing(auto less) {          // makes a comparison with which a long sort pauses
    return [this, less](const auto& left, const auto& right) {
      if (++comparisons_ % kComparisonsBetweenPauses == 0) pause();
      return less(left, right);
    };
  }

 private:
  static constexpr size_t kQuietBytes = 256 * kKiB;  // too little for anybody to have to make room
  static constexpr uint64_t kBytesPassedPerUnit = kKiB;
  static constexpr uint64_t kUnitsBetweenChecks = 512;
  static constexpr uint32_t kComparisonsBetweenPauses = 16384;

  // Is called before the operation takes so much more memory, and with 0 at every check. It returns false to give up.
  virtual bool make_room(size_t /*bytes*/) { return true; }

  // Is called after a charge for bytes, and so at the same points on every node.
  virtual void on_bytes_charged() {}

  void apply_limits() {
    bytes_max_ = std::min(limit_.bytes, patience_.bytes);
    next_check_ = std::min({limit_.units, patience_.units, units_ + kUnitsBetweenChecks});
  }
  void check();
  void take(size_t bytes);
  void grow(size_t bytes);
  [[noreturn]] void exceed_bytes();

  uint64_t units_ = 0;
  uint64_t next_check_ = 0;  // in units
  uint64_t bytes_ = 0;
  uint64_t scratch_bytes_ = 0;  // among those
  uint64_t idle_bytes_ = 0;
  uint64_t peak_bytes_ = 0;  // before they last fell
  uint64_t bytes_max_ = 0;
  uint64_t records_met_ = 0;
  uint64_t disk_bytes_ = 0;
  uint32_t comparisons_ = 0;
  WorkLimit limit_;
  WorkLimit patience_;
  Prices prices_;
  bool gave_up_ = false;
  bool overcounts_ = false;
  Callback<bool()> pause_;
  absl::flat_hash_map<store::Space, uint64_t> erasures_;
};

}  // namespace lockstep::cache
