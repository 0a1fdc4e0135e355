#include "common/io/linux/event_loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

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

// Clients get output in a loop's first turn. Returns the number of the turn in which each is sent.
std::vector<int> turns_of_sends(size_t clients, bool is_short_of_cores, bool has_more_events) {
  struct Client final : EventLoop::Sender {
    void send_gathered() override { on_send(); }
    Task on_send;
  };
  const auto group = std::make_shared<EventLoop::Group>();
  if (is_short_of_cores) group->short_of_cores_until = Instant::max();
  EventLoop loop(1, group);
  std::vector<int> turns;
  int turn = 0;
  std::unique_ptr<Alarm> counter;
  counter = loop.alarm([&] {
    ++turn;
    counter->next_turn();
  });
  counter->next_turn();
  std::vector<Client> crowd(clients);
  for (Client& client : crowd) {
    client.on_send = [&] {
      turns.push_back(turn);
      if (turns.size() == clients) loop.stop(0);
    };
  }
  const Descriptor input(eventfd(1, 0));
  EventLoop::Watch watch(loop, *input, [&](uint32_t) {
    if (turn > 0) return;
    for (Client& client : crowd) loop.send_later(client, EventLoop::Watch::Rank::kCrowd);
  });
  watch.set(has_more_events ? EPOLLIN : EPOLLIN | EPOLLET);
  loop.run();
  return turns;
}

TEST(EventLoop, RepliesLeaveInTheirOwnTurnWhileThereAreCoresToSpare) {
  EXPECT_EQ(turns_of_sends(2, false, true), std::vector({1, 1}));
}

TEST(EventLoop, RepliesWaitForNoEventThatHasNotCome) { EXPECT_LE(turns_of_sends(2, true, false).back(), 2); }

TEST(EventLoop, WhileCoresAreShortRepliesGatherOnceHoweverManyTheyAreAndHoweverManyEventsCome) {
  int longest = 0;
  for (int round = 0; round < 20; ++round) {  // a thread that loses its core may use up the time in one turn
    const std::vector<int> turns = turns_of_sends(3 * SendRing::kBatchMax, true, true);
    EXPECT_EQ(turns.back(), turns.front() + 2);
    longest = std::max(longest, turns.front());
  }
  EXPECT_GT(longest, 2);
}

}  // namespace
}  // namespace lockstep::io
