#include "common/io/linux/shared_sends.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "common/base/check.h"
#include "common/io/linux/descriptor.h"

namespace lockstep::io {
namespace {

// One send on each of many connections.
struct Batch {
  explicit Batch(size_t count) : texts(count) {
    for (Bytes& text : texts) {
      std::array<int, 2> ends{};
      CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
      near.emplace_back(ends[0]);
      far.emplace_back(ends[1]);
      text = std::to_string(ends[0]);
      sends.push_back({ends[0], text});
    }
  }
  void expect_each_once() {
    for (size_t index = 0; index < sends.size(); ++index) {
      std::array<char, 64> space{};
      const ssize_t length = recv(*far[index], space.data(), space.size(), 0);
      EXPECT_EQ(View(space.data(), std::max<ssize_t>(length, 0)), texts[index]);
      EXPECT_EQ(std::exchange(sends[index].sent, 0), texts[index].size());
    }
  }

  std::vector<Bytes> texts;
  std::vector<Descriptor> near;
  std::vector<Descriptor> far;
  std::vector<Send> sends;
};

// It makes all the sends on another thread, before their owner can begin.
struct EagerHelper final : SharedSends::Helper {
  explicit EagerHelper(SharedSends& shared) : shared(shared) { shared.add_helper(*this); }
  bool wake_if_asleep() override {
    helped = helped || shared.wants_help();
    std::jthread([this] { shared.help(); }).join();
    return true;
  }

  SharedSends& shared;
  bool helped = false;
};

TEST(SendRing, EachSendIsMadeOnceInBatchesOfAnySize) {
  SendRing ring;
  for (const size_t count : std::to_array<size_t>({0, 1, 2, SendRing::kBatchMax, 7, SendRing::kBatchMax})) {
    Batch batch(count);
    ring.make_all(batch.sends);
    batch.expect_each_once();
  }
}

TEST(SendRing, ASendThatFailsOrFindsNoRoomEndsAtOnceAndHoldsUpNoOther) {
  SendRing ring;
  Batch batch(4);
  const Bytes much(16 * kMiB, 'x');
  batch.far[0] = Descriptor();
  batch.sends[1].bytes = much;
  batch.sends[2] = batch.sends[1];
  ring.make_all(batch.sends);
  EXPECT_EQ(batch.sends[0].error, EPIPE);
  EXPECT_GT(batch.sends[1].sent, 0);
  EXPECT_LT(batch.sends[1].sent, much.size());
  EXPECT_EQ(batch.sends[2].sent, 0);
  EXPECT_EQ(batch.sends[2].error, 0);
  EXPECT_EQ(batch.sends[3].sent, batch.texts[3].size());
}

TEST(SharedSends, OnlyALargeBatchIsShared) {
  for (const size_t count : {3, 32}) {
    SharedSends shared;
    EagerHelper helper(shared);
    Batch batch(count);
    SendRing ring;
    shared.make_all(batch.sends, ring);
    batch.expect_each_once();
    EXPECT_EQ(helper.helped, count == 32);
    EXPECT_FALSE(shared.wants_help());
    shared.remove_helper(helper);
  }
}

TEST(SharedSends, TheOwnerLearnsOfErrorsAndFullBuffers) {
  SharedSends shared;
  EagerHelper helper(shared);
  Batch batch(32);
  const Bytes much(16 * kMiB, 'x');
  batch.far[0] = Descriptor();
  batch.sends[1].bytes = much;
  batch.sends[2] = batch.sends[1];
  SendRing ring;
  shared.make_all(batch.sends, ring);
  EXPECT_EQ(batch.sends[0].error, EPIPE);
  EXPECT_GT(batch.sends[1].sent, 0);
  EXPECT_LT(batch.sends[1].sent, much.size());
  EXPECT_EQ(batch.sends[2].sent, 0);
  EXPECT_EQ(batch.sends[2].error, 0);
  shared.remove_helper(helper);
}

TEST(SharedSends, EachSendIsMadeOnceWhileThreadsOwnAndHelpByTurns) {
  // Every other batch finds it asleep, and is then left to those that happen to look.
  struct Dozer final : SharedSends::Helper {
    bool wake_if_asleep() override { return is_asleep = !is_asleep; }
    bool is_asleep = false;
  } dozer;
  SharedSends shared;
  shared.add_helper(dozer);
  std::array<std::jthread, 4> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      Batch batch(24);
      SendRing ring;
      for (int round = 0; round < 1000; ++round) {
        shared.make_all(batch.sends, ring);
        batch.expect_each_once();
        shared.help();
      }
    });
  }
}

}  // namespace
}  // namespace lockstep::io
