#include "node/machine/withheld.h"

#include <gmock/gmock.h>

#include "node/resp/reply_parser.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using ::testing::ElementsAre;
using ::testing::StartsWith;

class WithheldReplies : public ::testing::Test {
 protected:
  WithheldReplies() {
    rig.outbox.add_signal(Kind::kUpgrade, {});
    rig.on_proposal = [this](Bytes payload) { log.propose(std::move(payload)); };
    rig.on_reply = [this](uint64_t ticket, View reply) {
      answers.push_back(fmt::format("{} {}", ticket, resp::describe(reply).substr(0, 9)));
    };
    commit();
  }

  void send(uint32_t connection, const Bytes& command) {
    testing::Parsed parsed({testing::split(command)});
    parsed.request.connection = connection;
    parsed.request.expires = Instant::max();
    rig.submit(parsed.request, ++tickets);
  }

  // One round of the log. Returns the replies that it brings.
  std::vector<Bytes> commit() {
    world.run_for(1ms);
    rig.play(log);
    return std::exchange(answers, {});
  }

  const Bytes unknown_script = "EVALSHA " + Bytes(40, 'a') + " 0";
  sim::World world{1};
  testing::WrittenLog log;
  testing::MachineRig rig{world, {}};
  uint64_t tickets = 0;
  std::vector<Bytes> answers;
};

TEST_F(WithheldReplies, WaitForTheirOwnNoticesAndKeepTheirOrder) {
  send(1, unknown_script);
  send(1, "INCR n");
  send(2, "INCR n");
  world.run_for(1ms);
  rig.receive(log);
  send(1, unknown_script);
  send(1, "INCR n");
  ASSERT_TRUE(world.run_until([&] { return !answers.empty(); }, 1s));
  EXPECT_THAT(std::exchange(answers, {}), ElementsAre("3 2"));
  EXPECT_THAT(commit(), ElementsAre("1 -NOSCRIPT", "2 1"));
  EXPECT_THAT(commit(), ElementsAre("4 -NOSCRIPT", "5 3"));
  send(1, "INCR n");
  EXPECT_THAT(commit(), ElementsAre("6 4"));
}

TEST_F(WithheldReplies, WaitBehindATransactionThatLackedAScript) {
  testing::Parsed parsed({{"INCR", "n"}, testing::split(unknown_script)}, true);
  parsed.request.connection = 1;
  parsed.request.expires = Instant::max();
  rig.submit(parsed.request, ++tickets);
  EXPECT_THAT(commit(), ElementsAre());
  EXPECT_THAT(commit(), ElementsAre(StartsWith("1 [1")));
}

TEST_F(WithheldReplies, WaitOnceThoughARetryRepeatsTheNoticeOfItsFirstAttempt) {
  for (const uint32_t connection : {1, 2, 1}) {
    testing::Parsed parsed({{"FCALL", "none", "0"}});
    parsed.request.once = Once{"client", 1};
    parsed.request.connection = connection;
    parsed.request.expires = Instant::max();
    rig.submit(parsed.request, ++tickets);
  }
  EXPECT_THAT(commit(), ElementsAre());
  EXPECT_THAT(commit(), ElementsAre("1 -ERR Func", "2 -ERR Func", "3 -ERR Func"));
}

class LargeWithheldReplies : public WithheldReplies {
 protected:
  LargeWithheldReplies() {
    send(1, "SET k " + Bytes(600 * kKiB, 'v'));
    commit();
    rig.on_doubt = [this](uint64_t ticket) { answers.push_back(fmt::format("{} lost", ticket)); };
  }

  void send_too_much() {
    tickets = 0;
    for (const Bytes& command : {unknown_script, Bytes("GETEX k"), unknown_script, Bytes("GETEX k")}) send(1, command);
    send(2, "INCR n");
    world.run_for(1ms);
    rig.receive(log);
    world.run_for(100ms);
  }
};

TEST_F(LargeWithheldReplies, HoldUpApplyRatherThanFillTheMemory) {
  for (int round = 1; round <= 2; ++round) {
    send_too_much();
    EXPECT_THAT(answers, ElementsAre());
    EXPECT_THAT(commit(),
                ElementsAre("1 -NOSCRIPT", "2 \"vvvvvvvv", "3 -NOSCRIPT", "4 \"vvvvvvvv", fmt::format("5 {}", round)));
  }
}

// If its node died now, a replay that skips something would run the request.
TEST_F(LargeWithheldReplies, LeaveARefusalInDoubtIfItsNoticeDoesNotCome) {
  send_too_much();
  world.run_for(1s);
  EXPECT_THAT(std::exchange(answers, {}), ElementsAre("1 lost", "2 \"vvvvvvvv", "5 1"));
  EXPECT_THAT(commit(), ElementsAre("3 -NOSCRIPT", "4 \"vvvvvvvv"));
}

TEST_F(WithheldReplies, AreLostWithTheirCopy) {
  send(1, unknown_script);
  send(1, "INCR n");
  EXPECT_THAT(commit(), ElementsAre());
  std::vector<uint64_t> lost;
  rig.machine->admission().withheld().abandon([&](uint64_t ticket) { lost.push_back(ticket); });
  EXPECT_THAT(lost, ElementsAre(1, 2));
  EXPECT_THAT(commit(), ElementsAre());
}

}  // namespace
}  // namespace lockstep::machine
