// Ways round a user's rules that Lockstep's own commands could open.
#include <gmock/gmock.h>

#include "common/base/random.h"
#include "node/commands/rules.h"
#include "testing/front.h"
#include "testing/random_commands.h"

namespace lockstep::server {
namespace {

using ::testing::HasSubstr;
using ::testing::MatchesRegex;
using ::testing::StartsWith;

// A node with the administrator `default`, the user `app` that has these rules, and a connection of each.
struct Guarded : testing::Front {
  explicit Guarded(View rules) : Front(1, {}, fmt::format("default admin pw\nuser app on >pw {}\n", rules)) {
    data.catalog.behaviour = machine::kBehaviourVersion;
    admin("AUTH pw");
    app("AUTH app pw");
  }

  Client& admin = connect();
  Client& app = connect();
};

bool allows(View rules, View command) { return !Guarded(rules).app(command).starts_with("-NOPERM"); }

TEST(Rules, AnotherFormOfACommandGoesByThatCommand) {
  constexpr View kSet = "LOCKSTEP SET work-limit-units 100000";
  for (const View rules : {"+@read +@write", "+@all -config", "+@all -config|set", "+@all -lockstep", "+lockstep"}) {
    EXPECT_FALSE(allows(rules, kSet)) << rules;
  }
  for (const View rules : {"+@all", "+@admin", "+config|set", "+lockstep|set"})
    EXPECT_TRUE(allows(rules, kSet)) << rules;
  for (const View rules : {"~* +@all -@dangerous", "~* +@all -restore", "~* +lockstep", "~a +restore"}) {
    EXPECT_FALSE(allows(rules, "LOCKSTEP EXTEND k x")) << rules;
  }
  EXPECT_TRUE(allows("~* +restore", "LOCKSTEP EXTEND k x"));
  EXPECT_TRUE(allows("~* +@transaction", "LOCKSTEP WATCH k"));
  EXPECT_TRUE(allows("~* +lockstep", "LOCKSTEP WATCH k"));
  EXPECT_FALSE(allows("~* +@all -watch", "LOCKSTEP REWATCH 1-1 k"));
}

// Two copies differ in a key that the user may not use. Words are moved about, since a command and the function that
// finds its keys must read even odd arguments alike.
TEST(Rules, NoAllowedCommandSeesOrChangesAnotherKey) {
  const commands::Rules rules =
      *commands::Rules::parse("~[^!]* ~ +@all -keys -scan -randomkey -dbsize -flushall -flushdb -swapdb -select");
  const std::vector<Bytes> keywords{"STORE", "STOREDIST", "STREAMS", "GROUP", "COUNT", "LIMIT", "1", "2"};
  Rng rng(1);
  for (const View secret : {"SET ! 1", "RPUSH ! a", "SADD ! a", "ZADD ! 1 a", "HSET ! a 1", "XADD ! 1 a 1"}) {
    testing::Session with;
    testing::Session without;
    with(secret);
    const Bytes before = with("DUMP !");
    for (const View idle : {"DEL !", "DUMP !"}) without(idle);  // so that both draw alike
    for (int round = 0; round < 15'000; ++round) {
      std::vector<Bytes> words = testing::random_command([&](uint64_t bound) { return rng.below(bound); });
      if (words.size() > 20) continue;
      for (uint64_t edits = rng.below(3); edits > 0; --edits) {
        const auto place = words.begin() + static_cast<ptrdiff_t>(1 + rng.below(words.size()));
        if (place != words.end() && rng.below(2) == 0) {
          *place = "!";
        } else {
          words.insert(place, {keywords[rng.below(keywords.size())], rng.below(2) == 0 ? "!" : "set1"});
        }
      }
      const std::vector<View> args(words.begin(), words.end());
      const machine::Step step{commands::lookup(args), args};
      if (step.command == nullptr || rules.forbidden(*step.command, args)) continue;
      const machine::Request request{.steps = {&step, 1}, .rules = rules.text()};
      ASSERT_EQ(with.run(request), without.run(request)) << ::testing::PrintToString(words);
    }
    EXPECT_EQ(with("DUMP !"), before);
    EXPECT_EQ(without("EXISTS !"), "0");
  }
}

TEST(Rules, AScriptIsJudgedAsTheVersionInForceHasIt) {
  Guarded node("~* +@all -@dangerous");
  constexpr View kScript = "EVAL return(redis.call('LOCKSTEP','EXTEND','k','x')) 0";
  EXPECT_THAT(node.app(kScript), HasSubstr("ACL failure"));
  node.data.catalog.behaviour = 2;
  EXPECT_THAT(node.app(kScript), HasSubstr("no such key"));
}

TEST(Rules, AScriptMayCallTheNodesOwnCommands) {
  constexpr View kScript = "EVAL return(redis.call('INFO','server')) 0";
  EXPECT_THAT(Guarded("+@all").app(kScript), HasSubstr("redis_version"));
  EXPECT_THAT(Guarded("+@all -@dangerous").app(kScript), HasSubstr("ACL failure"));
}

TEST(Rules, HoldInEveryKindOfScript) {
  Guarded node("~game:* +@all");
  const Bytes body = "return(redis.call('GET','card'))";
  const Bytes hash = node.admin("SCRIPT LOAD " + body).substr(1, 40);
  node.data({"FUNCTION", "LOAD",
             "#!lua name=a\nredis.register_function{function_name='f', flags={'no-writes'}, callback=function() " +
                 body + " end}"});
  for (const Bytes& call : {"EVAL " + body, "EVAL_RO " + body, "EVALSHA " + hash, "EVALSHA_RO " + hash,
                            Bytes("FCALL f"), Bytes("FCALL_RO f")}) {
    EXPECT_THAT(node.app(call + " 0"), HasSubstr("ACL failure")) << call;
    EXPECT_THAT(node.app("MULTI; PING; " + call + " 0; CLIENT ID; EXEC"), HasSubstr("ACL failure")) << call;
  }
}

TEST(Rules, EachCommandOfAPipelineHasTheRightsOfItsPlace) {
  Guarded node("~game:* +@all");
  const Bytes both = "; INCR card; GET card; EVAL return(redis.call('GET','card')) 0; INCR game:n";
  node.stall_log();
  const size_t count =
      node.app.send("AUTH pw" + both + "; AUTH app pw" + both + "; AUTH wrong" + both + "; RESET" + both);
  node.world.run_for(10ms);
  node.stall_log(false);
  EXPECT_THAT(node.app.receive(count),
              MatchesRegex(R"(OK; 1; "1"; "1"; 1; OK; (-NOPERM[^;]*; ){2}-ERR ACL[^;]*; 2; )"
                           R"(-WRONGPASS[^;]*; (-NOPERM[^;]*; ){2}-ERR ACL[^;]*; 3; RESET(; -NOAUTH[^;]*){4})"));
}

TEST(Rules, ARemovedUsersPipelineIsAnsweredBeforeItIsClosed) {
  Guarded node("~* +@all");
  node.stall_log();
  node.app.send("INCR n; ACL WHOAMI; INCR n");  // the second waits for the first
  node.world.run_for(10ms);
  node.write_passwords("default admin pw\n");
  node.world.run_for(1200ms);
  node.stall_log(false);
  EXPECT_THAT(node.app.receive(4), MatchesRegex("1(; -NOAUTH[^;]*){2}"));
  EXPECT_TRUE(node.app.closed);
}

TEST(Rules, BroadcastTrackingNamesOnlyKeysThatMayBeRead) {
  Guarded node("%R~game:* +@all");
  node.app("HELLO 3; CLIENT TRACKING ON BCAST");
  node.admin("SET token:4111 1; MSET token:4112 1 game:a 1");
  EXPECT_THAT(node.app.receive(2, 1s), MatchesRegex(R"([^;]*"invalidate", \["game:a"\]\])"));
}

TEST(Rules, APatternWithClassesMatchesALongName) {
  EXPECT_TRUE(allows("~*[0-9a-f][0-9a-f][0-9a-f]:bag +get", "GET " + Bytes(128, 'a') + ":bag"));
}

TEST(Rules, AShardChannelIsNoKey) {
  Guarded node("~game:* &news:* +@all");
  EXPECT_THAT(node.app("SSUBSCRIBE game:1"), StartsWith("-NOPERM No permissions to access a channel"));
  EXPECT_EQ(node.app("SSUBSCRIBE news:1; SUNSUBSCRIBE news:1"),
            R"(["ssubscribe", "news:1", 1]; ["sunsubscribe", "news:1", 0])");
}

TEST(Rules, WhatFollowsADeniedMultiNeverRunsSingly) {
  Guarded node("~* +@read +@write +exec");
  EXPECT_THAT(node.app("MULTI; SET k v; EXEC; MULTI; SET k v; DISCARD; GET k"),
              MatchesRegex("OK; QUEUED; -EXECABORT [^;]* 'multi' command; OK; QUEUED; OK; nil"));
}

TEST(Rules, OnceIsForUsersThatMayChangeSomething) {
  for (const View rules : {"~* +@read", "~* +@read +@scripting", "%R~* +get +set +publish", "~* +@all -once"}) {
    EXPECT_FALSE(allows(rules, "ONCE id 1 GET k")) << rules;
  }
  for (const View rules : {"~* +@all", "~k -@all +get +incr", "~* +get +once", "%R~* &* +get +publish"}) {
    EXPECT_TRUE(allows(rules, "ONCE id 1 GET k")) << rules;
  }
}

TEST(Rules, AOnceIdIsClosedToOtherUsersWithRules) {
  Guarded node("~game:* +@all");
  const Bytes read_card = "ONCE billing 1 EVAL return(redis.call('GET','card')) 0";
  EXPECT_EQ(node.admin("SET card 4111; " + read_card), R"(OK; "4111")");
  EXPECT_THAT(node.app(read_card + "; ONCE billing 1000000 INCR game:n"), MatchesRegex("-NOPERM [^;]*; -NOPERM .*"));
  EXPECT_EQ(node.admin("ONCE billing 2 INCR game:n"), "1");
  EXPECT_EQ(node.app("ONCE own 1 INCR game:n; ONCE own 1 INCR game:n"), "2; 2");
  EXPECT_EQ(node.admin("ONCE own 1 INCR game:n; ONCE own 2 INCR game:n"), "2; 3");
  EXPECT_EQ(node.app("ONCE own 3 INCR game:n"), "4");
}

TEST(Rules, AOnceIdFromBeforeTheUpgradeGoesOn) {
  Guarded node("~* +@all");
  const std::vector<View> args{"INCR", "n"};
  const machine::Step step{commands::lookup(args), args};
  node.data.catalog.behaviour = 2;
  EXPECT_EQ(node.data.run({.steps = {&step, 1}, .once = machine::Once{"id", 1}}), ":1\r\n");  // it names no user
  node.data.catalog.behaviour = 3;
  EXPECT_EQ(node.app("ONCE id 1 INCR n; ONCE id 2 INCR n"), "1; 2");
}

TEST(Rules, ThoseThatWereLoggedUnderBehaviour3AllowNoLaterCommand) {
  Guarded node("~* +@all");
  const auto replay = [&](View script) {
    const std::vector<View> args{"EVAL", script, "0"};
    const machine::Step step{commands::lookup(args), args};
    return node.data.run({.steps = {&step, 1}, .rules = " ~* +@all"});
  };
  EXPECT_THAT(replay("return redis.call('DELEX', 'gold')"), HasSubstr("no permissions to run the 'delex' command"));
  EXPECT_EQ(replay("return redis.call('INCR', 'gold')"), ":1\r\n");
}

TEST(Rules, ASubscriptionThatIsInTheLogAsItsChannelIsRevokedHearsNothing) {
  Guarded node("&* +@all");
  node.stall_log();
  node.app.send("SUBSCRIBE secret");
  node.world.run_for(10ms);
  node.write_passwords("default admin pw\nuser app on >pw &public +@all\n");
  node.world.run_for(1200ms);
  node.stall_log(false);
  EXPECT_THAT(node.app.receive(), StartsWith("-NOPERM"));
  EXPECT_EQ(node.admin("PUBLISH secret text"), "0");
  EXPECT_EQ(node.app.receive(1, 1s), "");
}

}  // namespace
}  // namespace lockstep::server
