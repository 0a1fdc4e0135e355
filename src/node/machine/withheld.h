// Replies that wait until the log shows that their request, or one before it on its connection, was turned down.
//
// A replay that leaves out an operation (precedent.h) meets more or less room than there was, and other scripts. So no
// client hears of a lack of either before its node has logged a *notice* that names the request, unless the
// replies behind it would take too much memory.
#pragma once

#include <deque>
#include <map>

#include "node/machine/outbox.h"

namespace lockstep::machine {

class Withheld {
 public:
  using Answer = Visitor<void(uint64_t ticket, View reply, const Outcome& outcome)>;

  bool holds(uint32_t connection) const { return !replies_.empty() && replies_.contains(connection); }
  // Takes the reply to one of this node's requests if it has to wait, and then returns true. One that there is no room
  // for has those before it answered first.
  bool take(uint32_t connection, uint64_t ticket, View reply, const Outcome& outcome, Outbox& outbox, Answer answer);
  void on_notice(keyspace::Version turned_down, Answer answer);
  void abandon(Visitor<void(uint64_t ticket)> lost);

 private:
  struct Reply {
    uint64_t ticket = 0;
    Bytes bytes;
    std::vector<uint32_t> step_ends;
    Outcome outcome;  // without its views
  };

  void release(uint32_t connection, Answer answer);  // up to the next that awaits a notice

  size_t bytes_ = 0;                               // of the replies to requests that ran
  std::map<uint32_t, std::deque<Reply>> replies_;  // by connection. The first of each awaits its notice
  std::map<keyspace::Version, uint32_t> awaited_;  // and their connections
};

}  // namespace lockstep::machine
