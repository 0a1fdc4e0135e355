// From when the deadlines of one connection's requests run. It does no I/O.
//
// A request's time runs from when it was sent, or from the connection's last *headway* if that is later. So a pipeline
// is never refused for its length, and when it stands still, all of it is due at once.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "common/base/bytes.h"

namespace lockstep::server {

// Every reply is, but for the errors that say why a command has not run, or that it may not have.
bool is_headway(View reply);

class ReplyClock {
 public:
  // Offsets count the connection's input from its start. Earlier bytes are not asked about again.
  Instant start_of_byte(uint64_t offset);
  Instant renewed(Instant start) const { return std::max(start, headway_at_); }  // for a request that is in flight

  void on_headway(Instant now) { restart(headway_at_ = now); }
  // These two are for the requests that have yet to start.
  void restart(Instant now) {
    if (marks_.size() > 1) marks_.resize(1);
    marks_.front() = {0, now};
  }
  void excuse(Duration length, Instant now);  // that much of the wait so far does not count

  // `is_awaited`: no whole request was waiting. `filled_buffer`: so the socket probably holds more.
  // `age`: it has lain in the socket for at least so long.
  void on_input(uint64_t offset, bool is_awaited, bool filled_buffer, Instant now, Duration age = {});
  // Input that was left in the socket, and what the client's kernel holds behind it, may be as old as any.
  void on_reading_resumed(uint64_t offset, bool input_was_left, Instant now);
  // The node has given up on a request for which it had stopped reading. All that follows without a break is as old.
  void on_backlog_refused(uint64_t offset, Instant now);
  // All input so far has been taken. That is a break, unless the socket held more.
  void on_end_of_requests() {
    if (!filled_buffer_) refused_.reset();
  }
  // New input would only restart it. So it need not hear of a request that is answered as it arrives.
  bool is_idle() const { return !backlog_ && !refused_ && !filled_buffer_; }

 private:
  struct Mark {
    uint64_t from = 0;
    Instant at;
  };
  // While such old input may still be coming.
  struct Backlog {
    uint64_t from = 0;
    Instant flowed_at;                  // when the socket last had more than was read
    std::optional<Instant> emptied_at;  // by the last read
  };

  bool is_old_input(uint64_t offset, bool filled_buffer, Instant now);
  bool follows_refusal(uint64_t offset, Instant now) const;

  absl::InlinedVector<Mark, 1> marks_{Mark()};  // never empty, and both fields rise
  Instant headway_at_ = Instant::min();
  std::optional<Backlog> backlog_;
  std::optional<Mark> refused_;
  bool filled_buffer_ = false;  // the last input
};

}  // namespace lockstep::server
