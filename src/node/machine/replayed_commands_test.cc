// A command that is replayed on other data does what it did at first, or is found out (FirstRun).
#include <absl/strings/ascii.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "common/base/random.h"
#include "node/machine/behaviour.h"
#include "node/machine/skip/first_run.h"
#include "testing/machine_rig.h"
#include "testing/random_commands.h"
#include "testing/session.h"

namespace lockstep::machine {
namespace {

using testing::split;
using testing::Words;

// The cluster has run the mistakes, and the restore has not.
struct TwoRuns {
  struct Result {
    Bytes told;
    Bytes replayed;
    bool is_named = false;
  };

  TwoRuns() {
    for (testing::Session* session : {&cluster, &restore}) {
      session->catalog.behaviour = kBehaviourVersion;
      session->lists_no_effects = true;
    }
  }
  void mistake(const Words& words) {
    cluster(words);
    restore("DEL nothing");  // so that both draw alike
  }
  Result run(const Words& words) {
    Result result{cluster(words)};
    const Rerun rerun{.no_effects = cluster.outcome.no_effects, .is_exact = true};
    restore.rerun = &rerun;
    result.replayed = restore(words);
    restore.rerun = nullptr;
    result.is_named = !fares_alike(cluster.outcome.no_effects, restore.outcome.no_effects);
    return result;
  }

  testing::Session cluster;
  testing::Session restore;
};

struct Story {
  Bytes before;
  Bytes mistake;
  Words later;

  TwoRuns::Result tell(TwoRuns& runs) const {
    runs.run(split(before));
    runs.mistake(split(mistake));
    return runs.run(later);
  }
};

Words script(const Bytes& source) { return {"EVAL", "local c = redis.call c('INCR', 'visits') " + source, "0"}; }

TEST(ReplayedCommands, ThatDoSomethingElseAreNamed) {
  const std::vector<Story> stories{
      {"SET k text", "DEL k", script("c('RPUSH', 'k', 1) c('INCR', 'swords')")},
      {"SET k text", "DEL k", script("redis.pcall('RPUSH', 'k', 1)")},
      {"SET k 1", "DEL k", script("if not c('GET', 'k') then return redis.error_reply('closed') end")},
      {"SET k 1", "DEL k", script("if c('GET', 'k') then c('DECR', 'gold') end")},
      {"SET k ann", "SET k bob", script("c('INCR', c('GET', 'k'))")},
      {"SET k 100", "DEL k", script("c('SET', 'copy', c('GET', 'k') or 0)")},
      {"DEL k", "SET k 1", split("EXPIRE k 99")},
      {"DEL k", "SET k 1 EX 99", split("PERSIST k")},
      {"SET k 1", "DEL k", split("EXPIRE k 99 NX")},
      {"SET k 1", "DEL k", split("EXPIRE k 99")},
      {"HSET k f 1", "DEL k", split("HEXPIRE k 99 FIELDS 1 f")},
      {"HSET k f 1", "HSET k g 1", split("HEXPIRE k 99 FIELDS 1 g")},
      {"RPUSH k old new", "LPOP k", split("LPOP k")},
      {"SET k !", "SET k z", split("BITFIELD k OVERFLOW FAIL INCRBY u8 0 -50")}};
  for (const Story& story : stories) {
    TwoRuns runs;
    EXPECT_TRUE(story.tell(runs).is_named) << fmt::to_string(story.later);
  }
}

TEST(ReplayedCommands, LeaveUndoneWhatTheyToldTheirClientsTheyHadNotDone) {
  const std::vector<Story> stories{{"SET k z", "SET k !", split("BITFIELD k OVERFLOW FAIL INCRBY u8 0 -50")},
                                   {"XADD k 1-1 a b", "XGROUP CREATE k g 0", split("XDELEX k ACKED IDS 1 1-1")},
                                   {"HSET k f 1", "DEL k", split("HGETEX k PXAT 1 FIELDS 1 f")},
                                   {"ZADD k 9 ann", "DEL k", split("ZADD k XX INCR -5 ann")},
                                   {"SET k 1", "EXPIRE k 99", split("PEXPIREAT k 1 NX")},
                                   {"HSET k f 1", "HEXPIRE k 99 FIELDS 1 f", split("HPEXPIREAT k 1 NX FIELDS 1 f")}};
  for (const Story& story : stories) {
    TwoRuns runs;
    TwoRuns untouched;
    untouched.run(split(story.before));
    EXPECT_FALSE(story.tell(runs).is_named) << fmt::to_string(story.later);
    EXPECT_EQ(runs.restore("DUMP k"), untouched.restore("DUMP k")) << fmt::to_string(story.later);
  }
}

TEST(ReplayedCommands, WhoseResultsMerelyFollowTheDataAreNotNamed) {
  for (const Words& later : {split("INCR k"), split("DEL k"), split("APPEND k 0"), script("return c('INCR', 'k')")}) {
    TwoRuns runs;
    const TwoRuns::Result result = Story{"SET k 5", "DEL k", later}.tell(runs);
    EXPECT_FALSE(result.is_named);
    EXPECT_NE(result.told, result.replayed);
  }
}

// These promise a state or a difference, whatever they find, and their replies are counts or values.
bool only_reports(View name) {
  static const Words kNames = split(
      "append bitfield bitop decr decrby del expire expireat geoadd georadius georadiusbymember geosearchstore getex "
      "getset hdel hexpire "
      "hexpireat hgetex hincrby hincrbyfloat hpersist hpexpire hpexpireat hset incr incrby incrbyfloat linsert "
      "lockstep|imports lpush "
      "lpushx lrem persist pexpire "
      "pexpireat pfadd rpush rpushx sadd sdiffstore set setbit setrange sinterstore sort srem sunionstore unlink xack "
      "xackdel xadd xdel xdelex "
      "xgroup|createconsumer xgroup|delconsumer xgroup|destroy xtrim zadd zdiffstore zincrby zinterstore zrangestore "
      "zrem zremrangebylex "
      "zremrangebyrank zremrangebyscore zunionstore");
  return std::ranges::count(kNames, name) > 0;
}

TEST(ReplayedCommands, OfTheWholeTableGiveTheirFirstReplyOrHaveNoEffectOrAreNamed) {
  const auto is_nothing = [](View reply) {
    return reply == "nil" || reply.starts_with("-ERR") || reply.starts_with("-WRONG");
  };
  std::map<bool, int> differing;  // by whether they were named
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    Rng rng(seed);
    TwoRuns runs;
    const bool has_mistakes = seed % 5 != 0;
    for (int number = 0; number < 500; ++number) {
      Words words = testing::random_command([&](uint64_t bound) { return rng.below(bound); });
      const commands::Command* command = commands::lookup(std::vector<View>(words.begin(), words.end()));
      if (command == nullptr || !command->has(commands::kWrite)) continue;
      if (has_mistakes && rng.chance(0.2)) {
        runs.mistake(words);
        continue;
      }
      // A script that fails half-way if the command does.
      const bool in_script = rng.chance(0.3) && !command->has(commands::kNoScript);
      if (const Words head = script("c(unpack(ARGV)) return 'whole'"); in_script)
        words.insert(words.begin(), head.begin(), head.end());
      const auto [told, replayed, is_named] = runs.run(words);
      const Bytes story = fmt::format("seed {}: {} gave {}, and then {}", seed, words, told, replayed);
      ASSERT_TRUE(has_mistakes || !is_named) << story;
      const std::span<const NoEffect> at_first = runs.cluster.outcome.no_effects;
      if (at_first.front().kind != NoEffect::Kind::kPartial) {
        const bool may_add_consumer = command->name == "xreadgroup" || command->name.ends_with("claim");
        EXPECT_TRUE(runs.restore.outcome.changed_bytes == 0 || may_add_consumer) << story;
      } else if (told != replayed) {
        ++differing[is_named];
        const bool both_fail = told.starts_with('-') && replayed.starts_with('-');
        EXPECT_TRUE(is_named ||
                    (in_script ? both_fail : only_reports(command->name) && is_nothing(told) == is_nothing(replayed)))
            << story;
      }
    }
  }
  EXPECT_GT(differing[true], 100);
  EXPECT_GT(differing[false], 100);
}

TEST(ReplayedCommands, OfTheWholeTableAreNamedIfAScriptGivesThemAnyOtherWord) {
  int effective = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    Rng rng(seed);
    TwoRuns runs;
    for (int number = 0; number < 300; ++number) {
      Words words = testing::random_command([&](uint64_t bound) { return rng.below(bound); });
      const commands::Command* command = commands::lookup(std::vector<View>(words.begin(), words.end()));
      if (command == nullptr || !command->has(commands::kWrite) || words.size() < 2) continue;
      const size_t place = 1 + rng.below(words.size() - 1);
      const bool differs = rng.chance(0.5);
      runs.run({"SET", "word", words[place] + (differs ? "1" : "")});
      runs.mistake({"SET", "word", words[place]});
      const Bytes source = fmt::format("ARGV[{}] = redis.call('GET', 'word') redis.call(unpack(ARGV))", place + 1);
      words.insert(words.begin(), {"EVAL", source, "0"});
      const bool is_named = runs.run(words).is_named;
      if (!differs || runs.cluster.outcome.no_effects.front().kind != NoEffect::Kind::kPartial) continue;
      ++effective;
      ASSERT_TRUE(is_named) << fmt::format("seed {}: {}", seed, words);
    }
  }
  EXPECT_GT(effective, 300);
}

}  // namespace
}  // namespace lockstep::machine
