#include "common/io/linux/thread_pool.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

namespace lockstep::io {
namespace {

int64_t sleeps_of_this_thread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;  // NOLINT(cppcoreguidelines-pro-type-union-access)
}

// How often a job sleeps while it calls `give_way` for a tenth of a second. Time in which a thread was kept from
// running does not count: a spinning loop then ceases to be busy, and an idle one that starts late is busy for a while.
int64_t sleeps(Urgency urgency, bool loop_is_busy, bool hurried, bool spins_on_thread = false) {
  EventLoop loop;
  std::function<void()> spin;
  const std::unique_ptr<Thread> thread = loop.start_thread("clients");
  auto& spinner = spins_on_thread ? static_cast<EventLoop&>(thread->loop()) : loop;
  spin = [&] { spinner.post(spin); };
  if (loop_is_busy) spin();
  const std::unique_ptr<Worker> worker = loop.worker("job", urgency);
  int64_t count = 0;
  std::atomic<bool> started = false;
  worker->run(
      [&] {
        while (!started) continue;
        for (Duration spent{}; spent < 100ms;) {
          const Instant began = loop.now();
          const int64_t before = sleeps_of_this_thread();
          give_way();
          if (loop_is_busy ? !spinner.busy(began) : loop.any_busy(began)) continue;
          count += sleeps_of_this_thread() - before;
          spent += std::min<Duration>(loop.now() - began, 1ms);
        }
      },
      [&] { loop.stop(0); });
  if (hurried) worker->hurry();
  started = true;
  loop.run();
  return count;
}

TEST(ThreadPool, AJobGivesWayOnlyToABusyLoopAndUntilItIsHurried) {
  EXPECT_GT(sleeps(Urgency::kSteady, true, false), 0);
  EXPECT_GT(sleeps(Urgency::kSteady, true, false, true), 0);
  EXPECT_EQ(sleeps(Urgency::kSteady, false, false), 0);
  EXPECT_EQ(sleeps(Urgency::kSteady, true, true), 0);
  EXPECT_EQ(sleeps(Urgency::kPrompt, true, false), 0);
}

}  // namespace
}  // namespace lockstep::io
