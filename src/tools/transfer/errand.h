// Import, export, backup and restore are each one long series of steps, so they are written as such: a step that has to
// wait runs the loop until it can go on, and one that fails throws.
#pragma once

#include "common/io/system.h"

namespace lockstep::transfer {

struct Failed {
  Status cause;
};

template <typename... Args>
[[noreturn]] void fail(fmt::format_string<Args...> format, Args&&... args) {
  throw Failed{failure(format, std::forward<Args>(args)...)};
}

inline void must(Status status) {
  if (!status.ok()) throw Failed{std::move(status)};
}

template <typename T>
T must(Result<T> result) {
  must(result.status());
  return *std::move(result);
}

class Errand {
 public:
  // Runs `steps`, and returns what they failed with. SIGINT and SIGTERM fail them at their next wait.
  static Status run(io::System& system, Visitor<void(Errand&)> steps);

  io::Env& env() { return system_.env(); }
  Instant now() { return env().loop.now(); }

  // `done` is asked after each `wake`, and a few times a second.
  void wait(Visitor<bool()> done);
  void wake() { env().loop.stop(0); }
  void sleep(Duration time);

  // From now on a first signal only sets `asked_to_stop`.
  void stop_gently() { signals_allowed_ = signals_ + 1; }
  void carry_on() { signals_allowed_ = signals_; }  // to clean up after a signal, until the next
  bool asked_to_stop() const { return signals_ > 0; }

  // Cheap enough to call often, and long work must: now and then it serves sockets and signals, and prints the line.
  void progress(Visitor<Bytes()> line);

 private:
  explicit Errand(io::System& system);

  io::System& system_;
  std::unique_ptr<io::Alarm> tick_;
  int signals_ = 0;
  int signals_allowed_ = 0;
  Instant next_turn_;
  Instant next_line_;
  Bytes last_line_;
};

}  // namespace lockstep::transfer
