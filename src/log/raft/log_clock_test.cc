#include "log/raft/log_clock.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>

namespace lockstep::raft {
namespace {

constexpr UnixMs kStart = 1'800'000'000'000;
constexpr UnixMs kHour = 3'600'000;
constexpr Duration kStep = 10ms;
constexpr UnixMs kAgree = kClocksAgreeWithin / 1ms;

// A leader and two followers. In every step the leader gets a write, and begins a round. Each
// test is held to the promise: no stamp or barrier is far behind the sending of its request, and log time is never far
// ahead.
class Clocks : public ::testing::Test {
 protected:
  struct Machine {
    bool up = true;
    Instant steady;
    UnixMs wall = kStart;
    double drift = 0;
    LogClock clock{kStart, now()};

    void jump(Duration step) {
      steady += step;
      wall += step / 1ms;
    }
    Now now() const { return {steady, wall}; }
  };
  struct Write {
    UnixMs sent;
    std::optional<LogClock::Arrival> arrival;
  };
  struct Barrier {
    Machine* asker;
    Instant asked;
    UnixMs truly_asked;
    Instant began;
  };

  Clocks() { elect(); }

  // `still`: the leader is paused and its clocks stand still.
  void run(Duration time, bool paused = false, bool still = false) {
    for (const UnixMs end = truth_ + time / 1ms; truth_ < end;) {
      truth_ += kStep / 1ms;
      for (Machine& machine : machines_) {
        if (&machine != &leader_ || !still) machine.jump(kStep + static_cast<int>(machine.drift * 10) * 1ms);
      }
      deliver(to_followers_);
      writes_.push_back({truth_, {}});
      if (!paused) lead();
    }
  }
  void stand_still(Duration time) { run(time, true, true); }
  void elect() { clock_.begin_leading(replicas_); }
  // The leader and the follower, after an outage.
  void restart_two(Duration outage) {
    run(outage, true);
    writes_.clear();
    const UnixMs floor = clock_.floor();
    for (Machine* machine : {&leader_, &follower_}) machine->clock = LogClock(floor, machine->now());
    clock_.hear_wall(replicas_[1], follower_.wall, 0);
    clock_.hear_voter(replicas_[1], 0, floor);
    elect();
  }
  void remove_followers() { replicas_.resize(1); }
  UnixMs error() const { return clock_.floor() - truth_; }

  UnixMs truth_ = kStart;
  std::array<Machine, 3> machines_;
  Machine& leader_ = machines_[0];
  Machine& follower_ = machines_[1];
  Machine& third_ = machines_[2];
  Duration out_{};  // the delays to the followers and from them
  Duration back_{};
  LogClock& clock_ = leader_.clock;
  UnixMs lead_allowed_ = kTimeLeadMax / 1ms;
  UnixMs lag_allowed_ = kTimeLagMax / 1ms;
  UnixMs lag_max_ = 0;
  UnixMs wait_max_ = 0;

 private:
  using Path = std::deque<std::pair<UnixMs, std::function<void()>>>;

  void deliver(Path& path) const {
    for (; !path.empty() && path.front().first <= truth_; path.pop_front()) path.front().second();
  }
  void answer(size_t index, Instant asked, UnixMs word) {
    Machine& machine = machines_.at(index);
    if (!machine.up) return;
    LogClock& clock = machine.clock;
    clock.tick(machine.now());
    clock.follow(word);
    const Now now = machine.now();
    const UnixMs reckoned = clock.wall_is_slow() ? clock.reckoned() : 0;
    to_leader_.emplace_back(truth_ + back_ / 1ms, [=, this, &machine, claim = clock.no_later_than(), truth = truth_] {
      clock_.hear_wall(replicas_[index], now.wall, claim);
      clock_.note_answer(replicas_[index], asked);
      if (reckoned != 0) clock_.hear_voter(replicas_[index], reckoned, 0);
      if (truth % 500 == 0) barriers_.push_back({&machine, now.steady, truth, leader_.steady});
    });
  }
  void answer_barriers() {
    for (; !barriers_.empty(); barriers_.pop_front()) {
      const Barrier barrier = barriers_.front();
      const std::optional<UnixMs> latest = clock_.latest_at(barrier.began, replicas_);
      if (!latest || clock_.awaits_casting_vote(barrier.began, *latest, replicas_)) break;
      const UnixMs present = std::max(*latest, clock_.floor());
      ASSERT_LE(barrier.truly_asked - present, lag_allowed_);
      to_followers_.emplace_back(truth_ + out_ / 1ms, [=] {
        barrier.asker->clock.tick(barrier.asker->now());
        barrier.asker->clock.hear_barrier(barrier.asked, present);
      });
    }
  }
  void lead() {
    const UnixMs before = clock_.floor();
    clock_.tick(leader_.now());
    for (size_t index = 1; index < replicas_.size(); ++index)
      to_followers_.emplace_back(truth_ + out_ / 1ms, [=, this, at = leader_.steady] { answer(index, at, before); });
    deliver(to_followers_);
    deliver(to_leader_);
    clock_.advance(replicas_);
    ASSERT_GE(clock_.floor(), before);
    ASSERT_LE(error(), lead_allowed_);
    answer_barriers();
    for (Write& write : writes_) {
      write.arrival = write.arrival.value_or(LogClock::Arrival{leader_.steady});
      clock_.narrow(*write.arrival, replicas_);
    }
    for (; !writes_.empty(); writes_.pop_front()) {
      const Write& write = writes_.front();
      wait_max_ = std::max(wait_max_, truth_ - write.sent);
      if (!clock_.may_stamp(write.arrival.value_or(LogClock::Arrival{}))) break;
      lag_max_ = std::max(lag_max_, write.sent - clock_.floor());
      ASSERT_LE(lag_max_, lag_allowed_);
    }
  }

  std::vector<Address> replicas_{"a", "b", "c"};
  Path to_followers_;
  Path to_leader_;
  std::deque<Write> writes_;
  std::deque<Barrier> barriers_;
};

TEST_F(Clocks, OneWrongWallClockChangesNothingEvenAmongTwo) {
  run(1s);
  third_.up = false;
  for (const UnixMs wrong : {kHour, -kHour, UnixMs{400}, UnixMs{-400}}) {
    for (Machine* machine : {&leader_, &follower_}) {
      machine->wall += wrong;
      run(15s);
      EXPECT_NEAR(error(), 0, 2 * kAgree);
      machine->wall -= wrong;
      run(5s);
    }
  }
  EXPECT_EQ(wait_max_, 0);
}

TEST_F(Clocks, ItStepsForwardWithAMajorityAndOnlySlowsDownToGoBack) {
  lead_allowed_ = 5000;
  follower_.wall += 5000;
  third_.wall += 6000;
  run(1s);
  EXPECT_EQ(error(), 5000);
  follower_.wall = third_.wall = truth_;
  run(10s);
  EXPECT_NEAR(error(), 4000, 100);
  run(60s);
  EXPECT_NEAR(error(), 0, kAgree);
}

TEST_F(Clocks, ItNeverStartsBelowAVotersFloor) {
  lead_allowed_ = 700;
  clock_.raise_floor(kStart + 700);
  run(100ms);
  EXPECT_EQ(error(), 600);
}

TEST_F(Clocks, FarReplicasKeepExactTimeAndHoldWritesForOneRound) {
  out_ = back_ = 120ms;
  run(1s);
  wait_max_ = 0;
  run(20s);
  EXPECT_EQ(error(), 0);
  EXPECT_EQ(wait_max_, 240);
}

TEST_F(Clocks, ADelayThatMovesFromTheAnswersToTheQuestionsPutsNothingAhead) {
  lead_allowed_ = 0;
  run(1s);
  for (int turn = 0; turn < 4; ++turn) {
    out_ = turn % 2 * 400ms;
    back_ = 400ms - out_;
    run(3s);
  }
  EXPECT_EQ(error(), 0);
  EXPECT_EQ(wait_max_, 800);  // one round, whose question and answer both meet the delay
}

TEST_F(Clocks, APauseCountsInFullThoughTheOnlyOtherClockIsSlow) {
  run(1s);
  third_.up = false;
  follower_.wall -= kHour;
  run(5s, true);
  run(50ms);
  EXPECT_EQ(error(), 0);
}

TEST_F(Clocks, AJumpThatWasPutRightDoesNotSecondTheNextWrongClock) {
  run(1s);
  follower_.jump(1h);
  run(100ms);
  follower_.wall -= kHour;
  run(500ms);
  third_.up = false;
  leader_.wall += kHour;
  run(1s);
  EXPECT_NEAR(error(), 0, 2 * kAgree);
}

TEST_F(Clocks, NorDoesTheLastWordOfAReplicaThatHasStopped) {
  run(1s);
  follower_.wall += kHour;
  run(100ms);
  follower_.up = false;
  run(500ms);
  leader_.wall += kHour;
  run(1s);
  EXPECT_NEAR(error(), 0, 2 * kAgree);
}

TEST_F(Clocks, NorDoesAWordThatIsStillOnItsWay) {
  back_ = 300ms;
  run(1s);
  follower_.wall += kHour;
  run(100ms);
  follower_.wall -= kHour;
  run(20ms);
  leader_.wall += kHour;
  run(2s);
  EXPECT_NEAR(error(), 0, 300);
}

TEST_F(Clocks, AWallClockThatWasAlwaysFastHoldsNoWriteOnceTheThirdIsDown) {
  follower_.wall += kHour;
  run(1s);
  third_.up = false;
  run(30s);
  EXPECT_NEAR(error(), 0, 2 * kAgree);
  EXPECT_EQ(wait_max_, 0);
}

TEST_F(Clocks, ALongJumpAmongTwoIsDisputedUntilItIsPutRight) {
  run(1s);
  third_.up = false;
  for (Machine* machine : {&leader_, &follower_}) {
    machine->jump(1h);
    run(5s);
    EXPECT_TRUE(clock_.disputed());
    EXPECT_NEAR(error(), 0, kTimeLeadMax / 1ms);
    machine->wall -= kHour;
    run(2s);
    EXPECT_FALSE(clock_.disputed());
    EXPECT_NEAR(error(), 0, 2 * kAgree);
  }
}

TEST_F(Clocks, ADisputeEndsWhenOnlyTheLeaderIsLeft) {
  run(1s);
  third_.up = false;
  follower_.jump(1h);
  run(5s);
  ASSERT_TRUE(clock_.disputed());
  remove_followers();
  run(100ms);
  EXPECT_FALSE(clock_.disputed());
}

TEST_F(Clocks, TwoThatDriftApartMakeWritesWaitAndThenDispute) {
  for (Machine* slow : {&leader_, &follower_}) {
    run(1s);
    third_.up = false;
    slow->drift = -0.5;
    wait_max_ = 0;
    run(1s);
    EXPECT_FALSE(clock_.disputed());
    EXPECT_LE(wait_max_, 500);
    run(15s);
    EXPECT_TRUE(clock_.disputed());
    third_.up = true;
    run(100ms);
    EXPECT_FALSE(clock_.disputed());
    EXPECT_NEAR(error(), 0, 2 * kAgree);
    slow->drift = 0;
    slow->wall = truth_;
  }
}

TEST_F(Clocks, AfterAnOutageAClockBehindTheLogIsPassedOver) {
  run(1s);
  third_.up = false;
  for (Machine* machine : {&leader_, &follower_}) {
    machine->wall -= kHour;
    restart_two(10s);
    run(5s);
    EXPECT_NEAR(error(), 0, 2 * kAgree);
    machine->wall += kHour;
  }
  EXPECT_EQ(wait_max_, 0);
}

TEST_F(Clocks, AfterAnOutageTwoClocksThatMayEachBeRightWaitForTheThird) {
  for (const UnixMs wrong : {kHour, UnixMs{-5000}}) {
    for (Machine* machine : {&leader_, &follower_}) {
      run(1s);
      third_.up = false;
      machine->wall += wrong;
      restart_two(10s);
      run(5s);
      EXPECT_TRUE(clock_.disputed());
      third_.up = true;
      run(100ms);
      EXPECT_FALSE(clock_.disputed());
      EXPECT_NEAR(error(), 0, 2 * kAgree);
      machine->wall -= wrong;
    }
  }
}

TEST_F(Clocks, WritesThatWaitedWhileTheLeaderStoodStillAreStampedOnTime) {
  back_ = 20ms;
  run(1s);
  stand_still(400ms);
  run(1s);
  EXPECT_LE(lag_max_, 20);
}

TEST_F(Clocks, AStandstillDuringTheOnlyOthersPauseIsNotTakenForAJump) {
  for (const Duration length : {Duration(5s), Duration(9min), Duration(11min)}) {
    run(1s);
    third_.up = false;
    run(length, true);
    follower_.jump(-length);
    run(2s);
    EXPECT_TRUE(clock_.disputed());
    third_.up = true;
    run(1s);
    EXPECT_NEAR(error(), 0, 2 * kAgree);
    follower_.wall = truth_;
  }
}

// Every fault of one replica's clocks, under every delay, with and without the third replica.
struct Setting {
  bool of_leader;
  bool third_up;
  Duration out;
  Duration back;
};
class WrongClock : public Clocks, public ::testing::WithParamInterface<Setting> {
 protected:
  WrongClock() {
    run(1s);
    third_.up = GetParam().third_up;
    out_ = GetParam().out;
    back_ = GetParam().back;
  }
  void TearDown() override {
    run(3s);
    out_ = back_ = 0us;
    third_.up |= lost_time_;
    run(1s);
    EXPECT_NEAR(error(), 0, 2 * kAgree);
  }

  bool lost_time_ = false;  // log time keeps to the slower of two, and only stamps are held to the promise
  Machine& wrong_ = GetParam().of_leader ? leader_ : follower_;
};

TEST_P(WrongClock, JumpsInARowAndAnElection) {
  for (const Duration jump : {Duration(275ms), Duration(51ms), Duration(99ms), Duration(99ms), Duration(100h)}) {
    wrong_.jump(jump);
    run(300ms);
  }
  elect();
}

TEST_P(WrongClock, StandsStillAsTheDelayBeginsAndUnderIt) {
  lost_time_ = true;
  for (const Duration length : {350ms, 260ms, 260ms, 3000ms}) {
    GetParam().of_leader ? stand_still(length) : wrong_.jump(-length);
    run(1s);
  }
}

TEST_P(WrongClock, RunsFast) {
  wrong_.drift = 0.1;
  run(60s);
}

TEST_P(WrongClock, RunsSlow) {
  lost_time_ = true;
  wrong_.drift = -0.1;
  run(60s);
}

std::vector<Setting> settings() {
  std::vector<Setting> all;
  for (const bool of_leader : {true, false}) {
    for (const bool third_up : {true, false}) {
      for (const auto& [out, back] : {std::pair(0ms, 0ms), {400ms, 0ms}, {0ms, 400ms}, {200ms, 200ms}})
        all.push_back({of_leader, third_up, out, back});
    }
  }
  return all;
}
INSTANTIATE_TEST_SUITE_P(All, WrongClock, ::testing::ValuesIn(settings()));

TEST(LogClock, AnOldMessageFromAnotherConnectionDoesNotPassForAnAnswer) {
  const std::vector<Address> replicas{"a", "b", "c"};
  LogClock clock(kStart, {Instant(), kStart});
  clock.hear_wall("b", kStart + 900, 0);
  clock.note_answer("b", Instant());
  clock.hear_wall("b", kStart + 100, 0);
  EXPECT_EQ(clock.latest_at(Instant(), replicas), kStart + 900);
}

TEST(Reckoning, FollowsNoLeaderAwayFromARightWallClock) {
  for (const UnixMs wrong : {UnixMs{-2000}, kTimeLeadMax / 1ms}) {
    Reckoning reckoning;
    Instant now;
    reckoning.hear(kStart, {now, kStart});
    for (UnixMs time = kStart + 100; time <= kStart + 60'000; time += 100)
      reckoning.hear(time + wrong, {now += 100ms, time});
    EXPECT_EQ(reckoning.least(now), kStart + 60'000);
  }
}

TEST(Reckoning, OutlastsAWrongWallClockButNotAJumpOfItsOwn) {
  Reckoning reckoning;
  Instant now;
  reckoning.hear(kStart, {now, kStart});
  reckoning.hear(kStart + 600, {now += 1s, kStart - kHour});
  EXPECT_EQ(reckoning.least(now), kStart + 1000);
  now += 1h;
  reckoning.bound(now, kStart + 1100, kStart + 1000, now);
  EXPECT_EQ(reckoning.least(now), kStart + 1000);
}

}  // namespace
}  // namespace lockstep::raft
