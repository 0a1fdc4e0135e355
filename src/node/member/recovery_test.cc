#include "node/member/recovery.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "sim/world.h"

namespace lockstep::node {
namespace {

using enum Recovery::Phase;
using enum Identity::Health;
using enum Seeker::Result;

// Stands in for the node, and records what it is told to do.
class RecoveryTest : public ::testing::Test, private Recovery::Driver {
 protected:
  static constexpr Position kJoinedAt = 100;

  // Takes the step that is due, and returns the actions since the last call.
  Bytes actions() {
    world.run_for(1ms);
    return fmt::format("{}", fmt::join(std::exchange(actions_, {}), ", "));
  }
  Bytes after_disk() {
    std::exchange(disk_done_, nullptr)();
    return actions();
  }
  Bytes after(Seeker::Result result) {
    recovery.on_fetch_result(result);
    return actions();
  }
  Bytes start(Identity::Health health) {
    recovery.on_started(health);
    is_open_ = !recovery.is_damaged();
    recovery.on_joined(kJoinedAt);
    recovery.on_ready_to_follow();
    return actions();
  }
  void begin_fetch() {
    actions();
    ASSERT_EQ(recovery.phase(), kAwaitingBarrier);
    recovery.on_barrier(200);
    ASSERT_EQ(actions(), "fetch 200");
    ASSERT_EQ(recovery.phase(), kFetching);
  }

  sim::World world{1};
  Recovery recovery{world.add_machine("node").env().loop, *this};
  Position needs = 11;

 private:
  void note(View action) { actions_.emplace_back(action); }
  void use_disk(View action, Task done) {
    note(action);
    disk_done_ = std::move(done);
  }

  bool has_copy() const override { return is_open_; }
  Position next_entry() const override { return needs; }
  void save_identity() override { note("save"); }
  void follow_log() override { note("follow"); }
  void pause_log() override { note("pause"); }
  void ask_where_log_ends() override { note("barrier"); }
  void read_log_from_start() override { note("read from start"); }
  void rejoin() override {
    note("rejoin");
    recovery.on_left();
  }
  void start_fetch(Position log_end) override { note(fmt::format("fetch {}", log_end)); }
  void on_fetched() override {}
  void stop_fetch() override {}
  void apply_tail() override { note("apply tail"); }
  void drop_tail_if_empty() override { note("drop tail"); }
  void discard_tail() override {}
  void check_own_copy() override { note("check own copy"); }
  void close_copy() override {
    if (std::exchange(is_open_, false)) note("close");
  }
  void open_copy(Task done) override {
    use_disk("open", [this, done = std::move(done)]() mutable {
      is_open_ = true;
      done();
    });
  }
  void on_installed(bool repaired) override { note(repaired ? "repaired" : "installed"); }
  void release_checkpoints() override {}
  void erase_store(Task done) override { use_disk("erase", std::move(done)); }
  void salvage_store(std::optional<uint64_t> suspect_table, Task done) override {
    use_disk(suspect_table ? fmt::format("salvage {}", *suspect_table) : "salvage all", std::move(done));
  }
  void on_too_large() override { note("too little memory"); }
  void on_too_much() override { note("too little disk"); }

  std::vector<Bytes> actions_;
  Task disk_done_;
  bool is_open_ = false;
};

TEST_F(RecoveryTest, ASoundCopyFollowsALogThatReachesBackToIt) {
  EXPECT_EQ(recovery.phase(), kJoining);
  EXPECT_EQ(start(kSound), "follow");
  recovery.on_barrier(200);
  recovery.on_trimmed(needs);
  EXPECT_EQ(actions(), "follow");
  EXPECT_TRUE(recovery.is_idle());
}

TEST_F(RecoveryTest, ACopyThatIsTooOldIsReplacedByAPeers) {
  start(kSound);
  recovery.on_trimmed(needs + 1);
  EXPECT_EQ(actions(), "close, pause, barrier");
  begin_fetch();
  EXPECT_EQ(after(kNoDonor), "");
  EXPECT_TRUE(recovery.accepts_offer());
  EXPECT_FALSE(recovery.has_wrong_checkpoint());
  EXPECT_EQ(after(kInstalled), "open");
  EXPECT_EQ(recovery.phase(), kInstalling);
  EXPECT_EQ(after_disk(), "installed, apply tail");
  recovery.on_tail_applied();
  EXPECT_EQ(actions(), "drop tail");
  EXPECT_TRUE(recovery.is_idle());
}

TEST_F(RecoveryTest, ATrimDuringAnInstallIsJudgedByTheNewCopy) {
  start(kDoubted);
  for (const Position next : {299, 300}) {
    begin_fetch();
    after(kInstalled);
    recovery.on_trimmed(300);
    EXPECT_EQ(actions(), "");
    needs = next;
    EXPECT_EQ(after_disk(), next == 300 ? "installed, follow" : "repaired, close, pause, barrier");
  }
}

TEST_F(RecoveryTest, DamagedFilesGoOnlyOnceAPeerOffersAndASecondDamageHasAllChecked) {
  start(kSound);
  for (const View salvage : {"salvage 7", "salvage all"}) {
    recovery.on_wrong_copy(kUnreadable, 7);
    EXPECT_TRUE(recovery.is_damaged());
    EXPECT_EQ(actions(), "save, close, pause, barrier");
    begin_fetch();
    EXPECT_FALSE(recovery.accepts_offer());
    EXPECT_EQ(actions(), salvage);
    EXPECT_EQ(recovery.phase(), kClearing);
    EXPECT_EQ(after_disk(), "pause, barrier");
    begin_fetch();
    EXPECT_TRUE(recovery.accepts_offer());
    EXPECT_EQ(after(kInstalled), "save, open");
    EXPECT_EQ(after_disk(), "repaired, apply tail");
    EXPECT_EQ(recovery.health(), kSound);
  }
}

TEST_F(RecoveryTest, UnreadableFilesDoNotHideADoubt) {
  start(kDoubted);
  begin_fetch();
  EXPECT_EQ(after(kStoreDamaged), "save");
  EXPECT_TRUE(recovery.has_wrong_checkpoint());
  EXPECT_FALSE(recovery.accepts_offer());
}

TEST_F(RecoveryTest, WithoutAPeerTheStoreIsErasedOnlyOnceTheLogShowsItsStart) {
  start(kOutvoted);
  begin_fetch();
  EXPECT_EQ(after(kNoDonor), "read from start");
  EXPECT_EQ(recovery.phase(), kTryingLog);
  recovery.on_entry_read(1, false);
  EXPECT_EQ(actions(), "erase");
  EXPECT_EQ(after_disk(), "save, open");
  EXPECT_EQ(after_disk(), "repaired, apply tail");
}

TEST_F(RecoveryTest, ADoubtedOneIsErasedForTheLogOnlyIfNoMemberCanHaveACopy) {
  start(kDoubted);
  begin_fetch();
  EXPECT_EQ(after(kNoDonor), "check own copy");
  recovery.on_no_other_copy(true);
  EXPECT_EQ(actions(), "read from start");
}

TEST_F(RecoveryTest, AnUnreadableOneThatProvesIntactIsTakenBackOnceBeforeTheLogIsTried) {
  start(kUnreadable);
  begin_fetch();
  EXPECT_EQ(after(kNoDonor), "check own copy");
  recovery.on_no_other_copy(true);
  EXPECT_EQ(actions(), "save, open");
  EXPECT_EQ(after_disk(), "repaired, rejoin");
  recovery.on_joined(kJoinedAt + 1);
  recovery.on_wrong_copy(kUnreadable, std::nullopt);
  begin_fetch();
  recovery.on_no_other_copy(true);
  EXPECT_EQ(actions(), "read from start");
}

TEST_F(RecoveryTest, WithNothingElseADoubtedCopyIsTakenBackIfItIsIntact) {
  start(kDoubted);
  recovery.on_trimmed(50);
  begin_fetch();
  EXPECT_EQ(after(kNoDonor), "check own copy");
  recovery.on_no_other_copy(false);
  EXPECT_EQ(actions(), "");
  recovery.on_no_other_copy(true);
  EXPECT_EQ(actions(), "save, open");
}

TEST_F(RecoveryTest, AnOutvotedCopyIsNeverTakenBack) {
  start(kOutvoted);
  recovery.on_trimmed(50);
  EXPECT_EQ(actions(), "pause, barrier");
  begin_fetch();
  EXPECT_EQ(after(kNoDonor), "");
}

TEST_F(RecoveryTest, ADisputedCopyIsNeverReplaced) {
  EXPECT_EQ(start(kDisputed), "follow");
  recovery.on_wrong_copy(kUnreadable, 7);
  EXPECT_EQ(actions(), "save, close, pause");
  recovery.on_barrier(200);
  EXPECT_EQ(actions(), "");
  EXPECT_EQ(recovery.phase(), kHalted);
  EXPECT_EQ(recovery.health(), kDisputed);
}

TEST_F(RecoveryTest, TheStoreIsEmptiedForRoomOnlyOnce) {
  start(kDoubted);
  begin_fetch();
  EXPECT_EQ(after(kNoRoom), "erase");
  EXPECT_EQ(after_disk(), "pause, barrier");
  begin_fetch();
  EXPECT_EQ(after(kNoRoom), "too little disk");
}

TEST_F(RecoveryTest, AnOptionalFetchGoesBackToTheLogAndErasesNothingThatMustBeKept) {
  for (const Seeker::Result result : {kNoDonor, kNoRoom}) {
    start(kSound);
    recovery.on_slow_replay(true);
    begin_fetch();
    EXPECT_EQ(after(result), "rejoin");
    EXPECT_EQ(recovery.phase(), kJoining);
    EXPECT_FALSE(recovery.must_keep_own_copy());
  }
}

TEST_F(RecoveryTest, ANodeThatIsTooSmallForTheLogEndsUnlessAPeerOffers) {
  start(kSound);
  recovery.on_outgrown();
  begin_fetch();
  EXPECT_EQ(after(kNoDonor), "too little memory");
}

TEST_F(RecoveryTest, ItWaitsForAPeerThatServesButDeclinesForAWhile) {
  start(kSound);
  recovery.on_outgrown();
  begin_fetch();
  recovery.on_other_nodes(true);
  EXPECT_EQ(after(kNoDonor), "");
  recovery.on_other_nodes(false);
  EXPECT_EQ(after(kNoDonor), "too little memory");
}

TEST_F(RecoveryTest, AfterADivergenceTheLogCountsOnlyIfNoMemberHasACopy) {
  start(kSound);
  EXPECT_FALSE(recovery.is_news_of_divergence(kJoinedAt + 1));
  ASSERT_TRUE(recovery.is_news_of_divergence(kJoinedAt - 1));
  recovery.on_divergence();
  EXPECT_TRUE(recovery.gives_up_replay());
  begin_fetch();
  EXPECT_EQ(after(kNoDonor), "check own copy");
  recovery.on_no_other_copy(true);
  EXPECT_EQ(actions(), "open");
  EXPECT_FALSE(recovery.is_news_of_divergence(kJoinedAt - 1));
}

TEST_F(RecoveryTest, AChosenCopyIgnoresDivergencesUpToItsTie) {
  recovery.on_chosen(kJoinedAt - 2);
  start(kSound);
  EXPECT_FALSE(recovery.is_news_of_divergence(kJoinedAt - 2));
  EXPECT_TRUE(recovery.is_news_of_divergence(kJoinedAt - 1));
}

TEST_F(RecoveryTest, LeavingCancelsTheStepThatIsDueButNotItsCause) {
  start(kSound);
  recovery.on_wrong_copy(kDoubted, std::nullopt);
  recovery.on_left();
  EXPECT_EQ(actions(), "save");
  recovery.on_joined(kJoinedAt + 1);
  recovery.on_ready_to_follow();
  EXPECT_EQ(actions(), "close, pause, barrier");
}

TEST_F(RecoveryTest, AFetchThatEndsAfterItWasGivenUpIsNotInstalled) {
  start(kOutvoted);
  begin_fetch();
  recovery.on_trimmed(300);
  EXPECT_EQ(after(kInstalled), "pause, barrier");
}

TEST_F(RecoveryTest, ADoubtedCopyMakesRoomOnlyOnceEnoughOthersHaveTheirs) {
  start(kDoubted);
  begin_fetch();
  EXPECT_TRUE(recovery.must_keep_own_copy());
  EXPECT_EQ(after(kNoRoomForBoth), "pause");
  recovery.on_other_copies(false);
  EXPECT_EQ(actions(), "");
  EXPECT_EQ(recovery.phase(), kAwaitingOthers);
  recovery.on_other_copies(true);
  begin_fetch();
  EXPECT_FALSE(recovery.must_keep_own_copy());
}

TEST_F(RecoveryTest, ACopyThatProvedIntactIsTakenBackIfNoOtherFitsBesideIt) {
  start(kUnreadable);
  begin_fetch();
  EXPECT_FALSE(recovery.accepts_offer());
  EXPECT_EQ(actions(), "salvage all");
  after_disk();
  begin_fetch();
  EXPECT_EQ(after(kNoRoomForBoth), "save, open");
  EXPECT_EQ(after_disk(), "repaired, rejoin");
}

}  // namespace
}  // namespace lockstep::node
