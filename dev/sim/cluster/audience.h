// A subscriber on each node, and a publisher of rising numbers. A subscriber gets each once and in order, and is closed
// only if its node has taken over another's data meanwhile, or before its first message if its node could not place it
// in the log.
#pragma once

#include "sim/cluster/connection.h"

namespace lockstep::sim {

class Audience {
 public:
  Audience(Cluster& cluster, Verdict& verdict);

  static Words publication() { return {"EVAL", "redis.call('PUBLISH', 'news', redis.call('INCR', 'news'))", "0"}; }

 private:
  struct Subscriber {
    std::optional<Connection> connection;
    int64_t last = 0;
  };

  void subscribe(Subscriber& subscriber, size_t node);

  Cluster& cluster_;
  Verdict& verdict_;
  std::deque<Subscriber> subscribers_;
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::sim
