// Nodes that take different paths through one log must not differ in anything.
#include "node/machine/run/plain_runner.h"

#include <gtest/gtest.h>

#include "common/io/interleave.h"
#include "node/resp/reply_parser.h"
#include "testing/large_commands.h"
#include "testing/machine_rig.h"
#include "testing/random_commands.h"
#include "testing/seeds.h"

namespace lockstep::machine {
namespace {

using testing::MachineRig;
using testing::Words;

// A machine, and all that its node would learn from it.
struct Copy final : Observer {
  Copy(sim::World& world, MachineRig::Options options, bool is_sender = true) : rig(world, options) {
    if (is_sender) rig.restart_as_sender();
    rig.observed_by = this;
    rig.on_outcome = [this](const Outcome& outcome) {
      heard.push_back(fmt::format("{} at {}: {} units, weight {}, database {}, failed {}, bounced {}", outcome.version,
                                  outcome.time, outcome.units, outcome.reply_weight, outcome.database, outcome.failed,
                                  outcome.bounced));
    };
    rig.on_reply = [this](uint64_t /*ticket*/, View reply) { heard.emplace_back(reply); };
  }

  bool wants_events() const override { return listens; }
  void on_events(std::span<const keyspace::Event> events) override {
    for (const keyspace::Event& event : events) heard.push_back(fmt::format("{} {}", event.subject, event.text));
  }
  void on_note(uint64_t /*origin*/, View /*note*/, const Outcome& /*outcome*/) override {}
  void before_apply(uint64_t ticket) override { heard.push_back(fmt::format("before {}", ticket)); }

  Bytes state() const {
    const Checkpoint& state = rig.machine->state();
    return serialize(rig.machine->fingerprint()) + serialize(state.allowances) + state.catalog.encode() +
           serialize(rig.machine->applier().counters().writes) + serialize(rig.machine->key_counts().expired);
  }

  MachineRig rig;
  bool listens = false;
  std::vector<Bytes> heard;
};

Terms random_terms(Rng& rng, uint16_t mark) {
  constexpr auto kScales = std::to_array<uint8_t>({0, 1, commands::kModestScale});
  return {.connection = static_cast<uint32_t>(1 + rng.below(20'000)),
          .scale = rng.chance(0.1) ? kScales.at(rng.below(kScales.size())) : Terms::kOrdinaryScale,
          .until = static_cast<uint16_t>(rng.chance(0.05) ? mark - 1 : mark + 100),
          .reply_room = rng.chance(0.1) ? rng.below(200) : 0};
}

Bytes read_on_general_path(MachineRig& rig, const Request& request) {
  Bytes out;
  resp::Reply reply(out, resp::Protocol::kResp2);
  Backend::Waiter waiter{.wake = [](void* /*owner*/) {}, .seed = 1, .snapshot = rig.machine->snapshot()};
  Outcome outcome;
  return rig.machine->read(request, 0, reply, waiter, outcome) == Backend::Read::kDone ? out : "long";
}

Bytes read_on_plain_path(MachineRig& rig, const Request& request) {
  Bytes out;
  resp::Reply reply(out, resp::Protocol::kResp2);
  Backend::Waiter waiter{.wake = [](void* /*owner*/) {}, .seed = 1};
  Outcome outcome;
  return rig.machine->read(request, 0, reply, waiter, outcome) == Backend::Read::kDone ? out : "long";
}

class BothPaths : public ::testing::TestWithParam<uint64_t> {};

TEST_P(BothPaths, GiveTheSameRecordsChargesRepliesAndEvents) {
  sim::World world(GetParam());
  Rng rng(GetParam());
  const bool fills_up = GetParam() % 4 == 3;
  testing::WrittenLog log(fills_up ? 400 * kKiB : 10 * kGiB);
  log.upgrade();
  log.write({testing::split("LOCKSTEP SET notify-keyspace-events KEA")});
  if (GetParam() % 4 == 2) log.write({testing::split("LOCKSTEP SET work-limit-units 1000")});
  Copy general(world, {});
  Copy plain(world, {});
  Copy cramped(world, {.memory_bytes = 0, .read_delay = 300us});
  general.rig.machine->applier().skip({{.position = UINT64_MAX - 1}});
  testing::LargeCommands large(rng(), "shelzx", log.now);

  for (int entry = 0; entry < 150; ++entry) {
    std::vector<Words> commands = entry % 5 == 0 ? large.batch() : std::vector<Words>();
    for (int count = 0; count < 30; ++count)
      commands.push_back(testing::random_command([&](uint64_t bound) { return rng.below(bound); }));
    Bytes payload;
    for (const Words& command : commands) {
      testing::Parsed parsed({command});
      if (parsed.request.steps.empty() || !is_plain(*parsed.request.steps[0].command)) continue;
      if (rng.chance(0.02)) parsed.request.privilege = commands::Privilege::kReadOnly;
      if (rng.chance(0.05)) parsed.request.database = 1;
      if (!writes(parsed.request)) {
        EXPECT_EQ(read_on_plain_path(plain.rig, parsed.request), read_on_general_path(plain.rig, parsed.request))
            << command[0];
        continue;
      }
      parsed.request.terms = random_terms(rng, general.rig.machine->state().allowances.mark());
      encode_request(parsed.request, payload);
    }
    if (rng.chance(0.3)) encode_signal(Kind::kSweep, {}, payload);
    log.now += static_cast<UnixMs>(rng.below(400));
    log.propose(std::move(payload));
    for (Copy* copy : {&general, &plain, &cramped}) {
      copy->heard.clear();
      copy->listens = entry % 2 == 0;
      copy->rig.play(log);
      ASSERT_EQ(copy->heard, general.heard) << "entry " << entry;
      ASSERT_TRUE(copy->state() == general.state()) << "entry " << entry;
    }
  }
  EXPECT_EQ(plain.rig.digest(), general.rig.digest());
  EXPECT_EQ(cramped.rig.digest(), general.rig.digest());
  EXPECT_EQ(general.rig.machine->applier().counters().plain, 0);
  EXPECT_GT(plain.rig.machine->applier().counters().plain, fills_up ? 0 : 500);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BothPaths,
                         ::testing::Range(testing::seeds(12).first,
                                          testing::seeds(12).first + testing::seeds(12).second));

TEST(PlainRead, MakesALargeReplyOnlyOnce) {
  sim::World world(1);
  testing::WrittenLog log(10 * kGiB);
  log.upgrade();
  log.write({{"SET", "large", Bytes(300 * kKiB, 'v')}});
  MachineRig rig(world, {});
  rig.play(log);
  const auto lookups_of_get = [&](bool is_plain) {
    testing::Parsed get({testing::split("GET large")});
    get.request.traced = !is_plain;
    const uint64_t before = rig.machine->cache().counters().lookups;
    EXPECT_GT(read_on_plain_path(rig, get.request).size(), 300 * kKiB);
    return rig.machine->cache().counters().lookups - before;
  };
  EXPECT_GT(lookups_of_get(true), 0);
  EXPECT_EQ(lookups_of_get(true), lookups_of_get(false));
}

// A node that joins again has no observer until it has applied what its earlier copy had, which may be in any batch.
TEST(PlainBatch, GivesItsLaterEventsToAnObserverThatComesMeanwhile) {
  sim::World world(1);
  testing::WrittenLog log(10 * kGiB);
  log.upgrade();
  log.write({testing::split("LOCKSTEP SET notify-keyspace-events E$")});
  Copy copy(world, {}, false);  // only other nodes' writes go in batches
  copy.rig.play(log);
  copy.listens = true;
  copy.heard.clear();
  copy.rig.observed_by = nullptr;
  testing::Parsed set({testing::split("SET gold 1")});
  set.request.terms = Terms{.connection = 1,
                            .scale = Terms::kOrdinaryScale,
                            .until = static_cast<uint16_t>(copy.rig.machine->state().allowances.mark() + 100)};
  Bytes payload;
  for (int count = 0; count < 5; ++count) encode_request(set.request, payload);
  log.propose(std::move(payload));

  struct AfterTwoWrites final : io::Interleaver {
    explicit AfterTwoWrites(Copy& observer) : copy(observer) { current = this; }
    ~AfterTwoWrites() override { current = nullptr; }
    void interleave() override {
      if (copy.rig.machine->applier().counters().writes >= until) copy.rig.observed_by = &copy;
    }
    void wait_for_others() override {}
    Copy& copy;
    const uint64_t until = copy.rig.machine->applier().counters().writes + 2;
  } arrival(copy);
  copy.rig.play(log);
  EXPECT_EQ(copy.heard.size(), 3);
  EXPECT_EQ(copy.rig.machine->applier().counters().plain, 5);
}

}  // namespace
}  // namespace lockstep::machine
