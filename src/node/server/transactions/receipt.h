// Tells when the peer's machine has acknowledged a socket's output up to some point.
#pragma once

#include "common/io/network.h"

namespace lockstep::server {

class Receipt {
 public:
  // `end_of_output` is the socket's `written`, and whatever waits to be added to that.
  Receipt(const io::Socket& socket, uint64_t end_of_output) : end_(end_of_output) {
    // What has not been sent may yet grow, as TLS wraps it in records. So its end is taken too high, never too low.
    if (const uint64_t unsent = end_of_output - socket.sent(); unsent > 0) end_ += unsent + kKiB;
  }

  bool has_come(const io::Socket& socket, uint64_t end_of_output) const {
    const uint64_t sent = socket.sent();
    return sent >= std::min(end_, end_of_output) + socket.undelivered();
  }

 private:
  uint64_t end_;
};

}  // namespace lockstep::server
