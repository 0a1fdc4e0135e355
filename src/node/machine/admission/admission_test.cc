// Scripts on cold data, sent through admission on a disk that takes 5 ms.
#include <gmock/gmock.h>

#include <set>

#include "log/raft/membership.h"
#include "node/machine/behaviour.h"
#include "node/resp/reply_parser.h"
#include "testing/costs.h"
#include "testing/known_fault.h"
#include "testing/machine_rig.h"
#include "testing/random_commands.h"

namespace lockstep::machine {
namespace {

using testing::Words;

constexpr uint32_t kPipeline = 1'000'000;  // a connection

class Admitted : public ::testing::Test {
 protected:
  Admitted() {
    rig.outbox.add_signal(Kind::kUpgrade, {});
    rig.on_proposal = [this](Bytes payload) {
      log.propose(std::move(payload));
      if (!commit->pending()) commit->after(round_of_the_log);
    };
    rig.on_reply = [this](uint64_t ticket, View reply) { replies[ticket] = resp::describe(reply); };
  }

  void fill_and_go_cold(View script) {
    rig.outbox.add(testing::Parsed({{"EVAL", Bytes(script), "0"}}).request, 0);
    ASSERT_TRUE(world.run_until([&] { return replies.contains(0); }, 10s));
    ASSERT_EQ(replies[0], "nil");
    rig.go_cold();
  }

  // Each on a connection of its own, unless one is given.
  uint64_t send(const std::vector<Words>& commands, uint32_t connection = 0, Instant expires = Instant::max()) {
    testing::Parsed parsed(commands, commands.size() > 1);
    ++tickets;
    parsed.request.connection = connection != 0 ? connection : tickets;
    parsed.request.expires = expires;
    rig.submit(parsed.request, tickets);
    return tickets;
  }

  // Until that is answered, small writes go on one after another. Returns the longest that one waited.
  Duration bystanders_wait_for(uint64_t ticket) {
    Duration longest{0};
    while (!replies.contains(ticket) && world.now() < 60s) {
      const Duration start = world.now();
      const uint64_t small = send({{"SET", "bystander", "1"}});
      EXPECT_TRUE(world.run_until([&] { return replies.contains(small); }, 60s));
      longest = std::max(longest, world.now() - start);
      world.run_for(10ms);
    }
    return longest;
  }

  Duration bystanders_wait_for_all() {
    Duration longest{0};
    for (uint64_t ticket = tickets; ticket > 0; --ticket) longest = std::max(longest, bystanders_wait_for(ticket));
    return longest;
  }

  // From now on another client sends such a write whenever its last has been answered.
  void churn(std::function<Words(int round)> write) {
    churner = rig.env.loop.alarm([this, write = std::move(write), last = uint64_t{0}, round = 0]() mutable {
      if (replies.contains(last)) last = send({write(round++)});
      churner->after(100us);
    });
    churner->this_turn();
  }

  sim::World world{1};
  testing::WrittenLog log;
  testing::MachineRig rig{world, {}};
  std::unique_ptr<io::Alarm> commit = rig.env.loop.alarm([this] { rig.receive(log); });
  std::unique_ptr<io::Alarm> churner;
  std::map<uint64_t, Bytes> replies;
  uint32_t tickets = 0;
  Duration round_of_the_log = 500us;
};

constexpr View kChains = R"(
  for _, chain in ipairs{'a', 'b', 'c', 'd', 'e'} do
    for i = 0, 799 do redis.call('SET', chain .. i, chain .. i + 1) end
  end
  redis.call('SET', 'head', 'a0'))";
constexpr View kWalk = R"(
  local key, last = redis.call('GET', 'head')
  while key do key, last = redis.call('GET', key), key end
  return last)";

TEST_F(Admitted, APipelineThatKeepsBouncingIsNotLoggedWholeEachTime) {
  world.run_for(100ms);
  send({{"EVAL", "for i = 1, 3e7 do end", "0"}}, kPipeline);  // so that the rest is queued
  for (int write = 0; write < 1000; ++write)
    send({{"EVAL", "for i = 1, ARGV[1] do end", "0", write % 20 == 19 ? "3000000" : "1"}}, kPipeline);
  const uint64_t before = rig.machine->applier().counters().operations;
  ASSERT_TRUE(world.run_until([&] { return replies.size() == tickets; }, 60s));
  EXPECT_LT(rig.machine->applier().counters().operations - before, 7000);
}

TEST_F(Admitted, ALongMatchPausesAndIsGivenALargerAllowance) {
  world.run_for(100ms);
  send({{"SADD", "texts", Bytes(30'000, 'a')}});
  const Words scan{"SSCAN", "texts", "0", "MATCH", "*" + Bytes(1000, 'a') + "b*"};
  const uint64_t write = send({scan, {"INCR", "scans"}});
  world.run_for(1s);
  EXPECT_EQ(replies[write], R"([["0", []], 1])");

  Runner runner(rig.machine->ground().cache, rig.machine->ground().state.catalog);
  int pauses = 0;
  runner.txn().pause_with([&] { return ++pauses > 0; });
  const testing::Parsed parsed({scan});
  DryRun(rig.machine->ground(), [] {}).run(runner, &parsed.request, {});
  EXPECT_GT(pauses, 100);
}

TEST_F(Admitted, WritesGoOnInTheMiddleOfAClientsLongMatch) {
  world.run_for(100ms);
  bystanders_wait_for(send({{"SADD", "texts", Bytes(30'000, 'a')}}));
  const testing::Parsed scan({{"SSCAN", "texts", "0", "MATCH", "*" + Bytes(1000, 'a') + "b*"}});
  world.machines().front().loop().processor().set_costs({.look = 100us});
  Bytes out;
  resp::Reply reply(out, resp::Protocol::kResp2);
  Backend::Waiter waiter{.wake = [](void*) {}};
  Outcome outcome;
  int writes = 0;
  for (; rig.machine->read(scan.request, 0, reply, waiter, outcome) == Backend::Read::kCold; ++writes) {
    const uint64_t write = send({{"INCR", "bystander"}});
    ASSERT_TRUE(world.run_until([&] { return replies.contains(write); }, 20ms));
    ASSERT_LT(world.now(), 10s);
  }
  EXPECT_EQ(resp::describe(out), R"(["0", []])");
  EXPECT_GT(writes, 10);
}

TEST_F(Admitted, AQuickScriptOverManyLargeHotKeysNeedsNoSlot) {
  rig.outbox.add(testing::Parsed({{"EVAL", "for i = 1, 1000 do redis.call('SETBIT', i, 120000, 1) end", "0"}}).request,
                 0);
  ASSERT_TRUE(world.run_until([&] { return replies.contains(0); }, 10s));
  for (int call = 0; call < 3; ++call) {
    const uint64_t job = send(
        {{"EVAL", "for i = 1, 1000 do redis.call('GETBIT', i, 120000) end return redis.call('INCR', 'calls')", "0"}});
    bystanders_wait_for(job);
    EXPECT_EQ(replies[job], std::to_string(call + 1));
  }
  EXPECT_EQ(rig.machine->admission().counters().heavy_writes, 0);
}

// All is in this node's memory. A second member, with incarnation 2, may have another cache.
class JobBesideAnotherNode : public Admitted {
 protected:
  static constexpr size_t kKeys = 20'000;

  void join_as(feed::Incarnation node) {
    const feed::Member member{.disk_bytes = 10 * kGiB, .behaviour_version = kBehaviourVersion};
    const auto join = std::make_shared<const Bytes>(
        serialize(raft::Control(raft::Join{fmt::format("other{}", node), node, serialize(member)})));
    log.entries.push_back({.position = log.entries.size() + 1, .time = ++log.now, .storage = join});
    log.entries.back().control = *join;
  }

  JobBesideAnotherNode() {
    join_as(2);
    const Bytes fill = fmt::format("for i = 1, {} do redis.call('SET', i, 1) end", kKeys);
    rig.outbox.add(testing::Parsed({{"EVAL", fill, "0"}}).request, 0);
    world.run_for(1s);
    rig.on_proposal = [this, propose = std::move(rig.on_proposal)](Bytes payload) mutable {
      Decoder operations(payload);
      while (!operations.empty()) hear(operations.string());
      propose(std::move(payload));
    };
    world.chaos().force("a long operation pauses", 1);
  }

  void hear(View operation) {
    if (kind_of(operation) != Kind::kAdmission) return;
    const Word word = *deserialize<Word>(operation.substr(1));
    if (const auto* warm = std::get_if<Warm>(&word)) {
      said.push_back(warm->asks);
      if (other_is_warm) rig.machine->admission().on_word(2, Warm{});
    } else if (const auto* list = std::get_if<List>(&word)) {
      call = list->call;
      for (View rest = list->footprint; !rest.empty(); ++listed)
        rest = cache::Footprint::read(rest, [](const auto&) {}, [](const auto&) {});
    }
  }

  // It reads each key so many times, and meets the last of them near its end.
  void run_job(int reads) {
    const uint64_t job =
        send({{"EVAL",
               "for i = 1, ARGV[1] do for j = 1, ARGV[2] do redis.call('GET', i) end end return redis.call('INCR', 1)",
               "0", std::to_string(kKeys), std::to_string(reads)}});
    ASSERT_TRUE(world.run_until([&] { return replies.contains(job); }, 600s));
    EXPECT_EQ(replies[job], "2");
  }

  keyspace::Version call = 0;  // of the last list
  bool other_is_warm = false;
  std::vector<bool> said;  // whether it asked, each time that this node said that it is warm
  size_t listed = 0;
};

TEST_F(JobBesideAnotherNode, ListsAllItsRecordsUnlessThatSaysThatItIsWarm) {
  run_job(20);
  EXPECT_GE(listed, kKeys);
}

TEST_F(JobBesideAnotherNode, WaitsLongButNotForEverForOneOfThreeThatIsStillReading) {
  join_as(3);
  Admission& admission = rig.machine->admission();
  const Duration began = world.now();
  const uint64_t job = send({{"EVAL", "for i = 1, 2e7 do end return redis.call('INCR', 1)", "0"}});
  while (world.now() < began + 60s && !replies.contains(job)) {
    world.run_for(200ms);
    admission.on_word(2, Ready{call});
    admission.on_word(3, Reading{call});
  }
  EXPECT_EQ(replies[job], "2");
  EXPECT_GT(world.now() - began, 20s);
  EXPECT_LT(world.now() - began, 40s);
}

TEST_F(JobBesideAnotherNode, IsNotRunTwiceIfBothAreWarm) {
  other_is_warm = true;
  run_job(8);
  EXPECT_LT(listed, kKeys / 2);
}

TEST_F(JobBesideAnotherNode, NorForOneColdRecord) {
  other_is_warm = true;
  rig.go_cold();
  rig.outbox.add(testing::Parsed(
                     {{"EVAL", fmt::format("for i = 1, {} do redis.call('GET', i == 500 and 1 or i) end", kKeys), "0"}})
                     .request,
                 0);
  world.run_for(200s);
  ASSERT_EQ(rig.machine->cache().cold_records(), 2);  // that key, and the script that made them
  run_job(8);
  EXPECT_LT(listed, kKeys / 2);
}

TEST_F(JobBesideAnotherNode, OnlyAWarmNodeAnswersAndOnlyAQuestion) {
  rig.submit(testing::Parsed({{"SET", "k", "v"}}).request, ++tickets);
  for (const bool asks : {false, true, true}) rig.machine->admission().on_word(2, Warm{asks});
  world.run_for(2s);
  EXPECT_EQ(said, std::vector{false});
  rig.go_cold();
  rig.machine->admission().on_word(2, Warm{true});
  world.run_for(1s);
  EXPECT_EQ(said.size(), 1);
}

#if COSTS_ARE_REAL
// Simulated time does not pass for work that is not charged, so these go by the processor's.
class UnchargedWork : public Admitted {
 protected:
  UnchargedWork() { world.run_for(100ms); }

  // In microseconds, of a write that is behind the script in the log.
  double bystanders_wait_behind(const Bytes& script, View reply = "nil") {
    const double start = testing::processor_microseconds();
    rig.outbox.add(testing::Parsed({{"EVAL", script, "0"}}).request, ++tickets);
    rig.outbox.add(testing::Parsed({{"SET", "bystander", "1"}}).request, ++tickets);
    EXPECT_TRUE(world.run_until([&] { return replies.contains(tickets); }, 60s));
    EXPECT_THAT(replies[tickets - 1], ::testing::HasSubstr(reply));
    EXPECT_EQ(replies[tickets], "OK");
    return testing::processor_microseconds() - start;
  }

  // How many times longer a bystander waits behind a script of scans, once a million keys have been deleted.
  double slowdown_of_scans_by_deletions() {
    const Bytes scans = "for user = 1, 300 do redis.call('KEYS', 'user:' .. user .. ':*') end";
    bystanders_wait_behind("for i = 1, 1000 do redis.call('SET', 'live' .. i, 1) end");
    const double usual = bystanders_wait_behind(scans);
    for (int book = 0; book < 20; ++book)
      bystanders_wait_behind(fmt::format("for page = 1, 50000 do redis.call('DEL', '{}:' .. page) end", book));
    bystanders_wait_behind("redis.call('KEYS', '*')");
    return bystanders_wait_behind(scans) / usual;
  }
};

TEST_F(UnchargedWork, OfScansAmongAMillionAbsentKeysHoldsUpNobody) { EXPECT_LT(slowdown_of_scans_by_deletions(), 30); }

TEST_F(UnchargedWork, KnownFaultScansStillTakeSeveralTimesAsLongAmongThem) {
  EXPECT_KNOWN_FAULT(slowdown_of_scans_by_deletions() > 2, "each live key shares its stretch with 15 absent ones");
}

TEST_F(UnchargedWork, OfEndlessFlushesDoesNotGrowWithTheDatabasesInUse) {
  keyspace::Catalog& catalog = rig.machine->ground().state.catalog;
  catalog.settings.databases = 256;
  catalog.add_databases();
  const Bytes flushes = "while true do redis.call('FLUSHALL') end";
  const double usual = bystanders_wait_behind(flushes, "too much work");
  bystanders_wait_behind("for i = 0, 255 do redis.call('SELECT', i) redis.call('SET', 'session', 1, 'EX', 3600) end");
  EXPECT_LT(bystanders_wait_behind(flushes, "too much work"), 4 * usual);
}
#endif

// In 256 MB it takes 300,000.
TEST_F(Admitted, KnownFaultOverwritingManySmallKeysIsTooMuchWork) {
  world.run_for(100ms);
  rig.machine->ground().state.catalog.capacity.fit_memory(64 * kMiB);
  const auto write = [&](int first, int count) {
    const uint64_t script = send({{"EVAL", "for i = ARGV[1], ARGV[2] do redis.call('SET', 'player:' .. i, i) end", "0",
                                   std::to_string(first), std::to_string(first + count - 1)}});
    bystanders_wait_for(script);
    return replies[script];
  };
  for (int first = 0; first < 40'000; first += 10'000) ASSERT_EQ(write(first, 10'000), "nil");
  EXPECT_KNOWN_FAULT(write(0, 40'000).starts_with("-ERR too much work"), "the notes of each change stay in memory");
}

// In 256 MB it takes over 150,000.
TEST_F(Admitted, KnownFaultAScriptThatListsVeryManyColdKeysHoldsUpAllWrites) {
  fill_and_go_cold("for i = 1, 120000 do redis.call('SET', i, 1) end");
  rig.machine->ground().cache.set_budget(2 * kMiB);
  const uint64_t script = send({{"EVAL",
                                 "local at = '0' repeat at = redis.call('SCAN', at, 'MATCH', 'x*', 'COUNT', 200)[1] "
                                 "until at == '0' return redis.call('INCR', 'scans')",
                                 "0"}});
  const Duration wait = bystanders_wait_for(script);
  EXPECT_EQ(replies[script], "1");
  EXPECT_KNOWN_FAULT(wait > 200ms, "the names that cannot be kept for it are read in the log");
}

// In so little memory the board is buffered, and the script comes near the work limit.
TEST_F(Admitted, AScriptOnAHugeBoardComesToAnEnd) {
  world.run_for(100ms);
  rig.machine->ground().state.catalog.capacity.fit_memory(64 * kMiB);
  const Bytes add = "for i = ARGV[1], ARGV[1] + 2499 do redis.call('ZADD', 'board', math.random(), 'player:' .. i) end";
  for (int first = 0; first < 600'000; first += 2500) {
    rig.outbox.add(testing::Parsed({{"EVAL", add, "0", std::to_string(first)}}).request, ++tickets);
    ASSERT_TRUE(world.run_until([&] { return replies.contains(tickets); }, 10s));
  }
  ASSERT_EQ(rig.read("ZCARD board"), "600000");
  bystanders_wait_for(send({{"EVAL", "for i = 1, 1000 do redis.call('SET', 'match:' .. i, 0) end", "0"}}));
  for (int filler = 0; filler < 30; ++filler)
    bystanders_wait_for(send({{"SET", std::to_string(filler), Bytes(kMiB, 'x')}}));
  const Bytes script = R"(
    for match = 1, 1000 do
      local scores = {}
      for place = 1, 20 do
        table.insert(scores, place)
        table.insert(scores, 'guest:' .. match .. ':' .. place)
      end
      redis.call('ZADD', 'board', 'XX', unpack(scores))
      redis.call('INCR', 'match:' .. match)
    end)";
  const uint64_t bounces = rig.machine->admission().counters().bounces;
  const uint64_t job = send({{"EVAL", script, "0"}});
  world.run_until([&] { return replies.contains(job) || rig.machine->admission().counters().bounces > bounces + 5; },
                  30s);
  ASSERT_TRUE(replies.contains(job));
  EXPECT_EQ(replies[job], "nil");
  EXPECT_EQ(rig.read("GET match:1000"), R"("1")");
}

// The lease ends by the clock, and so between any two looks at it.
TEST_F(Admitted, AQueuedWriteIsSentOrKeptWheneverTheLeaseEnds) {
  struct Expiring : Admission::Listener {
    Outbox* outbox() override { return looks_left-- > 0 ? while_serving : nullptr; }
    Outbox* while_serving = nullptr;
    int looks_left = 0;
  };
  world.run_for(100ms);
  rig.on_proposal = [](const Bytes& /*payload*/) {};
  Words wide{"DEL"};  // which is queued for its preflight
  for (int key = 0; key < 5000; ++key) wide.push_back(std::to_string(key));
  testing::Parsed parsed({wide});
  parsed.request.connection = kPipeline;
  parsed.request.expires = Instant::max();
  for (int looks = 0; looks < 10; ++looks) {
    Expiring node;
    node.while_serving = &rig.outbox;
    node.looks_left = looks;
    Admission admission(rig.machine->ground(), node);
    const size_t before = rig.outbox.operations();
    admission.submit(parsed.request, 1, rig.outbox);
    world.run_for(100ms);
    EXPECT_EQ(admission.waiting_operations() + rig.outbox.operations() - before, 1);
  }
  EXPECT_GT(rig.outbox.operations(), 0);
}

TEST_F(Admitted, AWriteThatWasAcceptedJustBeforeAHaltStaysOutOfTheLog) {
  world.run_for(100ms);
  send({{"EVAL", "for i = 1, 3e7 do end", "0"}});
  const Admission& admission = rig.machine->admission();
  ASSERT_TRUE(world.run_until([&] { return admission.counters().heavy_writes == 1; }, 1s));
  const uint64_t small = send({{"SET", "bystander", "1"}});
  EXPECT_EQ(admission.waiting_operations(), 1);
  EXPECT_TRUE(world.run_until([&] { return replies.contains(small); }, 100ms));
}

TEST_F(Admitted, ACostlyPipelineGoesOnForAsLongAsItsTimeIsRenewed) {
  round_of_the_log = 200ms;
  world.run_for(100ms);
  const Instant expires = rig.env.loop.now() + 1500ms;
  int ran = 0;
  rig.on_reply = [&](uint64_t /*ticket*/, View /*reply*/) {
    if (++ran <= 30) rig.renewed_until = rig.env.loop.now() + 1500ms;
  };
  for (int write = 0; write < 200; ++write) send({{"EVAL", "for i = 1, 7e6 do end", "0"}}, kPipeline, expires);
  ASSERT_TRUE(world.run_until(
      [&] { return rig.machine->admission().waiting_operations() + rig.outbox.operations() == 0; }, 60s));
  EXPECT_GT(ran, 30);
  EXPECT_LT(ran, 200);
  EXPECT_LT(rig.env.loop.now(), rig.renewed_until + Margins::kGrace);
}

TEST_F(Admitted, ACostlyPipelineIsSlowedButNotRefusedHoweverLongOtherNodesLag) {
  world.run_for(100ms);
  rig.renewed_until = rig.env.loop.now() + 1500ms;
  int ran = 0;
  rig.on_reply = [&](uint64_t /*ticket*/, View /*reply*/) {
    rig.others_lag = ++ran >= 5;
    rig.renewed_until = rig.env.loop.now() + 1500ms;
  };
  for (int write = 0; write < 40; ++write) send({{"EVAL", "for i = 1, 7e6 do end", "0"}}, kPipeline);
  world.run_for(5s);
  EXPECT_LT(ran, 20);
  world.run_for(25s);
  EXPECT_EQ(ran, 40);
}

// Else it would send many at once with a small allowance, and they would bounce again.
TEST_F(Admitted, APipelineKeepsItsMeasuredCostWhenAWriteComesTooLate) {
  world.run_for(100ms);
  const Admission::Counters& counters = rig.machine->admission().counters();
  for (int write = 0; write < 100; ++write) send({{"EVAL", "for i = 1, 1e6 do end", "0"}}, kPipeline);
  ASSERT_TRUE(world.run_until([&] { return replies.size() >= 40; }, 10s));
  const uint64_t earlier_bounces = counters.bounces;
  testing::Parsed other({{"EVAL", "for i = 1, 14e6 do end", "0"}});
  other.request.terms = {.connection = kPipeline + 1,
                         .scale = Terms::kOrdinaryScale,
                         .until = rig.machine->state().allowances.mark(100 * Allowances::kOrdinaryUnits)};
  for (int write = 0; write < 5; ++write) rig.outbox.add(other.request, ++tickets);
  ASSERT_TRUE(world.run_until([&] { return replies.size() == tickets; }, 10s));
  EXPECT_EQ(counters.bounces, earlier_bounces + 1);
}

// Walking a chain in apply would take 4 s.
TEST_F(Admitted, AScriptWhosePathChangesAfterEachPreflightHoldsUpNobody) {
  fill_and_go_cold(kChains);
  const uint64_t walk = send({{"EVAL", Bytes(kWalk), "0"}});
  uint64_t preflights = 0;
  std::function<void()> switch_chains;
  const auto alarm = rig.env.loop.alarm([&] { switch_chains(); });
  switch_chains = [&] {
    if (preflights < 4 && rig.machine->admission().preflights() > preflights &&
        rig.machine->cache().peek(store::Key::of(rig.machine->state().catalog.databases[0].keys,
                                                 fmt::format("{:c}700", 'a' + preflights))) != nullptr) {
      send({{"SET", "head", fmt::format("{:c}0", 'a' + ++preflights)}});
    }
    alarm->after(50ms);
  };
  switch_chains();
  EXPECT_LT(bystanders_wait_for(walk), 1200ms);
  EXPECT_EQ(replies[walk], R"("e800")");
}

class WatchOfAnAbsentKey : public Admitted {
 protected:
  void await_reply() {
    EXPECT_TRUE(world.run_until([&] { return replies.contains(tickets); }, 10s));
  }
  // `just_ahead` is on its way to the log when the transaction is sent.
  bool holds_through(const std::vector<Words>& writes, const Words& just_ahead = {}) {
    world.run_for(100ms);
    const Checkpoint& state = rig.machine->state();
    const keyspace::Watch watch{0, "absent", state.version, state.time};
    for (const Words& write : writes) {
      send({write});
      await_reply();
    }
    if (!just_ahead.empty()) send({just_ahead});
    testing::Parsed parsed({{"SET", "other", "1"}}, true);
    parsed.request.watches = {&watch, 1};
    parsed.request.connection = ++tickets;
    parsed.request.expires = Instant::max();
    rig.submit(parsed.request, tickets);
    await_reply();
    return replies[tickets] == "[OK]";
  }

  const Words removals{"EVAL", "for i = 1, 30000 do redis.call('SET', i, 1) redis.call('DEL', i) end", "0"};
  const Words set{"SET", "absent", "1"};
  const Words erase{"DEL", "absent"};
};

TEST_F(WatchOfAnAbsentKey, HoldsThoughManyOtherKeysAreRemoved) { EXPECT_TRUE(holds_through({removals})); }

TEST_F(WatchOfAnAbsentKey, FailsHoweverItsKeyHasComeAndGone) {
  EXPECT_FALSE(holds_through({set, erase}));
  EXPECT_FALSE(holds_through({set, {"RENAME", "absent", "moved"}}));
  EXPECT_FALSE(holds_through({set, {"FLUSHALL"}}));
  EXPECT_FALSE(holds_through({set, {"EVAL", "for i = 1, 300 do redis.call('SET', i, 1) end", "0"}, {"FLUSHALL"}}));
  EXPECT_FALSE(holds_through({set, {"SWAPDB", "0", "1"}}));
  EXPECT_FALSE(holds_through({{"SWAPDB", "0", "1"}, {"SWAPDB", "0", "1"}}));
  rig.machine->ground().cache.set_budget(8 * kMiB);  // so the list forgets it
  EXPECT_FALSE(holds_through({set, erase, removals}));
  EXPECT_FALSE(holds_through({set}));
}

TEST_F(WatchOfAnAbsentKey, KnownFaultItFailsIfMoreAreRemovedThanItsNodeLists) {
  rig.machine->ground().cache.set_budget(8 * kMiB);
  EXPECT_KNOWN_FAULT(!holds_through({removals, removals}), "the table of removals cannot rule its key out");
}

TEST_F(WatchOfAnAbsentKey, KnownFaultOrIfHundredsAreRemovedOnItsWayToTheLog) {
  bool holds = true;
  for (int round = 0; round < 100 && holds; ++round) {
    Words set_all{"MSET"};
    Words erase_all{"DEL"};
    for (int key = 0; key < 500; ++key) {
      erase_all.push_back(fmt::format("{}:{}", round, key));
      set_all.insert(set_all.end(), {erase_all.back(), "1"});
    }
    ASSERT_TRUE(holds_through({set_all, erase_all}));
    holds = holds_through({set_all}, erase_all);
  }
  EXPECT_KNOWN_FAULT(!holds, "one of them shares its slot in the table of removals");
}

// A job that outlasts its deadline, and that the cache cannot keep from one try to the next.
class ResentJob : public Admitted {
 protected:
  ResentJob() {
    fill_and_go_cold("for i = 0, 2999 do redis.call('SET', i, i + 1 .. string.rep(' ', 8000)) end");
    rig.machine->ground().cache.set_work_bytes(kMiB);
    rig.machine->ground().cache.set_budget(3 * kMiB);
  }

  // Gives its reply, or nothing if it is refused.
  Bytes attempt(const Words& command, std::optional<Guard> guard = std::nullopt) {
    testing::Parsed parsed({command}, guard.has_value());
    parsed.request.guard = guard;
    parsed.request.connection = ++tickets;
    parsed.request.expires = rig.env.loop.now() + 1500ms;
    rig.submit(parsed.request, tickets);
    EXPECT_TRUE(world.run_until(
        [&] { return rig.machine->admission().waiting_operations() + rig.outbox.operations() == 0; }, 2s))
        << "the log is held up";
    return replies[tickets];
  }

  // It follows 100 links from the first key, and then so many from another.
  static Words walk(int from, int links, int time = 0) {
    const Bytes script = R"(
      local function walk(key, links)
        for i = 1, links do key = tonumber(redis.call('GET', key)) end
        return key
      end
      walk(0, 100)
      return walk(ARGV[1], ARGV[2]))";
    return {"EVAL", script, "0", std::to_string(from), std::to_string(links), std::to_string(time)};
  }
};

TEST_F(ResentJob, OfFewButLargeRecordsDoesNotReadThemOneByOneInTheLog) {
  Bytes reply;
  for (int tries = 0; tries < 5 && reply.empty(); ++tries) reply = attempt(walk(100, 700));
  EXPECT_EQ(reply, "800");
}

TEST_F(ResentJob, DoesNotTakeTheMemoryOfItsOwnPreflight) {
  Words job = walk(100, 700);
  job[1].insert(0, "local held = string.rep('x', 3e6) for i = 1, 2e5 do end ");
  Bytes reply;
  for (int tries = 0; tries < 5 && reply.empty(); ++tries) reply = attempt(job);
  EXPECT_EQ(reply, "800");
}

TEST_F(ResentJob, KnownFaultItTakesThatOfAnEarlierTryWithAnotherArgument) {
  Bytes reply;
  for (int tries = 0; tries < 16 && reply.empty(); ++tries) {
    Words job = walk(100, 1500, tries);
    job[1].insert(0, "local held = string.rep('x', 1e7) ");
    reply = attempt(job);
  }
  EXPECT_KNOWN_FAULT(reply != "1600", "each try ends the preflight of the one before");
}

TEST_F(ResentJob, RunsThoughEachTryIsANewTransaction) {
  Bytes reply;
  for (uint64_t tries = 0; tries < 5 && reply.empty(); ++tries) reply = attempt(walk(100, 700), Guard{.number = tries});
  EXPECT_EQ(reply, "[800]");
}

TEST_F(ResentJob, RunsThoughEachTryHasAnotherArgument) {
  Bytes reply;
  for (int tries = 0; tries < 16 && reply.empty(); ++tries) reply = attempt(walk(100, 2900, tries));  // reads for 15 s
  EXPECT_EQ(reply, "3000");
}

TEST_F(ResentJob, RunsThoughManyOfItsKeysDifferInEachTry) {
  const Bytes script = R"(
    local function walk(key, links)
      for i = 1, links do key = tonumber(redis.call('GET', key)) end
      return key
    end
    walk(0, 1000)
    return walk(ARGV[1], 160) - ARGV[1])";
  Bytes reply;
  for (int tries = 0; tries < 10 && reply.empty(); ++tries)
    reply = attempt({"EVAL", script, "0", std::to_string(1000 + 200 * tries)});
  EXPECT_EQ(reply, "160");
}

TEST_F(ResentJob, KnownFaultNeverRunsIfThoseThatDifferTakeLongerThanItMayWait) {
  Bytes reply;
  for (int tries = 0; tries < 7 && reply.empty(); ++tries) reply = attempt(walk(100 + 400 * tries, 400));
  EXPECT_KNOWN_FAULT(reply.empty(), "no try reads what the next one needs");
}

TEST_F(ResentJob, RunsThoughItsReplyProvesLargeOnlyAtItsDeadline) {
  rig.usual_room = 1000;
  Bytes reply;
  for (int tries = 0; tries < 2 && reply.empty(); ++tries) {
    const Admission& admission = rig.machine->admission();
    const uint64_t heavy_writes = admission.counters().heavy_writes;
    rig.renewed_until = Instant::max();
    const uint64_t job = send({{"EVAL", "for i = 1, 3e7 do end return string.rep('x', 5000)", "0"}}, 0, Instant());
    ASSERT_TRUE(world.run_until([&] { return admission.counters().heavy_writes > heavy_writes; }, 1s));
    rig.renewed_until = Instant::min();
    world.run_for(1s);
    reply = replies[job];
  }
  EXPECT_EQ(reply.size(), 5002);
}

TEST_F(ResentJob, IsHeldToAPlanThatItHasBorrowed) {
  for (int tries = 0; tries < 16 && rig.machine->admission().counters().heavy_writes == 0; ++tries)
    EXPECT_EQ(attempt(walk(tries == 0 ? 100 : 2000, 700, tries)), "");
  EXPECT_EQ(rig.machine->admission().counters().heavy_writes, 1);
}

TEST_F(Admitted, AScriptCannotWalkOnWhatItsTransactionWasGiven) {
  fill_and_go_cold(kChains);
  const uint64_t walk = send({{"SET", "k", "v"}, {"EVAL", Bytes(kWalk), "0"}});
  EXPECT_LT(bystanders_wait_for(walk), 1200ms);
  EXPECT_EQ(replies[walk], R"([OK, "a800"])");
}

TEST_F(Admitted, AScriptCannotWalkOnWhatItsArgumentsWereGiven) {
  fill_and_go_cold(kChains);
  Words words{"EVAL", Bytes(kWalk), "0"};
  words.resize(900, "argument");
  const uint64_t walk = send({words});
  EXPECT_LT(bystanders_wait_for(walk), 1200ms);
  EXPECT_EQ(replies[walk], R"("a800")");
}

TEST_F(Admitted, AScriptCannotWalkOnWhatItsAbsentKeysWereGiven) {
  fill_and_go_cold(kChains);
  Words words{"EVAL", Bytes(kWalk), "900"};
  for (int key = 0; key < 900; ++key) words.push_back(fmt::format("absent{}", key));
  const uint64_t walk = send({words});
  EXPECT_LT(bystanders_wait_for(walk), 500ms);
  EXPECT_EQ(replies[walk], R"("a800")");
}

TEST_F(Admitted, AChainOfDeclaredKeysIsReadSideBySide) {
  fill_and_go_cold(kChains);
  Words words{"EVAL", Bytes(kWalk), "800"};
  for (int key = 0; key < 800; ++key) words.push_back(fmt::format("a{}", key));
  const uint64_t walk = send({words});
  EXPECT_LT(bystanders_wait_for(walk), 100ms);
  EXPECT_EQ(replies[walk], R"("a800")");
}

TEST_F(Admitted, AScriptCannotScanOnWhatItsAbsentKeysWereGiven) {
  fill_and_go_cold("for i = 1, 50000 do redis.call('SET', i, 1) end");
  Words words{"EVAL", "for i = 1, 800 do redis.call('RANDOMKEY') end", "900"};
  for (int key = 0; key < 900; ++key) words.push_back(fmt::format("absent{}", key));
  const uint64_t draw = send({words});
  EXPECT_LT(bystanders_wait_for(draw), 500ms);
  EXPECT_EQ(replies[draw], "nil");
}

TEST_F(Admitted, AScriptThatHasOftenLeftItsPlanIsStillHeldToIt) {
  fill_and_go_cold(kChains);
  for (const char chain : {'a', 'b', 'c'}) {
    rig.outbox.add(testing::Parsed({{"SET", "head", fmt::format("{}0", chain)}}).request, 0);
    bystanders_wait_for(send({{"EVAL", Bytes(kWalk), "0"}}));
  }
  for (const char chain : {'a', 'b', 'c', 'e'}) {  // preflighted on arrival, so before the write ahead of it has run
    send({{"SET", "head", fmt::format("{}0", chain)}});
    const uint64_t walk = send({{"EVAL", Bytes(kWalk), "0"}});
    EXPECT_LT(bystanders_wait_for(walk), 700ms);
    EXPECT_EQ(replies[walk], fmt::format(R"("{}800")", chain));
  }
}

TEST_F(Admitted, TheShortChainsOfManyScriptsOverlap) {
  fill_and_go_cold(kChains);
  uint64_t last = 0;
  for (int client = 0; client < 100; ++client) {
    last = send({{"EVAL", "local key = ARGV[1] for i = 1, 30 do key = redis.call('GET', key) end return key", "0",
                  fmt::format("{:c}{}", 'a' + client % 5, client / 5 * 40)}});
  }
  EXPECT_LT(bystanders_wait_for(last), 500ms);
  EXPECT_EQ(replies[last], R"("e790")");
}

TEST_F(Admitted, AScriptWhoseWayEveryOtherWriteChangesGetsThrough) {
  fill_and_go_cold("for i = 1, 15000 do redis.call('SET', i, 1) redis.call('RPUSH', 'ring', i) end");
  churn([](int) {
    return Words{"EVAL", "for i = 1, 300 do redis.call('RPOPLPUSH', KEYS[1], KEYS[1]) end", "1", "ring"};
  });
  const uint64_t sum = send({{"EVAL", R"(
    local sum = 0
    for _, key in ipairs(redis.call('LRANGE', 'ring', 0, 299)) do sum = sum + redis.call('GET', key) end
    return sum)",
                              "0"}});
  const Duration start = world.now();
  EXPECT_LT(bystanders_wait_for(sum), 500ms);
  EXPECT_LT(world.now() - start, 1200ms);
  EXPECT_EQ(replies[sum], "300");
}

TEST_F(Admitted, AScriptThatChoosesItsKeysByTheMicrosecondGetsThrough) {
  fill_and_go_cold("for i = 1, 15000 do redis.call('SET', i, 1) end");
  const uint64_t sum = send({{"EVAL", R"(
    math.randomseed(redis.call('TIME')[2])
    local sum = 0
    for i = 1, 300 do sum = sum + redis.call('GET', math.random(15000)) end
    return sum)",
                              "0"}});
  EXPECT_LT(bystanders_wait_for(sum), 700ms);
  EXPECT_EQ(replies[sum], "300");
}

// The log's time moves on between a preflight and its run, even while all hold still.
TEST_F(Admitted, SoDoesOneThatPutsANewStreamIdInManyColdSortedSets) {
  fill_and_go_cold(R"(
    for set = 1, 200 do
      local members = {}
      for i = 1, 400, 2 do members[i], members[i + 1] = i, ('m'):rep(80) .. i end
      redis.call('ZADD', set, unpack(members))
    end)");
  for (int post = 0; post < 3; ++post) {
    const uint64_t fan_out = send({{"EVAL", R"(
      local id = redis.call('XADD', 'posts', '*', 'text', 'hello')
      for set = 1, 200 do redis.call('ZADD', set, 5000, id .. set) end
      return redis.call('XLEN', 'posts'))",
                                    "0"}});
    ASSERT_TRUE(world.run_until([&] { return replies.contains(fan_out); }, 1500ms));
    EXPECT_EQ(replies[fan_out], std::to_string(post + 1));
  }
}

constexpr View kKeysAndADeadline = "for i = 1, 15000 do redis.call('SET', i, 1) end redis.call('EXPIRE', 1, 1000)";
constexpr View kSumByTimeLeft = R"(
  math.randomseed(redis.call('PTTL', 1))
  local sum = 0
  for i = 1, 300 do sum = sum + redis.call('GET', math.random(15000)) end
  return sum)";

TEST_F(Admitted, WhereNothingIsColdAScriptMayTakeAnyWay) {
  rig.outbox.add(testing::Parsed({{"EVAL", Bytes(kKeysAndADeadline), "0"}}).request, 0);
  ASSERT_TRUE(world.run_until([&] { return replies.contains(0); }, 10s));
  const uint64_t sum = send({{"EVAL", Bytes(kSumByTimeLeft), "0"}});
  ASSERT_TRUE(world.run_until([&] { return replies.contains(sum); }, 100ms));
  EXPECT_EQ(replies[sum], "300");
}

TEST_F(Admitted, AScriptThatChoosesManyColdKeysByATimeToLiveGetsThrough) {
  fill_and_go_cold(kKeysAndADeadline);
  const uint64_t sum = send({{"EVAL", Bytes(kSumByTimeLeft), "0"}});
  ASSERT_TRUE(world.run_until([&] { return replies.contains(sum); }, 1500ms));
  EXPECT_EQ(replies[sum], "300");
}

// A script whose entry comes 100 ms after the preflight for which all held still. Its plan names `kNamed` keys.
class Backdating : public Admitted {
 protected:
  static constexpr int kNamed = 50;  // so few that it may also meet as many others

  // Only keys that exist can lie outside a plan, so those that a script may choose by its time do.
  Backdating() {
    fill_and_go_cold(fmt::format(
        "redis.call('SET', 'old', 1, 'PX', 9000) "
        "for _, age in ipairs{{0, 100, 101, 102}} do for i = 1, {} do redis.call('SET', age .. ':' .. i, 1) end end",
        kNamed));
  }

  void write(View command) {
    const uint64_t ticket = send({testing::split(Bytes(command))});
    ASSERT_TRUE(world.run_until([&] { return replies.contains(ticket); }, 1s));
  }

  // `code` is given the milliseconds from the preflight to its TIME as `age`, and TIME itself as `now`.
  Bytes run(View code, bool goes_by_time, View meanwhile = "") {
    const Checkpoint& state = rig.machine->state();
    std::vector<cache::Mark> marks;
    for (int key = 1; key <= kNamed; ++key)
      marks.push_back(cache::mark_of(store::Key::of(state.catalog.databases[0].keys, fmt::format("0:{}", key))));
    for (const View key : {"old", "new", "brief"})
      marks.push_back(cache::mark_of(store::Key::of(state.catalog.databases[0].keys, key)));
    const Bytes filter = cache::filter_of(marks, 1);
    testing::Parsed script({{"EVAL",
                             fmt::format("local time = redis.call('TIME') "
                                         "local now = time[1] * 1000 + math.floor(time[2] / 1000) local age = now - {} "
                                         "for i = 1, {} do redis.call('GET', {} .. ':' .. i) end {}",
                                         state.time, kNamed, goes_by_time ? "age" : "0", code),
                             "0"}});
    script.request.terms = {.connection = kPipeline, .scale = Terms::kOrdinaryScale, .until = 1};
    script.request.terms->plan = {.records = 1000, .preflight = {filter, state.version}, .time = state.time};
    log.now += 100;
    if (!meanwhile.empty()) write(meanwhile);
    rig.outbox.add(script.request, ++tickets);
    EXPECT_TRUE(world.run_until([&] { return replies.contains(tickets); }, 1s));
    return replies[tickets];
  }
};

constexpr View kAgreesWithTime = R"(
  local old = redis.call('PEXPIRETIME', 'old')
  redis.call('SET', 'old', 2, 'PX', redis.call('PTTL', 'old'))
  redis.call('SET', 'new', 1, 'PX', 5000)
  local id = redis.call('XADD', 'brief', '*', 'f', 'v')
  return {math.min(age, 100), redis.call('PEXPIRETIME', 'new') - now, redis.call('PEXPIRETIME', 'old') - old,
          id:match('%d+') - now})";

TEST_F(Backdating, AScriptThatKeepsToItsPlanRunsAtItsEntrysTime) {
  EXPECT_EQ(run("return math.min(age, 100)", false), "100");
}

TEST_F(Backdating, OneThatGoesByTheTimeRunsWhollyAtItsPreflights) {
  EXPECT_EQ(run(kAgreesWithTime, true), "[0, 5000, 0, 0]");
}

TEST_F(Backdating, ButNotBehindALaterWrite) {
  EXPECT_EQ(run(kAgreesWithTime, true, "SET other 1"), "[100, 5000, 0, 0]");
}

TEST_F(Backdating, UnderBehaviour3OnlyTimeAndStreamIdsGoByThePreflight) {
  rig.machine->ground().state.catalog.behaviour = 3;
  EXPECT_EQ(run(kAgreesWithTime, false), "[0, 5101, 0, 0]");
}

TEST_F(Backdating, AKeyLivesUntilItsDeadlineAsTimeTellsIt) {
  EXPECT_EQ(run("redis.call('PEXPIREAT', 'old', now + 50) return redis.call('EXISTS', 'old')", true), "1");
}

TEST_F(Backdating, AKeyThatHasExpiredSinceThePreflightDoesNotComeBack) {
  write("SET brief 1 PX 50");
  EXPECT_EQ(run("return {math.min(age, 100), redis.call('PERSIST', 'brief')}", true), "[100, 0]");
}

TEST_F(Backdating, NorDoesAField) {
  write("HSET brief lasting 1 field 1");
  write("HPEXPIRE brief 50 FIELDS 1 field");
  EXPECT_EQ(run("redis.call('RENAME', 'brief', 'new') return math.min(age, 100)", true), "100");
}

TEST_F(Backdating, ADeadlineThatOnlyAColdRunMeetsDecidesNothing) {
  write("SET brief 1 PX 50");
  for (int key = 1; key <= kNamed; ++key)  // so that a run at the entry's time would be warm
    rig.read(fmt::format("MGET 100:{0} 101:{0} 102:{0}", key));
  constexpr View kGoesAstrayWhileCold = R"(
    if age == 0 and not redis.call('GET', 'old') then redis.call('GET', 'brief') for i = 1, 1e7 do end end
    return math.min(age, 100))";
  EXPECT_EQ(run(kGoesAstrayWhileCold, true), "0");
}

TEST_F(Admitted, APreflightedScriptThatSetsTheTimeLeftKeepsTheDeadline) {
  fill_and_go_cold("redis.call('SET', 'old', 1, 'PX', 9000)");
  const keyspace::Version preflighted = rig.machine->state().version;
  const UnixMs preflighted_at = rig.machine->state().time;
  const Bytes deadline = rig.read("PEXPIRETIME old");
  log.now += 300;
  rig.outbox.add(testing::Parsed({testing::split("SET newer 1 PX 5000")}).request, 1);
  testing::Parsed script(
      {{"EVAL",
        "redis.call('SET', 'old', 2, 'PX', redis.call('PTTL', 'old')) "
        "redis.call('SET', 'own', 1, 'PX', 7000) "
        "return {redis.call('PEXPIRETIME', 'old'), redis.call('PTTL', 'own'), redis.call('PTTL', 'newer')}",
        "0"}});
  script.request.terms = {.connection = 1, .scale = Terms::kOrdinaryScale, .until = 1};
  script.request.terms->plan = {.preflight = {cache::kFilterOfAll, preflighted}, .time = preflighted_at};
  rig.outbox.add(script.request, 2);
  ASSERT_TRUE(world.run_until([&] { return replies.contains(2); }, 1s));
  EXPECT_EQ(replies[2], fmt::format("[{}, 7000, 5000]", deadline));
}

// Each write is within its footprint limit, and the next can begin only where it has stopped.
TEST_F(Admitted, ScriptsThatFollowOneLinkEachHoldUpNobody) {
  fill_and_go_cold(kChains);
  uint64_t last = 0;
  for (int link = 0; link < 800; ++link)
    last = send({{"EVAL", "redis.call('SET', 'head', redis.call('GET', redis.call('GET', 'head')))", "0"}});
  EXPECT_LT(bystanders_wait_for(last), 1200ms);
  bystanders_wait_for_all();
  EXPECT_EQ(rig.read("GET head"), R"("a800")");
  EXPECT_TRUE(rig.machine->admission().paces_links(rig.env.loop.now()));
  EXPECT_FALSE(rig.machine->admission().paces_links(rig.env.loop.now() + 1s));
}

TEST_F(Admitted, KnownFaultTheirFirstBurstHoldsUpAllWritesForAWhile) {
  fill_and_go_cold(kChains);
  for (int link = 0; link < 200; ++link)
    send({{"EVAL", "redis.call('SET', 'head', redis.call('GET', redis.call('GET', 'head')))", "0"}});
  EXPECT_KNOWN_FAULT(bystanders_wait_for_all() > 200ms, "nothing shows the chain before they are in the log");
}

TEST_F(Admitted, NorDoThoseThatFollowThirty) {
  fill_and_go_cold(kChains);
  for (int client = 0; client < 26; ++client) {
    send({{"EVAL",
           "local key = redis.call('GET', KEYS[1]) for i = 1, 30 do key = redis.call('GET', key) end "
           "redis.call('SET', KEYS[1], key)",
           "1", "head"}});
  }
  EXPECT_LT(bystanders_wait_for_all(), 1200ms);
  EXPECT_EQ(rig.read("GET head"), R"("a780")");
}

// Each ZREM needs a page of the index by member, which lies anywhere.
TEST_F(Admitted, NorDoesAPipelineThatPopsAColdSortedSet) {
  constexpr int kPops = 1000;
  fill_and_go_cold("for i = 1, 10000 do redis.call('ZADD', 'jobs', i, ('j'):rep(200) .. i) end");
  for (int pop = 1; pop <= kPops; ++pop) {
    send({{"EVAL",
           "local job = redis.call('ZRANGE', KEYS[1], 0, 0)[1] redis.call('ZREM', KEYS[1], job) "
           "return tonumber(job:sub(201))",
           "1", "jobs"}},
         kPipeline);
  }
  EXPECT_LT(bystanders_wait_for_all(), 1200ms);
  for (int pop = 1; pop <= kPops; ++pop) ASSERT_EQ(replies[pop], std::to_string(pop));
}

TEST_F(Admitted, ScriptsWhoseUndeclaredKeysCanBeForeseenAreNotPaced) {
  constexpr int kScripts = 4000;
  fill_and_go_cold(kChains);
  round_of_the_log = 20ms;
  for (int script = 0; script < kScripts; ++script) {
    send(
        {{"EVAL", "return redis.call('GETSET', ARGV[1], 1)", "0", fmt::format("{:c}{}", 'a' + script % 5, script / 5)}},
        kPipeline);
  }
  const Duration start = world.now();
  ASSERT_TRUE(world.run_until([&] { return replies.size() > kScripts; }, 10s));
  EXPECT_LT(world.now() - start, kScripts / Links::kPendingMax / 2 * round_of_the_log);
  EXPECT_EQ(replies[kScripts], R"("e800")");
}

TEST_F(Admitted, KeysThatAreNewSinceItsPreflightDoNotUndoAScript) {
  fill_and_go_cold("for i = 1, 5000 do redis.call('SET', i, 1) end");
  churn([](int round) {
    Words words{"MSET"};
    for (int key = 0; key < 200; ++key) words.insert(words.end(), {fmt::format("{}.{}", round, key), "1"});
    return words;
  });
  const uint64_t sum = send({{"EVAL", R"(
    local at = '0'
    repeat
      local step = redis.call('SCAN', at, 'COUNT', 1000)
      at = step[1]
      for _, key in ipairs(step[2]) do redis.call('GET', key) end
    until at == '0')",
                              "0"}});
  bystanders_wait_for(sum);
  EXPECT_EQ(replies[sum], "nil");
  EXPECT_EQ(rig.machine->admission().preflights(), 1);
}

TEST_F(Admitted, WorkersThatEmptyOneQueueAllGetThrough) {
  constexpr View kWork = R"(
    local sum = 0
    for _, job in ipairs(redis.call('LPOP', 'jobs', 500)) do sum = sum + (redis.call('GET', job) or 0) end
    return sum)";
  constexpr int kWorkers = 30;
  fill_and_go_cold("for i = 1, 15000 do redis.call('SET', 'job' .. i, 1) redis.call('RPUSH', 'jobs', 'job' .. i) end");
  for (int worker = 0; worker < kWorkers; ++worker) send({{"EVAL", Bytes(kWork), "0"}});
  ASSERT_TRUE(world.run_until([&] { return replies.size() > kWorkers; }, 1500ms));
  for (int worker = 1; worker <= kWorkers; ++worker) EXPECT_EQ(replies[worker], "500");
  EXPECT_LT(rig.machine->admission().preflights(), 3 * kWorkers);
}

// The keys of one scan: too many to run without a preflight, and few enough.
class AdmittedScans : public Admitted, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Counts, AdmittedScans, ::testing::Values(2000, 400));

TEST_P(AdmittedScans, OfColdKeysByManyScriptsHoldUpNobody) {
  const Bytes scan = fmt::format(
      "for _, cursor in ipairs(ARGV) do redis.call('SCAN', cursor, 'COUNT', ARGV[2] and {} or 10) end", GetParam());
  fill_and_go_cold("for i = 1, 20000 do redis.call('SET', i, ('v'):rep(1000)) end");
  std::vector<Bytes> cursors{"0"};
  for (Bytes reply; cursors.size() < 150;) {
    reply = rig.read(fmt::format("SCAN {} COUNT 100", cursors.back()));
    cursors.push_back(reply.substr(2, reply.find('"', 2) - 2));
  }
  rig.go_cold();
  send({{"EVAL", "redis.call('GET', redis.call('GET', 1):len())", "0"}});  // stalls, so that those behind are prepared
  send({{"EVAL", scan, "0", "0"}});
  uint64_t last = 0;
  for (int client = 0; client < 600; ++client) {
    last = send(
        {{"EVAL", scan, "0", cursors[world.rng().below(cursors.size())], cursors[world.rng().below(cursors.size())]}});
  }
  EXPECT_LT(bystanders_wait_for(last), GetParam() > 1000 ? 100ms : 400ms);  // a window holds more of the short ones
  EXPECT_EQ(replies[last], "nil");
}

TEST_F(Admitted, CopiesGiveTheDiskLittleAheadOfAnotherWrite) {
  constexpr int kCopies = 3000;
  fill_and_go_cold("redis.call('SET', 'source', ('v'):rep(28000))");
  for (int copy = 1; copy <= kCopies; ++copy) send({{"COPY", "source", std::to_string(copy)}});
  uint64_t stored_ahead = 0;
  const uint64_t small = send({{"SET", "bystander", "1"}});
  rig.on_reply = [&](uint64_t ticket, View reply) {
    if (ticket == small) stored_ahead = rig.machine->cache().stored_bytes();
    replies[ticket] = resp::describe(reply);
  };
  ASSERT_TRUE(world.run_until([&] { return replies.size() == kCopies + 2; }, 10s));
  EXPECT_LT(stored_ahead, 20 * kMiB);  // of 80
  for (int copy = 1; copy <= kCopies; ++copy) ASSERT_EQ(replies[copy], "1");
}

class AdmittedPops : public Admitted, public ::testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Of, AdmittedPops, ::testing::Values("ZPOPMIN z 40", "ZREMRANGEBYRANK z 0 39", "SPOP s 40"));

// Each member has a page of its own.
TEST_P(AdmittedPops, GiveTheDiskLittleAheadOfAnotherWrite) {
  constexpr int kPops = 400;
  fill_and_go_cold(fmt::format("for i = 1, 20000 do redis.call({}, ('j'):rep(100) .. i) end",
                               GetParam()[0] == 'S' ? "'SADD', 's'" : "'ZADD', 'z', i"));
  for (int pop = 0; pop < kPops; ++pop) send({testing::split(GetParam())}, kPipeline);
  size_t pops_ahead = 0;
  const uint64_t small = send({{"SET", "bystander", "1"}});
  rig.on_reply = [&](uint64_t ticket, View reply) {
    if (ticket == small) pops_ahead = replies.size();
    replies[ticket] = resp::describe(reply);
  };
  ASSERT_TRUE(world.run_until([&] { return replies.size() == kPops + 2; }, 10s));
  EXPECT_LT(pops_ahead, kPops / 2);
  EXPECT_EQ(rig.read(GetParam()[0] == 'S' ? "SCARD s" : "ZCARD z"), "4000");
}

constexpr View kCollections = R"(
  for i = 1, 3000 do
    local element = ('e'):rep(60) .. i
    for _, n in ipairs{1, 2} do
      redis.call('RPUSH', 'list' .. n, element)
      redis.call('SADD', 'set' .. n, element)
      redis.call('HSET', 'hash' .. n, element, i)
      redis.call('ZADD', 'sorted-set' .. n, i % 7, element)
      redis.call('XADD', 'stream' .. n, i .. '-1', 'a', element)
    end
    redis.call('SET', element, ('e'):rep(60) .. i * 7 % 3001)
  end)";
// Runs a command again and again, and follows what its replies name, as far as that is a key.
constexpr View kFollow = R"(
  local function follow(value, links)
    if type(value) == 'table' then
      for i = 1, math.min(#value, 200) do follow(value[i], links) end
    elseif type(value) == 'string' and links > 0 then
      follow(redis.pcall('GET', value), links - 1)
    end
  end
  for i = 1, ARGV[1] do follow(redis.pcall(unpack(ARGV, 3)), tonumber(ARGV[2])) end)";

// A search for crowds that hold up others, on cold data, and for writes that it makes run twice or out of order.
class AdmittedCrowd : public Admitted, public ::testing::WithParamInterface<int> {
 protected:
  Words random_script() {
    const auto draw = [&](uint64_t bound) { return rng.below(bound); };
    Words command;
    do command = testing::random_command(draw);
    while (command[0].starts_with("flush") || command[0] == "swapdb");
    Words words{"EVAL", Bytes(kFollow), "0", std::to_string(1 << draw(5)), std::to_string(draw(2) << draw(9))};
    words.insert(words.end(), command.begin(), command.end());
    return words;
  }

  Rng rng{static_cast<uint64_t>(GetParam())};
};
INSTANTIATE_TEST_SUITE_P(Seeds, AdmittedCrowd, ::testing::Range(0, testing::from_environment("COST_SEEDS", 2)));

TEST_P(AdmittedCrowd, HoldsUpNobodyAndRunsEachWriteOnceInOrder) {
  constexpr uint32_t kClients = 50;
  constexpr uint32_t kFirstConnection = 1'000'000;
  fill_and_go_cold(kCollections);
  std::vector<std::vector<uint64_t>> sent(kClients);
  for (int depth = 0; depth < 4; ++depth) {
    for (uint32_t client = 0; client < kClients; ++client)
      sent[client].push_back(
          send({random_script(), {"INCR", fmt::format("runs{}", client)}}, kFirstConnection + client));
  }
  Duration longest{0};
  for (const std::vector<uint64_t>& own : sent) {
    int runs = 0;
    for (const uint64_t ticket : own) {
      longest = std::max(longest, bystanders_wait_for(ticket));
      if (replies[ticket].starts_with("-ERR too much work")) continue;
      ASSERT_TRUE(replies[ticket].ends_with(fmt::format(" {}]", ++runs))) << replies[ticket];
    }
  }
  EXPECT_LT(longest, 1500ms);

  testing::MachineRig hot(world, {.read_delay = 0us});
  rig.play(log);
  hot.play(log);
  EXPECT_EQ(hot.machine->fingerprint(), rig.machine->fingerprint());
  EXPECT_EQ(serialize(hot.machine->state().links), serialize(rig.machine->state().links));
  EXPECT_EQ(hot.machine->state().version, rig.machine->state().version);
}

// A win bounces, for its records or for its work.
class AdmittedDraws : public Admitted, public ::testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Wins, AdmittedDraws,
                         ::testing::Values("for i = 1, 50 do redis.call('INCR', i) end", "for i = 1, 2e7 do end"));

TEST_P(AdmittedDraws, ComeUpAsOftenAsIfTheyWereCheap) {
  fill_and_go_cold("for i = 1, 50 do redis.call('SET', i, 1) end");
  const Bytes script = fmt::format("if math.random() >= 0.01 then return 0 end {} return 1", GetParam());
  int wins = 0;
  for (int draw = 0; draw < 2500; ++draw) {
    const uint64_t ticket = send({{"EVAL", script, "0"}});
    ASSERT_TRUE(world.run_until([&] { return replies.contains(ticket); }, 10s));
    wins += replies[ticket] == "1" ? 1 : 0;
  }
  EXPECT_NEAR(wins, 25, 14);
}

// Whether it is sent in time to be void depends on how long its preflight takes, and so on its draw.
TEST_F(Admitted, APreflightedWriteKeepsItsDrawWhenItIsVoid) {
  fill_and_go_cold("for i = 1, 50 do redis.call('SET', i, 1) end");
  Words draw = {"EVAL", "return math.random(10^9)", "5000"};  // so many keys that it is preflighted at once
  draw.resize(5003, "key");
  std::vector<std::optional<uint64_t>> seeds;
  rig.on_proposal = [&, propose = std::move(rig.on_proposal)](Bytes payload) mutable {
    Operation operation;
    for (Decoder in(payload); !in.empty();) {
      const View bytes = in.string();
      if (!operation.decode(bytes) || bytes.size() < 5000) continue;
      const auto& plan = operation.request.terms->plan;
      seeds.push_back(plan ? std::optional(plan->seed) : std::nullopt);
    }
    propose(std::move(payload));
  };
  round_of_the_log = 100ms;
  send({{"EVAL", "for i = 1, 50 do redis.call('INCR', i) end", "0"}}, kPipeline);
  const uint64_t ticket = send({draw}, kPipeline);
  ASSERT_TRUE(world.run_until([&] { return replies.contains(ticket); }, 10s));
  ASSERT_GE(seeds.size(), 2);
  EXPECT_TRUE(seeds.front());
  EXPECT_EQ(seeds.front(), seeds.back());
}

TEST_F(Admitted, EqualScriptsThatShareAPreflightDrawApart) {
  constexpr View kDraw = "for i = 1, 3000 do redis.call('GET', i) end return math.random(10^9)";
  constexpr int kClients = 8;
  fill_and_go_cold("for i = 1, 3000 do redis.call('SET', i, 1) end");
  world.chaos().force("a preflight seems long", 1);
  for (int client = 0; client < kClients; ++client) {
    send({{"EVAL", Bytes(kDraw), "0"}});
    world.run_for(2ms);
  }
  ASSERT_TRUE(world.run_until([&] { return replies.size() > kClients; }, 60s));
  EXPECT_LT(rig.machine->admission().preflights(), kClients);
  std::set<Bytes> draws;
  for (int client = 1; client <= kClients; ++client) draws.insert(replies[client]);
  EXPECT_EQ(draws.size(), kClients);
}

}  // namespace
}  // namespace lockstep::machine
