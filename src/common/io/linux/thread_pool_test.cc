#include "common/io/linux/thread_pool.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>

#include "common/io/linux/time_slice.h"

namespace lockstep::io {
namespace {

int64_t sleeps_of_this_thread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;  // NOLINT(cppcoreguidelines-pro-type-union-access)
}

// How often a job sleeps while it calls `give_way` for a tenth of a second. Time in which a thread was kept from
// running does not count: a spinning loop then ceases to be busy, and an idle one that starts late is busy for a while.
int64_t sleeps(Urgency urgency, bool loop_is_busy, double lateness, bool spins_on_thread = false) {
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
  worker->hurry(lateness);
  started = true;
  loop.run();
  return count;
}

std::string time_slice_of_this_thread() {
  std::ifstream figures("/proc/thread-self/sched");
  std::string line;
  while (std::getline(figures, line) && !line.starts_with("se.slice")) line.clear();
  return line;
}

TEST(ThreadPool, OnlyTheLoopHasAShortTimeSlice) {
  ask_for_time_slice(50ms);
  const std::string long_one = time_slice_of_this_thread();
  ask_for_time_slice(0us);
  const std::string usual = time_slice_of_this_thread();
  if (usual == long_one) GTEST_SKIP() << "this kernel does not let threads choose";

  EventLoop loop;
  const std::unique_ptr<Worker> worker = loop.worker("job", Urgency::kBackground);
  loop.post([&] {
    EXPECT_NE(time_slice_of_this_thread(), usual);
    worker->run([&] { EXPECT_EQ(time_slice_of_this_thread(), usual); }, [&] { loop.stop(0); });
  });
  loop.run();
}

TEST(ThreadPool, AJobGivesWayOnlyToABusyLoopAndUntilItIsHurried) {
  EXPECT_GT(sleeps(Urgency::kSteady, true, 0), 0);
  EXPECT_GT(sleeps(Urgency::kSteady, true, 0, true), 0);
  EXPECT_GT(sleeps(Urgency::kSteady, true, 0.5), 0);
  EXPECT_EQ(sleeps(Urgency::kSteady, false, 0), 0);
  EXPECT_EQ(sleeps(Urgency::kSteady, true, 1), 0);
  EXPECT_EQ(sleeps(Urgency::kPrompt, true, 0), 0);
}

}  // namespace
}  // namespace lockstep::io
