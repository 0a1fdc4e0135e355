// Lets something that uses the disk be ended without a wait on the loop.
//
// Destroying a worker waits for its job, and destroying a reader for its reads. What is built on a gate's `env` can
// first be brought to a stand: once the gate is shut its alarms are silent, no further job starts, and no outcome is
// delivered. When the disk has answered what was under way, it can be destroyed at once. A thread that it has
// started goes on, but begins no further read; it must hand its outcomes to an alarm of the gate's loop.
#pragma once

#include <atomic>
#include <set>

#include "common/io/env.h"

namespace lockstep::node {

// It must outlive all that is built on it.
class Gate final : private io::Loop, private io::Disk {
 public:
  // What is built on it cannot stop the loop, which may owe replies. `on_halt` is called instead.
  Gate(io::Env& outer, Task on_halt)
      : outer_(outer), env_{*this, outer.network, *this, outer.chaos}, on_halt_(std::move(on_halt)) {}

  io::Env& env() { return env_; }
  void shut(Task on_still);  // which is called on a later turn, and may destroy this
  bool is_still() const { return is_still_; }

 private:
  class Worker;
  class Reader;
  class ThreadsReader;

  Instant now() override { return outer_.loop.now(); }
  UnixMs wall_ms() override { return outer_.loop.wall_ms(); }
  uint64_t entropy() override { return outer_.loop.entropy(); }
  Duration idle_time() const override { return outer_.loop.idle_time(); }
  std::unique_ptr<io::Alarm> alarm(Task task) override;
  std::unique_ptr<io::Worker> worker(View name, io::Urgency urgency) override;
  void post(Task task) override { outer_.loop.post(std::move(task)); }
  size_t cores() const override { return outer_.loop.cores(); }
  std::unique_ptr<io::Thread> start_thread(View name) override { return outer_.loop.start_thread(name); }
  void stop(int /*status*/) override { on_halt_(); }

  Result<std::unique_ptr<io::File>> open(View path, io::Access access) override {
    return outer_.disk.open(path, access);
  }
  Result<std::unique_ptr<io::File>> create(View path, io::Access access) override {
    return outer_.disk.create(path, access);
  }
  Status rename(View from, View to) override { return outer_.disk.rename(from, to); }
  Status remove(View path) override { return outer_.disk.remove(path); }
  Result<std::vector<Bytes>> list(View directory) override { return outer_.disk.list(directory); }
  Status make_directory(View path) override { return outer_.disk.make_directory(path); }
  Status sync_directory(View path) override { return outer_.disk.sync_directory(path); }
  Status lock_directory(View path) override { return outer_.disk.lock_directory(path); }
  void overlap(size_t count, Visitor<void(size_t)> call) override { outer_.disk.overlap(count, call); }
  void read_all(std::span<Read> reads) override { outer_.disk.read_all(reads); }
  std::unique_ptr<io::AsyncReader> reader(io::Loop& loop) override;

  bool passes(size_t ended);  // takes note of calls that have ended, and says whether their outcomes are wanted

  io::Env& outer_;
  io::Env env_;
  Task on_halt_;
  std::atomic<bool> shut_ = false;
  size_t under_way_ = 0;                               // jobs and reads
  alignas(64) std::atomic<size_t> threads_reads_ = 0;  // under way besides those
  bool is_still_ = false;
  std::set<Worker*> workers_;
  std::unique_ptr<io::Alarm> still_;
};

}  // namespace lockstep::node
