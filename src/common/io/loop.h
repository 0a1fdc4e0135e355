// A thread of control. Every callback runs on the loop that it was registered with, never from inside the call that
// registered it. A turn is: wait for events, run their callbacks, run the deferred tasks, send what was written.
#pragma once

#include "common/base/bytes.h"

namespace lockstep::io {

// A background thread for blocking or long work, which runs jobs in the order given. Destroying it waits for the
// running job, drops the others, and calls no more `done`.
class Worker {
 public:
  virtual ~Worker() = default;
  virtual void run(Task job, Task done) = 0;  // `done` runs on the loop, where both tasks are destroyed
  // The jobs given so far give way the less, the later they are: as usual at 0, and not at all at 1.
  virtual void hurry(double /*lateness*/) {}
};

enum class Urgency : uint8_t {
  kPrompt,
  kSteady,      // rests at `give_way`
  kBackground,  // likewise, and has a low priority
};

// A long job calls this every few microseconds. While the loop or one of its threads is busy, it makes a worker that is
// not prompt work in short stints, and at the moments when no client waits for the core.
void give_way();

// A task that can be scheduled again and again. Destroying it cancels it, also from inside its own task.
class Alarm {
 public:
  virtual ~Alarm() = default;
  // Each of these replaces the earlier schedule, except that `this_turn` and `next_turn` never postpone each other.
  virtual void after(Duration delay) = 0;
  virtual void this_turn() = 0;  // after this turn's events and before its sends: the way to batch by load
  virtual void next_turn() = 0;  // after the next look at sockets and timers: the way to slice long work
  virtual void cancel() = 0;
  virtual bool pending() const = 0;
};

constexpr size_t kClientThreadsMax = 16;  // they are numbered from 0, which is the loop's own thread

class Loop;

// A further thread, with a loop of its own that has no workers and is never stopped. Only the thread that started it
// makes these calls. Whatever was made from its loop must be destroyed first, on it or while it is held.
class Thread {
 public:
  virtual ~Thread() = default;  // drops what was posted and has not run
  virtual Loop& loop() = 0;

  // Waits until the thread is between two turns, and keeps it there. Until `release` the caller may act in its place.
  // It takes at least one turn between two holds.
  virtual void hold() = 0;
  virtual void release() = 0;
  virtual void ask_to_hold() = 0;  // before `hold`, so that several threads come to a stand side by side
};

class Loop {
 public:
  virtual ~Loop() = default;

  virtual Instant now() = 0;  // read afresh on each call; keeps counting while the process or machine is paused
  virtual UnixMs wall_ms() = 0;
  virtual uint64_t entropy() = 0;
  virtual Duration idle_time() const { return 0us; }  // in all

  virtual std::unique_ptr<Alarm> alarm(Task task) = 0;
  virtual std::unique_ptr<Worker> worker(View name, Urgency urgency) = 0;
  // From any thread, as are the clocks and `idle_time`. Tasks run in the order posted. Each poster bounds its own.
  virtual void post(Task task) = 0;

  virtual size_t cores() const { return 1; }  // so many threads can run at once, this one included
  virtual std::unique_ptr<Thread> start_thread(View /*name*/) { return nullptr; }

  // Ends the process with this exit status at the end of this turn. The first call counts.
  virtual void stop(int status) = 0;
};

}  // namespace lockstep::io
