// Operations that touch or change more than fits in memory.
#include <gtest/gtest.h>

#include "node/resp/reply_parser.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::MachineRig;
using testing::split;
using testing::Words;
using testing::WrittenLog;

constexpr View kFailure = " string.rep('x', 900000000)";

Words script(View source) { return {"EVAL", Bytes(source), "0"}; }

WrittenLog log_with_limit(View bytes) {
  WrittenLog log;
  log.upgrade();
  log.write({{"LOCKSTEP", "SET", "work-limit-bytes", Bytes(bytes)}});
  return log;
}

Words set_all(char letter, View ending = "") {
  return script(fmt::format("for i = 1, 1000 do redis.call('SET', i, string.rep('{}', 8000)) end{}", letter, ending));
}

// Its reply sums up those of its commands.
Bytes random_job(Rng& rng) {
  constexpr std::array kCommands{"'SET', 'k' .. n, v",
                                 "'APPEND', 'k' .. n, 'a'",
                                 "'GET', 'k' .. n",
                                 "'DEL', 'k' .. n",
                                 "'INCR', 'k' .. n",
                                 "'RENAME', 'k' .. n, 'k' .. n + 1",
                                 "'RPUSH', 'l', v",
                                 "'LPOP', 'l'",
                                 "'HSET', 'h', n, v",
                                 "'HDEL', 'h', n",
                                 "'ZADD', 'z', #v, v:sub(1, 200) .. n",
                                 "'SETBIT', 'b', n * 40009, 1",
                                 "'GETBIT', 'c', n * 40009"};
  constexpr std::array kRareCommands{
      "'BITOP', 'XOR', 'c', 'b', 'c'", "'COPY', 'l', 'm', 'REPLACE'", "'BITCOUNT', 'c'", "'DEL', 'b'", "'KEYS', 'k1*'",
      "'COPY', 'b', 'c', 'REPLACE'"};
  Bytes source =
      "local sum = 0 local function run(...) sum = (sum * 31 + #cjson.encode(redis.pcall(...))) % 1000003 end ";
  for (uint64_t left = 1 + rng.below(5); left > 0; --left) {
    source += fmt::format(
        "for i = 1, {} do local n = math.random(300) local v = string.rep('{}', math.random(9000)) run({}) run({}) end "
        "run({}) ",
        rng.below(300), rng.below(10), kCommands.at(rng.below(kCommands.size())), kCommands.at(rng.below(4)),
        kRareCommands.at(rng.below(kRareCommands.size())));
  }
  return source + Bytes(rng.chance(0.1) ? kFailure : "") + " return sum";
}

class LargeJobs : public ::testing::TestWithParam<int> {};

// A machine without a disk is charged the same, but keeps every change in memory.
TEST_P(LargeJobs, EndAlikeWhereverTheirChangesLie) {
  sim::World world(GetParam());
  Rng& rng = world.rng();
  WrittenLog log = log_with_limit("1mb");
  for (int job = 0; job < 20; ++job) {
    std::vector<Words> steps(1 + rng.below(2));
    for (Words& step : steps) step = script(random_job(rng));
    Bytes payload;
    encode_request(testing::Parsed(steps, steps.size() > 1).request, payload);
    log.propose(std::move(payload));
  }
  MachineRig roomy(world, {});
  MachineRig overflowing(world, {.memory_bytes = rng.chance(0.5) ? kGiB : 0, .read_delay = 100us, .on_disk = true});
  MachineRig crashing(world, {.memory_bytes = 0, .read_delay = 100us, .on_disk = true});
  std::map<MachineRig*, std::vector<Bytes>> replies;
  for (MachineRig* rig : {&roomy, &overflowing}) {
    rig->on_reply = [&, rig](uint64_t /*ticket*/, View reply) { replies[rig].emplace_back(reply); };
    rig->restart_as_sender();
    if (rig == &overflowing && GetParam() % 2 == 0) rig->machine->ground().cache.set_work_bytes(64 * kKiB);
    rig->play(log);
  }
  for (int crashes = 0; crashes < 5; ++crashes) {
    crashing.receive(log);
    const uint64_t bytes = rng.below(8 * kMiB);
    world.run_until([&] { return crashing.machine->cache().overflow().bytes_written() > bytes; }, 10s);
    crashing.machine->checkpoint(nullptr);
    world.run_for(world.between(0us, 100ms));
    crashing.restart();
  }
  crashing.play(log);

  EXPECT_EQ(replies[&overflowing], replies[&roomy]);
  EXPECT_GT(std::ranges::count_if(replies[&roomy], [](View reply) { return !reply.starts_with('-'); }), 5);
  EXPECT_GT(overflowing.machine->cache().overflow().bytes_written(), kMiB);
  for (MachineRig* rig : {&overflowing, &crashing}) {
    EXPECT_EQ(rig->machine->fingerprint(), roomy.machine->fingerprint());
    EXPECT_EQ(rig->digest(), roomy.digest());
    EXPECT_EQ(rig->machine->cache().stored_bytes(), roomy.machine->cache().stored_bytes());
    EXPECT_EQ(rig->machine->cache().overflow().disk_bytes(), 0);
  }
}
INSTANTIATE_TEST_SUITE_P(Seeds, LargeJobs, ::testing::Range(1, 9));

class ALargeWrite : public ::testing::Test {
 protected:
  ALargeWrite() {
    log.write({set_all('a')});
    rig.play(log);
    rig.checkpoint();
  }
  const cache::Overflow& overflow() const { return rig.machine->cache().overflow(); }
  Bytes letters() { return rig.read("GETRANGE 1 0 0") + rig.read("GETRANGE 1000 0 0"); }

  sim::World world{1};
  WrittenLog log = log_with_limit("1mb");
  MachineRig rig{world, {.read_delay = 0us, .on_disk = true}};
};

TEST_F(ALargeWrite, IsHiddenUntilItEndsAndWholeAtOnce) {
  EXPECT_EQ(letters(), R"("a""a")");
  log.write({set_all('b')});
  rig.receive(log);
  ASSERT_TRUE(world.run_until([&] { return overflow().disk_bytes() > 4 * kMiB; }, 10s));
  EXPECT_EQ(letters(), R"("a""a")");
  rig.play(log);
  ASSERT_TRUE(overflow().store_is_stale());
  EXPECT_EQ(letters(), R"("b""b")");
}

TEST_F(ALargeWrite, OverflowsSoonerInAProcessThatIsSmallerThanTheNodes) {
  const uint64_t written = overflow().bytes_written();
  log.write({split("LOCKSTEP SET work-limit-bytes 0"), set_all('b')});
  rig.play(log);
  EXPECT_EQ(overflow().bytes_written(), written);
  rig.machine->ground().cache.set_work_bytes(kMiB);
  log.write({set_all('c')});
  rig.play(log);
  EXPECT_GT(overflow().bytes_written(), written + (6 * kMiB));
  EXPECT_EQ(letters(), R"("c""c")");
}

TEST_F(ALargeWrite, MakesRoomForItsCommitALittleAtATime) {
  cache::Cache& cache = rig.machine->ground().cache;
  cache::RetainedSnapshot snapshot(cache, nullptr);
  cache::Txn txn(cache, cache::Txn::Kind::kRetained);
  txn.read_from(&snapshot);
  txn.begin({UINT64_MAX, UINT64_MAX});
  for (int key = 0; key < 50'000; ++key) txn.find(keyspace::kPartSpace, std::to_string(key)).assign("v");
  size_t asked = 0;
  size_t asked_by_last_pause = 0;
  cache.on_growth([&](size_t bytes) { EXPECT_LE(asked = bytes, asked_by_last_pause + kMiB); });
  txn.pause_with([&] {
    asked_by_last_pause = asked;
    return true;
  });
  txn.make_room_to_commit();
  EXPECT_GT(asked, 8 * kMiB);
  txn.abort();
  cache.on_growth(nullptr);
}

TEST_F(ALargeWrite, ReadsNoDiskForAbsentKeysWhileAllIsInMemory) {
  log.write({split("LOCKSTEP SET work-limit-bytes 0"), split("FLUSHALL"),
             script("for i = 1, 5000 do redis.call('SET', 'job' .. i, 1) end")});
  rig.play(log);
  rig.checkpoint();
  const uint64_t misses = rig.machine->cache().counters().misses;
  Bytes payload;
  testing::Parsed prune({script("for i = 1, 50000 do redis.call('DEL', 'absent' .. i) end")});
  prune.request.terms = {.connection = 1, .scale = Terms::kUnlimitedScale};
  encode_request(prune.request, payload);
  log.propose(std::move(payload));
  rig.play(log);
  EXPECT_EQ(rig.machine->cache().counters().misses, misses);
}

TEST(AUnionOfLongMembers, PaysForHashingAndComparingThem) {
  sim::World world(1);
  WrittenLog log;
  log.upgrade();
  const Bytes member(kMiB, 'm');
  log.write({{"SADD", "s", member}, split("LOCKSTEP SET work-limit-units 100000")});
  for (const size_t count : {20, 50}) {
    for (Words words :
         {split(fmt::format("SUNIONSTORE s{}", count)), split(fmt::format("ZUNIONSTORE z{0} {0}", count))}) {
      words.insert(words.end(), count, "s");
      log.write({words});
    }
  }
  MachineRig rig(world, {});
  rig.play(log);
  EXPECT_EQ(rig.read("EXISTS s20 z20"), "2");
  EXPECT_EQ(rig.read("EXISTS s50 z50"), "0");
}

TEST_F(ALargeWrite, IsListedByAScanBeforeTheStoreHasIt) {
  log.write({split("FLUSHALL"), set_all('b')});
  rig.play(log);
  ASSERT_TRUE(overflow().store_is_stale());
  EXPECT_EQ(rig.read("KEYS [1]"), R"(["1"])");
}

TEST_F(ALargeWrite, ThatErasesColdKeysIsNotSeenInPartByAnEarlierScan) {
  cache::Cache& cache = rig.machine->ground().cache;
  cache::RetainedSnapshot snapshot(cache, nullptr);
  log.write(
      {script("for i = 1, 1000 do redis.call('DEL', i) end "
              "for i = 1, 300 do redis.call('SET', -i, string.rep('v', 8000)) end")});
  world.chaos().force("a long operation pauses", 1);
  rig.receive(log);
  const auto has_run = [&] {
    if (overflow().disk_bytes() > 0) cache.evict_all();  // the originals that it has shed
    return rig.machine->state().position == log.entries.size();
  };
  ASSERT_TRUE(world.run_until(has_run, 10s));
  rig.checkpoint();
  ASSERT_FALSE(snapshot.revoked());

  cache::Hold hold(cache, [] {});
  cache::Txn txn(cache, cache::Txn::Kind::kRetained);
  txn.read_from(&snapshot);
  txn.fetcher().suspend_with([&] { return world.run_until([&] { return !hold.waiting(); }, 1s); });
  txn.begin({}, &hold);
  size_t listed = 0;
  try {
    txn.scan(rig.machine->state().catalog.keys_of(0), 0, 2000, [&](View /*name*/, View /*head*/) { ++listed; });
    EXPECT_EQ(listed, 1000);
  } catch (const cache::OverWorkLimit&) {
    EXPECT_TRUE(txn.gave_up() && snapshot.revoked());  // so the read begins again
  }
  txn.abort();
}

TEST(AnOvertakenRead, KeepsTheWorkLimitOfItsCluster) {
  sim::World world(1);
  WrittenLog log;
  Bytes payload;
  encode_signal(Kind::kUpgrade, serialize(keyspace::kMemoryBytesMin), payload);
  log.propose(std::move(payload));
  MachineRig rig(world, {});
  rig.play(log);
  world.chaos().force("a long read is overtaken", 1);
  const Bytes reply = rig.read("EVAL_RO for\ti=1,300\tdo\tKEYS[i]=('x'):rep(1e5)..i\tend 0");
  EXPECT_TRUE(reply.starts_with("-ERR too much work")) << reply;
}

TEST(AUnionOfTwoBoards, NeedsUnderAHundredBytesForEachShortMember) {
  sim::World world(1);
  WrittenLog log = log_with_limit("20000000");
  for (int first = 0; first < 200'000; first += 1000) {
    log.write({script(
        fmt::format("for i = {0}, {0} + 999 do redis.call('ZADD', i % 2, i, ('%036d'):format(i)) end", first))});
  }
  log.write({split("ZUNIONSTORE both 2 0 1")});
  MachineRig rig(world, {.on_disk = true});
  rig.play(log);
  EXPECT_EQ(rig.read("ZCARD both"), "200000");
}

TEST_F(ALargeWrite, LeavesNothingIfItFails) {
  const Bytes before = rig.digest();
  const uint64_t written = overflow().bytes_written();
  log.write({set_all('b', kFailure)});
  rig.play(log);
  EXPECT_GT(overflow().bytes_written(), written + (4 * kMiB));
  EXPECT_EQ(overflow().disk_bytes(), 0);
  EXPECT_EQ(rig.digest(), before);
}

// ONCE keeps the error, so the transaction commits after its rollback.
TEST_F(ALargeWrite, LeavesTheSizesRightIfItFailsUnderOnce) {
  const auto size_of_keys = [&] {
    return rig.machine->cache().sizes().at(rig.machine->state().catalog.keys_of(0)).bytes;
  };
  const uint64_t before = size_of_keys();
  testing::Parsed failing({set_all('b', kFailure)});
  failing.request.once = Once{"client", 1};
  Bytes payload;
  encode_request(failing.request, payload);
  log.propose(std::move(payload));
  rig.play(log);
  EXPECT_EQ(size_of_keys(), before);
}

TEST(ALargeWriteInAnOldLog, IsStillRefused) {
  sim::World world(1);
  WrittenLog log;
  log.write({split("LOCKSTEP SET work-limit-bytes 1mb"), set_all('a')});
  MachineRig rig(world, {});
  rig.play(log);
  EXPECT_EQ(rig.read("DBSIZE"), "0");
}

}  // namespace
}  // namespace lockstep::machine
