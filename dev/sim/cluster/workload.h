// Simulated players, whose every answer is checked against the promises as it arrives.
#pragma once

#include "sim/cluster/connection.h"
#include "sim/cluster/ledger.h"

namespace lockstep::sim {

class Workload {
 public:
  Workload(Cluster& cluster, Verdict& verdict);

  void set_running(bool running);
  bool at_rest() const;
  // Reads every list in full from this node, strictly. `done` is told whether the node answered.
  void read_everything(Connection& connection, Callback<void(bool)> done);
  uint64_t acknowledged() const { return acknowledged_; }

 private:
  struct Player {
    std::optional<Connection> connection;
    bool impatient = false;
    Bytes id;
    uint64_t sequence = 0;
    // A ONCE push that is sent again, to any node, until it is answered and sometimes beyond.
    struct Retry {
      Ledger* ledger;
      uint64_t token;
      std::optional<int64_t> reply;
      std::optional<Instant> first_sent;  // of the attempts that may have run
    };
    std::optional<Retry> retry;
    std::unique_ptr<io::Alarm> alarm;
  };
  struct Proof {
    Ledger* ledger;
    int64_t length;
    Bytes position;
  };
  struct Lifetime {
    Bytes key;
    Duration earliest_end;
    Duration latest_end;
    std::optional<Duration> seen_gone;
  };

  void act(Player& player);
  void pester();
  void push(Connection& connection);
  void push_once(Player& player);
  void read_any_length(Connection& connection);
  void read_length(Connection& connection, bool strict);
  void read_tokens(Connection& connection);
  void carry_position(Connection& connection);
  void trade(Connection& connection);
  void count_money(Connection& connection);
  void claim_number(Connection& connection);
  void set_lifetime(Connection& connection);
  void check_lifetime(Connection& connection);
  void look_at(Connection& connection, Lifetime& lifetime, bool strict);
  void make_noise(Connection& connection);

  void saw_tokens(Ledger& ledger, int64_t from, const resp::Value& items);
  Bytes element_for(uint64_t token) const;
  Duration now() const { return cluster_.world().now(); }

  Cluster& cluster_;
  Verdict& verdict_;
  Rng rng_;
  bool running_ = false;
  Duration pause_max_;
  size_t element_bytes_;
  std::deque<Ledger> ledgers_;
  std::deque<Lifetime> lifetimes_;
  std::set<int64_t> claimed_;
  std::optional<Proof> proof_;
  uint64_t tokens_ = 0;
  uint64_t acknowledged_ = 0;
  std::deque<Player> players_;
  std::deque<std::optional<Connection>> readers_;  // one for each node
  std::unique_ptr<io::Alarm> pester_;
};

}  // namespace lockstep::sim
