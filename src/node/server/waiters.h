// Who is blocked on which key, across the cluster.
//
// Nothing is ever popped for a waiter: it runs its command again when it thinks that it is first in line, so one that
// has died takes nothing with it. Every node sees each try in the log and keeps the same queue, oldest first. When a
// key gets data the oldest waiter tries; if it has not done so after a grace period, the next one goes ahead.
#pragma once

#include <array>
#include <list>
#include <map>
#include <set>

#include "common/base/relaxed.h"
#include "node/server/notes.h"

namespace lockstep::server {

class Connection;

class Waiters {
 public:
  static constexpr Duration kGrace = 250ms;

  // A blocking command of one of this node's clients, from before its first try.
  class Local {
   public:
    Local(Waiters& waiters, Connection& connection, keyspace::EventClass kind, View group,
          const std::optional<machine::Once>& once);
    ~Local();
    Local(const Local&) = delete;
    Local& operator=(const Local&) = delete;

    bool may_try() const { return prompted_; }
    bool lacks_room() const { return lacks_room_; }  // for its places, so it cannot wait
    bool is_in_line() const;  // for a key that may have data, and whose waiters are trying, one by one
    Bytes note() const { return serialize(Note(attempt_)); }  // for a try that goes through the log
    // For a command that takes nothing away, and so need not queue: it is prompted at each change of these keys.
    void listen(int database, const std::vector<Bytes>& keys);
    void end_try() { prompted_ = false; }

   private:
    friend class Waiters;
    void prompt();
    bool ignores_prompt(Instant now) const;

    Waiters& waiters_;
    Connection& connection_;
    Attempt attempt_;
    std::optional<uint64_t> once_;  // a hash of its id and number
    bool prompted_ = true;
    Instant prompted_at_;
    bool lacks_room_ = false;
  };

  // Other nodes' waiters may take a sixth of `bytes_max`.
  Waiters(io::Loop& loop, machine::Backend& backend, Announcer& announcer, size_t bytes_max);

  size_t bytes() const { return bytes_; }
  bool any() const { return !locals_.empty() || !waiters_.empty(); }
  // Whether a waiter is just now claiming an element of a list or sorted set: of any, perhaps, or of this one.
  bool handing_over(Instant about_now) const { return about_now < last_ready_.get() + kGrace; }
  bool may_hand_over(View key, Instant about_now) const;  // these two are for any thread
  bool handing_over(int database, View key) const;

  size_t awaited_keys(bool by_groups_only) const;  // by this node's clients

  void on_attempt(feed::Incarnation origin, const Attempt& attempt, const machine::Outcome& outcome);
  void on_departure(feed::Incarnation origin, const Departure& departure);
  void on_events(std::span<const keyspace::Event> events);
  void on_progress();

 private:
  using Name = std::pair<feed::Incarnation, uint64_t>;  // a waiter's node, kHere for this one, and its number there
  static constexpr feed::Incarnation kHere = 0;

  // The waiters on one key that compete for the same data.
  struct Queue {
    keyspace::EventClass kind;
    Bytes group;
    bool listeners = false;  // they do not compete after all
    bool listed = false;     // in `ready_`
    std::map<uint64_t, Name> by_age;
    std::optional<Instant> ready_since;  // the key may have data, and nobody has tried since

    bool grouped() const { return kind == keyspace::kStream && !listeners; }
  };
  struct Place {
    int database = 0;
    Bytes key;
  };
  struct Waiter {
    uint64_t age = 0;
    std::vector<std::pair<Place, Queue*>> queues;
    size_t remote_bytes = 0;
  };
  using Queues = std::list<Queue>;

  // False if there is no room.
  bool add(Name name, const Queue& like, int database, const std::vector<Bytes>& keys);
  void remove(Name name);
  void drop_absent(Name overtaker, const std::vector<feed::Incarnation>& absent);
  void drop_departed_nodes();
  void wake_copies(const machine::Once& once);
  void mark_ready(Queue& queue, View key);
  void prompt_all();
  bool prompt(const Queue& queue, Instant now);

  io::Loop& loop_;
  machine::Backend& backend_;
  Announcer& announcer_;
  const size_t bytes_max_;
  std::unique_ptr<io::Alarm> alarm_;
  uint64_t last_number_ = 0;
  uint64_t last_age_ = 0;
  Relaxed<Instant> last_ready_ = Instant::min();
  std::array<Relaxed<Instant>, 1024> ready_at_;  // the same, by the hash of the key
  size_t bytes_ = 0;
  size_t remote_bytes_ = 0;  // as if they shared no queue
  std::map<uint64_t, Local*> locals_;
  std::set<std::pair<uint64_t, uint64_t>> by_once_;  // each local waiter's `once_`, if it has one, and its number
  std::map<Name, Waiter> waiters_;
  std::array<std::map<Bytes, Queues, std::less<>>, keyspace::kDatabasesMax> keys_;
  std::vector<Queue*> ready_;
};

}  // namespace lockstep::server
