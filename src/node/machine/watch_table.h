// The watches of all nodes' strict and cluster ports, as replicated state from behaviour 4.
//
// After a fault or a new map, some libraries send EXEC on another connection than the one that took its WATCH, and only
// the client's address links the two. So a watch that is *left behind* goes on guarding, for a minute, the transactions
// from its address that use one of its keys without watching it. If they watch other keys, they may have begun again at
// WATCH, which has to help. So it discards only one of those on each connection.
//
// A transaction may also write only other keys than it watched. In cluster mode all of them then have one hash tag. So
// on a cluster port, a watch left behind at another node also guards a write without any watch that has its tag. That
// is a weaker sign, so here too it discards only one on each connection.
//
// A watch may be left behind while its connection lives on, as when its node was silent. It is then still *held*, and
// is live again once its minute is over, so that it can be left behind once more.
//
// Only a watch's *holder*, the node that took it, can tell whether its connection is still whole. A transaction whose
// verdict depends on that is *contested*: it bounces (allowances.h) until the holder has answered a question that was
// put after the transaction arrived, or has stayed silent. server/transactions/watch_keeper.h is each node's side of
// this.
#pragma once

#include <set>

#include "log/feed/roster.h"
#include "node/data/keyspace/watched_removals.h"
#include "node/machine/request.h"
#include "node/machine/watch_filter.h"

namespace lockstep::machine {

// Begins a watch, or adds keys to it.
struct WatchedKeys {
  uint64_t watch = 0;
  uint64_t address = 0;  // as in Guard
  uint32_t database = 0;
  std::vector<Bytes> keys;  // none, if they are too many to list
  FIELDS(watch, address, database, keys)
};

struct WatchQuestion {
  feed::Incarnation node = 0;  // that is asked, or in an answer, that has asked
  // It is for the asker's transactions that have these two in their Guard, up to this number.
  uint64_t address = 0;
  uint32_t map = 0;
  uint64_t number = 0;
  FIELDS(node, address, map, number)
};

struct WatchNews {
  std::vector<uint64_t> ended;
  std::vector<uint64_t> left_behind;
  std::vector<WatchQuestion> questions;
  std::vector<WatchQuestion> answers;
  FIELDS(ended, left_behind, questions, answers)
};

struct WatchedKey {
  uint32_t database = 0;
  Bytes name;
  keyspace::Version version = 0;  // these two as in keyspace::Watch
  UnixMs time = 0;
  FIELDS(database, name, version, time)
};

// From behaviour 5: of watches that the sender still holds.
struct HeldWatchNews {
  std::map<uint64_t, uint64_t> only_read;  // the commands, as in Guard, of each whose EXEC wrote nothing
  std::vector<uint64_t> left_behind;
  FIELDS(only_read, left_behind)
};

// From behaviour 5: a watch that the table has dropped, or never had, while its connection watches on.
struct RestoredWatch {
  uint64_t watch = 0;
  uint64_t address = 0;
  std::vector<WatchedKey> keys;  // none, if they are too many to list
  FIELDS(watch, address, keys)
};

// What nodes tell the table. docs/formats/watches.md has the bytes.
using WatchNote = std::variant<WatchedKeys, WatchNews, HeldWatchNews, RestoredWatch>;
constexpr char kWatchNoteKind = 64;  // the byte in front of it
inline Bytes bytes_of_note(const WatchNote& note) { return kWatchNoteKind + serialize(note); }

// The keys that a transaction uses and does not watch. Its watches must be in the order of their databases and keys.
void for_each_unwatched_key(const Request& request, Visitor<void(int database, View key)> visit);

class WatchTable {
 public:
  static constexpr UnixMs kGuardMs = 60'000;
  static constexpr UnixMs kAnswerMs = 700;  // so that a contested write still has time for its verdict
  static constexpr size_t kWatchesMax = 32'768;
  static constexpr size_t kKeyBytesMax = 2 * kMiB;
  static constexpr size_t kKeyBytesOfWatchMax = 64 * kKiB;
  static constexpr size_t key_bytes(View key) { return key.size() + 64; }

  using Key = WatchedKey;
  struct Watch {
    enum class Scope : uint8_t {
      kKeys,
      kAnyKey,  // its keys had no room, so it counts as a watch of every key, and as changed
      // Its own EXEC has been applied, and the reply may not have arrived. It guards only against the same commands.
      kRan,
      kFailed,
      kRead,  // likewise, but it wrote nothing, so it may run again while its keys are unchanged
    };
    feed::Incarnation holder = 0;
    uint64_t address = 0;
    keyspace::Version since = 0;
    Scope scope = Scope::kKeys;
    std::vector<Key> keys;
    uint64_t commands = 0;  // as in Guard
    std::optional<UnixMs> left_at;
    FIELDS(holder, address, since, scope, keys, commands, left_at)
    bool is_held = false;  // only from behaviour 5
  };
  enum class Verdict : uint8_t { kRuns, kContested, kDiscarded, kMayHaveRun };  // a later one overrules
  static View error_for(Verdict verdict);                                       // one of the last two

  struct Judgement {
    Verdict verdict = Verdict::kRuns;
    std::set<uint64_t> met;
    std::vector<feed::Incarnation> holders;  // to ask, if it is contested
    uint64_t watch = 0;                      // that has discarded it
  };
  using HasChanged = Visitor<bool(const keyspace::Watch&)>;

  // Of a transaction from `origin` that has a guard, by the keys that its commands name.
  Judgement judge(const Request& request, feed::Incarnation origin, HasChanged has_changed) const;
  // Adds watches that it has met as it runs.
  void judge_further(std::span<const uint64_t> ids, const Guard& guard, feed::Incarnation origin,
                     HasChanged has_changed, Judgement& judgement) const;
  // Those that guard that key of the database, or without one, any of its keys.
  std::vector<uint64_t> watches_of(uint64_t address, int database, std::optional<View> key) const;
  std::vector<uint64_t> watches_of(uint64_t address) const;  // that guard listed keys
  // Whether or not their keys have changed.
  std::set<uint64_t> watches_met_by(const Request& request, feed::Incarnation origin) const;
  bool is_blind_to(const Guard& guard) const {
    return !guard.watch && blind_until_.contains(guard.address % kBlindSlots);
  }

  // From then on it keeps that filter up to date. A copy of the table does not.
  void mirror_in(const std::shared_ptr<WatchFilter>& filter) const;
  // For any thread. If not, the table that the filter follows has no watch that it meets, and is not blind to it.
  static bool may_meet_watch(const Request& request, const WatchFilter& filter);

  const std::map<uint64_t, Watch>& watches() const { return watches_; }
  bool is_full() const { return watches_.size() >= kWatchesMax; }  // no node may begin another
  // Of kKeyBytesMax, counting for each watch its share of kWatchesMax.
  static size_t room_taken_by(const Watch& watch);
  size_t room_taken() const { return watches_.size() * kBytesPerWatch + key_bytes_; }
  uint64_t last_call(feed::Incarnation holder) const;  // it has to send news whenever this changes
  std::vector<WatchQuestion> questions_for(feed::Incarnation holder) const;
  bool has_asked(feed::Incarnation asker, const WatchQuestion& question) const;

  // From the applier.
  keyspace::WatchedRemovals& removals() { return removals_; }
  void on_time(UnixMs now, uint32_t behaviour);
  void keep_members(const feed::Roster& roster);
  // It ignores notes of other kinds.
  void on_note(feed::Incarnation origin, View note, keyspace::Version version, UnixMs now, uint32_t behaviour);
  void on_strain(feed::Incarnation origin, uint32_t behaviour);  // see strain.h
  void on_transaction(const Request& request, feed::Incarnation origin, const Outcome& outcome, uint32_t behaviour);

  void encode(Encoder& out, uint32_t behaviour) const;
  void decode(Decoder& in, uint32_t behaviour);

 private:
  static constexpr uint64_t kBlindSlots = 4096;
  static constexpr size_t kBytesPerWatch = kKeyBytesMax / kWatchesMax;

  struct Holder {
    UnixMs since = 0;  // its last note. From behaviour 5, once it is called, up to when `waited_ms` counts
    uint64_t last_call = 0;
    std::optional<UnixMs> waited_ms;     // for an answer, if it has not been heard since a call
    std::optional<UnixMs> silent_since;  // so its watches are left behind
    FIELDS(since, last_call, waited_ms, silent_since)
  };
  struct Inquiry {
    struct Subject {
      feed::Incarnation holder = 0;
      feed::Incarnation asker = 0;
      uint64_t address = 0;
      uint32_t map = 0;
      FIELDS(holder, asker, address, map)
      auto operator<=>(const Subject&) const = default;
    };
    uint64_t asked = 0;  // both are as WatchQuestion::number
    uint64_t answered = 0;
    UnixMs asked_at = 0;
    FIELDS(asked, answered, asked_at)
  };
  struct Mirror {
    Mirror() = default;
    Mirror(const Mirror& /*other*/) {}
    Mirror& operator=(const Mirror& /*other*/) {  // NOLINT(bugprone-unhandled-self-assignment,cert-oop54-cpp)
      filter.reset();
      return *this;
    }
    std::shared_ptr<WatchFilter> filter;
  };
  using Place = std::map<uint64_t, Watch>::iterator;

  std::optional<UnixMs> left_at(const Watch& watch) const;
  bool is_cleared(const Watch& watch, feed::Incarnation origin, const Guard& guard) const;
  void weigh(uint64_t id, const Guard& guard, feed::Incarnation origin, HasChanged has_changed,
             Judgement& judgement) const;
  void add_keys(feed::Incarnation origin, RestoredWatch added, keyspace::Version version, uint32_t behaviour);
  void take(feed::Incarnation origin, const HeldWatchNews& news);
  void take(feed::Incarnation origin, const WatchNews& news, uint32_t behaviour);
  void call(Holder& holder, uint32_t behaviour);
  void set_scope(Place place, Watch::Scope scope, uint64_t commands = 0);
  void add_to_index(uint64_t hash, uint64_t id);
  void list(Place place);
  void unlist(Place place);
  Place erase(Place place);
  void forget_the_old();
  void forget_unwatched_removals();
  void make_room();

  UnixMs now_ = 0;
  uint64_t calls_ = 0;
  std::map<uint64_t, Watch> watches_;
  std::map<feed::Incarnation, Holder> holders_;
  std::map<Inquiry::Subject, Inquiry> inquiries_;
  // For addresses whose watches were left behind and had no room: all their transactions without one are discarded.
  std::map<uint64_t, UnixMs> blind_until_;
  FIELDS(now_, calls_, watches_, holders_, inquiries_, blind_until_)
  friend struct Serial<WatchTable>;
  keyspace::WatchedRemovals removals_;  // only from behaviour 5

  // These follow from `watches_`.
  std::set<std::pair<uint64_t, uint64_t>> index_;       // a hash of what a watch guards, and that watch
  std::set<std::pair<uint64_t, uint64_t>> by_address_;  // only those of the scope kKeys
  size_t key_bytes_ = 0;
  mutable Mirror mirror_;  // of `index_`
};

}  // namespace lockstep::machine
