// What one connection has refused, and what follows from that for its later requests. It does no I/O.
//
// Libraries resend a whole pipeline whose first reply is LOADING, CLUSTERDOWN or TRYAGAIN. A server cannot see where a
// pipeline ends: its tail may be any later bytes. So a connection that has given one of those never runs a write again.
// It is closed instead, on which they resend too. So where input looks like the rest of a pipeline whose head has run,
// the refusal is NOTRUN, which needs no close. Where it does not, but follows a write, the node *listens* for a moment
// before it refuses: a client that sends more without waiting for that reply may be in a pipeline after all.
#pragma once

#include "node/machine/backend.h"

namespace lockstep::server {

bool is_refusal(View reply);  // so its command has had no effect, and never will

class Refusals {
 public:
  // Offsets count the connection's input from its start.
  struct Input {
    uint64_t from = 0;
    size_t bytes = 0;
    bool finds_idle = false;            // all before it has been answered, so it begins a *burst*
    std::optional<uint64_t> continues;  // the start of a request that has come in part, if nothing else waits to run
    bool filled_buffer = false;
    bool may_move = false;  // a close would lead its client to another node
  };
  void on_input(const Input& input, Instant now);
  void on_request() { ++burst_.requests; }  // a transaction is one
  void on_write_logged(uint64_t sweeps);
  void on_write_without_effect() { --burst_.writes; }
  void cover(machine::Refusal cause, uint64_t received);  // all up to there is to be refused

  // For CONSISTENCY ORDERED: a refusal or a doubt then covers all later input too, so nothing overtakes a retry.
  void keep_order(bool is_ordered) { is_ordered_ = is_ordered; }
  Bytes marked(View error) const;  // on such a connection, so that no script's own error passes for the node's
  bool listens(bool may_move, Instant now);  // if so, ask again later, and do not `refuse` yet
  // A request is about to be refused after a long wait, with more behind it. That wait was as good as listening.
  void on_timeout_ahead_of_input(bool may_move, Instant now);

  // For a node that stops, which must not close a pipeline between two of its packets. Only a link that keeps cutting
  // requests in two is evidence of that: a program that shares its connection sends them whole, or leaves its link idle
  // between them for longer than that takes for a packet.
  bool is_amid_pipeline(bool is_amid_request, Instant now) const;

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

  // Of the same pipeline, which may have run.
  bool follows_write() const { return burst_.writes > 0 || burst_.sequel == Sequel::kToRefusal; }
  bool has_ever_written() const { return !may_close(0); }
  bool in_pipeline() const { return more_expected_; }
  bool bars_writes() const { return invited_resend_; }
  // Then closing is how a client is moved to a connection that can write. But libraries resend on that as well, so it
  // has to wait while a write that ran may belong to the pipeline that is still arriving.
  // That is timed in sweeps, which a clock that jumps ahead cannot hurry.
  bool may_close(uint64_t sweeps) const { return sweeps >= closable_at_; }

 private:
  enum class Sequel : uint8_t { kNone, kToWrites, kToRefusal };  // the last is of a refusal behind writes
  struct Burst {
    uint64_t start = 0;
    Instant began;
    Sequel sequel = Sequel::kNone;
    Duration gap{};  // since the burst before it, if that looked like a packet
    uint64_t arrivals = 0;
    uint64_t requests = 0;
    uint64_t writes = 0;
    bool is_listened_to = false;
  };

  bool looks_like_packet(uint64_t end) const;  // the burst, which ends there
  Duration listening_time() const;
  Sequel sequel_of_burst(const Input& next, Instant now);
  bool is_worth_listening(bool may_move) const;
  void overhear(Instant now);  // its client has sent more without waiting

  machine::Refusal cause_ = machine::Refusal::kTryAgain;
  bool invited_resend_ = false;
  bool is_ordered_ = false;
  bool more_expected_ = false;    // the last input filled the buffer, so the socket probably holds more
  uint8_t lone_bursts_left_ = 0;  // of one request each, before a refused pipeline is taken to be over
  uint8_t slow_pieces_ = 0;       // arrivals, without a long gap, for which a request behind others had to wait
  Instant slow_piece_at_;
  Duration pace_{};  // the longest of their recent waits
  Burst burst_;
  uint64_t refused_until_ = 0;
  Instant refused_at_;
  Instant active_at_;                      // its last input or refusal
  Instant streamed_at_;                    // the start of this pipeline's refusals, or the end of its last long burst
  std::optional<Instant> writes_seen_at_;  // the end of the last burst that had writes, or was a sequel to some
  std::optional<Instant> overheard_at_;    // when listening first found more input, since its last write
  uint64_t closable_at_ = 0;
};

}  // namespace lockstep::server
