// How one connection's refusals are worded, and what follows from them for its later requests. It does no I/O.
//
// Libraries resend a whole pipeline whose first reply is LOADING, CLUSTERDOWN or TRYAGAIN, or whose connection closes.
// A server cannot see where a pipeline ends, so any two requests of a connection may belong to one. Hence two rules:
//
// - A connection that has written is refused only with NOTRUN, which nobody resends, and is not closed for a refusal.
// - A connection that has been given one of the other three never runs a write again. It is closed instead.
//
// Times are by Clients::running_time. See journal/refusals.md.
#pragma once

#include "node/machine/backend.h"
#include "node/server/port.h"

namespace lockstep::server {

bool is_refusal(View reply);  // so its command has had no effect, and never will

class Refusals {
 public:
  // Each write that goes to the log ends in one of these two ways.
  void on_write_logged() { ++writes_in_log_; }
  void on_write_without_effect() { --writes_in_log_; }
  void on_write_answered(uint64_t received, Duration now);  // it has run, or is in doubt

  // The time since a write runs only once its reply has left.
  void on_replies_unsent(Duration now);
  void on_replies_sent() { holds_reply_to_write_ = false; }

  bool has_ever_written() const { return writes_in_log_ > 0 || replied_at_; }
  bool has_written_lately(Duration now) const;  // within kWriterSpan
  // The clients of the strict and cluster ports have to leave a node that does not serve, so there it lapses.
  bool has_written(Port port, Duration now) const {
    return is_routed(port) ? has_written_lately(now) : has_ever_written();
  }

  // Offsets count the connection's input from its start.

  // The request that begins there arrived before the reply to a write.
  bool follows_write(uint64_t start) const { return start < behind_write_until_; }
  // All requests that end by that offset are to be refused.
  void cover(machine::Refusal cause, uint64_t end);
  uint64_t covered_until() const { return covered_until_; }
  std::optional<machine::Refusal> covering(uint64_t end) const {
    return end <= covered_until_ ? std::optional(cause_) : std::nullopt;
  }
  machine::Refusal cause() const { return cause_; }

  // For CONSISTENCY ORDERED: a refusal or a doubt then covers all later input too, so nothing overtakes a retry.
  void keep_order(bool is_ordered) { is_ordered_ = is_ordered; }
  Bytes marked(View error) const;  // on such a connection, so that no script's own error passes for the node's

  // What a library may be led to send again.
  enum class Resend : uint8_t {
    kAnything,  // so no later write may run
    kNothing,   // so it is NOTRUN
  };
  Bytes refuse(machine::Refusal cause, View reason, Resend resend);  // returns the error's text
  bool bars_writes() const { return invited_resend_; }

 private:
  machine::Refusal cause_ = machine::Refusal::kTryAgain;
  bool invited_resend_ = false;
  bool is_ordered_ = false;
  bool holds_reply_to_write_ = false;
  uint32_t writes_in_log_ = 0;
  std::optional<Duration> replied_at_;  // to its last write
  uint64_t behind_write_until_ = 0;
  uint64_t covered_until_ = 0;
};

}  // namespace lockstep::server
