// A further thread of a simulated process. Its turns run on a fiber, which may stop at any `io::interleave`: mostly
// for some microseconds, and now and then for as long as a thread that has lost its core.
#pragma once

#include "common/io/interleave.h"
#include "node/machine/run/fiber.h"
#include "sim/turns.h"

namespace lockstep::sim {

class Loop;

class Thread final : public Turns, private io::Interleaver {
 public:
  explicit Thread(sim::Loop& main);
  ~Thread() override;

  Instant now() override;
  UnixMs wall_ms() override;
  Duration idle_time() const override;
  std::unique_ptr<io::Worker> worker(View name, io::Urgency urgency) override;
  void stop(int status) override;

  // For the process's own loop. Events of the timeline refer to a thread, so one that has ended is kept and reused.
  std::unique_ptr<io::Thread> start();
  void run_beside_loop(bool even_if_parked);  // up to its next stop, if it has anything to do
  void end();

 private:
  class Handle;

  bool stands_still() const override;
  double clock_rate() const override;
  Duration waking_time() override;
  void turn() override { resume(); }
  void interleave() override;
  void wait_for_others() override { fiber_.yield(); }

  void resume();
  void plan_resuming(Duration delay);
  void finish_turn();

  sim::Loop& main_;
  machine::Fiber fiber_;
  // In true time.
  Duration started_at_{0};
  Duration parked_until_{0};
  uint64_t resumptions_ = 0;
  bool held_ = false;
  bool destroyed_ = false;
};

}  // namespace lockstep::sim
