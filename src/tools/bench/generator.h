// One thread's share of one phase of a run: paces operations, spreads them over its connections, and times them.
#pragma once

#include <deque>

#include "tools/bench/game.h"

namespace lockstep::bench {

// The same for every thread of a run, on every machine.
struct Phase {
  double rate = 0;  // operations a second from all threads together; 0 for a closed loop
  Instant start;
  Duration warm_up{};
  Duration length{};
  uint64_t operations = 0;  // if not 0, it ends after so many

  Instant measured_from() const { return start + warm_up; }
  Instant end() const { return measured_from() + length; }
  Duration slice() const;  // of the time series
};

struct Traffic {
  static constexpr uint32_t kMultiplexedConnections = 4;
  static constexpr uint32_t kMultiplexedPipeline = 1024;
  static constexpr uint32_t kMultiplexedTickUs = 200;

  uint32_t connections = 128;  // to each node, from all threads together
  uint32_t pipeline = 1;
  // Operations take the connections in turn. Watched trades get connections of their own, as client libraries demand.
  bool multiplexed = false;
  uint32_t tick_us = 50;  // operations due closer together than this share a wake-up, and on one connection a packet
  // The first node stands for one of so many: it gets the whole rate, and the others' writes go to the rest, untimed.
  uint32_t one_of = 1;
  uint32_t churn = 0;   // a connection is replaced after so many round trips
  uint32_t logins = 0;  // cold players who log in during the first second of each `login_period_s`
  uint32_t login_period_s = 10;
  bool spin = false;  // never sleep, so that a server on the same machine does not pay for waking the generator
  std::optional<uint32_t> home;  // the node that gets all of this process's operations while it is up
};

// Turns the machine's monotonic time into stamps.
struct RunClock {
  Instant origin;
  Stamp began = 0;

  Stamp stamp(Instant time) const { return began + (time - origin).count(); }
};

class Generator final : Connection::Owner {
 public:
  struct Parts {
    const Target& target;
    const Traffic& traffic;
    const Mix& mix;
    RunClock clock;
    Share share;
    Chooser& chooser;
    Game& game;
  };
  // Called with what finished in each second from the phase's start, on this thread.
  using Progress = Callback<void(int64_t second, const Slice& slice)>;

  // Stops the loop when the phase is over and every operation has an outcome.
  Generator(io::Env& env, const Parts& parts, const Phase& phase, Progress progress);

  Stats take_stats() { return std::move(stats_); }

 private:
  // What waits for a connection; beyond this, or the time-out, an operation fails as unsent.
  static constexpr size_t kWaitingMax = 1'000'000;

  // Connections that carry the same kinds of operation.
  struct Pool {
    std::deque<Connection*> roomy;
    std::deque<Op> waiting;
  };
  struct Node {
    bool up = false;
    Pool common;
    Pool watching;  // used only if the common ones are multiplexed
  };
  struct Poll {
    Instant at;
    uint32_t node;
    Op op;
  };

  void connect(uint32_t node, uint64_t count);
  bool is_background(uint32_t node) const { return parts_.traffic.one_of > 1 && node > 0; }
  bool is_multiplexed(uint32_t node) const { return parts_.traffic.multiplexed || is_background(node); }
  bool needs_own_connection(const Op& op, uint32_t node) const { return Game::is_watching(op) && is_multiplexed(node); }
  void leave_home();
  void tick();
  void watch();
  void arrive(Instant now);
  void log_in(Instant now);
  void probe(Instant now);
  bool may_start(Instant due) const { return due < phase_.end() && left_ > 0; }
  Instant next_arrival(Instant last, double rate, double& carry_us);

  uint32_t pick_node(uint32_t except = UINT32_MAX);
  void dispatch(Op& op, uint32_t node, Instant now);
  void keep_busy(uint32_t node);
  void give_up_waiting(Pool& pool, uint32_t node, Instant now);
  void send(Connection& connection, Op& op, Instant now);
  void finish(const Op& op, uint32_t node, Outcome outcome, Instant now, View cause_of_failure = {});
  void fail_unsent(const Op& op, uint32_t node, Instant now);
  void on_probe(Connection& connection, Op& op, const Replies& replies, Instant now);

  void on_room(Connection& connection) override;
  void on_replies(Connection& connection, Op& op, const Replies& replies) override;
  void on_down(Connection& connection, View cause, bool lasting) override;
  void on_lost(Connection& connection, Op& op) override;

  io::Env& env_;
  io::Loop& loop_;
  Parts parts_;
  Phase phase_;
  Duration slice_;
  Progress progress_;
  Stats stats_;
  Slice second_;
  int64_t seconds_reported_ = 0;

  uint64_t left_;      // operations that it may still start
  uint64_t open_ = 0;  // started, and without an outcome
  size_t waiting_ = 0;
  bool started_ = false;
  bool left_home_ = false;
  Instant next_draw_, next_login_, next_probe_;
  double draw_carry_us_ = 0, login_carry_us_ = 0, probe_carry_us_ = 0;
  std::vector<Poll> polls_;

  std::vector<Node> nodes_;
  std::vector<uint32_t> up_;
  std::deque<Connection> connections_;
  std::unique_ptr<io::Alarm> tick_;
  std::unique_ptr<io::Alarm> watch_;
};

}  // namespace lockstep::bench
