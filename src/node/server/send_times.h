// When a client can have sent each of its bytes, at the earliest. Deadlines run from there. It does no I/O.
//
// Bytes that are read as they come were sent just then. Once the node leaves some in the socket, the client can go on
// sending into both kernels' buffers, so later bytes count from when those may first have had room for them.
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
  void fall_behind(Instant now) { stamp(kOpen, now); }
  // Now and then while it is behind. The socket holds `unread` bytes.
  void sample(uint64_t received, size_t unread, bool reading, Instant now);
  void catch_up(uint64_t received);  // nothing more had been sent
  // All that may be hidden would take too long at this pace, so it is worth reading on to see how much there is.
  bool is_slow() const { return slow_; }
  void note_pace(uint64_t offset, Instant now);

  void restart(Instant now);
  void excuse(Duration length, Instant now);  // that much of the wait so far does not count

 private:
  static constexpr uint64_t kOpen = UINT64_MAX;
  struct Mark {
    uint64_t until = 0;
    Instant at;
  };

  absl::InlinedVector<Mark, 1> marks_;  // both fields rise
  Mark pace_{.at = Instant::min()};     // how far the requests had been dealt with, and when
  bool slow_ = false;
};

}  // namespace lockstep::server
