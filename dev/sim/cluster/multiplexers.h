// Clients that keep many reads and writes under way on one connection, so that reads lie between writes in the log.
//
// Each knows what its own keys must hold at every place in its stream. All share one counter, which shows whether a
// read has seen too early or too late a state of what others write.
#pragma once

#include "sim/cluster/connection.h"

namespace lockstep::sim {

class Multiplexers {
 public:
  Multiplexers(Cluster& cluster, Verdict& verdict);
  void set_running(bool running) { running ? alarm_->this_turn() : alarm_->cancel(); }

 private:
  struct Stream {
    Stream(Cluster& cluster, Verdict& verdict, size_t node, uint64_t number)
        : connection(cluster, verdict, node), prefix(fmt::format("stream:{}:", number)) {}

    Connection connection;
    Bytes prefix;
    std::map<Bytes, Bytes> values;  // once all that has been sent has run. Empty: absent
    int64_t count_seen = 0;
    uint64_t lifetimes = 0;
    uint64_t lifetimes_seen_over = 0;
  };

  void act();
  void write_own(Stream& stream);
  void read_own(Stream& stream);
  void count(Stream& stream);
  void count_in_transaction(Stream& stream);
  void count_in_script(Stream& stream);
  void on_count(Stream& stream, int64_t count);
  void chat(Stream& stream);
  void read_count(Stream& stream);
  void watch_lifetime(Stream& stream);
  Bytes own_key(const Stream& stream) { return stream.prefix + std::to_string(rng_.below(3)); }

  Cluster& cluster_;
  Verdict& verdict_;
  Rng rng_;
  std::deque<std::optional<Stream>> streams_;  // two for each node
  uint64_t streams_begun_ = 0;
  std::vector<int64_t> counts_acknowledged_;  // by each node
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::sim
