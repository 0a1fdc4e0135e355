// What a run measured. Threads and processes each keep their own, and these merge without loss.
#pragma once

#include <bit>
#include <map>
#include <vector>

#include "common/base/serial.h"

namespace lockstep::bench {

// Microseconds in buckets that are 2^-kBits of their value wide.
template <int kBits>
class Histogram {
 public:
  void add(Duration time) {
    const auto us = static_cast<uint64_t>(std::max<int64_t>(time.count(), 0));
    const int shift = std::max(static_cast<int>(std::bit_width(us)) - kBits - 1, 0);
    const size_t bucket = (static_cast<size_t>(shift) << kBits) + (us >> shift);
    if (bucket >= counts_.size()) counts_.resize(bucket + 1);
    ++counts_[bucket];
    ++count_;
  }
  void merge(const Histogram& other) {
    counts_.resize(std::max(counts_.size(), other.counts_.size()));
    for (size_t bucket = 0; bucket < other.counts_.size(); ++bucket) counts_[bucket] += other.counts_[bucket];
    count_ += other.count_;
  }

  uint64_t count() const { return count_; }
  // The top of the bucket, so never too low. 0 if there are no samples.
  double percentile_ms(double percent) const {
    uint64_t below = 0;
    for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
      below += counts_[bucket];
      if (static_cast<double>(below) * 100 < percent * static_cast<double>(count_)) continue;
      const size_t shift = std::max<size_t>(bucket >> kBits, 1) - 1;
      return static_cast<double>(((bucket - (shift << kBits) + 1) << shift) - 1) / 1000;
    }
    return 0;
  }

 private:
  friend Serial<Histogram>;

  std::vector<uint64_t> counts_;
  uint64_t count_ = 0;
  FIELDS(counts_, count_)
};
using Latencies = Histogram<6>;

enum class Outcome : uint8_t {
  kDone,
  kConflict,  // a watched trade that lost a race: a right answer
  kRefused,   // by an error which says that it had no effect
  kInDoubt,
  kLost,    // its connection ended or timed out first
  kUnsent,  // no connection came free in time
  kWrong,
};
constexpr std::array<View, 7> kOutcomeNames = {"done", "conflict", "refused", "in_doubt", "lost", "unsent", "wrong"};
constexpr bool succeeded(Outcome outcome) { return outcome <= Outcome::kConflict; }

// A count of things that should not have happened, with the first few in words.
struct Findings {
  static constexpr size_t kExamplesMax = 10;

  uint64_t count = 0;
  std::vector<Bytes> examples;

  void add(Bytes text);
  void merge(const Findings& other);
  FIELDS(count, examples)
};

// Some of a run's operations: those of one node, or of a short stretch of time.
template <typename Times>
struct Portion {
  Times reads;
  Times writes;
  uint64_t failed = 0;

  void add(bool write, Outcome outcome, Duration latency) {
    if (succeeded(outcome)) {
      (write ? writes : reads).add(latency);
    } else {
      ++failed;
    }
  }
  void merge(const Portion& other) {
    reads.merge(other.reads);
    writes.merge(other.writes);
    failed += other.failed;
  }
  FIELDS(reads, writes, failed)
};
using Slice = Portion<Histogram<3>>;

struct Stats {
  std::vector<Latencies> kinds;  // of operations that succeeded, from when they were due
  std::vector<Portion<Latencies>> nodes;
  std::vector<uint64_t> outcomes;
  std::map<Bytes, uint64_t> failures;  // by cause: the first word of an error, or why there was no reply
  uint64_t finished_in_time = 0;       // succeeded inside the measured period
  int64_t busy_us = 0;                 // from its start until the last of those
  Latencies visibility;                // from a write's reply until another node's reply shows it
  Latencies lag;                       // from when an operation was due until the generator got to it
  std::vector<Slice> series;           // by when they were due
  std::vector<uint64_t> write_beat;    // a bit for each millisecond in which a write was acknowledged
  Findings wrong;                      // also during the warm-up
  Findings errors;

  static Stats sized(size_t kinds, size_t nodes);

  void merge(const Stats& other);
  void mark_write(Duration since_start);
  Duration longest_write_pause(Duration length) const;

  uint64_t total() const;
  uint64_t failed() const;

  FIELDS(kinds, nodes, outcomes, failures, finished_in_time, busy_us, visibility, lag, series, write_beat, wrong,
         errors)
};

}  // namespace lockstep::bench
