#include "common/io/linux/event_loop.h"

#include <gtest/gtest.h>

#include "common/io/cpu.h"

namespace lockstep::io {
namespace {

Duration processor_time() {
  const auto [user, system] = cpu_time();
  return user + system;
}

TEST(EventLoop, LoopsThatPollMissNoPostAndSleepOnceThereIsNoWork) {
  EventLoop loop(16);
  std::function<void()> serve;
  const std::unique_ptr<Thread> thread = loop.start_thread("clients");
  int left = 2000;
  serve = [&] { --left == 0 ? loop.stop(0) : thread->loop().post([&] { loop.post(serve); }); };
  serve();
  loop.run();

  const Duration before = processor_time();
  const std::unique_ptr<Alarm> end = loop.alarm([&] { loop.stop(0); });
  end->after(1s);
  loop.run();
  EXPECT_LT(processor_time() - before, 300ms);
}

TEST(EventLoop, AWatchIsLookedAtOnceWithoutAnEventUnlessItHasEnded) {
  EventLoop loop;
  std::vector<uint32_t> calls;
  std::optional<EventLoop::Watch> second(std::in_place, loop, -1, [](uint32_t) { ADD_FAILURE(); });
  EventLoop::Watch first(loop, -1, [&](uint32_t events) {
    calls.push_back(events);
    second.reset();
  });
  first.look_next_turn();
  first.look_next_turn();
  second->look_next_turn();
  const std::unique_ptr<Alarm> end = loop.alarm([&] { loop.stop(0); });
  end->after(5ms);
  loop.post([] {});
  loop.run();
  EXPECT_EQ(calls, std::vector<uint32_t>{0});
}

TEST(EventLoop, EverySleepingThreadHearsOfWhatWasPostedInOneTurn) {
  constexpr int kThreads = 6;
  EventLoop loop(16);
  std::vector<std::unique_ptr<Thread>> threads(kThreads);
  for (auto& thread : threads) thread = loop.start_thread("clients");
  int left = 100 * kThreads;
  std::unique_ptr<Alarm> round;
  const auto on_answer = [&] {
    if (--left % kThreads == 0) left == 0 ? loop.stop(0) : round->after(500us);
  };
  round = loop.alarm([&] {
    const bool replaces_one = left % (10 * kThreads) == 0;
    if (replaces_one) threads[0]->loop().post([] {});  // which would have had to wake the others
    if (replaces_one) threads[0] = loop.start_thread("clients");
    for (const auto& thread : threads) thread->loop().post([&] { loop.post(on_answer); });
  });
  round->next_turn();
  const std::unique_ptr<Alarm> end = loop.alarm([&] { loop.stop(1); });
  end->after(60s);
  EXPECT_EQ(loop.run(), 0);
  threads.clear();
}

}  // namespace
}  // namespace lockstep::io
