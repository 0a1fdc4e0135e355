// The same log gives the same state and the same replies, whatever a machine's memory, disk and past.
#include <gtest/gtest.h>

#include <set>

#include "testing/machine_rig.h"
#include "testing/random_operations.h"

namespace lockstep::machine {
namespace {

using testing::MachineRig;

constexpr int kEntries = 150;

// Replaces the receiver's copy, whatever it holds, as a node does that has fallen off the log.
void fetch_snapshot(MachineRig& giver, MachineRig& receiver) {
  bool is_written = false;
  giver.machine->checkpoint([&](const auto& /*snapshot*/) { is_written = true; });
  ASSERT_TRUE(giver.world.run_until([&] { return is_written; }, 100s));
  receiver.machine.reset();
  *receiver.image = *giver.image;
  receiver.restart();
}

class SameLog : public ::testing::TestWithParam<int> {};

TEST_P(SameLog, GivesTheSameStateAndReplies) {
  sim::World world(GetParam());
  Rng& rng = world.rng();
  testing::WrittenLog log(rng.chance(0.3) ? 256 * kKiB : 10 * kGiB);  // the small one fills up
  MachineRig roomy(world, {});
  MachineRig cramped(world, {.memory_bytes = 0, .read_delay = 300us});
  MachineRig restarted(world, {.memory_bytes = 128 * kKiB, .read_delay = 50us});
  MachineRig copied(world, {.memory_bytes = kMiB, .read_delay = 2ms});
  world.chaos().force("everything goes cold", rng.chance(0.5) ? 0.2 : 0);
  world.chaos().force("an operation is suspended", rng.chance(0.5) ? 0.2 : 0);

  std::map<uint64_t, Bytes> replies;
  size_t compared = 0;
  const auto compare = [&](uint64_t ticket, View reply) {
    const auto [first, is_first] = replies.try_emplace(ticket, reply);
    EXPECT_EQ(first->second, reply) << "operation " << ticket;
    compared += is_first ? 0 : 1;
  };
  roomy.on_reply = compare;
  cramped.on_reply = compare;
  roomy.on_proposal = [&](Bytes payload) { log.propose(std::move(payload)); };

  uint64_t tickets = 0;
  const auto choose = [&](uint64_t bound) { return rng.below(bound); };
  for (int entry = 1; entry <= kEntries; ++entry) {
    for (uint64_t left = 1 + rng.below(20); left > 0; --left) {
      testing::random_operation(choose, roomy.machine->state(), [&](const Request* request) {
        Bytes muster;
        if (request != nullptr && rng.chance(0.05)) encode_request(*request, muster);
        for (MachineRig* rig : {&roomy, &cramped}) {
          if (!muster.empty()) rig->outbox.add_signal(Kind::kPlace, Bytes(1, 0).append(Decoder(muster).string()));
          request != nullptr ? rig->outbox.add(*request, tickets) : rig->outbox.add_signal(Kind::kSweep);
        }
        tickets += request != nullptr ? 1 : 0;
      });
    }
    log.now += static_cast<UnixMs>(rng.below(4) * rng.below(400));
    world.run_for(world.between(100us, 3ms));
    if (rng.chance(0.05)) log.repeat_last();
    for (MachineRig* rig : {&roomy, &cramped, &restarted, &copied}) {
      if (rng.chance(0.5)) rig->receive(log);
      if (rng.chance(0.1)) rig->machine->checkpoint(nullptr);
    }
    if (rng.chance(0.15)) restarted.restart();
    if (entry % (kEntries / 3 + 10) == 0) ASSERT_NO_FATAL_FAILURE(fetch_snapshot(cramped, copied));
  }

  roomy.play(log);
  const Bytes digest = roomy.digest();
  for (MachineRig* rig : {&cramped, &restarted, &copied}) {
    rig->play(log);
    EXPECT_EQ(rig->machine->fingerprint(), roomy.machine->fingerprint());
    EXPECT_EQ(rig->digest(), digest);
    EXPECT_TRUE(rig->image->checkpoint == roomy.image->checkpoint);
    EXPECT_TRUE(std::ranges::equal(*rig->image->records, *roomy.image->records, [](const auto& one, const auto& other) {
      return one.first == other.first && *one.second == *other.second;
    }));
  }
  world.run_until([&] { return compared == tickets; }, 1s);  // a cold read may finish after the last write
  EXPECT_EQ(compared, tickets);
  EXPECT_GT(cramped.machine->applier().counters().prepared, 0);
}

// A scan looks at the limit after each part that it has listed, and where those end depends on what is in memory.
TEST(AScanPastTheWorkLimit, CostsTheSameHotAndCold) {
  sim::World world(1);
  testing::WrittenLog log;
  log.upgrade();
  log.write({{"EVAL", "for i = 1, 2600 do redis.call('SET', i, 1) end", "0"}});
  MachineRig hot(world, {});
  MachineRig cold(world, {});
  cold.play(log);
  cold.go_cold();
  for (int limit = 1000; limit < 5000; limit += 333) {
    log.write({{"LOCKSTEP", "SET", "work-limit-units", std::to_string(limit)}});
    testing::Parsed listing({{"EVAL", "return redis.call('KEYS', 'nothing')", "0"}});
    listing.request.terms = {.connection = 1, .scale = Terms::kOrdinaryScale, .until = 100};
    listing.request.terms->plan = {.preflight = {.filter = cache::kFilterOfAll}};
    Bytes payload;
    encode_request(listing.request, payload);
    log.propose(std::move(payload));
  }
  hot.play(log);
  cold.play(log);
  EXPECT_GT(hot.machine->state().allowances.mark(), 0);
  EXPECT_EQ(serialize(hot.machine->state().allowances), serialize(cold.machine->state().allowances));
}

// A script's clock is its work so far, so the records show any charge that depends on what was in memory.
TEST(BufferedBoard, CostsTheSameHotAndColdAndReadsSideBySide) {
  sim::World world(1);
  Rng& rng = world.rng();
  testing::WrittenLog log;
  Bytes upgrade;
  encode_signal(Kind::kUpgrade, serialize(uint64_t{256 * kKiB}), upgrade);
  log.propose(std::move(upgrade));
  const Bytes script = "redis.call('ZADD', 'z', unpack(ARGV)) redis.call('RPUSH', 'work', tostring(os.clock()))";
  std::set<Bytes> members;
  const auto write_batch = [&](testing::Words words, uint64_t size) {
    for (; size > 0; --size) {
      const Bytes member = fmt::format("{:x<60}", hash64(std::to_string(rng.below(200'000))));
      members.insert(member);
      words.insert(words.end(), {std::to_string(rng.below(1'000'000)), member});
    }
    log.write({words});
  };
  for (int batch = 0; batch < 200; ++batch)
    write_batch({"EVAL", script, "0"}, batch % 2 == 0 ? 600 : 1 + rng.below(40));

  MachineRig roomy(world, {});
  MachineRig cramped(world, {.memory_bytes = 0, .read_delay = 300us});
  MachineRig middling(world, {.memory_bytes = 2 * kMiB, .read_delay = 50us});
  for (MachineRig* rig : {&roomy, &cramped, &middling}) {
    rig->play(log);
    EXPECT_EQ(rig->machine->fingerprint(), roomy.machine->fingerprint());
    EXPECT_EQ(rig->read("LRANGE work 0 -1"), roomy.read("LRANGE work 0 -1"));
    EXPECT_EQ(rig->read("ZCARD z"), std::to_string(members.size()));
  }

  // From a cold start this takes over 350 reads that no filter foresees.
  roomy.go_cold();
  write_batch({"ZADD", "z"}, 600);
  EXPECT_LT(roomy.play(log), 100 * roomy.options.read_delay);
}

// Which scripts bounce depends on the records that earlier ones have met, and on their order (links.h). So one node
// writes a log through its admission, and copies of every kind must agree with it after each entry.
class ChainedScripts : public ::testing::TestWithParam<int> {
 protected:
  static constexpr View kFill = R"(
    for i = 0, 599 do
      redis.call('SET', 'at' .. i, 'at' .. (i + 7) % 600)
      redis.call('ZADD', 'jobs', i, ('j'):rep(50) .. i * 7919)
      redis.call('HSET', 'next', 'at' .. i, ('at' .. (i + 11) % 600 .. ' '):rep(9))
    end
    redis.call('SET', 'head', 'at0'))";
  // Each goes on from where the last has stopped, for ARGV[1] steps, and tells what it has been charged.
  static constexpr auto kSteps = std::to_array<View>({
      "at = redis.call('GET', at) or 'at1'",
      "at = redis.call('HGET', 'next', at):match('%w+') redis.call('SET', at .. 'seen', i, 'PX', 40)",
      "local job = redis.call('ZRANGE', 'jobs', 0, 0)[1] redis.call('ZINCRBY', 'jobs', 600 + #at, job)",
      "redis.call('ZADD', 'jobs', i, at .. math.random(900), -i, ('j'):rep(50) .. math.random(600) * 7919)",
      "local to = redis.call('GET', at) or 'at2' redis.call('DEL', at) redis.call('SET', at, to) at = to",
      "redis.call('EXISTS', redis.call('RANDOMKEY'), 'at' .. redis.call('TIME')[2] % 600)",
      "redis.call('KEYS', 'nothing') at = redis.call('GET', at) or 'at4'",
      "at = redis.call('GET', at) or 'at3' if at:match('77$') then error(at) end",
  });

  std::unique_ptr<MachineRig> new_rig(MachineRig::Options options) {
    auto rig = std::make_unique<MachineRig>(world, options);
    Checkpoint first;
    first.catalog.behaviour = 2;
    rig->image->checkpoint = first.encode();
    rig->restart();
    rig->on_entry = [this, &machine = rig->machine] {
      Checkpoint state = machine->state();
      state.fingerprint = machine->fingerprint();
      state.sizes = machine->cache().sizes();
      const Bytes sums =
          fmt::format("writes {:x}, links {:x}, allowances {:x}, catalog {:x}, all {:x}", state.fingerprint,
                      hash64(serialize(state.links)), hash64(serialize(state.allowances)),
                      hash64(state.catalog.encode()), hash64(state.encode()));
      const Bytes& first = states.try_emplace(state.position, sums).first->second;
      if (!HasFailure()) EXPECT_EQ(first, sums) << "at position " << state.position;
      crowded += state.links.allow({.links_seen = state.links.mark() + 1}) ? 0 : 1;
    };
    return rig;
  }

  void send(MachineRig& rig, Request request) {
    request.connection = 1 + rng.below(4);
    request.expires = Instant::max();
    rig.submit(request, ++sent);
  }

  void send_a_burst(MachineRig& rig, View step, uint64_t steps_max) {
    const Bytes script = fmt::format(
        "local at = redis.call('GET', 'head') for i = 1, ARGV[1] do {} end redis.call('SET', 'head', at) "
        "return {{at, tostring(os.clock())}}",
        step);
    for (uint64_t steps = 0; steps < 400;) {
      const uint64_t own = 1 + rng.below(steps_max);
      steps += 2 + own;
      send(rig, testing::Parsed({{"EVAL", script, "0", std::to_string(own)}}, rng.chance(0.1)).request);
      if (rng.chance(0.01)) world.run_for(world.between(10us, 2ms));
      if (rng.chance(0.2)) send_any_but_an_upheaval(rig);
    }
  }

  void send_any_but_an_upheaval(MachineRig& rig) {
    const auto choose = [&](uint64_t bound) { return rng.below(bound); };
    testing::random_operation(choose, rig.machine->state(), [&](const Request* request) {
      if (request == nullptr) return rig.outbox.add_signal(Kind::kSweep);
      const auto has = [text = operation_of(*request)](View word) { return text.find(word) != Bytes::npos; };
      if (!has("flush") && !has("swapdb") && !has("work-limit")) send(rig, *request);
    });
  }

  void write_the_log() {
    const auto sender = new_rig({.memory_bytes = 0, .read_delay = 100us});
    const auto commit = sender->env.loop.alarm([&] { sender->receive(log); });
    sender->on_proposal = [&](Bytes payload) {
      log.propose(std::move(payload));
      if (!commit->pending()) commit->after(world.between(100us, 3ms));
    };
    uint64_t answered = 0;
    keyspace::Version version = 0;
    sender->on_outcome = [&](const Outcome& outcome) { version = outcome.version; };
    sender->on_reply = [&](uint64_t /*ticket*/, View reply) {
      replies[version] = reply;
      ++answered;
    };
    sender->outbox.add(testing::Parsed({{"EVAL", Bytes(kFill), "0"}}).request, ++sent);
    for (int burst = 0; burst < 9; ++burst) {
      ASSERT_TRUE(world.run_until([&] { return answered + 20 > sent && answered > 0; }, 100s));
      if (burst == 0 || rng.chance(0.5)) sender->checkpoint();
      const bool crowds = burst % 4 == 0;
      if (burst == 5) {
        const Bytes limit = std::to_string(rng.chance(0.3) ? 1'000'000 : 1000 + rng.below(3000));
        send(*sender, testing::Parsed({{"LOCKSTEP", "SET", "work-limit-units", limit}}).request);
      }
      send_a_burst(*sender, kSteps.at(crowds ? 0 : rng.below(kSteps.size())), crowds ? 16 : 1 << rng.below(8));
      if (burst == 2)
        sender->outbox.add_signal(Kind::kUpgrade, serialize(uint64_t{rng.chance(0.5) ? 128 * kKiB : kGiB}));
    }
    ASSERT_TRUE(world.run_until([&] { return sender->outbox.operations() == 0 && answered == sent; }, 100s));
    sender->on_proposal = nullptr;
    sender->play(log);
    digest = sender->digest();
  }

  // `replay` brings it some of the way, or all.
  void check_a_copy(View kind, MachineRig::Options options, Visitor<void(MachineRig&)> replay) {
    SCOPED_TRACE(kind);
    const auto copy = new_rig(options);
    copy->restart_as_sender();
    std::set<uint64_t> compared;
    copy->on_reply = [&](uint64_t version, View reply) {
      const auto first = replies.find(version);
      if (first == replies.end() || HasFailure()) return;
      EXPECT_EQ(first->second, reply) << "operation " << version;
      compared.insert(version);
    };
    replay(*copy);
    copy->play(log);
    EXPECT_EQ(copy->digest(), digest);
    if (!HasFailure()) EXPECT_GT(compared.size(), kind == "copied" ? 0 : replies.size() / 2);
  }

  sim::World world{static_cast<uint64_t>(GetParam())};
  Rng& rng = world.rng();
  testing::WrittenLog log;
  std::map<Position, Bytes> states;
  std::map<keyspace::Version, Bytes> replies;
  Bytes digest;
  uint64_t sent = 0;
  uint64_t crowded = 0;  // entries after which the log held too many links
};

TEST_P(ChainedScripts, GiveEveryCopyTheSameStateAndReplies) {
  ASSERT_NO_FATAL_FAILURE(write_the_log());
  const uint64_t crowded_at_first = crowded;
  const Position end = log.entries.size();

  check_a_copy("hot", {.read_delay = 0us}, [](MachineRig&) {});
  check_a_copy("slow", {.memory_bytes = 256 * kKiB, .read_delay = 20ms}, [](MachineRig&) {});
  check_a_copy("restarted at every position", {.read_delay = 100us}, [&](MachineRig& copy) {
    for (Position position = 1; position <= end; ++position) {
      copy.play(log, position);
      copy.checkpoint();
      copy.restart_as_sender();
    }
  });
  for (const char* way : {"everything goes cold", "an operation is suspended", "an operation seems long",
                          "a long operation pauses", "slice ends"})
    world.chaos().force(way, rng.chance(0.7) ? 0.2 : 0);
  check_a_copy("killed within entries", {.memory_bytes = 0, .read_delay = 300us}, [&](MachineRig& copy) {
    while (copy.machine->state().position < end) {
      copy.receive(log, copy.machine->state().position + 1 + rng.below(20));
      copy.machine->checkpoint(nullptr);
      const keyspace::Version kill_at = copy.machine->state().version + rng.below(60);
      world.run_until([&] { return copy.machine->state().version >= kill_at; }, 50ms);
      if (rng.chance(0.3)) copy.restart_as_sender();
    }
  });
  check_a_copy("copied", {.memory_bytes = kMiB, .read_delay = 2ms}, [&](MachineRig& copy) {
    const auto peer = new_rig({.memory_bytes = 128 * kKiB, .read_delay = 50us});
    for (Position position = end / 5; position < end - end / 5; position += 1 + rng.below(end / 5)) {
      peer->play(log, position);
      peer->receive(log, position + 3);
      ASSERT_NO_FATAL_FAILURE(fetch_snapshot(*peer, copy));
      copy.restart_as_sender();
      copy.play(log, position + 10);
    }
  });
  EXPECT_GT(crowded_at_first, 0);
}

int seeds() {
  const char* wanted = std::getenv("SAME_LOG_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return wanted != nullptr ? std::stoi(wanted) : 16;
}

INSTANTIATE_TEST_SUITE_P(Seeds, SameLog, ::testing::Range(0, seeds()));
INSTANTIATE_TEST_SUITE_P(Seeds, ChainedScripts, ::testing::Range(0, (seeds() + 3) / 4));

}  // namespace
}  // namespace lockstep::machine
