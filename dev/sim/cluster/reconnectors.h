// Clients at one address that count by check-and-set, as some libraries do it: when a connection is lost, they go on
// with the transaction on another, or send it again, without a new WATCH. No two may confirm the same number.
#pragma once

#include "sim/cluster/connection.h"

namespace lockstep::sim {

class Reconnectors {
 public:
  Reconnectors(Cluster& cluster, Verdict& verdict);

  void set_running(bool running) { running_ = running; }

 private:
  enum class Step : uint8_t { kWatch, kRead, kWatchAnother, kCommit };
  struct Client {
    std::optional<Connection> connection;
    std::unique_ptr<io::Alarm> alarm;
    Step step = Step::kWatch;
    Bytes counter;
    int64_t number = 0;  // that it is about to set
    Duration began{0};
  };

  void act(Client& client);
  void connect(Client& client);
  void commit(Client& client);

  Cluster& cluster_;
  Verdict& verdict_;
  Machine& machine_;
  io::Env& env_;
  Rng rng_;
  uint64_t counters_;
  bool running_ = false;
  std::set<std::pair<Bytes, int64_t>> confirmed_;
  std::deque<Client> clients_;
};

}  // namespace lockstep::sim
