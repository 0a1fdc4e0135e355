// Replies that wait until the log shows that their request, or one before it on its connection, was refused.
//
// A replay that leaves out an operation (precedent.h) meets more or less room than there was, and other scripts. So no
// client hears of a lack of either before its node has logged a *notice* that names the request. Once the replies
// behind such requests take much memory, apply waits for the notices. If those are slow, the clients hear that the
// requests are in doubt.
#pragma once

#include <deque>
#include <map>

#include "node/machine/outbox.h"

namespace lockstep::machine {

class Withheld {
 public:
  using Answer = Visitor<void(uint64_t ticket, View reply, const Outcome& outcome)>;
  using Lost = Visitor<void(uint64_t ticket)>;

  bool empty() const { return replies_.empty(); }
  bool holds(uint32_t connection) const { return !empty() && replies_.contains(connection); }
  // Takes the reply to one of this node's requests if it has to wait, and then returns true.
  bool take(uint32_t connection, uint64_t ticket, View reply, const Outcome& outcome, Outbox& outbox);
  void on_notice(keyspace::Version refused);  // it has come from the log, and need not be applied
  // Gives the replies that may leave. Returns whether there is room for more.
  bool release(Instant now, Answer answer, Lost lost);
  void abandon(Lost lost);

 private:
  struct Reply {
    uint64_t ticket = 0;
    Bytes bytes;
    std::vector<uint32_t> step_ends;
    Outcome outcome;  // without its views
  };

  // The first reply of that refusal's connection, and those up to the next that awaits a notice.
  void release(keyspace::Version refused, Answer first, Answer rest);

  size_t bytes_ = 0;                               // of the replies to requests that ran
  std::map<uint32_t, std::deque<Reply>> replies_;  // by connection. The first of each awaits its notice
  std::map<keyspace::Version, uint32_t> awaited_;  // and their connections
  std::vector<keyspace::Version> noticed_;         // of those, in order
  std::optional<Instant> full_at_;                 // the first time since a notice last came
};

}  // namespace lockstep::machine
