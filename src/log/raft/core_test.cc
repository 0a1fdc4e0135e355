// Scripts for three cores, in which every message and every fsync happens only when the script says so.
#include "log/raft/core.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace lockstep::raft {
namespace {

constexpr size_t kA = 0;
constexpr size_t kB = 1;
constexpr size_t kC = 2;

class Script : public ::testing::Test {
 protected:
  struct Disk {
    HardState hard_state;
    Records records;
  };
  struct Letter {
    size_t from;
    size_t to;
    Envelope envelope;
  };
  using Filter = std::function<bool(const Letter&)>;

  Script() {
    for (const size_t i : {kA, kB, kC}) start(i, {});
  }

  static Address name(size_t i) { return {static_cast<char>('a' + i)}; }
  static Filter among(const std::vector<size_t>& side) {
    return [side](const Letter& letter) {
      return std::ranges::count(side, letter.from) > 0 && std::ranges::count(side, letter.to) > 0;
    };
  }
  static bool confirms(const Letter& letter) {
    const auto* request = std::get_if<VoteRequest>(&letter.envelope.message.body);
    return request != nullptr && request->confirming;
  }
  template <typename Body>
  static bool is(const Letter& letter) {
    return std::holds_alternative<Body>(letter.envelope.message.body);
  }

  void start(size_t i, Disk disk) {
    Log log({.membership = {{name(kA), name(kB), name(kC)}}});
    for (const LogRecord& record : disk.records) log.append(record);
    cores_[i].emplace(name(i), disk.hard_state, std::move(log), Now{now_}, ++seeds_);
    core(i).copies_in_touch()[{"node"}] = {};  // it has an empty disk
    disks_[i] = std::move(disk);
    unsynced_[i].clear();
  }
  Core& core(size_t i) { return *cores_[i]; }
  bool leads(size_t i) { return core(i).leader() != nullptr; }

  void flush(size_t i) {
    for (bool wrote = true; wrote;) {
      core(i).set_time({now_});
      Effects effects = core(i).flush();
      for (Envelope& envelope : effects.sends)
        mail_.push_back({i, static_cast<size_t>(envelope.to[0] - 'a'), std::move(envelope)});
      summoned_[i] |= effects.summon;
      std::ranges::move(effects.writes, std::back_inserter(unsynced_[i]));
      wrote = !unsynced_[i].empty() && !disk_stalled_[i];
      if (wrote) sync(i);
    }
  }
  void sync(size_t i) {
    for (const Write& write : unsynced_[i]) {
      if (const auto* hard_state = std::get_if<HardState>(&write)) disks_[i].hard_state = *hard_state;
      if (const auto* record = std::get_if<LogRecord>(&write)) {
        disks_[i].records.resize(record->position() - 1);
        disks_[i].records.push_back(*record);
      }
    }
    core(i).on_synced(std::exchange(unsynced_[i], {}).size());
  }
  void deliver(const Letter& letter) {
    core(letter.to).set_time({now_});
    core(letter.to).receive(name(letter.from), letter.envelope.message, letter.envelope.records);
    flush(letter.to);
  }
  // Only `awake` replicas see time pass. What the filter refuses is lost.
  void run(Duration length, const std::vector<size_t>& awake, const Filter& passes) {
    for (const Instant end = now_ + length; now_ < end; now_ += 5ms) {
      for (const size_t i : awake) flush(i);
      for (; !mail_.empty(); mail_.pop_front()) {
        const Letter letter = mail_.front();
        if (passes(letter)) {
          deliver(letter);
        } else {
          core(letter.from).on_requests_lost(name(letter.to));
        }
      }
    }
  }
  void run(Duration length, const std::vector<size_t>& side) { run(length, side, among(side)); }

  // A leads, all are trusted, and there is one member.
  void form() {
    run(20ms, {kA, kB, kC});
    ASSERT_TRUE(leads(kA));
    core(kA).leader()->append(Join{"node"});
    run(20ms, {kA, kB, kC});
    seen_ = core(kA).log().last();
  }
  Position write(size_t i) {
    const Slice body = Slice::of("write");
    return core(i).leader()->append(std::span(&body, 1));
  }
  void restart_all() {
    for (const size_t i : {kA, kB, kC}) start(i, disks_[i]);
  }
  void put_node_in_touch(size_t i) { core(i).witnesses_in_touch()[{"node"}] = {1, seen_}; }
  void testify(size_t i) {
    core(i).on_testimony({"node"}, core(i).state().incarnation, {core(i).state().term().epoch, seen_});
  }

  Instant now_{1h};
  uint64_t seeds_ = 0;
  std::array<std::optional<Core>, 3> cores_;
  std::array<Disk, 3> disks_;
  std::array<std::vector<Write>, 3> unsynced_;
  std::array<bool, 3> disk_stalled_{};
  std::array<bool, 3> summoned_{};
  std::deque<Letter> mail_;
  Stamp seen_;  // by the one data node
};

TEST_F(Script, AnEntryIsCommittedOnlyOnceAMajorityHasSyncedIt) {
  form();
  disk_stalled_ = {true, true, true};
  const Position position = write(kA);
  run(20ms, {kA, kB, kC});
  disk_stalled_[kB] = false;
  run(20ms, {kA, kB, kC});
  EXPECT_LT(core(kA).log().commit(), position);
  disk_stalled_[kC] = false;  // the leader's own disk is not needed
  run(20ms, {kA, kB, kC});
  EXPECT_EQ(core(kA).log().commit(), position);
}

TEST_F(Script, AFollowerCommitsWhatItAndTheLeaderHaveSyncedAndABarrierCoversThat) {
  form();
  disk_stalled_[kC] = true;
  const Position position = write(kA);
  const auto but_from_b = [](const Letter& letter) { return letter.from != kB; };
  run(5ms, {kA, kB, kC}, but_from_b);
  EXPECT_EQ(core(kB).log().commit(), position);
  EXPECT_LT(core(kA).log().commit(), position);

  const uint64_t round = core(kA).leader()->request_round(true);
  run(200ms, {kA, kB, kC}, but_from_b);
  EXPECT_LT(core(kA).leader()->confirmed().round, round);
  disk_stalled_[kC] = false;
  run(5ms, {kA, kB, kC}, but_from_b);
  EXPECT_GE(core(kA).leader()->confirmed().round, round);
  EXPECT_EQ(core(kA).leader()->confirmed().commit, position);
}

TEST_F(Script, BarriersGoOnWhileBothFollowersDisksStall) {
  form();
  disk_stalled_ = {false, true, true};
  write(kA);
  run(5ms, {kA, kB, kC});
  const uint64_t round = core(kA).leader()->request_round(true);
  run(5ms, {kA, kB, kC});
  EXPECT_GE(core(kA).leader()->confirmed().round, round);
}

TEST_F(Script, AVoteLeavesOnlyOnceItIsSynced) {
  form();
  disk_stalled_[kC] = true;
  for (const size_t i : {kB, kC}) core(i).on_hung_up(name(kA));
  run(100ms, {kB, kC});
  EXPECT_FALSE(leads(kB));
  disk_stalled_[kC] = false;
  run(10ms, {kB, kC});
  EXPECT_TRUE(leads(kB));
}

TEST_F(Script, AReplicaThatWasCutOffDoesNotDisturbTheLeader) {
  form();
  run(5s, {kA, kB, kC}, among({kA, kB}));
  run(1s, {kA, kB, kC}, [](const Letter& letter) { return letter.from != kA || letter.to != kC; });
  run(1s, {kA, kB, kC});
  EXPECT_TRUE(leads(kA));
  EXPECT_EQ(core(kC).state().term(), (Term{1, 0}));
}

TEST_F(Script, ADeposedLeaderConfirmsNoBarrierAndLosesItsUncommittedEntry) {
  form();
  const Position position = write(kA);
  run(1s, {kB, kC});
  ASSERT_TRUE(leads(kB) || leads(kC));
  const uint64_t round = core(kA).leader()->request_round(true);
  EXPECT_LT(core(kA).leader()->confirmed().round, round);
  run(200ms, {kA, kB, kC});
  EXPECT_FALSE(leads(kA));
  EXPECT_EQ(core(kA).log().stamp_at(position).term, (Term{1, 1}));
}

TEST_F(Script, ABarrierIsNoLaterThanAnEntryInFlight) {
  form();
  disk_stalled_ = {true, true, true};
  const Position position = write(kA);
  run(300ms, {kA, kB, kC});
  EXPECT_EQ(core(kA).leader()->confirmed().commit, position - 1);
  EXPECT_EQ(core(kA).leader()->confirmed().time, core(kA).log().tail().at(position).time);
}

TEST_F(Script, ARestartedReplicaCountsForNothingUntilTrustedOnesCommitItsRejoin) {
  form();
  start(kB, disks_[kB]);
  const Position position = write(kA);
  run(300ms, {kA, kB});
  EXPECT_GT(core(kB).log().last().position, position);
  EXPECT_FALSE(core(kB).state().trusted);
  EXPECT_LT(core(kA).log().commit(), position);
  run(200ms, {kA, kB, kC});
  EXPECT_TRUE(core(kB).state().trusted);
}

TEST_F(Script, AReplicaWhoseRejoinWasTrimmedBeforeItArrivedGetsAnother) {
  form();
  start(kB, disks_[kB]);
  run(300ms, {kA, kB, kC}, [](const Letter& letter) { return letter.to != kB || !is<Append>(letter); });
  ASSERT_GT(core(kA).log().commit(), seen_.position);
  core(kA).trim_through(core(kA).log().commit());
  run(300ms, {kA, kB, kC});
  EXPECT_TRUE(core(kB).state().trusted);
}

TEST_F(Script, ARecoveryWithoutOneReplicaWaitsForEveryMember) {
  form();
  core(kA).leader()->append(Join{"other"});
  run(20ms, {kA, kB, kC});
  restart_all();
  put_node_in_touch(kA);
  run(5s, {kA, kB});
  EXPECT_EQ(core(kA).state().term(), (Term{1, 0}));
  EXPECT_EQ(core(kA).awaited()->nodes, std::vector<Address>{"other"});
  EXPECT_EQ(core(kA).awaited()->replicas, std::vector<Address>{"c"});
}

// By its own list the other two are a trusted majority, and by theirs they are not.
TEST_F(Script, ALeaderThatAloneStoredARemovalRecoversAfterARestart) {
  form();
  core(kA).leader()->append(SetReplicas{{"a", "b", "c", "d"}});
  run(20ms, {kA, kB, kC});
  const Position removal = core(kA).leader()->append(SetReplicas{{"a", "b", "c"}});
  run(20ms, {kA});
  start(kA, disks_[kA]);
  run(5s, {kA, kB, kC});
  ASSERT_TRUE(leads(kA));
  EXPECT_GT(core(kA).log().commit(), removal);
}

// The next four each broke an earlier draft of the rule.

TEST_F(Script, ACandidateThatWentBackInTimeIsNotGivenTheSameVotesAgain) {
  form();
  restart_all();
  const Disk before = disks_[kA];
  std::vector<Letter> votes;
  run(20ms, {kA, kB, kC}, [&](const Letter& letter) {
    if (is<Vote>(letter)) votes.push_back(letter);
    return !is<Append>(letter) && !is<Beat>(letter);
  });
  ASSERT_TRUE(leads(kA));
  ASSERT_EQ(core(kA).state().term(), (Term{2, 0}));

  // Opinions from before that election lead it to the same epoch.
  start(kA, before);
  flush(kA);
  for (const size_t i : {kB, kC})
    deliver({i, kA, {"a", {{1, 0}, 1, core(kA).state().incarnation, 0, Opinion{.last = seen_}}}});
  ASSERT_EQ(core(kA).state().term(), (Term{2, 0}));
  for (const Letter& vote : votes) deliver(vote);
  run(300ms, {kA, kB, kC}, [](const Letter& letter) { return is<VoteRequest>(letter) || is<Vote>(letter); });
  EXPECT_FALSE(leads(kA));
}

TEST_F(Script, EvenAUnanimousRecoveryIsConfirmedByTheIncarnationsThatVoted) {
  form();
  restart_all();
  const Disk before = disks_[kB];
  run(20ms, {kA, kB, kC}, [](const Letter& letter) { return !confirms(letter); });
  ASSERT_EQ(disks_[kB].hard_state.vote, core(kA).state().incarnation);
  EXPECT_FALSE(leads(kA));

  start(kB, before);  // in this incarnation it could help another to win the same epoch
  run(500ms, {kA}, among({kA, kB, kC}));
  EXPECT_FALSE(leads(kA));
}

TEST_F(Script, AVoterThatHasCaughtUpSinceDoesNotConfirm) {
  form();
  restart_all();
  run(20ms, {kA, kB, kC}, [](const Letter& letter) { return !confirms(letter); });
  ASSERT_EQ(disks_[kB].hard_state.vote, core(kA).state().incarnation);

  // A leader of the same epoch, whose voters have since gone back in time.
  const LogRecord first = make_record({{2, 0}, seen_.position + 1}, 0, 0, serialize(Control(Lead{})), {});
  deliver({kC, kB, {"b", {{2, 0}, 1, 0, 0, Append{.previous = seen_, .attempt = 1}}, {first}}});
  ASSERT_EQ(core(kB).log().last(), first.stamp);
  run(500ms, {kA}, among({kA, kB, kC}));
  EXPECT_FALSE(leads(kA));
}

TEST_F(Script, WithNoMemberToBearWitnessAMajorityCannotRecover) {
  run(20ms, {kA, kB, kC});
  restart_all();
  run(10s, {kA, kB});
  EXPECT_FALSE(leads(kA) || leads(kB));
  EXPECT_EQ(core(kA).state().term().epoch, 1);
}

TEST_F(Script, WitnessesAreCalledOnlyAfterTheVotesAndConfirmationOnlyAfterThem) {
  form();
  restart_all();
  put_node_in_touch(kA);
  const Filter near = among({kA, kB});
  run(900ms, {kA, kB}, [&](const Letter& letter) { return near(letter) && !is<Vote>(letter); });
  ASSERT_EQ(core(kA).state().term().epoch, 2);
  testify(kA);
  EXPECT_FALSE(summoned_[kA]);
  run(200ms, {kA, kB});
  EXPECT_TRUE(summoned_[kA]);
  EXPECT_FALSE(leads(kA));
  testify(kA);
  run(20ms, {kA, kB});
  EXPECT_TRUE(leads(kA));
  EXPECT_TRUE(core(kB).state().trusted);
}

TEST_F(Script, AWitnessWhoHasSeenMoreStopsARecovery) {
  form();
  restart_all();
  put_node_in_touch(kA);
  run(900ms, {kA, kB});
  ASSERT_TRUE(summoned_[kA]);
  ++seen_.position;
  testify(kA);
  run(500ms, {kA, kB});
  EXPECT_FALSE(leads(kA));
}

}  // namespace
}  // namespace lockstep::raft
