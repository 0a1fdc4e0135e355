// One direction of a simulated connection.
#pragma once

#include <deque>

#include "sim/network.h"

namespace lockstep::sim {

struct Pipe : std::enable_shared_from_this<Pipe> {
  Pipe(Host& from, Host& to) : from(from), to(to) {}

  // Runs `arrive` at the far end, after all that was sent before it, once the way is clear.
  void send(Task arrive, size_t bytes = 0);
  void advance();

  Host& from;
  Host& to;
  bool from_caller = false;
  bool stuck = false;       // behind a packet that was too large
  size_t unread_bytes = 0;  // on the way, or in `received`
  Bytes received;
  Duration received_at{};    // of its last bytes
  bool established = false;  // the listener's answer has arrived
  bool finished = false;     // the end of the stream has arrived
  bool broken = false;       // a reset has arrived
  Task wake_reader;          // null while that socket is not open
  Task wake_writer;
  std::weak_ptr<Pipe> back;  // the other direction, while its reader is open
  bool abandoned = false;    // its reader has closed, so what arrives is answered with a reset

 private:
  void advance_at(Duration time);

  std::deque<std::pair<Duration, Task>> on_the_way_;
};

}  // namespace lockstep::sim
