// Gives heavy writes their turns: one at a time in the whole cluster, at the pace of its slowest node.
//
// A node that has one *calls*, and calls queue in log order. Each node says that it is ready for the first call once it
// has rested for as long as the last heavy write took it. When all have, the caller logs its write. A node that does
// not answer in time is not waited for again until it does. Nothing here decides an outcome.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "io/loop.h"
#include "machine/checkpoint.h"
#include "machine/words.h"

namespace lockstep::machine {

class Turns {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual bool say(const Word& word) = 0;  // false if this node may not propose
    virtual feed::Incarnation incarnation() const = 0;
    virtual void on_turn() = 0;  // log a heavy write now, or say Pass
  };

  Turns(io::Loop& loop, const Checkpoint& state, Owner& owner)
      : loop_(loop), state_(state), owner_(owner), alarm_(loop.alarm([this] { advance(); })) {}

  void call();  // unless this node's last call is still open

  // From the log.
  void on_call(feed::Incarnation origin, keyspace::Version version);
  void on_ready(feed::Incarnation origin, keyspace::Version call);
  void on_turn_over(feed::Incarnation origin, Duration took);

 private:
  struct Open {
    feed::Incarnation origin = 0;
    keyspace::Version version = 0;
    absl::flat_hash_set<feed::Incarnation> ready;
    std::optional<Instant> first_since;
    bool answered = false;
    bool given = false;
  };

  void advance();
  bool has_come(Instant time);
  bool all_are_ready(const Open& call) const;
  void drop_first();

  io::Loop& loop_;
  const Checkpoint& state_;
  Owner& owner_;
  std::deque<Open> calls_;
  absl::flat_hash_set<feed::Incarnation> absent_;
  Instant rested_at_;
  bool calling_ = false;
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::machine
