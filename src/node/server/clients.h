// All connections and what they share. It is also the serving thread of those that are on the loop.
//
// A connection on a client thread may use only what is const or Relaxed here, or is changed under a
// ClientThreads::Hold.
#pragma once

#include <map>

#include "common/io/env.h"
#include "node/server/buffers/client_memory.h"
#include "node/server/commands/hot_keys.h"
#include "node/server/connection/connection.h"
#include "node/server/connection/in_flight.h"
#include "node/server/denials.h"
#include "node/server/farewells.h"
#include "node/server/lateness.h"
#include "node/server/named_clients.h"
#include "node/server/options.h"
#include "node/server/pause.h"
#include "node/server/pubsub/census.h"
#include "node/server/pubsub/delivery.h"
#include "node/server/pubsub/pubsub.h"
#include "node/server/pubsub/tracker.h"
#include "node/server/roll_call.h"
#include "node/server/routes.h"
#include "node/server/routing/locator.h"
#include "node/server/routing/sentinel_events.h"
#include "node/server/threads/client_threads.h"
#include "node/server/tickets.h"
#include "node/server/transactions/watch_keeper.h"
#include "node/server/users.h"
#include "node/server/waiters.h"

namespace lockstep::server {

class Clients final : public ServingThread, private machine::Submitter, private machine::Observer {
 public:
  Clients(io::Env& environment, machine::Backend& node, Options chosen);
  ~Clients() override;

  Status start();
  void drain(Task done);

  machine::Backend& backend;
  Options options;  // only the limits on requests and transactions change, under a hold
  const Instant started;
  const uint64_t run_id;
  ClientMemory memory;
  Routes routes;
  InFlightTotals in_flight;
  Users users;
  PubSub pubsub;
  Delivery delivery;
  Tracker tracker;
  Announcer announcer;
  Waiters waiters;
  Census census;
  Liveness liveness;
  Locator locator;
  SentinelEvents sentinel_events;
  RollCall pings;  // for WAIT
  NamedClients named_clients;
  Diagnostics diagnostics;
  Pause pause;
  HotKeys hot_keys{loop};
  Denials denials{loop};
  WatchKeeper watch_keeper{*this};
  ClientThreads threads;
  std::map<Bytes, Bytes, std::less<>> inert_settings;  // what CONFIG SET was given for settings without effect

  const std::map<uint64_t, Connection>& connections() const;  // only while the threads are held
  size_t connection_count() const { return connections_.size(); }
  Connection* find(uint64_t id);    // and bring it to the loop
  Connection* locate(uint64_t id);  // wherever it is
  // Counting these holds all threads, and so brings `counters` up to date too. One count serves all who asked before
  // it.
  struct Totals {
    Instant counted_at = Instant::min();
    uint64_t output_bytes = 0;
    size_t blocked = 0;
  };
  const Totals& totals(Instant after);
  void log_out(Session& session) const;     // or in as the default user, if that needs no password
  void end_pushes(Connection& connection);  // its subscriptions, tracking and MONITOR
  PubSub& pubsub_for(const Session& session) {
    return session.port == Port::kSentinel ? sentinel_events.subscriptions : pubsub;
  }
  void remove(Connection& connection);

  Read read(const machine::Request& request, resp::Reply& reply, Waiter& waiter, machine::Outcome& outcome) override {
    return backend.read(request, reply, waiter, outcome);
  }
  size_t confirm(machine::ReadStamps stamps, bool timely) override { return backend.confirm(stamps, timely); }
  std::optional<machine::Refusal> read_refusal() override;
  uint64_t request_barrier() override { return backend.request_barrier(); }
  bool is_strict_by_default() const override;
  uint32_t behaviour() const override { return backend.behaviour(); }
  int64_t history() const override;
  int64_t databases() const override { return backend.settings().databases; }
  std::optional<machine::Refusal> write_refusal() override;
  bool gives_way(size_t write_bytes) override { return backend.gives_way(write_bytes); }
  bool log_is_crowded() override { return backend.log_room() == 0; }
  View hindrance() const override { return backend.hindrance(); }
  size_t spool_room() const override { return memory.spool().sure_room(); }
  void submit(Connection& connection, const machine::Request& request, uint64_t request_number) override;

  uint64_t issue_ticket(Connection& connection, const Tickets::Holder& holder);
  size_t requests_in_flight() const override { return tickets_.size(); }
  bool keeps_all_on_loop() { return pause.holds_any() || diagnostics.monitored() || draining() || read_refusal(); }
  bool draining() const { return draining_since_.has_value(); }
  Instant served_at() const { return served_at_; }    // the last tick that found no outage
  bool refuses_all() const { return refusing_all_; }  // since it has been draining for a while
  Instant coarse_now() const { return coarse_now_; }  // as of the last tick: at most a second old
  bool runs_late() const { return runs_late_; }       // so input may have waited long in its socket. For any thread
  // For any thread. Each tick adds the time since the last, up to a limit. So a clock that jumps ahead cannot hurry
  // it, and nor can a pause of the process. For kWriterSpan after a write, that limit is kRunningStepMax.
  Duration running_time() const { return running_time_; }
  uint64_t commands_per_second() const { return commands_per_second_; }

 private:
  void on_applied(uint64_t ticket, View reply, const machine::Outcome& outcome) override;
  void on_lost(uint64_t ticket) override;
  void before_apply(uint64_t ticket) override;
  void release_room(uint64_t ticket) override;
  std::optional<uint64_t> promise_room(uint64_t ticket, uint64_t needed) override;
  Instant renewed_expiry(uint64_t ticket) override;
  void on_barrier(uint64_t number) override;
  void on_gap() override;
  void on_progress() override;
  bool wants_events() const override { return pubsub.any() || tracker.any() || waiters.any(); }
  bool needs_turn() const override { return waiters.needs_turn(); }
  Backlog reply_backlog() const override;
  void on_events(std::span<const keyspace::Event> events) override;
  void on_note(uint64_t origin, View note, const machine::Outcome& outcome) override;
  void on_contest(const machine::Guard& guard, std::span<const uint64_t> holders) override {
    watch_keeper.on_contest(guard, holders);
  }
  void on_stall(uint64_t origin, const machine::Request& request, const machine::Outcome& outcome,
                Duration length) override;
  void on_sample(View operation) override;
  void on_discard(const machine::Guard& guard, uint64_t watch) override { watch_keeper.on_discard(guard, watch); }

  std::pair<Connection*, uint64_t> holder_of(uint64_t ticket);       // null if it has gone, and the request's number
  std::pair<Connection*, Tickets::Holder> release(uint64_t ticket);  // likewise, but that one stays where it is
  void accept(std::unique_ptr<io::Socket> socket, Port port);
  bool drop_anonymous();
  void review_logins();
  void run_woken() override;
  void await(Connection& connection, Wait reason) override;
  void count_key(const HotKeys::Key& key) override { hot_keys.count_read(key); }
  void follow_request_limits();
  void tick_often() override;
  void on_deadline_tick();
  void continue_draining();
  bool may_tell_clients_to_move();

  io::Network& network_;
  std::vector<std::unique_ptr<io::Listener>> listeners_;
  std::unique_ptr<io::Alarm> tick_alarm_;

  Queue awaiting_room_;
  Queue awaiting_progress_;
  Queue awaiting_unpause_;

  Tickets tickets_;
  Lateness lateness_;
  Relaxed<bool> runs_late_;
  Relaxed<Instant> coarse_now_;
  bool ticking_often_ = false;
  Relaxed<Duration> running_time_;
  Duration ticking_until_{0};  // by that
  Instant served_at_ = Instant::min();
  Instant rate_since_;
  uint64_t rate_commands_ = 0;
  uint64_t commands_per_second_ = 0;
  std::optional<Instant> draining_since_;
  bool refusing_all_ = false;
  Task drained_;

  Redirection::Hosts redirected_hosts_;
  uint64_t closed_output_bytes_ = 0;
  Totals totals_;
  uint64_t last_id_;
  Farewells farewells_{loop};
  absl::flat_hash_map<uint64_t, Connection*> by_id_;  // a search in the map would touch other threads' connections
  std::map<uint64_t, Connection> connections_;
};

}  // namespace lockstep::server
