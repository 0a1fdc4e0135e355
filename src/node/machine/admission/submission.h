// What a node keeps of one of its own operations, from when it is submitted until it has been answered.
//
//   kNew ──▶ kSentAtOnce ──bounces──▶ kQueued ──▶ kSentFromQueue
//     │                                ▲   ▲            │
//     └──has to wait───────────────────┘   └──bounces───┘
//
// It ends when its ticket is given back: with a reply from either stage in the log, with a refusal only from kQueued,
// or as lost from any. To be voided by an earlier request's bounce counts as bouncing.
#pragma once

#include "common/base/check.h"
#include "node/machine/request.h"

namespace lockstep::machine {

struct Submission {
  enum class Stage : uint8_t {
    kNew,
    kSentAtOnce,     // it is in the Outbox, and on its way through the log
    kQueued,         // it is with Admission, and has had no effect
    kSentFromQueue,  // it is in the Outbox, and `expected_units` count against Admission's window
  };

  enum class Loan : uint8_t { kNone, kTaken, kFailed };  // of another write's plan: see Preflighter

  static Submission of(const Request& request, uint64_t ticket) {
    return {.ticket = ticket,
            .protocol = request.protocol,
            .traced = request.traced,
            .connection = request.connection,
            .expires = request.expires};
  }
  void move_to(Stage next) {
    CHECK(next != Stage::kNew && (next == Stage::kSentFromQueue) == (stage == Stage::kQueued));
    CHECK(next != Stage::kSentAtOnce || stage == Stage::kNew);
    stage = next;
  }
  bool is_from_queue() const { return stage == Stage::kSentFromQueue; }

  std::optional<uint64_t> ticket;  // none for the node's own signals, and once it has ended
  Stage stage = Stage::kNew;
  resp::Protocol protocol = resp::Protocol::kResp2;
  bool traced = false;
  // Admission's notes.
  uint8_t scale = 0;         // that it has proved to need; 0 until it has bounced
  uint8_t times_late = 0;    // for the allowance that it asked for
  bool probe = false;        // it was sent ahead of the other queues, to learn whether it is heavy
  bool preflighted = false;  // it is run dry each time before it is sent
  // If it has left its plan, its next preflight waits until no node writes. Where nothing is cold, the second will do.
  bool needs_quiet_preflight = false;
  bool allows_any_record = false;  // its next plan does
  bool too_long_to_log = false;    // see Outcome. It is refused at once
  std::optional<uint16_t> kind;    // if it may need links
  std::optional<uint64_t> seed;    // once it has drawn: or only cheap draws would stand, and costly ones be made again
  Loan loan = Loan::kNone;
  uint32_t connection = 0;
  uint32_t expected_units = 0;
  Instant expires;
  Instant sent_at;           // if it has terms
  Instant began_at;          // to be applied, if it was sent from a queue or may need links
  uint64_t needed_room = 0;  // for its reply, as far as that has proved large
};

}  // namespace lockstep::machine
