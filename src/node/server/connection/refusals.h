// What one connection has refused, and what follows from that for its later requests. It does no I/O.
//
// Libraries resend a whole pipeline whose first reply is LOADING, CLUSTERDOWN or TRYAGAIN. A server cannot see where a
// pipeline ends: its tail may be any later bytes. So a connection that has given one of those never runs a write again.
#pragma once

#include "node/machine/backend.h"

namespace lockstep::server {

bool is_refusal(View reply);  // so its command has had no effect, and never will

class Refusals {
 public:
  // Offsets count the connection's input from its start. `idle`: all before `from` has been answered.
  // `overlaps`: some of it has not even been run, or has come only in part.
  void on_input(uint64_t from, size_t bytes, bool idle, bool overlaps, bool filled_buffer, Visitor<Instant()> now);
  void on_write_logged(uint64_t sweeps);
  void on_write_without_effect() { --burst_writes_; }
  void cover(machine::Refusal cause, uint64_t received);  // all up to there is to be refused

  // What a library may be led to send again.
  enum class Resend : uint8_t {
    kAnything,
    kNothing,  // so it is NOTRUN
  };
  // The error's text. All that was received up to now is refused with it.
  Bytes refuse(machine::Refusal cause, View reason, Resend resend, uint64_t offset, uint64_t received, Instant now);
  std::optional<machine::Refusal> covering(uint64_t offset) const {
    return offset < refused_until_ ? std::optional(cause_) : std::nullopt;
  }

  bool follows_write() const { return burst_writes_ > 0; }  // of the same pipeline, which may have run
  bool in_pipeline() const { return more_expected_; }
  bool bars_writes() const { return invited_resend_; }
  // Then closing is how a client is moved to a connection that can write. But libraries resend on that as well, so it
  // has to wait while a write that ran may belong to the pipeline that is still arriving.
  // That is timed in sweeps, which a clock that jumps ahead cannot hurry.
  bool may_close(uint64_t sweeps) const { return sweeps >= closable_at_; }

 private:
  machine::Refusal cause_ = machine::Refusal::kTryAgain;
  bool invited_resend_ = false;
  bool more_expected_ = false;  // the last input filled the buffer, so the socket probably holds more
  uint8_t overlaps_ = 0;        // lately, in this burst
  uint32_t burst_writes_ = 0;   // since the connection was last idle
  uint64_t refused_until_ = 0;
  Instant refused_at_;
  Instant last_refused_at_;
  uint64_t closable_at_ = 0;
};

}  // namespace lockstep::server
