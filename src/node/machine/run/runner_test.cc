#include "node/machine/run/runner.h"

#include <gtest/gtest.h>

#include "testing/machine_rig.h"
#include "testing/session.h"

namespace lockstep::machine {
namespace {

// Its patience in units is never the cause here, and the clock goes on by a millisecond at each look.
TEST(Runner, GivesUpOnWorkThatTakesLongWhateverItIsCharged) {
  testing::Session redis;
  redis({"MSET", "a", Bytes(2000, 'a'), "b", Bytes(2000, 'b')});
  Runner runner(redis.cache(), redis.catalog);
  Instant now;
  runner.give_up_by([&] { return now += 1ms; });
  for (const testing::Words& words : {testing::split("LCS a b"), {"EVAL_RO", "for i = 1, 50000 do end", "0"}}) {
    const testing::Parsed parsed({words});
    const auto run = [&](const Runner::Run& how) {
      resp::Reply unwritten(nullptr, nullptr);
      Outcome outcome;
      cache::Hold hold(redis.cache(), [] {});
      return runner.run(&parsed.request, how, unwritten, outcome, [&]() -> cache::Hold& { return hold; });
    };
    EXPECT_EQ(run({.patience = {.units = 1'000'000}}), Runner::End::kGaveUp) << words[0];
    EXPECT_EQ(run({}), Runner::End::kDone) << words[0];
  }
}

TEST(Runner, CompilesFewOfTheProgramsThatReadsPushOutOfItsCacheAtOneGo) {
  testing::Session redis;  // which keeps one program
  for (const View name : {"a", "b"}) {
    redis({"FUNCTION", "LOAD",
           fmt::format("#!lua name={0}\nfor i = 1, 1e7 do end redis.register_function{{function_name = '{0}', "
                       "flags = {{'no-writes'}}, callback = function() end}}",
                       name)});
  }
  Runner runner(redis.cache(), redis.catalog);
  Instant now;
  runner.give_up_by([&] { return now += 1ms; });
  int gave_up = 0;
  for (int call = 0; call < 20; ++call) {
    const testing::Parsed parsed({{"FCALL_RO", call % 2 == 0 ? "a" : "b", "0"}});
    resp::Reply unwritten(nullptr, nullptr);
    Outcome outcome;
    cache::Hold hold(redis.cache(), [] {});
    const Runner::End end = runner.run(&parsed.request, {.patience = {.units = 8192}}, unwritten, outcome,
                                       [&]() -> cache::Hold& { return hold; });
    gave_up += end == Runner::End::kGaveUp ? 1 : 0;
  }
  EXPECT_EQ(gave_up, 10);  // each call of the second, while the first stays
}

}  // namespace
}  // namespace lockstep::machine
