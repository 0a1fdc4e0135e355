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

}  // namespace
}  // namespace lockstep::io
