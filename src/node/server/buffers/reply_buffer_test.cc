#include "node/server/buffers/reply_buffer.h"

#include <gtest/gtest.h>

#include "node/server/buffers/buffer_account.h"
#include "sim/world.h"
#include "testing/slow_socket.h"

namespace lockstep::server {
namespace {

using testing::SlowSocket;

class Buffers : public ::testing::Test, private ReplyBuffer::Owner {
 protected:
  std::function<void()> spool_waker() override {
    return [] {};
  }
  void on_replies_lost() override { FAIL(); }

  Bytes read_all() {
    socket.bytes_max = SIZE_MAX;
    for (int step = 0; step < 1000 && replies.unsent() > 0; ++step) {
      replies.flush();
      world.run_for(10ms);
    }
    return std::exchange(socket.taken, {});
  }
  void complete_first(View reply) {
    unanswered.settle(unanswered.first());
    replies.complete(*unanswered.take_first(), reply);
  }
  InFlight& submit() { return unanswered.add(std::unique_ptr<InFlight>(new (arena) InFlight)); }
  void reply(View bytes) {
    replies.next().append(bytes);
    replies.recount();
  }

  sim::World world{1};
  sim::Machine& machine = world.add_machine("node");
  io::Env& env = machine.env();
  BufferPool pool{env, kMiB, "/spool", 16 * kMiB};
  SlowSocket socket;
  Arena arena;
  InFlightTotals totals;
  Unanswered unanswered{totals};
  ReplyBuffer replies{*this, socket, pool, unanswered};
};

TEST_F(Buffers, RepliesWaitBehindARequestInFlightAndInvalidationsDoNot) {
  reply("a");
  submit();
  reply("c");
  submit().muted = true;
  reply("d");
  replies.add_invalidation("!");
  EXPECT_EQ(replies.bytes(), 4);
  EXPECT_EQ(read_all(), "a");
  complete_first("b");
  complete_first("muted");
  EXPECT_EQ(read_all(), "b!cd");
  EXPECT_TRUE(replies.settle());
}

TEST_F(Buffers, AnInvalidationCanAlsoFollowAReplyThatMayBeOlder) {
  submit().is_cached = true;
  replies.add_invalidation("!");
  replies.release_invalidations();
  complete_first("a");
  EXPECT_EQ(read_all(), "!a!");
}

TEST_F(Buffers, LatePushesFollowTheReplyThatIsBeingMade) {
  Broadcast message(Bytes("?shared"));
  submit().asked = true;
  reply("1");
  complete_first("only for the command");
  replies.add_push('>', "2", {.is_late = true});
  replies.add_shared('>', message, {.is_late = true});
  EXPECT_EQ(read_all(), "");
  reply("a");
  replies.release_late_pushes();
  EXPECT_EQ(read_all(), "a1>2>shared");
}

TEST_F(Buffers, NothingOfADraftLeavesUntilItIsSent) {
  reply("a-void");
  replies.begin_draft(replies.next(), 1);
  replies.drop_draft();
  reply("first");
  replies.begin_draft(replies.next(), 1);
  replies.draft().append(" last");
  EXPECT_EQ(read_all(), "a");
  replies.send_draft();
  EXPECT_EQ(read_all(), "first last");
}

TEST_F(Buffers, ASpooledDraftHoldsNoMemoryAndComesBackInLargeReadsThoughMemoryIsShort) {
  pool.charge(0, kMiB / 2);
  const Bytes part(256 * kKiB, 'v');
  reply(part);
  replies.begin_draft(replies.next(), 0);
  ASSERT_TRUE(replies.find_room_for_draft());
  replies.draft().append(part + "z");
  replies.send_draft();
  socket.bytes_max = 10'000;
  for (int step = 0; step < 10; ++step, world.run_for(100ms)) replies.flush();
  EXPECT_LT(replies.held_bytes() + pool.budget().used(), kMiB / 2 + Budget::kSmallBytes);
  socket.bytes_max = SIZE_MAX;
  for (int step = 0; step < 10; ++step, world.run_for(100ms)) replies.flush();
  EXPECT_TRUE(socket.taken == part + part + "z");
}

TEST_F(Buffers, ASpooledReplyDoesNotWaitBehindOthersThatAreBeingWritten) {
  const Bytes piece(2 * Budget::kSmallBytes, 'v');
  const auto due = pool.spool().put(piece, 0, [] {});
  world.run_for(1s);
  std::vector<std::shared_ptr<Spool::Run>> others;
  while (others.size() < 100) others.push_back(pool.spool().put(piece, 0, [] {}));
  ASSERT_TRUE(world.run_until(
      [&] {
        due->take(piece.size(), socket);
        socket.flush();
        return due->left() == 0;
      },
      10s));
  EXPECT_GT(pool.spool().unwritten_bytes(), 50 * piece.size());
}

TEST_F(Buffers, RepliesDoNotWaitForTheSpoolToWriteThem) {
  const Bytes large(100 * kKiB, 'v');
  machine.disk().hang(true);
  reply(large + "z");
  replies.queue_reply(replies.next(), 0);
  ASSERT_TRUE(replies.spool());
  EXPECT_TRUE(read_all() == large + "z");
  machine.disk().hang(false);
}

TEST_F(Buffers, QueuedRepliesGiveUpTheirMemoryToTheSpoolAndArriveWhole) {
  const Bytes large(2 * kMiB, 'v');
  reply("a" + large);
  EXPECT_FALSE(replies.spool()) << "they are in the socket's buffer";
  replies.queue_reply(replies.next(), 1);
  ASSERT_TRUE(replies.may_spool() && replies.spool());
  world.run_for(1s);
  EXPECT_LT(replies.held_bytes() + pool.budget().used(), Budget::kSmallBytes);
  reply("z");
  EXPECT_TRUE(read_all() == "a" + large + "z");
  EXPECT_EQ(pool.spool().used_bytes(), 0);
}

TEST_F(Buffers, EqualRefusalsTakeNoRoom) {
  for (int count = 0; count < 100'000; ++count) {
    ASSERT_TRUE(replies.pack_refusals());
    reply("-NOTRUN refused\r\n");
  }
  EXPECT_LT(replies.held_bytes(), 2 * PushQueue::kPackBytesMax);
  EXPECT_EQ(read_all().size(), 1'700'000);
}

TEST_F(Buffers, ASubscriberMayFallBehindByHalfOfThePoolAndThenLosesOnlyItsLastMessages) {
  Broadcast message('?' + Bytes(100 * kKiB, 'm'));
  size_t admitted = 0;
  for (; replies.admit_push(100 * kKiB, message.kept()); ++admitted) {
    ASSERT_TRUE(replies.should_share(100 * kKiB, {}));
    replies.add_shared('>', message, {});
  }
  EXPECT_EQ(admitted, 5);
  EXPECT_LT(pool.budget().used(), 101 * kKiB) << "it is kept once";
  EXPECT_TRUE(replies.should_share(1, {}));
  EXPECT_TRUE(replies.drop_shared());
  EXPECT_TRUE(read_all() == '>' + Bytes(100 * kKiB, 'm'));
}

TEST_F(Buffers, AClientIsNotReadingOnceATickFindsThatItHasTakenNothing) {
  replies.sample();
  EXPECT_FALSE(replies.is_unread());
  reply("ab");
  replies.sample();
  EXPECT_TRUE(replies.is_unread());
  socket.bytes_max = 1;
  replies.flush();
  EXPECT_FALSE(replies.is_unread());
}

TEST_F(Buffers, AnAccountStallsUnlessItsClientMovesManyBytesOrIsHeldUp) {
  std::optional<BufferAccount> account(pool);
  Instant now = env.loop.now();
  const auto stalls = [&](const BufferAccount::Sample& sample) {
    account->sample(sample, now += 1s);
    return account->is_stalled(now, 1s);
  };
  EXPECT_FALSE(stalls({}));
  account->set(kMiB, [&] { return now; });
  EXPECT_FALSE(account->is_stalled(now, 1s));
  EXPECT_TRUE(stalls({.received = 100, .unsent = kMiB}));
  EXPECT_TRUE(stalls({.received = 100, .unsent = kMiB - 100}));
  EXPECT_FALSE(stalls({.received = 100, .unsent = kMiB / 2}));
  EXPECT_FALSE(stalls({.received = kMiB, .unsent = kMiB / 2}));
  EXPECT_FALSE(stalls({.received = kMiB, .unsent = kMiB / 2, .held_up = true}));
  EXPECT_EQ(pool.budget().used(), kMiB);
  account.reset();
  EXPECT_EQ(pool.budget().used(), 0);
}

}  // namespace
}  // namespace lockstep::server
