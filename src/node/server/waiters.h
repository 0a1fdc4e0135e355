// Who is blocked on which key, across the cluster.
//
// Nothing is ever popped for a waiter: it runs its command again when it is given the *go-ahead*, so one that has
// died takes nothing with it. Every node sees each try in the log and keeps the same queue, oldest first. When a key
// gets data the oldest waiter tries; if it has not done so after a grace period, the next one goes ahead.
//
// Each claim takes a round of the log. So in a long line, neighbours on one node try together, in their order. And one
// whose timeout is well past tries out of turn, if there are elements for it and for all ahead of it.
#pragma once

#include <array>
#include <list>
#include <map>
#include <set>

#include "common/base/relaxed.h"
#include "node/server/round_trips.h"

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

    bool has_go_ahead() const { return has_go_ahead_; }
    bool lacks_room() const { return lacks_room_; }  // for its places, so it cannot wait
    bool stays_in_line(Duration overtime);  // so long past its timeout, for a key that may have an element for it
    Bytes note() const { return serialize(Note(attempt_)); }  // for a try that goes through the log
    // For a command that takes nothing away, and so need not queue: it gets a go-ahead at each change of these keys.
    void listen(int database, const std::vector<Bytes>& keys);
    // Gives the state just after the change, since its entry may be gone by now. It then has a go-ahead for the present
    // too.
    machine::SnapshotPtr take_go_ahead() {
      has_go_ahead_ = changed_state_ != nullptr;
      return std::move(changed_state_);
    }

   private:
    friend class Waiters;
    void give_go_ahead();
    bool neglects_go_ahead(Instant now) const;

    Waiters& waiters_;
    Connection& connection_;
    Attempt attempt_;
    std::optional<uint64_t> once_;  // a hash of its id and number
    bool has_go_ahead_ = true;
    Instant go_ahead_since_;
    machine::SnapshotPtr changed_state_;
    bool lacks_room_ = false;
    bool is_overdue_ = false;
  };

  // Other nodes' waiters may take a sixth of `bytes_max`.
  Waiters(io::Loop& loop, machine::Backend& backend, Announcer& announcer, size_t bytes_max);

  size_t bytes() const { return bytes_; }
  bool any() const { return !locals_.empty() || !waiters_.empty(); }
  // Whether a waiter is just now claiming an element: of any key, perhaps, or of this one.
  bool handing_over(Instant about_now) const { return about_now < last_ready_.get() + kGrace; }
  bool may_hand_over(View key, Instant about_now) const;  // these two are for any thread
  bool handing_over(int database, View key, bool counts_streams) const;
  static uint64_t bit_of(uint64_t key_hash) { return uint64_t{1} << key_hash % 64; }
  bool handing_over_any(uint64_t bits) const;  // of a key that has one of these
  // Whether some key has a waiter, and whether one with this hash may. Both are for any thread.
  bool any_awaited() const { return queues_.get() > 0; }
  bool may_be_awaited(uint64_t hash) const {
    return std::ranges::all_of(slots_of(hash), [&](size_t slot) { return queues_by_hash_[slot].get() > 0; });
  }

  // So many states are kept for stream readers that these should run before more is applied.
  bool needs_turn() const { return states_this_turn_ >= kStatesPerTurn; }

  size_t awaited_keys(bool by_groups_only) const;  // by this node's clients

  void on_attempt(feed::Incarnation origin, const Attempt& attempt, const machine::Outcome& outcome);
  void on_departure(feed::Incarnation origin, const Departure& departure);
  void on_events(std::span<const keyspace::Event> events);
  void on_wanted(feed::Incarnation origin);  // it has skipped operations, and so some first tries
  void on_known(feed::Incarnation origin, const KnownWaiters& known);
  void on_round_trip(feed::Incarnation origin, const RoundTrip& note) { round_trips_.on_note(origin, note); }
  void on_barrier(uint64_t number);
  void on_stall(Duration length);  // of apply
  void on_gap();
  void on_progress();

 private:
  using Name = std::pair<feed::Incarnation, uint64_t>;  // a waiter's node, kHere for this one, and its number there
  static constexpr feed::Incarnation kHere = 0;
  static constexpr size_t kStatesPerTurn = 64;  // each has a copy of the catalog
  static constexpr size_t kHashSlots = 65536;
  static std::array<size_t, 2> slots_of(uint64_t hash) { return {hash % kHashSlots, hash / kHashSlots % kHashSlots}; }

  // The waiters on one key that compete for the same data.
  struct Queue {
    keyspace::EventClass kind;
    Bytes group;
    bool listeners = false;  // they do not compete after all
    bool listed = false;     // in `ready_`
    int database = 0;
    View key;
    std::set<std::pair<keyspace::Version, Name>> by_age;
    std::optional<Instant> ready_since;  // the key may have data, and nobody has tried since
    uint64_t barrier = 0;                // asked for once a grace has run out, since a claim may be in the log by then
    size_t served = 0;                   // in a row, with data left
    Instant hurried_at;

    bool grouped() const { return kind == keyspace::kStream && !listeners; }
  };
  struct Waiter {
    keyspace::Version age = 0;   // of its first try
    std::vector<Queue*> queues;  // in which it has a place
    size_t remote_bytes = 0;
  };
  using Queues = std::list<Queue>;

  // False if there is no room.
  bool add(Name name, keyspace::Version age, const Queue& like, int database, const std::vector<Bytes>& keys);
  void remove(Name name);
  void drop_absent(Name overtaker, const std::vector<feed::Incarnation>& absent);
  void drop_departed_nodes();
  void wake_copies(const machine::Once& once);
  void keep_state_for(const Queue& listeners);
  void drop_unused_states();
  void mark_ready(Queue& queue, View key);
  void give_go_aheads();
  void give_go_aheads(Queue& queue, Instant now);
  bool may_pass(Queue& queue, std::span<const feed::Incarnation> ahead, Instant now);
  void hurry_overdue(Queue& queue, Instant now);
  std::optional<size_t> count_elements(const Queue& queue);
  void count_queue(View key, int change);

  io::Loop& loop_;
  machine::Backend& backend_;
  Announcer& announcer_;
  const size_t bytes_max_;
  std::unique_ptr<io::Alarm> alarm_;
  std::unique_ptr<io::Alarm> states_alarm_;
  uint64_t last_number_ = 0;
  machine::Backend::MembersStamp members_stamp_;  // when departed nodes were last looked for
  RoundTrips round_trips_;
  Instant others_busy_until_;
  bool awaits_barrier_ = false;
  size_t states_this_turn_ = 0;
  size_t overdue_ = 0;
  Relaxed<int> queues_;
  std::array<Relaxed<int>, kHashSlots> queues_by_hash_;  // a counting Bloom filter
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
