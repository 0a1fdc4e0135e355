#include "node/machine/watch_table.h"

#include <gtest/gtest.h>

#include "node/machine/behaviour.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using Verdict = WatchTable::Verdict;

constexpr feed::Incarnation kHolder = 1;
constexpr feed::Incarnation kOther = 2;
constexpr uint64_t kAddress = 77;

// For each behaviour that has the table.
class Watches : public ::testing::TestWithParam<uint32_t> {
 protected:
  void SetUp() override { pass(0); }

  void tell(feed::Incarnation origin, const WatchNote& note) {
    table.on_note(origin, bytes_of_note(note), ++version, now, behaviour);
  }
  uint64_t watch(std::vector<Bytes> keys, uint64_t address = kAddress) {
    tell(kHolder, WatchedKeys{++last_watch, address, 0, std::move(keys)});
    return last_watch;
  }
  void leave(uint64_t id) { tell(kHolder, WatchNews{.left_behind = {id}}); }
  void change(const Bytes& key) { changed_at[key] = ++version; }
  void ask(uint64_t number) { tell(kOther, WatchNews{.questions = {{kHolder, kAddress, 0, number}}}); }
  void answer() { tell(kHolder, WatchNews{.answers = table.questions_for(kHolder)}); }

  // Through a checkpoint, which must lose nothing.
  void pass(UnixMs ms, bool holder_answers = false) {
    for (const UnixMs end = now + ms; now < end; now = std::min(end, now + 100)) {
      table.on_time(now, behaviour);
      if (holder_answers) answer();
    }
    table.on_time(now, behaviour);
    Bytes bytes;
    Encoder out(bytes);
    table.encode(out, behaviour);
    Decoder in(bytes);
    (table = {}).decode(in, behaviour);
    EXPECT_TRUE(in.finished());
    table.mirror_in(filter);
  }

  Verdict judge(const std::vector<Bytes>& commands, Guard guard = {.address = kAddress, .number = 10},
                feed::Incarnation origin = kOther) {
    std::vector<testing::Words> words;
    for (const Bytes& command : commands) words.push_back(testing::split(command));
    testing::Parsed parsed(words, true);
    parsed.request.guard = guard;
    const auto has_changed = [&](const keyspace::Watch& one) { return changed_at[Bytes(one.key)] > one.version; };
    judgement = table.judge(parsed.request, origin, has_changed);
    may_meet = WatchTable::may_meet_watch(parsed.request, *filter);
    EXPECT_TRUE(may_meet || (judgement.met.empty() && judgement.verdict == Verdict::kRuns));
    return judgement.verdict;
  }
  Verdict buy() { return judge({"SET gold 7"}); }
  void apply_purchase(const Guard& guard, const Outcome& outcome) {
    const std::vector<testing::Words> words{testing::split("SET gold 7")};
    testing::Parsed parsed(words, true);
    parsed.request.guard = guard;
    table.on_transaction(parsed.request, kOther, outcome, behaviour);
  }
  void keep_bouncing(UnixMs ms) {
    for (; ms > 0; ms -= 100) {
      pass(100);
      if (buy() == Verdict::kContested)
        apply_purchase({.address = kAddress, .number = 10}, {.bounced = true, .contested_by = judgement.holders});
    }
  }

  WatchTable table;
  const std::shared_ptr<WatchFilter> filter = std::make_shared<WatchFilter>();
  bool may_meet = false;  // by that, for the last transaction that was judged
  UnixMs now = 1'700'000'000'000;
  keyspace::Version version = 0;
  uint64_t last_watch = 0;
  std::map<Bytes, keyspace::Version> changed_at;
  WatchTable::Judgement judgement;
  uint32_t behaviour = GetParam();
};
INSTANTIATE_TEST_SUITE_P(, Watches, ::testing::Range(4U, kBehaviourVersion + 1));

class WatchesOfBehaviour5 : public Watches {};
INSTANTIATE_TEST_SUITE_P(, WatchesOfBehaviour5, ::testing::Range(5U, kBehaviourVersion + 1));

TEST_P(Watches, OneLeftBehindGuardsOnlyItsAddressAndItsKeysAndOnlyAfterAChange) {
  leave(watch({"gold", "price"}));
  EXPECT_EQ(buy(), Verdict::kRuns);
  change("price");
  EXPECT_EQ(buy(), Verdict::kDiscarded);
  EXPECT_EQ(judge({"SET gold 7"}, {.address = kAddress, .number = 1}, kHolder), Verdict::kDiscarded);
  EXPECT_EQ(judge({"SET gold 7"}, {.address = kAddress + 1, .number = 1}), Verdict::kRuns);
  EXPECT_EQ(judge({"SET hat 1"}), Verdict::kRuns);
  EXPECT_EQ(judge({"SELECT 3", "SET gold 7"}), Verdict::kRuns);
  EXPECT_EQ(judge({"SELECT 3", "SET hat 1", "SELECT 0", "GET gold"}), Verdict::kDiscarded);
}

TEST_P(Watches, TheFilterClearsOtherKeysAndTheseOnceTheirLastWatchHasEnded) {
  const uint64_t first = watch({"gold", "gold"});
  const uint64_t second = watch({"gold"});
  judge({"SET hat 1"});
  EXPECT_FALSE(may_meet);
  WatchTable copy = table;
  copy.on_note(kHolder, bytes_of_note(WatchNews{.ended = {first, second}}), version, now, behaviour);
  for (const uint64_t id : {first, second}) {
    buy();
    EXPECT_TRUE(may_meet);
    tell(kHolder, WatchNews{.ended = {id}});
  }
  buy();
  EXPECT_FALSE(may_meet);
}

TEST_P(Watches, ANewerOneDoesNotStandForAnOlderAndAKeyKeepsItsFirstPoint) {
  const uint64_t older = watch({"gold"});
  change("gold");
  tell(kHolder, WatchedKeys{older, kAddress, 0, {"gold", "price"}});
  leave(older);
  leave(watch({"gold"}));
  EXPECT_EQ(judge({"GET price"}), Verdict::kDiscarded);
  EXPECT_EQ(buy(), Verdict::kDiscarded);
}

TEST_P(Watches, TheMinuteBeginsWhenItIsLeftBehind) {
  const uint64_t id = watch({"gold"});
  change("gold");
  pass(300'000, true);
  leave(id);
  pass(WatchTable::kGuardMs);
  EXPECT_EQ(buy(), Verdict::kDiscarded);
  pass(1100);
  EXPECT_EQ(buy(), Verdict::kRuns);
  EXPECT_TRUE(table.watches().empty());
}

TEST_P(Watches, ALiveOneContestsUntilItsHolderHasAnsweredForThatTransaction) {
  watch({"gold"});
  change("gold");
  EXPECT_EQ(judge({"SET gold 7"}, {.address = kAddress, .number = 1}, kHolder), Verdict::kRuns);
  ask(9);
  answer();
  EXPECT_EQ(buy(), Verdict::kContested);
  EXPECT_EQ(judgement.holders, std::vector{kHolder});
  ask(10);
  EXPECT_EQ(buy(), Verdict::kContested);
  answer();
  EXPECT_EQ(buy(), Verdict::kRuns);
}

TEST_P(Watches, ASilentHolderLeavesThemBehindUnlessItIsSoonHeardAgain) {
  watch({"gold"});
  change("gold");
  ask(10);
  const auto wait = [&](UnixMs ms) { behaviour == 4 ? pass(ms) : keep_bouncing(ms); };
  wait(WatchTable::kAnswerMs - 100);
  EXPECT_EQ(buy(), Verdict::kContested);
  wait(200);
  EXPECT_EQ(buy(), Verdict::kDiscarded);
  tell(kHolder, WatchNews{});
  EXPECT_EQ(buy(), Verdict::kContested);
  answer();
  EXPECT_EQ(buy(), Verdict::kRuns);
  pass(behaviour == 4 ? 2500 : 7000);
  answer();
  EXPECT_EQ(buy(), Verdict::kDiscarded);
}

TEST_P(Watches, AStallOfTheLogMakesNoHolderSilent) {
  watch({"gold"});
  change("gold");
  ask(10);
  table.on_time(now += 100'000, behaviour);
  keep_bouncing(300);
  EXPECT_EQ(buy(), Verdict::kContested);
}

TEST_P(WatchesOfBehaviour5, AWriteThatHoldsUpAllNodesMakesNoHolderSilentFromBehaviour5) {
  for (const uint32_t each : {4, 5}) {
    behaviour = each;
    table = {};
    watch({"gold"});
    change("gold");
    pass(3000);
    ask(10);
    answer();
    EXPECT_EQ(buy(), behaviour == 4 ? Verdict::kDiscarded : Verdict::kRuns);
  }
}

TEST_P(WatchesOfBehaviour5, AHolderThatLagsIsNotSilentFromBehaviour6UntilItStopsSayingSoOrIsAsked) {
  const auto lag = [&](UnixMs ms, bool is_asked) {
    for (; ms > 0; ms -= 100) {
      table.on_strain(kHolder, behaviour);
      is_asked ? keep_bouncing(100) : pass(100);
    }
  };
  for (const bool is_asked : {false, true}) {
    table = {};
    watch({"gold"});
    change("gold");
    lag(20'000, false);
    EXPECT_EQ(buy(), behaviour == 5 ? Verdict::kDiscarded : Verdict::kContested);
    if (is_asked) ask(10);
    is_asked ? lag(WatchTable::kAnswerMs, true) : pass(5000);
    EXPECT_EQ(buy(), Verdict::kDiscarded);
  }
}

TEST_P(WatchesOfBehaviour5, AnExecThatWasUndoneLeavesItGuardingItsKeysFromBehaviour5) {
  for (const uint32_t each : {4, 5}) {
    behaviour = each;
    const uint64_t id = watch({"gold"});
    apply_purchase({.commands = id, .watch = id}, {.refused_as_full = true});
    leave(id);
    const Guard resend{.commands = id, .address = kAddress, .number = 1};
    EXPECT_EQ(judge({"SET gold 7"}, resend), behaviour == 4 ? Verdict::kMayHaveRun : Verdict::kRuns);
    change("gold");
    EXPECT_EQ(judge({"SET gold 7"}, resend), behaviour == 4 ? Verdict::kMayHaveRun : Verdict::kDiscarded);
  }
}

TEST_P(WatchesOfBehaviour5, OneThatIsStillHeldGetsAWholeMinuteIfItsNodeThenDies) {
  tell(kHolder, HeldWatchNews{.left_behind = {watch({"gold"})}});
  change("gold");
  pass(50'000, true);
  pass(WatchTable::kGuardMs);
  EXPECT_EQ(buy(), Verdict::kDiscarded);
  pass(8000);
  EXPECT_TRUE(table.watches().empty());
}

TEST_P(Watches, ThoseOfADeadNodeEndThoughNobodyAsks) {
  watch({"gold"});
  change("gold");
  pass(WatchTable::kGuardMs);
  EXPECT_EQ(buy(), Verdict::kDiscarded);
  pass(8000);
  EXPECT_TRUE(table.watches().empty());
}

TEST_P(Watches, ThoseOfAFormerMemberAreLeftBehindAtOnce) {
  watch({"gold"});
  change("gold");
  table.keep_members({});
  EXPECT_EQ(buy(), Verdict::kDiscarded);
}

TEST_P(Watches, AfterItsOwnExecItGuardsOnlyAgainstAResend) {
  for (const bool has_failed : {false, true}) {
    const uint64_t id = watch({"gold"});
    apply_purchase({.commands = id, .watch = id}, {.committed = !has_failed, .discarded = has_failed});
    change("gold");
    leave(id);
    pass(100);
    EXPECT_EQ(buy(), Verdict::kRuns);
    EXPECT_EQ(judge({"SET gold 7"}, {.commands = id, .address = kAddress, .number = 1}),
              has_failed ? Verdict::kDiscarded : Verdict::kMayHaveRun);
  }
}

TEST_P(Watches, KeysThatHaveNoRoomCountAsAnyKeyAndAsChanged) {
  const uint64_t unlisted = watch({});
  EXPECT_EQ(judge({"SET hat 1"}), Verdict::kContested);
  tell(kHolder, WatchNews{.ended = {unlisted}});
  for (size_t bytes = 0; bytes <= WatchTable::kKeyBytesMax; bytes += 4 * kKiB) watch({Bytes(4 * kKiB, 'k')}, 5);
  leave(watch({Bytes(5 * kKiB, 'k')}));
  EXPECT_TRUE(table.watches().at(last_watch).keys.empty());
  EXPECT_EQ(judge({"SET hat 1"}), Verdict::kDiscarded);
}

TEST_P(WatchesOfBehaviour5, ThoseThatOnlyReadGiveWayBeforeAnyOther) {
  leave(watch({"hat"}));
  for (uint64_t count = 0; count < 200; ++count) {
    const uint64_t id = watch({Bytes(16 * kKiB, 'k')}, 5);
    tell(kHolder, HeldWatchNews{.only_read = {{id, count}}});
  }
  pass(100);
  EXPECT_EQ(table.watches().at(last_watch).keys.size(), 1);
  EXPECT_EQ(buy(), Verdict::kRuns);
}

TEST_P(Watches, AFloodOfThemCostsItsOwnAddressAndFillsNothing) {
  leave(watch({"gold"}));
  for (size_t count = 0; count < 2 * WatchTable::kWatchesMax; ++count) {
    leave(watch({std::to_string(count)}, 5));
    if (count % 1000 == 0) table.on_time(now += 100, behaviour);
    ASSERT_FALSE(table.is_full());
  }
  pass(100);
  EXPECT_EQ(buy(), Verdict::kRuns);
  EXPECT_EQ(judge({"SET 0 1"}, {.address = 5, .number = 1}), Verdict::kDiscarded);
  pass(WatchTable::kGuardMs + 1100);
  EXPECT_EQ(judge({"SET 0 1"}, {.address = 5, .number = 1}), Verdict::kRuns);
}

}  // namespace
}  // namespace lockstep::machine
