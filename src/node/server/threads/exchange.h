// What passes between the loop and one connection that is on a client thread: its writes, and their replies. These
// queues belong to the connection and not to a thread, so they keep their order whenever it moves.
#pragma once

#include <mutex>
#include <vector>

#include "node/machine/backend.h"

namespace lockstep::server {

class Exchange {
 public:
  // Goes in front of each request's bytes.
  struct Header {
    uint64_t number = 0;  // see InFlight
    Instant expires;
    uint32_t bytes = 0;
    resp::Protocol protocol = resp::Protocol::kResp2;
    bool follows_reads = false;
    bool is_admitted_unread = false;  // see machine::is_admitted_unread
  };
  struct ForLoop {
    Bytes requests;
    size_t weight = 0;          // that they count for in the log's room
    bool has_returned = false;  // the connection has left its thread
  };
  struct Reply {
    Reply(uint64_t request_number, View reply, const machine::Outcome& outcome);
    Reply(uint64_t request_number, machine::SnapshotPtr before)
        : number(request_number), snapshot(std::move(before)), is_announcement(true) {}
    machine::Outcome outcome() const;  // as much of it as an ordinary request needs

    uint64_t number;
    Bytes text;
    machine::SnapshotPtr snapshot;  // for the reads next to the request
    uint64_t weight = 0;
    keyspace::Version version = 0;
    bool is_announcement = false;  // and no reply: the request is its connection's next to be applied
    bool failed = false;
    bool turned_down = false;
    bool refused_as_full = false;
  };
  static size_t weight_of(View request) { return request.size() + machine::Backend::kBytesPerRequest; }

  // Each of these returns whether the other side has to be told, since nothing was waiting for it.
  [[nodiscard]] bool add_request(const Header& header, View request);
  [[nodiscard]] bool add_replies(std::vector<Reply>& replies);  // which it takes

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
