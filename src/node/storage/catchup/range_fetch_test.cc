// Real stores on simulated disks follow one made-up log, each with spills, checkpoints and merges of its own.
#include "node/storage/catchup/range_fetch.h"

#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "node/storage/catchup/donor.h"
#include "node/storage/store/inspect.h"
#include "sim/world.h"
#include "testing/known_fault.h"
#include "testing/seeds.h"
#include "testing/store_driver.h"

namespace lockstep::catchup {
namespace {

using OldCheckpoint = store::Intake::OldCheckpoint;
using store::OwnedBatch;

store::Mark mark_in(View checkpoint) { return deserialize<store::Mark>(checkpoint).value_or(store::Mark()); }

struct Peer {
  Peer(sim::World& in, const Bytes& name, const std::vector<OwnedBatch>& entries)
      : world(in), machine(in.add_machine(name)), log(entries) {
    start();
    open();
  }

  void start() {
    endpoint = wire::make_endpoint(env.loop, env.network);
    CHECK(endpoint->listen(machine.name() + ":1").ok());
    endpoint->serve(wire::Service::kSnapshot, [this](auto link) {
      if (donor) donor->accept(std::move(link));
    });
  }
  void open() {
    driver.emplace(store::open(env, options).value(), [this](auto done) { return world.run_until(done, 10min); });
    // Tests make the checkpoint beforehand, so that they choose its position.
    donor.emplace(env.loop,
                  Donor::Source{.applied = [this] { return checkpointed; },
                                .checkpoint = [this](auto done) { done(driver->store().snapshot()); },
                                .on_damage = [this](const Status& cause) { damage = cause; },
                                .zone = "east",
                                .stored_bytes = [] { return uint64_t{0}; }},
                  kGiB);
    applied = checkpointed = mark_in(driver->store().snapshot()->checkpoint()).position;
  }
  void close() {
    donor.reset();
    driver.reset();
  }
  void apply(Position through, double checkpoint_chance = 0.3) {
    for (; applied < through; ++applied) {
      OwnedBatch batch = log[applied];
      if (applied + 1 == through || world.rng().chance(checkpoint_chance))
        batch.checkpoint = serialize(store::Mark{applied + 1, term, cluster});
      driver->write(batch);
    }
    checkpointed = applied;
  }
  store::Inspection inspect() { return store::inspect(env.disk, options.directory).value(); }

  sim::World& world;
  sim::Machine& machine;
  io::Env& env = machine.env();
  const std::vector<OwnedBatch>& log;
  store::Options options{.directory = "store", .memory_bytes = 16 * kMiB, .mark_of = mark_in};
  uint64_t term = 1;
  ClusterId cluster = 1;
  Position applied = 0;
  Position checkpointed = 0;
  Status damage;
  std::unique_ptr<wire::Endpoint> endpoint;
  std::optional<testing::StoreDriver> driver;
  std::optional<Donor> donor;
};

struct Rig {
  explicit Rig(uint64_t seed = 1) : world(seed) {
    set_least_severity(Severity::kFatal);
    for (const char* name : {"a", "b", "c"}) donors.emplace_back(world, name, log);
  }

  // Logs one entry that sets, or with no size erases, every `step`th of so many keys.
  void write(int keys, int step, std::optional<size_t> value_bytes, store::Space space = 1) {
    OwnedBatch& batch = log.emplace_back();
    for (int number = 0; number < keys; number += step) {
      const Bytes value = testing::random_bytes(rng, value_bytes.value_or(0));
      batch.add(
          {store::Key::of(space, std::to_string(number)), value_bytes ? std::optional<View>(value) : std::nullopt});
    }
  }
  void donors_apply() {
    for (Peer& donor : donors) donor.apply(log.size());
  }
  void all_apply() {
    donors_apply();
    receiver.apply(log.size());
  }

  void start(OldCheckpoint old = {}, Bytes zone = "east") {
    receiver.close();
    outcome.reset();
    std::vector<std::unique_ptr<wire::Link>> links;
    for (const Peer& donor : donors)
      links.push_back(receiver.endpoint->connect(donor.machine.name() + ":1", wire::Service::kSnapshot));
    const auto fill = [this, old](RangeFetch& offered) {
      offered.fill(receiver.options, store::Intake::find(receiver.env.disk, receiver.options), old);
      return Status();
    };
    const Ask ask{std::ranges::min_element(donors, {}, &Peer::applied)->applied, std::move(zone)};
    fetch.emplace(receiver.env, std::move(links), ask, fill, [this](const Status& status) { outcome = status; });
  }
  bool run_until_received(uint64_t bytes) {
    return world.run_until([&] { return fetch->progress().bytes >= bytes; }, 60s);
  }
  Status finish() {
    const auto has_ended = [&] {
      peak_disk_bytes = std::max(peak_disk_bytes, receiver.machine.disk().used_bytes());
      return outcome.has_value();
    };
    EXPECT_TRUE(world.run_until(has_ended, 60s));
    progress = fetch->progress();
    fetch.reset();
    return outcome.value_or(failure("it did not end"));
  }
  void expect_right_copy() {
    receiver.open();
    EXPECT_GE(receiver.applied, std::ranges::min_element(donors, {}, &Peer::applied)->applied);
    testing::Records right;
    for (const OwnedBatch& batch : std::span(log).first(receiver.applied)) testing::apply(batch, right);
    testing::Records wrong;
    std::ranges::set_symmetric_difference(testing::all_records(*receiver.driver->store().snapshot()).value(), right,
                                          std::inserter(wrong, wrong.end()));
    ASSERT_TRUE(wrong.empty()) << wrong.size() << " records are wrong, the first in space "
                               << std::get<0>(wrong.begin()->first)
                               << (right.contains(wrong.begin()->first) ? "" : ", which should be gone");
  }
  void catch_up(OldCheckpoint old = {}) {
    start(old);
    ASSERT_EQ(finish(), Status());
    expect_right_copy();
  }
  void damage_and_salvage(const store::Inspection::TableFacts& table, uint64_t offset) {
    receiver.machine.disk().flip_bit(table.path, offset);
    ASSERT_EQ(store::salvage(receiver.env.disk, "store", std::nullopt, false), Status());
  }

  sim::World world;
  Rng& rng = world.rng();
  std::vector<OwnedBatch> log;
  std::deque<Peer> donors;
  Peer receiver{world, "receiver", log};
  std::optional<Status> outcome;
  std::optional<RangeFetch> fetch;
  RangeFetch::Progress progress;
  uint64_t peak_disk_bytes = 0;
};

class CatchUp : public ::testing::Test, public Rig {
 protected:
  static constexpr int kKeys = 20'000;
  static constexpr uint64_t kDataBytes = uint64_t{kKeys} * 1000;

  CatchUp() { write(kKeys, 1, 1000); }
};

TEST_F(CatchUp, AnEmptyStoreGetsAShareFromEachDonorAndWritesItOnce) {
  world.chaos().force("a small copy is shared", 1);
  donors_apply();
  catch_up();
  for (const Peer& donor : donors) EXPECT_GT(donor.donor->bytes_sent(), kDataBytes / 8);
  EXPECT_LT(progress.usage->bytes_written, kDataBytes / 10 * 11);
}

class FailingDonors : public CatchUp, public ::testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(First, FailingDonors, ::testing::Range<size_t>(0, 3));

TEST_P(FailingDonors, TheLastFinishesWhatASilentOneAndAClosedOneBegan) {
  world.chaos().force("a small copy is shared", 1);
  donors_apply();
  start();
  ASSERT_TRUE(run_until_received(2 * kMiB));
  donors[GetParam()].machine.pause();
  ASSERT_TRUE(run_until_received(4 * kMiB));
  donors[(GetParam() + 1) % donors.size()].close();
  ASSERT_EQ(finish(), Status());
  expect_right_copy();
}

TEST_P(FailingDonors, AFasterOneTakesOverFromOneThatCrawls) {
  world.chaos().force("a small copy is shared", 1);
  donors_apply();
  const Duration began = world.now();
  start();
  ASSERT_TRUE(run_until_received(1));
  donors[GetParam()].machine.disk().timing().read = {2s, 2s};
  ASSERT_EQ(finish(), Status());
  EXPECT_LT(world.now() - began, 5s);
  expect_right_copy();
}

TEST_F(CatchUp, KnownFaultASmallCopyStaysWithADonorThatCrawls) {
  world.chaos().force("a small copy is shared", 0);
  donors_apply();
  start();
  ASSERT_TRUE(run_until_received(1));
  donors[fetch->progress().first_donor].machine.disk().timing().read = {2s, 2s};
  EXPECT_KNOWN_FAULT(!world.run_until([&] { return outcome.has_value(); }, 15s), "no other has shown its speed");
}

TEST_F(CatchUp, KnownFaultSoDoesADifferenceThatOnlyItCanGive) {
  world.chaos().force("a small copy is shared", 1);
  all_apply();
  write(kKeys, 2, 1000);
  donors_apply();
  for (Peer* other : {&donors[1], &donors[2]}) other->driver->store().forget_before({other->applied, other->term});
  log.emplace_back();
  donors_apply();
  start();
  ASSERT_TRUE(run_until_received(1));
  donors[0].machine.disk().timing().read = {2s, 2s};
  const bool is_late = !world.run_until([&] { return outcome.has_value(); }, 15s);
  ASSERT_EQ(donors[1].donor->bytes_sent() + donors[2].donor->bytes_sent(), 0);
  EXPECT_KNOWN_FAULT(is_late, "the others are given no range, so they cannot show their speed");
}

TEST_F(CatchUp, WithNoDonorLeftItFails) {
  donors_apply();
  start();
  ASSERT_TRUE(run_until_received(kDataBytes / 2));
  for (Peer& donor : donors) donor.close();
  EXPECT_FALSE(finish().ok());
}

TEST_F(CatchUp, OnlyWhatChangedIsReadAndSent) {
  all_apply();
  const store::Inspection old = donors[0].inspect();
  write(kKeys, 100, 1000);
  write(kKeys, 77, std::nullopt);
  donors_apply();
  for (Peer& donor : donors) {
    for (const auto& table : old.runs.at(0)) donor.machine.disk().spoil_sector(table.path, 0);
  }
  catch_up();
  EXPECT_LT(progress.bytes, kDataBytes / 80);
}

TEST_F(CatchUp, AKeyGoesThatCameAndWentWithoutEverReachingTheDonorsDisks) {
  donors_apply();
  write(10, 1, 5, 2);
  receiver.apply(log.size());
  write(10, 1, std::nullopt, 2);
  for (Peer& donor : donors) ++donor.applied;  // as a cache does, which passes on only a record's last state
  donors_apply();
  write(1, 1, 5, 2);
  donors_apply();
  catch_up();
  EXPECT_LT(progress.bytes, kKiB);
}

TEST_F(CatchUp, AShortAbsenceCostsLittleAlsoWhenTheDonorMergesItsOldestRun) {
  while (donors.size() > 1) donors.pop_back();
  all_apply();
  world.run_for(2min);
  const Position first_horizon = donors[0].driver->store().snapshot()->stock().history.horizon.position;
  for (int absence = 0; absence < 150; ++absence) {
    OwnedBatch& batch = log.emplace_back();
    for (int key = absence; key < kKeys; key += 200)
      batch.add({store::Key::of(1, std::to_string(key)), testing::random_bytes(rng, 1000)});
    const store::Mark before{donors[0].applied, 1, 1};
    donors_apply();
    world.run_for(5s);
    const auto snapshot = donors[0].driver->store().snapshot();
    ASSERT_TRUE(snapshot->stock().history.covers(store::Since::of(before))) << absence;
    ASSERT_TRUE(snapshot->changes({}, store::Since::of(before))->read(kDataBytes / 8)->last) << absence;
  }
  EXPECT_GT(donors[0].driver->store().snapshot()->stock().history.horizon.position, first_horizon);
}

TEST_F(CatchUp, ADroppedSpaceGoes) {
  write(100, 1, 10, 2);
  all_apply();
  log.emplace_back().dropped = {2};
  donors_apply();
  catch_up();
  EXPECT_EQ(progress.bytes, 0);
}

TEST_F(CatchUp, AllIsFetchedOnceTheDonorsHaveMergedTheErasuresAway) {
  all_apply();
  write(kKeys, 2, std::nullopt);
  donors_apply();
  world.run_for(2min);
  ASSERT_EQ(donors[0].inspect().runs.size(), 1);
  catch_up();
}

TEST_F(CatchUp, NothingIsKeptOfACheckpointThatIsWrongOrOfAnotherHistory) {
  all_apply();
  const auto stray = [&] {
    write(10, 1, 7);
    receiver.apply(log.size());
    log.back() = {};
    log.emplace_back();
  };
  stray();
  donors_apply();
  catch_up({.is_wrong = true});

  receiver.cluster = 2;
  stray();
  donors_apply();
  catch_up();

  receiver.cluster = 1;
  stray();
  for (Peer& donor : donors) donor.driver->store().forget_before({donor.applied, ++donor.term});
  donors_apply();
  catch_up();
}

// The donors have left their horizons alone, as release 0.5.0 did at `recover`.
class AfterAnOrder : public CatchUp, public ::testing::WithParamInterface<std::pair<ClusterId, uint64_t>> {};
// Its marks named no cluster, and a second order could be only one epoch past the first.
INSTANTIATE_TEST_SUITE_P(ClusterAndEpochs, AfterAnOrder, ::testing::Values(std::pair(1, 100), std::pair(0, 1)));

TEST_P(AfterAnOrder, AnUnfinishedCopyWithWritesThatItGaveUpStartsOver) {
  const auto [cluster, epochs] = GetParam();
  for (Peer& donor : donors) donor.cluster = cluster;
  write(kKeys, 2, 7);
  donors_apply();
  start();
  ASSERT_TRUE(run_until_received(kDataBytes / 3));
  for (Peer& donor : donors) donor.donor->hang_up();
  EXPECT_NE(finish(), Status());
  ASSERT_EQ(receiver.inspect().checkpoint, store::kUnfinished);

  log.back() = {};
  log.emplace_back();
  for (Peer& donor : donors) {
    donor.close();
    ASSERT_EQ(store::destroy(donor.env, donor.options), Status());
    donor.open();
    donor.apply(1);
    donor.term += epochs << 32;
  }
  donors_apply();
  catch_up();
}

TEST_F(CatchUp, ADoubtedCheckpointThatMustStayOutlastsASalvageAndAnInterruption) {
  world.chaos().force("a small copy saves its progress", 1);
  all_apply();
  receiver.close();
  ASSERT_EQ(store::salvage(receiver.env.disk, "store", std::nullopt, true), Status());
  start({.is_wrong = true, .must_stay = true});
  ASSERT_TRUE(run_until_received(kDataBytes / 2));
  for (Peer& donor : donors) donor.donor->hang_up();
  EXPECT_NE(finish(), Status());
  expect_right_copy();
}

// A table that was closed in that time would lose its writes, and nobody would be told.
TEST_F(CatchUp, NoTableMissesTheDiskThoughSyncsFailForAWhile) {
  world.chaos().force("a small copy saves its progress", 0);
  sim::Disk& disk = receiver.machine.disk();
  donors_apply();
  start();
  ASSERT_TRUE(run_until_received(kDataBytes / 4));
  disk.fail_syncs(true);
  ASSERT_TRUE(run_until_received(kDataBytes / 4 * 3));
  disk.fail_syncs(false);
  ASSERT_EQ(finish(), Status());
  expect_right_copy();
}

TEST_F(CatchUp, NoCopyIsFinishedOnTablesThatMissedTheDisk) {
  sim::Disk& disk = receiver.machine.disk();
  donors_apply();
  start();
  ASSERT_TRUE(run_until_received(kDataBytes / 4));
  disk.fail_syncs(true);
  world.run_for(10s);
  EXPECT_NE(outcome, Status());
}

TEST_F(CatchUp, NorIfSyncsWorkAgainAfterItsProgressMissedIt) {
  world.chaos().force("a small copy saves its progress", 1);
  sim::Disk& disk = receiver.machine.disk();
  donors_apply();
  start();
  ASSERT_TRUE(run_until_received(kDataBytes / 4));
  disk.fail_syncs(true);
  run_until_received(kDataBytes / 4 * 3);
  disk.fail_syncs(false);
  world.run_for(10s);
  EXPECT_NE(outcome, Status());
}

TEST_F(CatchUp, TheTablesOfASpaceThatWasDroppedMeanwhileLeaveTheDisk) {
  write(10, 1, 10, 2);
  all_apply();
  log.emplace_back().dropped = {1};
  donors_apply();
  catch_up();
  EXPECT_LT(receiver.machine.disk().used_bytes(), kDataBytes / 10);
  receiver.close();
  expect_right_copy();
}

TEST_F(CatchUp, StoresThatBeganWithoutAHistoryGiveAndTakeWholeCopiesFirst) {
  const auto reopen_all = [&](store::Mark (*mark_of)(View)) {
    for (Peer* peer : {&receiver, &donors[0], &donors[1], &donors[2]}) {
      peer->close();
      peer->options.mark_of = mark_of;
      peer->open();
    }
  };
  reopen_all(nullptr);
  all_apply();
  write(kKeys, 500, std::nullopt);
  donors_apply();
  reopen_all(mark_in);
  for (const bool is_first : {true, false}) {
    write(kKeys, 333, 10);
    donors_apply();
    catch_up();
    EXPECT_EQ(progress.bytes > kDataBytes / 100, is_first);
  }
}

TEST_F(CatchUp, AnInterruptedCopyResumesThoughTheDataHasChangedSince) {
  donors_apply();
  start();
  ASSERT_TRUE(run_until_received(kDataBytes / 4 * 3));
  for (Peer& donor : donors) donor.donor->hang_up();
  EXPECT_NE(finish(), Status());
  EXPECT_EQ(receiver.inspect().checkpoint, store::kUnfinished);
  write(kKeys, 50, std::nullopt);
  donors_apply();
  catch_up();
  EXPECT_LT(progress.bytes, kDataBytes / 2);
}

TEST_F(CatchUp, AnIrreplaceableCheckpointStaysWholeThroughAnInterruption) {
  world.chaos().force("a small copy saves its progress", 1);
  all_apply();
  write(kKeys, 1, 1000, 2);
  donors_apply();
  start({.must_stay = true});
  ASSERT_TRUE(run_until_received(kDataBytes / 2));
  for (Peer& donor : donors) donor.donor->hang_up();
  EXPECT_NE(finish(), Status());
  EXPECT_EQ(mark_in(receiver.inspect().checkpoint).position, 1);
}

TEST_F(CatchUp, ABadBlockCostsOnlyItsTableInTheOldestRunAndInANewerOne) {
  all_apply();
  write(kKeys, 50, 1000);
  write(kKeys, 70, std::nullopt);
  all_apply();
  for (const bool oldest : {false, true}) {
    receiver.close();
    const store::Inspection files = receiver.inspect();
    damage_and_salvage(oldest ? files.runs.back().at(3) : files.runs.front().at(0), 100);
    catch_up();
    EXPECT_GT(progress.bytes, 0);
    EXPECT_LT(progress.bytes, kDataBytes / 20);
  }
}

TEST_F(CatchUp, ADonorPassesOnNoDamagedValue) {
  log.clear();
  write(1, 1, 100'000);
  donors_apply();
  for (Peer& donor : donors) donor.machine.disk().flip_bit(donor.inspect().runs[0][0].path, 50'000);
  start();
  EXPECT_NE(finish(), Status());
  for (const Peer& donor : donors) EXPECT_TRUE(absl::IsDataLoss(donor.damage));
}

TEST_F(CatchUp, NamesThatShareAHashMayTakeMoreThanAMessageHolds) {
  OwnedBatch& batch = log.emplace_back();
  for (int number = 0; number < 900; ++number)
    batch.add({store::Key::of(1, testing::colliding_name(number)), testing::random_bytes(rng, 30'000)});
  donors_apply();
  catch_up();
}

TEST_F(CatchUp, DonorsOfAnotherZoneDecline) {
  donors_apply();
  start({}, "west");
  EXPECT_NE(finish(), Status());
  EXPECT_EQ(progress.bytes, 0);
}

TEST_F(CatchUp, ChangesThatDoNotFitBesideTheOldDataFitInItsPlace) {
  all_apply();
  log.emplace_back().dropped = {1};
  write(kKeys, 1, 1000, 2);
  for (Peer& donor : donors) donor.apply(log.size(), 0);
  receiver.options.disk_bytes = 2 * kDataBytes;
  start();
  world.run_until([&] { return outcome.has_value(); }, 60s);
  EXPECT_TRUE(outcome == Status() || fetch->has_garbage());
  finish().IgnoreError();
  catch_up({.is_in_the_way = true});
  EXPECT_LT(peak_disk_bytes, receiver.options.disk_bytes / 8 * 7);
}

TEST_F(CatchUp, DataThatTheDiskCannotHoldIsRefusedBeforeItIsFull) {
  donors_apply();
  receiver.options.disk_bytes = 16 * kMiB;
  start();
  EXPECT_TRUE(absl::IsResourceExhausted(finish()));
  EXPECT_LT(peak_disk_bytes, 14 * kMiB);
}

// The receiver falls behind again and again, and its copies meet faults at random steps.
class RandomCatchUps : public Rig {
 public:
  using Rig::Rig;

  void run() {
    for (const char* path :
         {"a small copy is shared", "a small copy saves its progress", "the store makes tiny tables"})
      world.chaos().force(path, rng.chance(0.7) ? 0.7 : 0);
    world.chaos().force("the store merges early", rng.chance(0.3) ? 0.05 : 0);
    write(rng.chance(0.8) ? 4000 : 0, 1, 1000);  // so that most merges leave the oldest run alone
    if (rng.chance(0.7)) all_apply();
    for (int round = 0; round < 6 && !::testing::Test::HasFailure(); ++round) {
      for (uint64_t faults = rng.below(3); faults > 0; --faults) {
        go_on();
        start();
        interrupt();
      }
      go_on();
      catch_up();
      if (::testing::Test::HasFailure()) return;
      if (rng.chance(0.5)) replace_a_donor_by_the_receiver();
      go_on();
      receiver.apply(receiver.applied + rng.below(log.size() - receiver.applied + 1));
    }
  }

 private:
  void go_on() {
    const Position before = log.size();
    for (uint64_t left = 1 + rng.below(8); left > 0; --left) {
      std::vector<store::Space> dropped;
      if (rng.chance(0.1)) dropped.push_back(std::exchange(spaces_[1 + rng.below(2)], next_space_++));
      log.emplace_back(testing::random_batch(rng, spaces_, 60, 20)).dropped = dropped;
    }
    for (Peer& donor : donors) donor.apply(before + 1 + rng.below(log.size() - before));
    world.run_for(world.between(0ms, 200ms));
  }

  void interrupt() {
    const uint64_t step = receiver.machine.disk().changes() + rng.below(rng.chance(0.5) ? 10 : 100);
    world.run_until([&] { return outcome || receiver.machine.disk().changes() >= step; }, 60s);
    if (rng.chance(0.5)) {
      for (Peer& donor : donors) {
        if (rng.chance(0.4)) continue;
        donor.close();
        donor.open();
      }
      finish().IgnoreError();
    }
    fetch.reset();
    if (rng.chance(0.5)) receiver.machine.disk().lose_power();

    const store::Inspection files = receiver.inspect();
    if (files.runs.empty() || rng.chance(0.6)) return;
    const auto& run = files.runs[rng.below(files.runs.size())];
    if (run.empty()) return;
    const auto& table = run[rng.below(run.size())];
    damage_and_salvage(table, rng.below(table.file_bytes));
  }

  void replace_a_donor_by_the_receiver() {
    Peer& donor = donors[rng.below(donors.size())];
    if (donor.applied > receiver.applied) return;
    donor.close();
    receiver.close();
    donor.machine.disk().restore(receiver.machine.disk().copy());
    donor.open();
    receiver.open();
  }

  std::vector<store::Space> spaces_{1, 2, 3};
  store::Space next_space_ = 4;
};

TEST(RandomCatchUps, EndWithTheRightRecords) {
  const auto [first, count] = testing::seeds(12);
  for (uint64_t seed = first; seed < first + count && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomCatchUps(seed).run();
  }
}

}  // namespace
}  // namespace lockstep::catchup
