// Processes whose loops take turns on the calling thread, for counting what their code does. Unlike the simulator it
// has no chance and no faults, and does next to nothing inside a turn: sockets, files and background jobs move between
// turns, and so does the clock.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "common/base/random.h"
#include "common/io/env.h"

namespace lockstep::testing {

class SteppedWorld {
 public:
  struct Counts {
    uint64_t turns = 0;
    uint64_t clock_reads = 0;
    uint64_t disk_reads = 0;
  };

  // Of all the loops of one process.
  struct Meter {
    Counts counts;
    std::function<void(Visitor<void()> turn)> take_turn = [](Visitor<void()> turn) { turn(); };
  };

  SteppedWorld();
  ~SteppedWorld();

  io::Env& add_process(size_t cores = 1);  // with a disk of its own. Whatever is made from it must end before the world
  static Meter& meter_of(io::Env& process);

  Instant now() const { return now_; }
  void run_for(Duration span);
  void run_until(
      Visitor<bool()> done);  // the clock moves only while no loop has work. It aborts after a minute of that

 private:
  class Loop;
  class Reader;
  class Socket;
  class Worker;
  class Process;

  void settle();
  void skip_to_next_timer(Instant latest);

  Instant now_{1h};
  Rng rng_{1};
  std::vector<Loop*> loops_;
  std::map<Bytes, std::pair<Loop*, io::Network::Accept>, std::less<>> listeners_;
  std::deque<std::unique_ptr<Process>> processes_;
};

}  // namespace lockstep::testing
