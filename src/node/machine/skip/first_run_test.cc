// Replays that skip operations in a log with notices, against a model: each other write counts once if its reply said
// so, and else never.
#include "node/machine/skip/first_run.h"

#include <gmock/gmock.h>

#include "node/machine/skip/skip_agreement.h"
#include "testing/machine_rig.h"

namespace lockstep::machine {
namespace {

using testing::Words;

constexpr uint64_t kDiskBytes = 256 * kKiB;  // so that EVAL keeps about six of the scripts
constexpr int kScripts = 12;
constexpr int kRequests = 400;
constexpr View kCounter = "counter:";

Bytes detail_of(const Notice& notice) {
  Bytes detail = fmt::format("refused {}", notice.version);
  for (const uint32_t step : notice.steps) detail += fmt::format(" {}", step);
  return detail;
}

// As a node of 0.4.0 does.
void log_notice(const Outcome& outcome, testing::MachineRig& rig) {
  if (const std::optional<Notice> notice = notice_for(outcome); notice && !outcome.bounced)
    rig.outbox.add_signal(Kind::kPlace, detail_of(*notice));
}

// Every command that is checked raises a counter of its own.
class FirstRun {
 public:
  explicit FirstRun(uint64_t seed) : rng(seed), world(seed) {
    rig_.outbox.add_signal(Kind::kUpgrade, serialize(kGiB));
    rig_.on_proposal = [this](Bytes payload) { log.propose(std::move(payload)); };
    rig_.on_reply = [this](uint64_t ticket, View reply) { on_reply(ticket, reply); };
    rig_.on_outcome = [this](const Outcome& outcome) { log_notice(outcome, rig_); };
    commit();
    for (int number = 0; number < kRequests; ++number) {
      send(number);
      if (rng.below(3) == 0) commit();
    }
    for (int rounds = 0; !unanswered_.empty() && rounds < 1000; ++rounds) commit();
    EXPECT_TRUE(unanswered_.empty());
    commit();  // the last notices
  }

  Rng rng;
  sim::World world;
  testing::WrittenLog log{kDiskBytes};
  std::map<Bytes, bool> ran;  // by counter

 private:
  Bytes any_script() {
    return fmt::format(
        "if ARGV[1] and redis.call('EXISTS', 'switch') == 0 then error('off') end "
        "return redis.call('INCR', KEYS[1]) -- {:>500}",
        rng.below(kScripts));
  }

  Bytes any_library() {
    return fmt::format(
        "#!lua name=l{}\nredis.register_function('f{}', function(keys) return redis.call('INCR', keys[1]) end)",
        rng.below(3), rng.below(3));
  }

  Words any_command(int number, bool watched) {
    const Bytes counter = fmt::format("{}{}", kCounter, ++counters_);
    const bool fills = number / 50 % 2 == 0;
    const uint64_t draw = rng.below(watched ? 100 : 130);
    if (draw >= 115) return {"FCALL", fmt::format("f{}", rng.below(3)), "1", counter};
    if (draw >= 113) return {"FUNCTION", "FLUSH"};
    if (draw >= 109) return {"FUNCTION", "DELETE", fmt::format("l{}", rng.below(3))};
    if (draw >= 100) return {"FUNCTION", "LOAD", any_library()};
    if (draw < 30) return {"EVALSHA", Bytes(script::Digest::of(any_script()).view()), "1", counter};
    if (draw < 50) return {"EVAL", any_script(), "1", counter};
    if (draw < 55) return {"EVAL", any_script(), "1", "unchecked", "fails while the switch is off"};
    if (draw < 57) return {"EVAL", "( " + any_script(), "0"};
    if (draw < 61) return {"SCRIPT", "LOAD", any_script()};
    if (draw < 65) return {"SCRIPT", "FLUSH"};
    if (draw < 69) return {"SETNX", "switch", "on"};
    if (draw < 73) return {"DEL", "switch"};
    if (draw < 82) return {"INCR", counter};
    const Bytes filler = fmt::format("filler:{}", rng.below(12));
    return fills ? Words{"SETRANGE", filler, "24000", "x"} : Words{"DEL", filler};
  }

  void send(int number) {
    const bool transaction = rng.below(4) == 0;
    const bool watched = transaction && rng.below(3) == 0;
    std::vector<Words> commands(transaction ? 1 + rng.below(4) : 1);
    for (Words& command : commands) command = any_command(number, watched);
    testing::Parsed parsed(commands, transaction);
    const Bytes client = fmt::format("client:{}", rng.below(400));
    if (rng.below(2) == 0) parsed.request.once = Once{client, static_cast<uint64_t>(number) + 1};
    const keyspace::Watch watch{0, "switch", watched_at_, rig_.machine->state().time};
    if (watched) {  // whether it runs may rightly change, but not what others do
      parsed.request.watches = {&watch, 1};
      commands.clear();
    }
    if (rng.below(10) == 0) watched_at_ = rig_.machine->state().version;
    parsed.request.connection = 1 + rng.below(4);
    parsed.request.expires = Instant::max();
    unanswered_[number] = std::move(commands);
    rig_.submit(parsed.request, number);
  }

  // No reply in a transaction has more than one line, but those of loads.
  void on_reply(uint64_t ticket, View reply) {
    const auto take_line = [&] { return std::exchange(reply, reply.substr(reply.find('\n') + 1)).front(); };
    if (reply.starts_with('*')) take_line();
    const auto sent = unanswered_.extract(ticket);
    for (const Words& command : sent.mapped()) {
      const char kind = reply.empty() ? '-' : take_line();
      if (kind == '$') take_line();
      if (command.back().starts_with(kCounter)) ran[command.back()] = kind == ':';
    }
  }

  void commit() {
    world.run_for(1ms);
    rig_.play(log);
  }

  testing::MachineRig rig_{world, {}};
  std::map<uint64_t, std::vector<Words>> unanswered_;
  keyspace::Version watched_at_ = 0;
  int counters_ = 0;
};

// Some requests, each with all its copies in the log. Their counters are then to stay unset.
std::set<OperationId> choose_skips(FirstRun& first) {
  std::map<OperationId, std::vector<Bytes>> requests;
  feed::Roster roster;
  Operation operation;
  for (const feed::Entry& entry : first.log.entries) {
    each_operation(entry, roster, [&](OperationId id, feed::Incarnation /*origin*/, View bytes) {
      if (!operation.decode(bytes) || operation.kind != Kind::kRequest) return;
      const auto loads = [](const Step& step) { return step.command->name == "function|load"; };
      if (std::ranges::any_of(operation.request.steps, loads)) return;  // its calls are undone with it
      std::vector<Bytes>& counters = requests[id];
      for (const Step& step : operation.request.steps) {
        if (step.args.back().starts_with(kCounter)) counters.emplace_back(step.args.back());
      }
    });
  }
  std::set<OperationId> skipped;
  for (uint64_t left = 1 + first.rng.below(20); left > 0; --left) {
    const auto& [chosen, counters] = *std::next(requests.begin(), static_cast<int>(first.rng.below(requests.size())));
    for (const auto& [id, others] : requests) {
      if (id == chosen || (!counters.empty() && others == counters)) skipped.insert(id);
    }
    for (const Bytes& counter : counters) first.ran[counter] = false;
  }
  return skipped;
}

void replay(testing::MachineRig& rig, const testing::WrittenLog& log, const std::set<OperationId>& skipped, size_t to) {
  SkipAgreement skip_agreement(rig.machine->state(), skipped);
  for (const feed::Entry& entry : log.entries) skip_agreement.read(entry, 1);
  ASSERT_FALSE(skip_agreement.is_reading());
  rig.machine->applier().follow(&skip_agreement);
  rig.machine->applier().skip(skipped);
  testing::WrittenLog part = log;
  part.entries.resize(to);
  rig.play(part);
  rig.machine->applier().follow(nullptr);
}

class Replays : public ::testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Replays, ::testing::Range<uint64_t>(0, 30));

TEST_P(Replays, GiveEveryOtherWriteTheFateThatItHad) {
  FirstRun first(GetParam());
  const std::set<OperationId> skipped = choose_skips(first);
  Bytes announcements;
  for (const OperationId& id : skipped) encode_signal(Kind::kPlace, SkipAgreement::announcement_of(id), announcements);
  first.log.propose(std::move(announcements));
  const size_t end = first.log.entries.size();

  testing::MachineRig steady(first.world, {});
  replay(steady, first.log, skipped, end);
  for (const auto& [counter, ran] : first.ran)
    EXPECT_EQ(steady.read("GET " + counter), ran ? "\"1\"" : "nil") << counter;

  testing::MachineRig restarted(first.world, {});
  for (size_t to = 1 + first.rng.below(end / 2); to < end; to += 1 + first.rng.below(end / 2)) {
    replay(restarted, first.log, skipped, to);
    restarted.go_cold();
  }
  replay(restarted, first.log, skipped, end);
  EXPECT_TRUE(restarted.checkpoint()->checkpoint() == steady.checkpoint()->checkpoint());
}

// One node's requests, each answered before the next.
class Story : public ::testing::Test {
 protected:
  Story() {
    first.outbox.add_signal(Kind::kUpgrade, {});
    first.on_proposal = [this](Bytes payload) { log.propose(std::move(payload)); };
    first.on_outcome = [this](const Outcome& outcome) {
      if (gives_notice) log_notice(outcome, first);
    };
  }

  void send(const Words& words, uint32_t connection = 1) {
    testing::Parsed parsed({words});
    send(parsed, connection);
  }

  void send(testing::Parsed& parsed, uint32_t connection) {
    parsed.request.connection = connection;
    gives_notice = connection != 0;
    parsed.request.expires = Instant::max();
    first.submit(parsed.request, 1);
    for (int round = 0; round < 3; ++round) {
      world.run_for(1ms);
      first.play(log);
    }
  }

  void earn_unless_changed(View key, keyspace::Version since) {
    // As if its hash were on the list, so that the watch is logged as it is.
    first.machine->admission().recent_removals().note(0, key, first.machine->state().version);
    testing::Parsed parsed({{"INCR", "gold"}}, true);
    const keyspace::Watch watch{0, key, since, first.machine->state().time};
    parsed.request.watches = {&watch, 1};
    send(parsed, 1);
  }

  void make_mistake(const Words& words) {
    mistake = {log.entries.size() + 1, 0};
    send(words);
  }

  Bytes read_without_mistake(const Bytes& command) {
    Bytes announcement;
    encode_signal(Kind::kPlace, SkipAgreement::announcement_of(mistake), announcement);
    log.propose(std::move(announcement));
    testing::MachineRig second(world, {});
    replay(second, log, {mistake}, log.entries.size());
    return second.read(command);
  }

  sim::World world{1};
  testing::WrittenLog log;
  testing::MachineRig first{world, {}};
  OperationId mistake;
  bool gives_notice = true;
};

TEST_F(Story, ATryOfAPopThatHadToWaitTakesNothingInAReplay) {
  send({"RPUSH", "jobs", "a", "b", "c"});
  make_mistake({"DEL", "jobs"});
  const Words take = {"BLMOVE", "jobs", "done", "LEFT", "RIGHT", "0"};
  send(take);
  send({"RPUSH", "jobs", "d"});
  send(take);
  EXPECT_EQ(first.read("LLEN done"), "1");
  EXPECT_EQ(read_without_mistake("LLEN done"), "1");
}

Words for_many_keys(const Bytes& command) {
  Words words{command};
  for (int key = 0; key < 3000; ++key) words.insert(words.end(), command == "MSET" ? 2 : 1, std::to_string(key));
  return words;
}

// Whether a missing key has changed is told by a filter, which the removals of other keys fill.
TEST_F(Story, AWatchOfAMissingKeyThatFailedFailsInAReplay) {
  send({"SET", "gold", "0"});
  send(for_many_keys("MSET"));
  const keyspace::Version before = first.machine->state().version;
  make_mistake(for_many_keys("DEL"));
  for (int player = 0; player < 50; ++player) earn_unless_changed(fmt::format("banned:{}", player), before);
  const Bytes gold = first.read("GET gold");
  EXPECT_NE(gold, "\"50\"");
  EXPECT_EQ(read_without_mistake("GET gold"), gold);
}

TEST_F(Story, AndOneThatHeldHolds) {
  send({"SET", "gold", "0"});
  send(for_many_keys("MSET"));
  make_mistake({"FLUSHDB"});
  const keyspace::Version before = first.machine->state().version;
  send(for_many_keys("DEL"));
  for (int player = 0; player < 50; ++player) earn_unless_changed(fmt::format("banned:{}", player), before);
  EXPECT_EQ(first.read("GET gold"), "\"50\"");
  EXPECT_EQ(read_without_mistake("GET gold"), "\"50\"");
}

TEST_F(Story, AWatchThatWasLeftBehindStillGuardsBehindASkippedOperation) {
  constexpr uint64_t kWatch = 1;
  constexpr uint64_t kAddress = 2;
  send({"SET", "gold", "0"});
  for (const Bytes& note :
       {bytes_of_note(WatchedKeys{kWatch, kAddress, 0, {"gold"}}), bytes_of_note(WatchNews{.left_behind = {kWatch}})}) {
    testing::Parsed parsed({});
    parsed.request.note = note;
    send(parsed, 1);
  }
  send({"SET", "gold", "10"});
  make_mistake({"DEL", "board"});
  testing::Parsed stale({{"SET", "gold", "1"}}, true);
  stale.request.guard = Guard{.address = kAddress, .number = 1};
  send(stale, 0);  // gets no notice
  EXPECT_EQ(first.read("GET gold"), "\"10\"");
  EXPECT_EQ(read_without_mistake("GET gold"), "\"10\"");
}

Words load(View library, std::initializer_list<View> functions) {
  Bytes source = fmt::format("#!lua name={}", library);
  for (const View name : functions)
    source += fmt::format("\nredis.register_function('{}', function() return redis.call('INCR', 'paid') end)", name);
  return {"FUNCTION", "LOAD", source};
}

TEST_F(Story, ALibraryGivesWayOnlyIfTheSkippedOperationHadRemovedIt) {
  send(load("shop", {"look"}));
  send(load("bank", {"look2", "lend"}));
  make_mistake({"FUNCTION", "DELETE", "shop"});
  send(load("shop", {"look", "pay"}));
  for (const Words& refused : {load("shop", {"look"}), load("bank", {"look2"}), load("window", {"look2"})})
    send(refused, 0);  // gets no notice, as if its node had died
  send({"FCALL", "pay", "0"});
  send({"FCALL", "lend", "0"});
  EXPECT_EQ(read_without_mistake("GET paid"), "\"2\"");
}

TEST_F(Story, SoDoThoseThatASkippedRestoreHadFlushed) {
  Bytes reply;
  first.on_reply = [&](uint64_t /*ticket*/, View given) { reply = given; };
  send({"FUNCTION", "DUMP"});
  const size_t start = reply.find('\n') + 1;
  const Bytes no_libraries = reply.substr(start, reply.size() - start - 2);
  send(load("shop", {"look"}));
  make_mistake({"FUNCTION", "RESTORE", no_libraries, "FLUSH"});
  ASSERT_EQ(reply, "+OK\r\n");
  send(load("shop", {"look", "pay"}));
  send({"FCALL", "pay", "0"});
  EXPECT_EQ(read_without_mistake("GET paid"), "\"1\"");
}

// The payload may be what crashed. Were it read, this one would be refused before it left any mark.
TEST_F(Story, ASkippedRestoreDoesNotLookAtItsPayload) {
  send(load("shop", {"look"}));
  make_mistake({"FUNCTION", "RESTORE", "no payload", "FLUSH"});
  send(load("shop", {"look", "pay"}), 0);  // gets no notice, as if its node had died
  EXPECT_THAT(read_without_mistake("FUNCTION LIST"), ::testing::HasSubstr("pay"));
}

TEST_F(Story, AFlushWhoseBounceTheLogDoesNotShowLosesNoCall) {
  const Bytes source = "return redis.call('INCR', 'paid')";
  send({"SCRIPT", "LOAD", source});
  make_mistake({"DEL", "board"});
  testing::Parsed flush({{"SCRIPT", "FLUSH"}});
  flush.request.terms = {.connection = 9, .scale = 0};
  Bytes payload;
  encode_request(flush.request, payload);
  log.propose(std::move(payload));
  log.write({{"EVALSHA", Bytes(script::Digest::of(source).view()), "0"}});
  first.play(log);
  EXPECT_EQ(first.read("GET paid"), "\"1\"");
  EXPECT_EQ(read_without_mistake("GET paid"), "\"1\"");
}

TEST_F(Story, ARefusalOrAWatchOfAMissingKeyTakesOneRoundOfTheLog) {
  first.on_outcome = nullptr;
  send({"SET", "gold", "0"});
  std::vector<Bytes> replies;
  first.on_reply = [&](uint64_t /*ticket*/, View reply) { replies.emplace_back(reply); };
  const size_t entries = log.entries.size();
  send({"FCALL", "pay", "0"});
  earn_unless_changed("lock", first.machine->state().version);
  EXPECT_THAT(replies, ::testing::ElementsAre("-ERR Function not found\r\n", "*1\r\n:1\r\n"));
  EXPECT_EQ(log.entries.size(), entries + 2);
}

TEST(Notices, AreReadAsWrittenAndOtherTextIsIgnored) {
  const auto read = [](const Bytes& detail) { return notice_in(static_cast<char>(Kind::kPlace) + detail); };
  for (const Notice& notice : {Notice{7}, Notice{uint64_t{1} << 40, {0, 3, 100'000}}}) {
    EXPECT_EQ(read(detail_of(notice))->version, notice.version);
    EXPECT_EQ(read(detail_of(notice))->steps, notice.steps);
  }
  for (const char* detail : {"", "refused", "refused ", "refused x", "refused 7 ", "refused 7  1", "skip 7.1"})
    EXPECT_FALSE(read(detail)) << detail;
  Rng rng(1);
  for (int round = 0; round < 10'000; ++round) {
    Bytes detail = "refused ";
    for (uint64_t left = rng.below(30); left > 0; --left) detail += "0123456789  -x"[rng.below(14)];
    if (const std::optional<Notice> notice = read(detail))
      EXPECT_EQ(notice->steps.size() + 1, std::ranges::count(detail, ' '));
  }
}

}  // namespace
}  // namespace lockstep::machine
