// A simulated machine, which runs one process at a time. It begins with a process running and no program in it: a
// test may keep objects made from `env` itself, or hand them over with `boot` so that faults destroy and remake them.
//
// Faults are for a test's own code and for events of the world, not for the callbacks of the machine that they strike.
#pragma once

#include <functional>

#include "common/base/check.h"
#include "common/io/env.h"
#include "sim/disk.h"
#include "sim/network.h"

namespace lockstep::sim {

class Machine {
 public:
  Machine(Timeline& timeline, Network& network, io::Chaos& chaos, View name);

  const Bytes& name() const { return name_; }
  Bytes address(uint16_t port) const { return fmt::format("{}:{}", name_, port); }
  io::Env& env() { return env_; }  // the same for every process
  Loop& loop() { return loop_; }   // its clocks and timing
  Disk& disk() { return disk_; }

  // Runs `make(env)` now and at each `start`, and keeps the unique_ptr that it returns while that process lives.
  template <typename Make>
  void boot(const Make& make) {
    CHECK(program_ == nullptr);
    make_ = [make = make](io::Env& env) mutable -> std::shared_ptr<void> { return make(env); };
    start();
  }
  template <typename Program>
  Program* program() const {  // of the type that `make` returns; null while there is none
    return static_cast<Program*>(program_.get());
  }

  // A crash may catch workers in the middle of a job, and destructors leave no trace on the disk or the network.
  void kill();       // peers see its connections close, and unsynced writes survive
  void power_off();  // peers hear nothing, and unsynced writes are lost or torn
  void halt();       // like `kill`, between jobs
  void start();      // does nothing if its program is running
  void restart() {
    kill();
    start();
  }
  void pause() { loop_.set_paused(running()); }
  void resume() { loop_.set_paused(false); }

  bool running() const { return loop_.running(); }  // also while paused
  bool paused() const { return loop_.paused(); }
  std::optional<int> exit_status() const { return exit_status_; }  // if the last process stopped by itself

 private:
  const Bytes name_;
  Loop loop_;
  Disk disk_;
  Host host_;
  io::Env env_;
  std::function<std::shared_ptr<void>(io::Env&)> make_;
  std::shared_ptr<void> program_;
  std::optional<int> exit_status_;
};

}  // namespace lockstep::sim
