// Client threads read while apply edits in place. Each answer must be that of one state, and name that state.
#include "node/machine/reads/publisher.h"

#include <gtest/gtest.h>

#include "node/resp/reply_parser.h"
#include "testing/interleaved_readers.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::MachineRig;
using testing::split;
using testing::Words;

constexpr int kMembers = 1500;  // for two trees with pages
constexpr auto kReads =
    std::to_array<View>({"MGET a b brief witness", "GET a", "HGETALL h", "ZRANGE z 0 199 WITHSCORES", "ZREVRANK z m7",
                         "ZRANGE y -200 -1 WITHSCORES", "ZMSCORE z m1 m2 m3 m4", "ZDIFF 2 few z WITHSCORES"});

Words board(View key) {
  Words words{"ZADD", Bytes(key)};
  for (int member = 0; member < kMembers; ++member)
    words.insert(words.end(), {std::to_string(member), fmt::format("m{}", member)});
  return words;
}

std::vector<Bytes> random_write(Rng& rng) {
  const uint64_t number = 100 + rng.below(900);  // of one length, so that it is written in place
  const auto increment = [&] {
    return fmt::format("ZINCRBY {} {} m{}", rng.chance(0.7) ? "z" : "y", number - 550.0, rng.below(200));
  };
  if (rng.chance(0.004)) return {"FLUSHDB", "SET a flushed"};
  if (rng.chance(0.01)) return {"SWAPDB 0 1", fmt::format("MSET a {0} b {0}", number)};
  if (rng.chance(0.03)) return {"RENAME z x", "RENAME y z", "RENAME x y"};
  if (rng.chance(0.005)) return {"DEL y"};
  const std::array<std::vector<Bytes>, 9> writes{{{increment()},
                                                  {increment()},
                                                  {increment(), increment()},
                                                  {fmt::format("MSET a {0} b {0}", number)},
                                                  {fmt::format("SET a {}", number)},
                                                  {fmt::format("HSET h f {0} g {0}", number)},
                                                  {fmt::format("ZADD few {} m{}", number, rng.below(8) * 250)},
                                                  {"SET brief 1 PX 1 NX"},
                                                  {"DEL witness", "COPY brief witness", "PERSIST witness"}}};
  return writes.at(rng.below(writes.size()));
}

testing::WrittenLog random_log(uint64_t seed) {
  testing::WrittenLog log;
  log.upgrade();
  Rng rng(seed);
  for (int entry = 0; entry < 300; ++entry) {
    if (entry % 30 == 0) log.write({board("z"), board("y")});
    Bytes payload;
    for (uint64_t left = 1 + rng.below(12); left > 0; --left) {
      std::vector<Words> commands;
      for (const Bytes& text : random_write(rng)) commands.push_back(split(text));
      testing::Parsed parsed(commands, commands.size() > 1);
      parsed.request.terms = {.connection = 1, .scale = Terms::kOrdinaryScale, .until = 1000};
      encode_request(parsed.request, payload);
    }
    if (rng.chance(0.2)) encode_signal(Kind::kSweep, {}, payload);
    log.propose(std::move(payload));
  }
  return log;
}

struct State {
  UnixMs time = 0;
  std::vector<Bytes> answers;  // to kReads
};

std::map<keyspace::Version, State> states_of(const testing::WrittenLog& log) {
  sim::World world(1);
  MachineRig rig(world, {});
  testing::WrittenLog one_by_one;
  std::map<keyspace::Version, State> states;
  for (const feed::Entry& entry : std::span(log.entries).subspan(1)) {
    for (Decoder in(entry.proposals.at(0).payload); !in.empty();) {
      Bytes payload;
      Encoder(payload).string(in.string());
      one_by_one.propose(std::move(payload));
      one_by_one.entries.back().time = entry.time;
      rig.play(one_by_one);
      State& state = states[rig.machine->state().version] = {.time = entry.time};
      for (const View read : kReads) state.answers.push_back(rig.read(Bytes(read)));
    }
  }
  return states;
}

struct Tally {
  uint64_t answers = 0;
  uint64_t of_unpublished_states = 0;
  uint64_t wrong = 0;
};

void race(uint64_t seed, View bug, Tally& tally) {
  const testing::WrittenLog log = random_log(seed);
  const std::map<keyspace::Version, State> states = states_of(log);
  sim::World world(seed);
  if (!bug.empty()) world.chaos().plant(bug);
  world.chaos().force("threads read old versions", seed % 3 == 0 ? 0.2 : 0);
  MachineRig rig(world, {});
  rig.play(log, 3);
  keyspace::Version acknowledged = 0;
  std::array<keyspace::Version, 4> seen{};  // by each thread
  Rng rng(seed);
  const testing::InterleavedReaders readers(seed, 3, [&](size_t thread) {
    const size_t which = rng.below(kReads.size());
    const keyspace::Version oldest = acknowledged;
    Bytes out;
    resp::Reply reply(out, resp::Protocol::kResp2);
    Outcome outcome;
    if (!rig.machine->read_on_thread(testing::Parsed({split(Bytes(kReads.at(which)))}).request, {.thread = thread},
                                     reply, outcome))
      return;
    const State& state = states.at(outcome.version);
    // A WATCH is a read of nothing. With an earlier version, what its client has just seen would count as a change.
    tally.wrong += outcome.version < std::exchange(seen.at(thread), outcome.version) ? 1 : 0;
    if (Outcome watch; rig.machine->read_on_thread({}, {.thread = thread}, reply, watch))
      tally.wrong += watch.version < outcome.version ? 1 : 0;
    ++tally.answers;
    tally.of_unpublished_states += outcome.version > acknowledged ? 1 : 0;
    const bool may_have_expired = which == 0 && outcome.time > state.time;
    const bool is_right = may_have_expired || resp::describe(out) == state.answers[which];
    tally.wrong += is_right && outcome.version >= oldest && outcome.time >= state.time ? 0 : 1;
  });
  for (Position last = 4; last <= log.entries.size(); last += 1 + rng.below(3)) {
    rig.play(log, last);
    acknowledged = rig.machine->state().version;
  }
}

TEST(Publisher, ThreadsReadOneRecentStateWhereverTheyAreStopped) {
  Tally tally;
  for (uint64_t seed = 1; seed <= 6; ++seed) race(seed, {}, tally);
  EXPECT_EQ(tally.wrong, 0);
  EXPECT_GT(tally.answers, 2000);
  EXPECT_GT(tally.of_unpublished_states, 500);
}

TEST(PublisherDeathTest, ThatTestFindsEachPlantedBug) {
  const auto search = [](View bug) {
    Tally tally;
    for (uint64_t seed = 1; seed <= 6; ++seed) {
      race(seed, bug, tally);
      CHECK(tally.wrong == 0);
    }
  };
  for (const View bug : {"overtaken-reader-goes-on", "edit-under-a-reader"}) EXPECT_DEATH(search(bug), "") << bug;
}

}  // namespace
}  // namespace lockstep::machine
