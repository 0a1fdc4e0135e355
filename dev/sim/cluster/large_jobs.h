// In some trials, runs writes whose changes do not fit in memory, and checks that each happens whole or not at all.
//
// It sets the least work limit. Each job then moves some hundred records from one generation to the next, and some jobs
// pass the limit at their end. Whoever reads any of those records together must find them all of one generation.
#pragma once

#include "sim/cluster/connection.h"

namespace lockstep::sim {

class LargeJobs {
 public:
  LargeJobs(Cluster& cluster, Verdict& verdict);
  void set_running(bool running) { running&& is_on_ ? alarm_->this_turn() : alarm_->cancel(); }

 private:
  bool is_ready(std::optional<Connection>& connection);
  void step();
  void write();
  void read();

  Cluster& cluster_;
  Verdict& verdict_;
  Rng rng_;
  const bool is_on_;
  std::optional<Connection> writer_;
  std::optional<Connection> reader_;
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::sim
