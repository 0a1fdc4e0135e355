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
  View client;            // the id that the client has chosen
  uint64_t sequence = 0;  // the number of this request under that id
  // Who sent it, if the cluster has users (from behaviour 3). An id belongs to the first user who sends it, and a user
  // with rules may use only their own ids.
  struct User {
    uint64_t name = 0;  // a hash of the user's name
    bool has_rules = false;
  };
  std::optional<User> user;
  UnixMs until = 0;  // the time that ONCE UNTIL gives, or 0. From behaviour 6
};

// What ties a transaction to the watches of watch_table.h. Only from behaviour 4.
struct Guard {
  uint64_t commands = 0;          // a hash of its commands, by which a resend is recognised
  std::optional<uint64_t> watch;  // the id of its own watch in the table, if it has one
  uint64_t address = 0;           // a hash of its client's address
  uint64_t number = 0;            // counts up with the transactions that arrive at its node
  uint32_t map = 0;               // on a cluster port, a hash of the zone whose map leads there. Else 0
  View spent_watches;  // ids of 8 bytes: the watches that have already discarded a transaction of this connection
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
  View rules;                     // its user's rules, for keys and commands that a script reaches. From behaviour 2
  bool has_waited = false;        // it is a later try of a blocking command. From behaviour 3
  bool counts_receivers = false;  // it is a lone PUBLISH that counts its receivers in apply. From behaviour 3
  bool is_import_source = false;  // it repeats another server's write: see keyspace::Context. From behaviour 6
  View user;                      // its user's name, which only a search of the log reads. From behaviour 6
  resp::Protocol protocol = resp::Protocol::kResp2;
  // If not empty, shown to every node's Observer in log order; it changes no data. A request may be just a note.
  View note;
  std::optional<Terms> terms;  // what it may cost. Admission sets this, not the server

  // The rest are not logged: they stay on this node.
  bool traced = false;         // asks for `Outcome::trace`
  uint32_t connection = 0;     // requests with the same number, other than 0, keep their order
  Instant expires;             // after this it may be refused, unless it has taken effect
  uint64_t reply_room = 0;     // the bytes kept free for its reply, which become `Terms::reply_room`
  bool is_modest = false;      // it asks for commands::kModestScale, and so bounces if it writes much
  bool follows_reads = false;  // unanswered reads are ahead of it, and they need `Observer::before_apply`
  bool brief = false;          // a read that is given up unless it is short
  bool is_early = false;       // an early read: its hits and misses count only if its reply is used
  bool timely = false;         // a read that arrived before the last entry applied, so that entry's time will do for it
};

// What a command, or a whole request, failed to do when it first ran. A replay that skips an earlier operation meets
// other data, and must fail to do the same (first_run.h).
struct NoEffect {
  static constexpr uint32_t kWhole = UINT32_MAX;
  enum class Kind : uint8_t {
    kFailed,
    kIdle,     // it succeeded and changed nothing, as SET NX does on a key that exists
    kPartial,  // it had an effect, though some of its pops may have found nothing, or conditions been unmet
  };

  uint32_t step = 0;  // which command of the request, or kWhole
  Kind kind = Kind::kFailed;
  Bytes resp2;  // its reply, if ONCE has to remember that
  Bytes resp3;
  std::vector<uint64_t> pops;    // hashes of the keys on which its pops found nothing
  std::vector<uint64_t> unmet;   // hashes of its conditions, such as NX, that did not hold
  std::vector<uint64_t> denied;  // those of `unmet` of which the client was told, and which never held
  uint64_t course = 0;           // a hash of the calls that did have an effect: see commands::EffectDetector
  bool has_failed = false;       // it ended with an error, as a script may after it has written
  FIELDS(step, kind, resp2, resp3, pops, unmet, denied, course, has_failed)
};

// What became of a request, besides its reply. The views end with the call that passes it.
struct Outcome {
  // Marks that may end `refused_steps`. They record what a transaction's watches decided, for a replay on other data.
  static constexpr uint32_t kWatchesHeld = UINT32_MAX - 1;
  static constexpr uint32_t kWatchFailed = UINT32_MAX;

  std::span<const uint32_t> step_ends;  // where each step's reply ends, if a transaction ran; else empty
  // The commands that were refused for lack of room, or because their script or function is unknown.
  std::span<const uint32_t> refused_steps;
  int database = 0;                          // the one that is selected when the request ends
  std::optional<commands::Blocked> blocked;  // what it waits for, if it is a blocking command that found nothing
  bool refused_as_full = false;              // refused with OOM, because the cluster is full. Nothing was changed
  // Refused because the cluster or a share of it is full, or its script or function is unknown.
  bool turned_down = false;
  uint64_t changed_bytes = 0;            // see cache::Txn::changed_bytes
  bool has_removed = false;              // there are fewer records now, which `changed_bytes` does not show
  bool bounced = false;                  // it was undone and has no reply. Its node may send it again: see Allowances
  bool strayed = false;                  // it bounced because it met more records than its plan allows
  bool crowded_out = false;              // it bounced because it needed a link while the log held too many: see Links
  std::span<const cache::Mark> unnamed;  // the records that it met although nobody had named them
  std::optional<uint64_t> drawn_with;    // the seed of its random numbers, if it used any
  bool sweeps_on = false;                // it was one pass of a sweep, and another pass follows
  bool failed = false;                   // one of its commands replied with an error
  bool outgrew_room = false;             // it bounced because its reply was larger than the room kept for it
  bool awaits_time = false;   // it bounced, and has to wait until the log's time has moved on: see backdating.h
  bool committed = false;     // it is a transaction whose commands have run, and were not undone
  bool discarded = false;     // it is a transaction that did not run, because a watched key had changed
  uint64_t discarded_by = 0;  // the id of that watch, if a broken connection had left it behind
  std::span<const uint64_t> contested_by;  // the nodes whose watches made it bounce: see WatchTable
  bool too_long_to_log = false;  // it is a logged read that bounced at the work limit. It may still run outside the log
  uint64_t reply_weight = 0;     // the size of its reply, as resp::Reply weighs it, even if that outgrew its room
  keyspace::Version version = 0;  // with `time`, the point in the log that it saw, which is what WATCH remembers
  UnixMs time = 0;
  UnixMs valid_until = 0;                // of a read: the last log time at which the same data gives the same reply
  keyspace::KeyCounts counts;            // of a read: its hits and misses
  uint64_t units = 0;                    // of a read: the work that it did
  std::optional<Once> once;              // copied from the request
  bool repeated = false;                 // ONCE had seen it before and gave the remembered reply, so nothing ran
  std::span<const NoEffect> no_effects;  // empty unless the caller asked for them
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
