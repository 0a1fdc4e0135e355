// How much room one connection's next request is promised for its reply, before it goes to the log. It does no I/O.
//
// A reply from the log cannot be made again, and its size is known only then. A request whose reply outgrows the
// promise bounces on every node and is sent again with a larger one, which costs two more rounds. So promises are
// generous while there is room, and follow the connection's recent replies.
#pragma once

#include <optional>

#include "common/base/bytes.h"

namespace lockstep::server {

class ReplyRoom {
 public:
  struct Situation {
    size_t needed = 0;     // as a bounce has shown
    size_t promised = 0;   // to this connection's other requests
    size_t unsent = 0;     // of its replies
    size_t free = 0;       // on the node
    size_t in_flight = 0;  // requests, on the node
    bool calm = false;     // the client buffers are
  };
  // Nothing if it must wait.
  std::optional<size_t> choose(const Situation& situation, Instant now) const;
  void on_reply(size_t weight, Instant now);

 private:
  size_t expected(Instant now) const;

  size_t largest_ = 0;
  Instant largest_at_;
};

}  // namespace lockstep::server
