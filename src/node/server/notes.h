// What the servers of a cluster tell each other through the log. Notes change no keys, and a node may miss some: it is
// then less fair for a moment, or asks again. The format is in docs/formats/notes.md.
#pragma once

#include <array>

#include "common/base/serial.h"
#include "common/io/loop.h"
#include "node/data/keyspace/subscribers.h"
#include "node/machine/backend.h"

namespace lockstep::server {

// Goes with each try of a blocking command.
struct Attempt {
  uint64_t waiter = 0;  // numbered by its node
  keyspace::EventClass kind = keyspace::kList;
  Bytes group;                            // of XREADGROUP
  std::vector<feed::Incarnation> absent;  // nodes whose older waiters let their turn pass
  FIELDS(waiter, kind, group, absent)
};

struct Departure {
  std::vector<uint64_t> waiters;
  FIELDS(waiters)
};

struct Summons {};  // a client wants the cluster map: every serving node answers with its Standing

// The answer to a Summons that 0.2.0 knows. It is sent only while such a node is a member.
struct Presence {
  Position summons = 0;  // the latest one that the node has applied
  FIELDS(summons)
};

// Goes with the writes of a client that does not want to be told of its own changes. Only its own node heeds it.
struct Author {
  uint64_t client = 0;
  FIELDS(client)
};

// The answer to a Summons, a Survey or a Deal.
struct Standing {
  Position question = 0;
  Bytes strict_address;  // empty if it has none
  uint64_t deal = 0;     // a hash of the hands of the latest that it knows
  uint8_t weight = 0;    // the share of the slots that it asks for
  uint8_t busy_percent = 0;
  bool has_cluster_clients = false;
  FIELDS(question, strict_address, deal, weight, busy_percent, has_cluster_clients)
};

struct Survey {};  // as a Summons, but no map is given

// From which the cluster map follows: see deal.h.
struct Deal {
  struct Hand {
    feed::Incarnation node = 0;
    uint8_t weight = 0;  // 0 while it is away
    bool has_strict_port = false;
    FIELDS(node, weight, has_strict_port)
    bool operator==(const Hand&) const = default;
  };
  uint64_t replaces = 0;    // as Standing::deal
  std::vector<Hand> hands;  // of all members, by peer address
  FIELDS(replaces, hands)
};

struct Ping {};  // for WAIT: every serving node answers with a Pong

struct Pong {
  Position ping = 0;
  FIELDS(ping)
};

struct NamesWanted {};  // for CLIENT LIST: every serving node answers with its Names

// A connection that has a name.
struct NamedClient {
  uint64_t id = 0;
  Bytes address;
  Bytes local_address;
  Bytes name;
  Bytes user;
  Bytes flags;
  int database = 0;
  int64_t age_s = 0;
  int64_t idle_s = 0;
  FIELDS(id, address, local_address, name, user, flags, database, age_s, idle_s)
};

struct Names {
  Position wanted = 0;
  std::optional<std::vector<NamedClient>> clients;  // if absent, those that it sent a moment ago
  FIELDS(wanted, clients)
};

using keyspace::Subscriptions;
using keyspace::TopicKind;
constexpr std::array kTopicKinds{TopicKind::kChannel, TopicKind::kPattern, TopicKind::kShardChannel};

// These nodes, or all if none is named, are to list their subscriptions again.
struct ListWanted {
  std::vector<feed::Incarnation> nodes;
  FIELDS(nodes)
};

// Goes with FUNCTION LOAD, DELETE and RESTORE.
struct FunctionChange {
  uint64_t request = 0;  // a hash of it
  FIELDS(request)
};

// As far as it matters for stray_watches.h.
enum class Library : uint8_t { kOther, kIoredis, kRedisPy, kUnnamed, kGlide, kNodeRedis4 };

// That connection watches keys of these slots too, or none any more.
struct Watching {
  feed::Incarnation node = 0;
  uint64_t client = 0;
  Library library = Library::kOther;
  std::vector<uint16_t> slots;
  std::vector<uint64_t> keys;  // hashes of those keys. If empty, they may be any
  FIELDS(node, client, library, slots, keys)
};

// A client of that library has asked for the cluster map.
struct MapUser {
  Library library = Library::kOther;
  bool is_repeated = false;  // so that was at some earlier time
  FIELDS(library, is_repeated)
};

// The sender may have missed notes of those two kinds. These nodes are to answer with their KnownWatches.
struct WatchesWanted {
  std::vector<feed::Incarnation> nodes;
  FIELDS(nodes)
};

struct KnownWatches {
  struct User {
    Library library = Library::kOther;
    std::optional<uint64_t> age_ms;  // of its latest request for the map
    FIELDS(library, age_ms)
  };
  struct Watch {
    Watching note;
    bool is_relayed = false;
    uint64_t age_ms = 0;
    FIELDS(note, is_relayed, age_ms)
  };
  feed::Incarnation asker = 0;
  Position question = 0;
  bool is_complete = false;  // the sender is not asking too
  std::vector<User> users;
  std::vector<Watch> watches;
  FIELDS(asker, question, is_complete, users, watches)
};

using Note =
    std::variant<Attempt, Departure, Summons, Presence, Author, Standing, Ping, Pong, NamesWanted, Names, Subscriptions,
                 ListWanted, Survey, Deal, FunctionChange, Watching, MapUser, WatchesWanted, KnownWatches>;
static_assert(std::is_same_v<std::variant_alternative_t<Subscriptions::kNoteKind, Note>, Subscriptions>);

// Whether the member's program knows the notes from Standing on.
inline bool knows_all_notes(const feed::Member& member) { return member.behaviour_version >= 2; }

// Sends the notes that go with no client's request.
class Announcer {
 public:
  Announcer(io::Loop& loop, machine::Backend& backend)
      : backend_(backend), alarm_(loop.alarm([this] { post(std::exchange(departure_, {})); })) {}

  // Unless the node is not serving. Overload does not hold a note back, so the caller bounds how many it sends.
  bool post(const Note& note);
  void post_while_loading(const Note& note);
  void depart(uint64_t waiter);  // those of one turn share a note

 private:
  machine::Backend& backend_;
  std::unique_ptr<io::Alarm> alarm_;
  Departure departure_;
};

}  // namespace lockstep::server
