// What passes between the loop and one connection that is on a client thread: its writes, and their replies. These
// queues belong to the connection and not to a thread, so they keep their order whenever it moves.
#pragma once

#include <mutex>
#include <vector>

#include "node/machine/request.h"

namespace lockstep::server {

class Exchange {
 public:
  // What a machine::Request has besides its encoding.
  struct Submission {
    uint64_t number = 0;  // see InFlight
    Instant expires;
    uint64_t reply_room = 0;
    uint32_t connection = 0;
    resp::Protocol protocol = resp::Protocol::kResp2;
  };
  struct ForLoop {
    std::vector<Submission> submissions;
    Bytes operations;           // theirs, as in the log
    bool has_returned = false;  // the connection has left its thread
  };
  struct Reply {
    Reply(uint64_t request_number, View reply, const machine::Outcome& outcome);
    machine::Outcome outcome() const;  // as much of it as an ordinary request needs

    uint64_t number;
    Bytes text;
    uint64_t weight;
    keyspace::Version version;
    bool failed;
    bool turned_down;
    bool refused_as_full;
  };

  // Each of these returns whether the other side has to be told, since nothing was waiting for it.
  [[nodiscard]] bool add_request(const machine::Request& request, uint64_t number, View operation);
  [[nodiscard]] bool add_reply(Reply reply);

  void note_return();
  ForLoop take_for_loop();
  void forget_return();
  std::vector<Reply> take_replies();

 private:
  std::mutex mutex_;
  ForLoop for_loop_;
  std::vector<Reply> replies_;
};

}  // namespace lockstep::server
