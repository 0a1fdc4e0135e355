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

// How often a job sleeps while it calls `give_way` for a tenth of a second.
int64_t sleeps(Urgency urgency, bool loop_is_busy, bool hurried) {
  EventLoop loop;
  std::unique_ptr<Alarm> spin;
  spin = loop.alarm([&] { spin->next_turn(); });
  if (loop_is_busy) spin->next_turn();
  const std::unique_ptr<Worker> worker = loop.worker("job", urgency);
  int64_t count = 0;
  std::atomic<bool> started = false;
  worker->run(
      [&] {
        while (!started || (loop_is_busy && !loop.busy(loop.now()))) continue;
        const int64_t before = sleeps_of_this_thread();
        for (const Instant end = loop.now() + 100ms; loop.now() < end;) give_way();
        count = sleeps_of_this_thread() - before;
      },
      [&] { loop.stop(0); });
  if (hurried) worker->hurry();
  started = true;
  loop.run();
  return count;
}

TEST(ThreadPool, AJobGivesWayOnlyToABusyLoopAndUntilItIsHurried) {
  EXPECT_GT(sleeps(Urgency::kSteady, true, false), 0);
  EXPECT_EQ(sleeps(Urgency::kSteady, false, false), 0);
  EXPECT_EQ(sleeps(Urgency::kSteady, true, true), 0);
  EXPECT_EQ(sleeps(Urgency::kPrompt, true, false), 0);
}

}  // namespace
}  // namespace lockstep::io
