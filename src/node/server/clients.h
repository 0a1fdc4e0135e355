// All connections, what they share, and who goes next.
#pragma once

#include <map>

#include "common/io/env.h"
#include "node/server/buffers/client_memory.h"
#include "node/server/commands/hot_keys.h"
#include "node/server/connection/connection.h"
#include "node/server/connection/in_flight.h"
#include "node/server/farewells.h"
#include "node/server/hot_reads.h"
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
#include "node/server/tickets.h"
#include "node/server/transactions/watch_keeper.h"
#include "node/server/users.h"
#include "node/server/waiters.h"

namespace lockstep::server {

struct Counters {
  uint64_t connections = 0;
  uint64_t rejected_connections = 0;
  uint64_t commands = 0;
  uint64_t input_bytes = 0;
  uint64_t refused = 0;
  uint64_t writes = 0;  // applied and answered
  uint64_t write_wait_us = 0;
  uint64_t slow_writes = 0;
  uint64_t passed_reads = 0;    // behind a write in the log, which let later requests start
  uint64_t repeated_reads = 0;  // of those: their trials did not stand
  uint64_t snapshot_reads = 0;  // of those: they were unanswered when the next write was applied
  uint64_t reads_in_doubt = 0;
  uint64_t unplaced_subscriptions = 0;  // taken without the log
  uint64_t in_doubt = 0;
  uint64_t evicted = 0;  // connections closed for not reading
  uint64_t failed_logins = 0;
  uint64_t errors = 0;
  std::map<Bytes, uint64_t, std::less<>> errors_by_code;
};

class Clients final : private machine::Submitter, private machine::Observer {
 public:
  Clients(io::Env& environment, machine::Backend& node, Options chosen);
  ~Clients() override;

  Status start();
  void drain(Task done);

  io::Loop& loop;
  machine::Backend& backend;
  Options options;  // only `request_limits` changes
  const Instant started;
  const uint64_t run_id;
  Counters counters;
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
  HotKeys hot_keys;
  HotReads hot_reads{*this};
  WatchKeeper watch_keeper{*this};
  std::map<Bytes, Bytes, std::less<>> inert_settings;  // what CONFIG SET was given for settings without effect

  // Scratch space, which only the connection that is running uses.
  resp::Arguments arguments;
  Bytes discarded;

  const std::map<uint64_t, Connection>& connections() const { return connections_; }
  const ConnectionList<SweepHook>& followed() const { return followed_; }
  Connection* find(uint64_t id);
  size_t blocked() const { return std::ranges::count_if(followed_, &Connection::blocked); }
  uint64_t output_bytes() const;
  void log_out(Session& session) const;     // or in as the default user, if that needs no password
  void end_pushes(Connection& connection);  // its subscriptions, tracking and MONITOR
  PubSub& pubsub_for(const Session& session) {
    return session.port == Port::kSentinel ? sentinel_events.subscriptions : pubsub;
  }
  void remove(Connection& connection);
  void count_error(View text, Tally* failed);  // null if the command never started

  bool defaults_to_strict(const Session& session) const;  // by the cluster's setting
  std::optional<machine::Refusal> read_refusal();
  std::optional<machine::Refusal> write_refusal();
  void submit(const machine::Request& request, Tickets::Holder holder) {
    backend.submit(request, tickets_.add(holder));
  }
  size_t requests_in_flight() const { return tickets_.size(); }
  uint64_t barrier_passed() const { return barrier_passed_; }
  bool draining() const { return draining_since_.has_value(); }
  bool refuses_all() const { return refusing_all_; }  // since it has been draining for a while
  Instant coarse_now() const { return coarse_now_; }  // as of the last sweep: at most a second old
  uint64_t sweeps() const { return sweeps_; }
  uint64_t note_write();  // returns that count, and keeps the sweeps frequent for kPipelineSweeps more
  uint64_t commands_per_second() const { return commands_per_second_; }

  // Requests run for only so long in one turn of the loop, however many connections have some.
  bool turn_is_over() const;
  void spend(Duration length) { turn_spent_ += length; }
  void wake(Connection& connection);   // it advances later in this turn
  void hurry(Connection& connection);  // it waits for a turn, and is the first to have the next
  void enqueue(Connection& connection, Wait reason);
  void follow(Connection& connection) {
    if (!connection.SweepHook::is_linked()) start_following(connection);
  }

 private:
  using Queue = ConnectionList<WaitHook>;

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
  Backlog reply_backlog() const override;
  void on_events(std::span<const keyspace::Event> events) override;
  void on_note(uint64_t origin, View note, const machine::Outcome& outcome) override;
  void on_contest(const machine::Guard& guard, std::span<const uint64_t> holders) override {
    watch_keeper.on_contest(guard, holders);
  }
  void on_stall(uint64_t origin, const machine::Request& request, const machine::Outcome& outcome,
                Duration length) override;
  void on_discard(const machine::Guard& guard, uint64_t watch) override { watch_keeper.on_discard(guard, watch); }

  std::pair<Connection*, uint64_t> holder_of(uint64_t ticket);  // null if it has gone, and the request's number
  void accept(std::unique_ptr<io::Socket> socket, Port port);
  bool drop_anonymous();
  void review_logins();
  void run_woken();
  void run_yielded();
  void sweep_often();
  void start_following(Connection& connection);
  void sweep();
  void continue_draining();

  io::Network& network_;
  std::vector<std::unique_ptr<io::Listener>> listeners_;
  std::unique_ptr<io::Alarm> woken_alarm_;
  std::unique_ptr<io::Alarm> yielded_alarm_;
  std::unique_ptr<io::Alarm> sweep_alarm_;

  // A connection is in at most one of these, so the limit on connections bounds them.
  Queue woken_;
  Queue deferred_;
  Queue yielded_;
  Queue awaiting_barrier_;
  Queue awaiting_room_;
  Queue awaiting_progress_;
  Queue awaiting_unpause_;
  ConnectionList<SweepHook> followed_;

  Tickets tickets_;
  uint64_t barrier_passed_ = 0;
  Instant coarse_now_;
  bool sweeping_often_ = false;
  uint64_t sweeps_ = 0;
  uint64_t sweeping_until_ = 0;
  Duration turn_spent_{0};
  Instant rate_since_;
  uint64_t rate_commands_ = 0;
  uint64_t commands_per_second_ = 0;
  std::optional<Instant> draining_since_;
  bool refusing_all_ = false;
  Task drained_;

  Redirection::Hosts redirected_hosts_;
  uint64_t closed_output_bytes_ = 0;
  uint64_t last_id_;
  Farewells farewells_{loop};
  std::map<uint64_t, Connection> connections_;
};

}  // namespace lockstep::server
