// What the servers of a cluster tell each other through the log. Notes change no keys, and a node may miss some: it is
// then less fair for a moment, or asks again. The format is in docs/formats/notes.md.
#pragma once

#include <array>

#include "common/base/serial.h"
#include "common/io/loop.h"
#include "node/data/keyspace/subscribers.h"
#include "node/machine/backend.h"
#include "node/server/port.h"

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

// Some of the sender's own, for a node that has skipped operations, and so wants all lists.
struct KnownWaiters {
  struct Waiter {
    Attempt attempt;
    keyspace::Version since = 0;  // its first try
    uint32_t database = 0;
    std::vector<Bytes> keys;
    FIELDS(attempt, since, database, keys)
  };
  std::vector<Waiter> waiters;
  FIELDS(waiters)
};

struct RoundTrip {
  uint32_t ms = 0;  // from the sender to the log and back
  FIELDS(ms)
};

// Goes with the writes of a client that does not want to be told of its own changes. Only its own node heeds it.
struct Author {
  uint64_t client = 0;
  FIELDS(client)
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
using keyspace::Survivors;
using keyspace::TopicKind;
constexpr std::array kTopicKinds{TopicKind::kChannel, TopicKind::kPattern, TopicKind::kShardChannel};

// These nodes, or all if none is named, are to list their subscriptions again.
struct ListWanted {
  std::vector<feed::Incarnation> nodes;
  FIELDS(nodes)
};

// The sender has waited in vain for that node's next Subscriptions, and so no longer counts its subscribers.
struct Silent {
  feed::Incarnation node = 0;
  uint64_t last_number = 0;
  FIELDS(node, last_number)
};

// These nodes, or all if none is named, are to answer with an Up. See liveness.h.
struct Probe {
  std::vector<feed::Incarnation> nodes;
  FIELDS(nodes)
};

// The sender serves.
struct Up {
  Position probe = 0;  // the latest one of it that it has applied
  PortAddresses ports;
  FIELDS(probe, ports)
};

// These nodes are stopping, or do not answer.
struct Down {
  std::vector<feed::Incarnation> nodes;
  FIELDS(nodes)
};

// A sentinel is about to send the clients at that address away from that node. See sentinel_events.h.
struct Handover {
  feed::Incarnation node = 0;
  Bytes host;
  FIELDS(node, host)
};

// Keeps the place of a kind that only earlier releases send.
template <int Kind>
struct Retired {};

using Note =
    std::variant<Attempt, Departure, Retired<2>, Retired<3>, Author, Retired<5>, Ping, Pong, NamesWanted, Names,
                 Subscriptions, ListWanted, Retired<12>, Retired<13>, Retired<14>, Retired<15>, Retired<16>,
                 Retired<17>, Retired<18>, Probe, Up, Down, Handover, KnownWaiters, RoundTrip, Survivors, Silent>;
static_assert(std::is_same_v<std::variant_alternative_t<Subscriptions::kNoteKind, Note>, Subscriptions>);
static_assert(std::is_same_v<std::variant_alternative_t<Survivors::kNoteKind, Note>, Survivors>);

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
