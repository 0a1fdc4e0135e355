#include <gtest/gtest.h>

#include <set>

#include "node/resp/reply_parser.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::MachineRig;
using testing::split;
using testing::WrittenLog;

TEST(Sliced, ReadsSeeTheStateBeforeAWriteThatIsUnderWay) {
  WrittenLog log;
  log.write({split("MSET first 0 cold 0")});
  sim::World world(1);
  MachineRig rig(world, {.read_delay = 5ms});
  rig.play(log);
  rig.go_cold();
  EXPECT_EQ(rig.read("GET first"), R"("0")");

  world.chaos().force("a long operation pauses", 1);
  log.write(
      {{"EVAL",
        "redis.call('SET', 'new', 1) redis.call('SWAPDB', 0, 1) redis.call('SELECT', 1) redis.call('INCR', 'cold') "
        "for i = 1, 5000 do redis.call('INCR', 'first') end redis.call('SWAPDB', 0, 1)",
        "0"}});
  rig.receive(log);
  std::set<Bytes> seen;
  int reads_within = 0;
  ASSERT_TRUE(world.run_until(
      [&] {
        if (rig.machine->applier().suspended()) {
          seen.insert(rig.read("MGET first new"));
          ++reads_within;
        }
        return rig.machine->state().position == log.entries.size();
      },
      1s));
  EXPECT_GT(reads_within, 10);
  EXPECT_EQ(seen, (std::set<Bytes>{R"(["0", nil])"}));
  EXPECT_EQ(rig.read("MGET first new cold"), R"(["5000", "1", "1"])");
}

// No sweep is logged here.
TEST(Sliced, DrawsAmongExpiredFieldsAreFreeOfTheWorkLimit) {
  WrittenLog log;
  log.upgrade();
  log.write({{"EVAL", "for i = 1, 20000 do redis.call('HSETEX', 'h', 'PX', 10, 'FIELDS', 1, i, 1) end", "0"},
             {"EVAL", "for i = 1, 5000 do redis.call('HSET', 'h', 'live' .. i, 1) end", "0"}});
  log.now += 100;
  log.write({split("LOCKSTEP SET work-limit-units 50000")});
  sim::World world(1);
  MachineRig rig(world, {.read_delay = 100us});
  rig.play(log);
  rig.go_cold();

  const testing::Parsed parsed({split("HRANDFIELD h -5000")});
  Bytes out;
  resp::Reply reply(out, resp::Protocol::kResp2);
  Backend::Waiter waiter{.wake = [](void*) {}, .takes_parts = true};
  Outcome outcome;
  while (rig.machine->read(parsed.request, 0, reply, waiter, outcome) != Backend::Read::kDone)
    ASSERT_TRUE(world.run_until([&] { return !waiter.hold->waiting(); }, 10s));
  View rest = out;
  resp::Value drawn;
  resp::parse_value(rest, drawn);
  ASSERT_EQ(drawn.items.size(), 5000) << drawn.text;
  EXPECT_TRUE(std::ranges::all_of(drawn.items, [](const resp::Value& item) { return item.text.starts_with("live"); }));
}

TEST(Sliced, AStreamedReplyIsOfOneStateWhateverIsWrittenBetweenItsParts) {
  constexpr int kElements = 45'000;
  WrittenLog log;
  log.write({{"EVAL", "for i = 1, 45000 do redis.call('RPUSH', 'list', string.rep('a', 100)) end", "0"}});
  sim::World world(1);
  MachineRig rig(world, {.read_delay = 100us});
  rig.play(log);
  rig.go_cold();

  const testing::Parsed parsed({split("LRANGE list 0 -1")});
  Bytes out;
  resp::Reply reply(out, resp::Protocol::kResp2);
  Backend::Waiter waiter{.wake = [](void*) {}, .takes_parts = true};
  Outcome outcome;
  world.chaos().force("everything goes cold", 1);
  int parts = 0;
  for (Backend::Read read;
       (read = rig.machine->read(parsed.request, 0, reply, waiter, outcome)) != Backend::Read::kDone;) {
    ASSERT_NE(read, Backend::Read::kBroken);
    if (read == Backend::Read::kPart) {
      log.write({split(fmt::format("LSET list {} b", -++parts * 1000)), split("RPOP list 100")});
      rig.play(log);
      rig.checkpoint();
    }
    ASSERT_TRUE(world.run_until([&] { return !waiter.hold->waiting(); }, 10s));
  }
  EXPECT_GT(parts, 10);
  Bytes expected = fmt::format("*{}\r\n", kElements);
  for (int index = 0; index < kElements; ++index) expected += "$100\r\n" + Bytes(100, 'a') + "\r\n";
  EXPECT_TRUE(out == expected);
}

// Runs `between` after each part, and before the first.
Backend::Read read_in_parts(sim::World& world, MachineRig& rig, const Bytes& command, Backend::Footing footing,
                            Bytes& out, Visitor<void()> between) {
  const testing::Parsed parsed({split(command)});
  resp::Reply reply(out, resp::Protocol::kResp2);
  Backend::Waiter waiter{.wake = [](void*) {}, .takes_parts = true, .footing = footing};
  Outcome outcome;
  for (;;) {
    const Backend::Read read = rig.machine->read(parsed.request, 0, reply, waiter, outcome);
    if (read != Backend::Read::kPart && read != Backend::Read::kCold) return read;
    if (read == Backend::Read::kPart) between();
    if (!world.run_until([&] { return !waiter.hold->waiting(); }, 60s)) return read;
  }
}

TEST(Sliced, NotEvenAFlushOvertakesAReadOfACheckpoint) {
  using enum Backend::Footing;
  for (const Bytes command : {"LRANGE list 0 -1", "KEYS *"}) {
    for (const Backend::Footing footing : {kSnapshot, kCheckpoint, kRehearsed}) {
      WrittenLog log;
      log.write({{"EVAL", "for i = 1, 30000 do redis.call('RPUSH', 'list', string.rep('a', 100) .. i) end", "0"}});
      log.write({{"EVAL", "for i = 1, 30000 do redis.call('SET', string.rep('k', 100) .. i, 1) end", "0"}});
      sim::World world(1);
      MachineRig rig(world, {});
      rig.play(log);
      Bytes undisturbed;
      ASSERT_EQ(read_in_parts(world, rig, command, kSnapshot, undisturbed, [] {}), Backend::Read::kDone);
      Bytes out;
      const Backend::Read end = read_in_parts(world, rig, command, footing, out, [&] {
        log.write({{"FLUSHALL"}, split("RPUSH list new")});
        rig.play(log);
        rig.checkpoint();
      });
      EXPECT_EQ(end, footing == kSnapshot ? Backend::Read::kOvertaken : Backend::Read::kDone) << command;
      EXPECT_TRUE(footing == kSnapshot || out == undisturbed) << command;
      EXPECT_FALSE(rig.machine->long_reads().holds_checkpoints());
    }
  }
}

TEST(Sliced, AFlushOvertakesALongReadThoughALaterPlanNamesWhatItDropped) {
  for (const Bytes flush : {"FLUSHDB", "FLUSHALL"}) {
    WrittenLog log;
    log.upgrade();
    log.write({{"EVAL", "for i = 1, 30000 do redis.call('RPUSH', 'list', string.rep('a', 100)) end", "0"}});
    sim::World world(1);
    MachineRig rig(world, {});
    rig.play(log);
    const testing::Parsed walk({{"EVAL", "redis.call('LINDEX', 'list', 20000)", "0"}});
    DryRun preflight(rig.machine->ground(), [] {});
    ASSERT_EQ(preflight.run(rig.machine->ground().runner, &walk.request, {}), Runner::End::kDone);
    const keyspace::Contents dropped = rig.machine->state().catalog.databases[0];
    Bytes out;
    const Backend::Read end = read_in_parts(world, rig, "LRANGE list 0 -1", Backend::Footing::kSnapshot, out, [&] {
      Request planned = walk.request;
      planned.terms = {.connection = 1, .scale = Terms::kOrdinaryScale, .until = 100};
      planned.terms->plan = {.records = preflight.findings.records, .footprint = preflight.findings.footprint};
      Bytes payload;
      encode_request(testing::Parsed({{flush}}).request, payload);
      encode_request(planned, payload);
      log.propose(payload);
      rig.play(log);
    });
    EXPECT_EQ(end, Backend::Read::kOvertaken);
    EXPECT_FALSE(rig.machine->cache().has_space(dropped.keys) || rig.machine->cache().has_space(dropped.pages));
  }
}

TEST(Sliced, ARehearsedReadHandsOverNothingIfItWouldFailLater) {
  WrittenLog log;
  log.write({{"EVAL", "for i = 1, 6 do redis.call('SET', i, string.rep('a', 1e6)) end", "0"}});
  log.write({split("SET due v PX 5")});
  sim::World world(1);
  MachineRig rig(world, {});
  rig.play(log);
  const testing::Parsed parsed({split("MGET 1 2 3 4 5 6 due")});
  Bytes out;
  resp::Reply reply(out, resp::Protocol::kResp2);
  Backend::Waiter waiter{.wake = [](void*) {}, .takes_parts = true, .footing = Backend::Footing::kRehearsed};
  Outcome outcome;
  const auto read = [&] {
    return rig.machine->read(parsed.request, rig.machine->state().time + 50, reply, waiter, outcome);
  };
  ASSERT_EQ(read(), Backend::Read::kCold);
  ASSERT_TRUE(world.run_until([&] { return !waiter.hold->waiting(); }, 10s));
  EXPECT_EQ(read(), Backend::Read::kNeedsLog);
  EXPECT_TRUE(out.empty());
}

// As it is in a crowd of such reads on a small node.
TEST(Sliced, AStringIsReadAheadAgainIfThatWasEvicted) {
  constexpr Duration kDiskRead = 100ms;
  constexpr size_t kValueBytes = 14'000'000;
  WrittenLog log;
  log.upgrade();
  for (int half = 0; half < 2; ++half) log.write({{"APPEND", "big", Bytes(kValueBytes / 2, 'v')}});
  log.write({split("LOCKSTEP SET work-limit-bytes 1mb")});  // so that it streams
  sim::World world(1);
  MachineRig rig(world, {.read_delay = kDiskRead});
  rig.play(log);
  rig.go_cold();
  world.chaos().force("a read seems long", 1);
  const testing::Parsed parsed({split("GET big")});
  Bytes out;
  resp::Reply reply(out, resp::Protocol::kResp2);
  Backend::Waiter waiter{.wake = [](void*) {}, .takes_parts = true};
  Outcome outcome;
  const auto read_until = [&](Backend::Read wanted) {
    while (rig.machine->read(parsed.request, 0, reply, waiter, outcome) != wanted)
      ASSERT_TRUE(world.run_until([&] { return !waiter.hold->waiting(); }, 10s));
  };
  read_until(Backend::Read::kPart);
  world.run_for(2 * kDiskRead);
  rig.machine->set_memory(0);
  rig.machine->set_memory(rig.options.memory_bytes);
  const Duration began = world.now();
  read_until(Backend::Read::kDone);
  EXPECT_LT((world.now() - began) / kDiskRead, 20);
  EXPECT_GT(out.size(), kValueBytes);
}

// The deadline of what is behind a huge read starts afresh.
class LongRead : public ::testing::TestWithParam<Backend::Footing> {
 protected:
  LongRead() {
    log.write({{"EVAL", "for i = 1, 30000 do redis.call('RPUSH', 'list', string.rep('a', 100)) end", "0"}});
    rig.play(log);
  }

  Backend::Read read(const testing::Parsed& parsed) {
    resp::Reply reply(out, resp::Protocol::kResp2);
    Outcome outcome;
    return rig.machine->read(parsed.request, 0, reply, waiter, outcome);
  }

  WrittenLog log;
  sim::World world{1};
  MachineRig rig{world, {.memory_bytes = 64 * kMiB, .read_delay = 100ms}};
  Bytes out;
  Backend::Waiter waiter{.wake = [](void*) {}, .footing = GetParam()};
};
INSTANTIATE_TEST_SUITE_P(On, LongRead, ::testing::Values(Backend::Footing::kSnapshot, Backend::Footing::kCheckpoint));

TEST_P(LongRead, OfLittleDataIsNeverHuge) {
  rig.go_cold();
  world.chaos().force("a read seems long", 1);  // as if its record had been evicted again and again
  const testing::Parsed length({split("LLEN list")});
  ASSERT_NE(read(length), Backend::Read::kDone);
  ASSERT_TRUE(world.run_until([&] { return !waiter.hold->waiting(); }, 10s));
  EXPECT_FALSE(waiter.hold->is_huge());
  ASSERT_EQ(read(length), Backend::Read::kDone);
  EXPECT_EQ(out, ":30000\r\n");
}

TEST_P(LongRead, OfWhatItNamesIsNotHugeBelowAScriptsBounds) {
  struct Job {
    int keys;
    int bytes;
    bool is_huge;
  };
  for (const auto [keys, bytes, is_huge] : {Job{20, 60'000, false}, Job{500, 10, false}, Job{5, 1'000'000, true}}) {
    log.write(
        {{"EVAL", fmt::format("for i = 1, {} do redis.call('SET', i, string.rep('a', {})) end", keys, bytes), "0"}});
    rig.play(log);
    Bytes command = "MGET";
    for (int key = 1; key <= keys; ++key) command += fmt::format(" {}", key);
    const testing::Parsed gather({split(command)});
    waiter = {.wake = [](void*) {}, .takes_parts = true, .footing = GetParam()};
    world.chaos().force("a read seems long", 1);
    while (read(gather) != Backend::Read::kDone)
      ASSERT_TRUE(world.run_until([&] { return !waiter.hold->waiting(); }, 10s));
    EXPECT_EQ(waiter.has_read_much, is_huge) << keys << " keys";
  }
}

TEST_P(LongRead, OfMuchIsHugeBeforeItWaitsForAnyDiskRead) {
  const testing::Parsed all({split("LRANGE list 0 -1")});
  ASSERT_NE(read(all), Backend::Read::kDone);
  EXPECT_TRUE(world.run_until([&] { return waiter.hold->is_huge(); }, 1ms));
}

TEST_P(LongRead, HasTheWorkLimitOfTheSmallestNode) {
  Bytes upgrade;
  encode_signal(Kind::kUpgrade, serialize(uint64_t{64 * kMiB}), upgrade);
  log.propose(upgrade);
  rig.play(log);
  const testing::Parsed gather(
      {{"EVAL_RO", "local all = {} for i = 1, 70 do all[i] = i .. string.rep('a', 1e6) end return #all", "0"}});
  while (read(gather) != Backend::Read::kDone)
    ASSERT_TRUE(world.run_until([&] { return !waiter.hold->waiting(); }, 10s));
  EXPECT_TRUE(out.starts_with("-ERR too much work")) << out;
}

TEST_P(LongRead, StaysHugeWhenItHasBeenOvertaken) {
  rig.go_cold();
  world.chaos().force("a read seems long", 1);
  const testing::Parsed all({split("LRANGE list 0 -1")});
  ASSERT_NE(read(all), Backend::Read::kDone);
  ASSERT_TRUE(world.run_until([&] { return waiter.hold->is_huge(); }, 1s));
  rig.machine->long_reads().end();
  ASSERT_EQ(read(all), Backend::Read::kOvertaken);

  waiter.footing = Backend::Footing::kCheckpoint;
  ASSERT_NE(read(all), Backend::Read::kDone);
  EXPECT_TRUE(world.run_until([&] { return waiter.hold->is_huge(); }, 1ms));
}

TEST(Sliced, KeysLetsAnotherLongReadPassWhileItWaitsForTheDisk) {
  WrittenLog log;
  log.write({{"EVAL", "for i = 1, 30000 do redis.call('SET', i, 1) end", "0"}});
  sim::World world(1);
  MachineRig rig(world, {.memory_bytes = 64 * kMiB, .read_delay = 100ms});
  rig.play(log);
  rig.go_cold();

  const testing::Parsed keys({split("KEYS 12345")});
  Bytes out;
  resp::Reply reply(out, resp::Protocol::kResp2);
  Backend::Waiter waiter{.wake = [](void*) {}, .takes_parts = true};
  Outcome outcome;
  ASSERT_NE(rig.machine->read(keys.request, 0, reply, waiter, outcome), Backend::Read::kDone);
  ASSERT_TRUE(world.run_until([&] { return waiter.hold->is_huge(); }, 1s));

  EXPECT_EQ(rig.read("EVAL_RO for\ti=1,20000\tdo\tredis.call('EXISTS','none')end\treturn(7) 0"), "7");
  EXPECT_TRUE(waiter.hold->waiting());
  ASSERT_TRUE(world.run_until([&] { return !waiter.hold->waiting(); }, 10s));
  ASSERT_EQ(rig.machine->read(keys.request, 0, reply, waiter, outcome), Backend::Read::kDone);
  EXPECT_EQ(resp::describe(out), R"(["12345"])");
}

}  // namespace
}  // namespace lockstep::machine
