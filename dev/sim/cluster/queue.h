// A queue of jobs, with producers and with workers that block. No job may go to two workers, or to none, and no worker
// may sleep while there is one.
#pragma once

#include "sim/cluster/connection.h"

namespace lockstep::sim {

class Queue {
 public:
  Queue(Cluster& cluster, Verdict& verdict);

  // Once it is not running, nothing is added and the workers wait without a timeout.
  void set_running(bool running);
  // Every job whose adding was acknowledged has been delivered, but for one for each pop whose fate is unknown.
  bool drained() const;

 private:
  enum class Kind : uint8_t { kList, kMove, kSortedSet, kStream };
  struct Client {
    std::optional<Connection> connection;
    std::unique_ptr<io::Alarm> alarm;
    Bytes id;
    uint64_t sequence = 0;
    Words pop;                          // under ONCE it is sent again, to any node, until it is answered
    std::optional<Instant> first_sent;  // of its attempts that may have run
  };

  bool ready(Client& client);
  void produce(Client& client);
  void work(Client& client);
  Words push_of(const Bytes& job);
  Words pop_of(const Client& client);
  void take_jobs(const resp::Value& value);

  Cluster& cluster_;
  Verdict& verdict_;
  Rng rng_;
  Kind kind_;
  bool once_;
  Duration pause_max_;
  bool running_ = false;
  bool prepared_;
  uint64_t jobs_ = 0;
  std::set<Bytes, std::less<>> owed_;
  std::set<Bytes, std::less<>> refused_;
  std::set<Bytes, std::less<>> delivered_;
  size_t pops_in_doubt_ = 0;
  std::deque<Client> clients_;  // the first one produces
};

}  // namespace lockstep::sim
