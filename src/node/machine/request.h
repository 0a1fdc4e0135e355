// One operation as the server hands it over: a command, or the commands of a transaction.
#pragma once

#include "common/base/serial.h"
#include "node/commands/command.h"
#include "node/data/keyspace/upkeep.h"
#include "node/machine/admission/terms.h"

namespace lockstep::machine {

constexpr size_t kRequestBytesMax = 12 * kMiB;  // of all its arguments, counting 8 more for each

struct Step {
  const commands::Command* command = nullptr;  // never a kLocal one
  resp::Args args;
};

struct Once {
  View client;
  uint64_t sequence = 0;
  // From behaviour 3, where there are users. An id belongs to the first, and one with rules may use only its own.
  struct User {
    uint64_t name = 0;  // its hash
    bool has_rules = false;
  };
  std::optional<User> user;
  UnixMs until = 0;  // of ONCE UNTIL, from behaviour 6
};

// What ties a transaction to the watches of watch_table.h. Only from behaviour 4.
struct Guard {
  uint64_t commands = 0;          // a hash of them, by which a resend is known
  std::optional<uint64_t> watch;  // its own, in the table
  uint64_t address = 0;           // a hash of its client's
  uint64_t number = 0;            // counts up with the transactions that arrive at its node
  uint32_t map = 0;               // on a cluster port, a hash of the zone whose map leads there. Else 0
  View spent_watches;             // ids of 8 bytes: those that have had their one discard on its connection
};

// Holds only views: the callee copies what it keeps.
struct Request {
  std::span<const Step> steps;
  bool transaction = false;  // replies with an array, or a null array if a watched key has changed
  std::span<const keyspace::Watch> watches;
  std::optional<Guard> guard;
  std::optional<Once> once;
  int database = 0;
  commands::Privilege privilege = commands::Privilege::kAdmin;
  View rules;  // see commands::Scope. Only from behaviour version 2
  // These two only from behaviour version 3.
  bool has_waited = false;        // see commands::Scope
  bool counts_receivers = false;  // a lone PUBLISH does, as one in a transaction always would
  bool is_import_source = false;  // see keyspace::Context. Only from behaviour version 6
  View user;                      // its name, for those who search the log. Likewise
  resp::Protocol protocol = resp::Protocol::kResp2;
  // If not empty, shown to every node's Observer in log order; it changes no data. A request may be just a note.
  View note;
  std::optional<Terms> terms;  // not the server's business: see Admission

  // These stay on this node.
  bool traced = false;         // asks for `Outcome::trace`
  uint32_t connection = 0;     // requests with the same number, other than 0, keep their order
  Instant expires;             // it may be refused from then on, if it has had no effect
  uint64_t reply_room = 0;     // for its terms
  bool is_modest = false;      // it asks for commands::kModestScale, and so bounces if it writes much
  bool follows_reads = false;  // of its connection, which are unanswered, and so need `Observer::before_apply`
  bool brief = false;          // a read that is given up unless it is short
  bool is_early = false;       // a read whose hits and misses count only if it is confirmed
  bool timely = false;  // a read that was sent before the last entry applied, whose time is therefore late enough
};

// A write, or a whole request, and what of it came to nothing, which must come to nothing in a replay too
// (first_run.h).
struct NoEffect {
  static constexpr uint32_t kWhole = UINT32_MAX;
  enum class Kind : uint8_t {
    kFailed,
    kIdle,     // see commands::EffectDetector
    kPartial,  // it had an effect, though some of its pops may have found nothing, or conditions been unmet
  };

  uint32_t step = 0;
  Kind kind = Kind::kFailed;
  Bytes resp2;  // its reply, if ONCE has to remember that
  Bytes resp3;
  std::vector<uint64_t> pops;    // see commands::EffectDetector::vain_pops
  std::vector<uint64_t> unmet;   // see commands::EffectDetector::unmet
  std::vector<uint64_t> denied;  // likewise
  uint64_t course = 0;
  bool has_failed = false;  // in the end, as a script may
  FIELDS(step, kind, resp2, resp3, pops, unmet, denied, course, has_failed)
};

// What became of a request, besides its reply. The views end with the call that passes it.
struct Outcome {
  // Last among `refused_steps`, for a transaction whose watches might decide otherwise on other data.
  static constexpr uint32_t kWatchesHeld = UINT32_MAX - 1;
  static constexpr uint32_t kWatchFailed = UINT32_MAX;

  std::span<const uint32_t> step_ends;      // where each step's reply ends, if a transaction ran; else empty
  std::span<const uint32_t> refused_steps;  // for lack of room, or of their script or function: see Notice
  int database = 0;                         // selected at its end
  std::optional<commands::Blocked> blocked;
  bool refused_as_full = false;            // no effect: the reply is OOM
  bool turned_down = false;                // no effect at all, for lack of room: likewise
  uint64_t changed_bytes = 0;              // see cache::Txn::changed_bytes
  bool has_removed = false;                // it left fewer records, which changes no bytes
  bool bounced = false;                    // no effect, and no reply: see Allowances
  bool strayed = false;                    // it bounced for meeting too many records
  bool crowded_out = false;                // or for needing a link while the log held too many: see Links
  std::span<const cache::Mark> unnamed;    // what it met that may be links
  std::optional<uint64_t> drawn_with;      // its seed, if it has drawn
  bool sweeps_on = false;                  // it was a pass of a sweep, and another follows
  bool failed = false;                     // one of its commands replied with an error
  bool outgrew_room = false;               // it bounced for its reply
  bool awaits_time = false;                // or until the log's time has moved on: see backdating.h
  bool committed = false;                  // it is a transaction whose commands have run, and were not undone
  bool discarded = false;                  // by a watch
  uint64_t discarded_by = 0;               // its id, if it was left behind
  std::span<const uint64_t> contested_by;  // the nodes whose watches made it bounce: see WatchTable
  bool too_long_to_log = false;   // it is a read, and bounced at the work limit, which it is free of when it runs alone
  uint64_t reply_weight = 0;      // see resp::Reply; also of one that outgrew its room
  keyspace::Version version = 0;  // with `time`, the point that it saw: what WATCH remembers
  UnixMs time = 0;
  UnixMs valid_until = 0;  // these three only of a read: see keyspace::Context
  keyspace::KeyCounts counts;
  uint64_t units = 0;
  std::optional<Once> once;              // the request's
  bool repeated = false;                 // ONCE answered it, and nothing ran
  std::span<const NoEffect> no_effects;  // if they were asked for
  const commands::ScriptTrace* trace = nullptr;
};

// Told what was applied, from whichever node, between operations.
class Observer {
 public:
  virtual ~Observer() = default;
  virtual bool wants_events() const = 0;
  virtual void on_events(std::span<const keyspace::Event> events) = 0;
  virtual void on_note(uint64_t origin, View note, const Outcome& outcome) = 0;  // before that request's events
  // A request of this node is next to be applied. The observer may read, and take a snapshot.
  virtual void before_apply(uint64_t /*ticket*/) {}
  virtual void on_contest(const Guard& /*guard*/, std::span<const uint64_t> /*holders*/) {}  // of this node's own
  virtual void on_discard(const Guard& /*guard*/, uint64_t /*watch*/) {}                     // likewise

  // A request has held up apply for so long, by its work or by waiting for the disk. Its reply follows.
  virtual void on_stall(uint64_t /*origin*/, const Request& /*request*/, const Outcome& /*outcome*/,
                        Duration /*length*/) {}

  // One of a sample of all nodes' operations (SampleGaps), as it arrives from the log.
  virtual void on_sample(View /*operation*/) {}

  virtual bool needs_turn() const { return false; }  // of the loop, before the next operation

  // Of replies that their clients have not taken. Those to writes cannot be made again, so apply must not outrun them.
  enum class Backlog : uint8_t {
    kNone,
    kLarge,     // the observer needs a turn after each further one
    kSpooling,  // and is moving some to disk, which apply waits for
  };
  virtual Backlog reply_backlog() const { return Backlog::kNone; }
};

}  // namespace lockstep::machine
