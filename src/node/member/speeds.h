// Compares the speed of each node that lags with this node's. It does no I/O.
//
// All nodes apply the same operations. One that lags keeps saying how far it has come, and works all the while. So two
// of its vouchers show how long it took over a stretch of the log, and this node remembers how long it took itself.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "log/feed/entry.h"
#include "node/machine/strain.h"

namespace lockstep::node {

class Speeds {
 public:
  enum class Verdict : uint8_t {
    kUnknown,        // also of a node that is too far behind to be waited for without a break
    kALittleSlower,  // it has about half of this node's speed, or more
    kFarSlower,
  };

  // Call it often while this node applies. `work` is the time that it has spent on that, in all.
  void sample(Instant now, keyspace::Version applied, Duration work);
  // The node has said that it had applied so much, in an entry of that time.
  Verdict judge(feed::Incarnation node, keyspace::Version applied, UnixMs time);

 private:
  struct Sample {
    Instant at;
    keyspace::Version applied = 0;
    Duration work{0};
  };
  struct Other {
    keyspace::Version applied = 0;
    UnixMs heard_at = 0;
    UnixMs moved_at = 0;
    std::optional<Duration> own_work_then;
    Duration took{0};  // over the latest stretches
    Duration own_took{0};
  };

  std::optional<Duration> own_work_at(keyspace::Version applied) const;

  std::deque<Sample> samples_;
  Duration reported_work_{0};
  absl::flat_hash_map<feed::Incarnation, Other> others_;
};

}  // namespace lockstep::node
