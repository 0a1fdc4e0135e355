// The requests that a connection has started and not yet answered.
#pragma once

#include "common/base/relaxed.h"
#include "node/server/connection/arena.h"
#include "node/server/connection/pending_writes.h"
#include "node/server/diagnostics.h"
#include "node/server/pubsub/tracker.h"

namespace lockstep::server {

// One place in the order of a connection's replies: an InFlight, or an EarlyRead.
struct Started {
  explicit Started(bool goes_to_log) : is_logged(goes_to_log) {}
  virtual ~Started() = default;
  static void* operator new(size_t bytes, Arena& arena) { return arena.allocate(bytes); }
  static void operator delete(void* block) { Arena::release(block); }  // NOLINT(misc-new-delete-overloads)

  const bool is_logged;
  bool is_settled = false;     // its `reply` is final, and waits only for those before it
  bool is_in_doubt = false;    // it is a read that was given up with a write behind it: see Unanswered::awaits_fate
  bool is_headway = false;     // that reply: see ReplyClock
  bool asked = false;          // its command makes a reply of its own from this one
  bool muted = false;          // by CLIENT REPLY
  bool is_cached = false;      // its client keeps the reply until it is invalidated
  uint32_t counted_bytes = 0;  // of `reply` and `held_back`
  uint64_t place = 0;          // counts up
  Tally* tally = nullptr;
  Instant arrival;    // or the headway before it, if it was waiting by then
  Duration patience;  // from then, or from later headway
  Arena::String reply;
  Bytes held_back;  // replies that are ready, and have to follow this one
};

// What it takes to count the receivers of a PUBLISH again at its place in the log.
struct Publication {
  const commands::Command* command = nullptr;
  Bytes channel;
  uint64_t counted_at = 0;  // see Census::changes
};

// A request that has been submitted to the log.
struct InFlight final : Started {
  InFlight() : Started(true) {}

  uint64_t number = 0;    // counts its connection's requests to the log
  uint64_t received = 0;  // of its connection's input, when it was submitted
  std::optional<uint32_t> receivers;
  bool writes = false;
  bool watched = false;       // an EXEC after a plain WATCH
  bool tells_time = false;    // it does nothing, but reads that were sent before it are timely once it is applied
  size_t promised_bytes = 0;  // of room for its reply
  PendingWrites::Effect effect;
  Brief brief;
  std::unique_ptr<TrackedKeys> tracked_keys;
  std::unique_ptr<Publication> publication;
};

// Over all connections of the node.
struct alignas(64) InFlightTotals {
  Relaxed<size_t> shut_out;        // connections that have nothing in flight, and wait for the others to make way
  Relaxed<size_t> promised_bytes;  // for replies, beyond what each connection's socket takes at once
  Relaxed<uint64_t> early_units;   // of the reads between writes, which apply may have to run again
};

}  // namespace lockstep::server
