// When a client can have sent each of its bytes, at the earliest. Deadlines run from there. It does no I/O.
//
// Bytes that are read as they come were sent just then. Once the node leaves some in the socket, the client can go on
// sending into both kernels' buffers, so later bytes count from when those may first have had room for them.
//
// A client that sends more than those hold is slowed instead. Such a *bulk load* always has the buffers' worth waiting,
// so by that clock it would be refused just for being slow. Its time runs from its last headway.
#pragma once

#include <absl/container/inlined_vector.h>

#include "common/base/bytes.h"

namespace lockstep::server {

class SendTimes {
 public:
  // What a client's kernel takes before its sends block: the most that Linux allows by default.
  static constexpr size_t kSenderBytes = 4 * kMiB;

  // Offsets count the connection's input from its start, and `received` is where that ends.
  bool covers(uint64_t received) const { return !marks_.empty() && marks_.back().until >= received; }
  void stamp(uint64_t received, Instant now);  // what is not covered has just come
  // Of the byte before `end`, which is covered. Earlier ones are forgotten.
  Instant of(uint64_t end);
  void forget_through(uint64_t offset);

  bool behind() const { return covers(kOpen); }
  void fall_behind(uint64_t received, Instant now);
  void catch_up(uint64_t received);  // nothing more had been sent

  struct Sample {
    uint64_t offset = 0;  // of the first request that has not been dealt with
    uint64_t received = 0;
    size_t unread = 0;  // in the socket; needed only while it is behind
    bool reading = false;
  };
  void sample(const Sample& sample, Instant now);  // at each sweep
  // All that may be hidden would take too long at this pace, so it is worth reading on to see how much there is.
  bool wants_more() const { return slow_ && !(behind() && bulk_until_ > behind_from_); }

  void restart(Instant now);
  void excuse(Duration length, Instant now);  // that much of the wait so far does not count

 private:
  static constexpr uint64_t kOpen = UINT64_MAX;
  struct Mark {
    uint64_t until = 0;
    Instant at;
  };

  void note_pace(uint64_t offset, Instant now);

  absl::InlinedVector<Mark, 1> marks_;  // both fields rise
  Mark pace_{.at = Instant::min()};     // how far the requests had been dealt with, and when
  uint64_t sampled_offset_ = 0;
  uint64_t behind_from_ = 0;
  uint64_t caught_up_at_ = 0;
  uint64_t bulk_until_ = 0;  // as far as it is known to go
  bool slow_ = false;
};

}  // namespace lockstep::server
