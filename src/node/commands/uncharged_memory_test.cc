// Every command of the table, with huge arguments, with many, and on large data: what the allocator gives it must be
// about what it is charged. Whole jobs on a node with a disk are in machine/held_memory_test.cc.
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "node/machine/behaviour.h"
#include "testing/costs.h"
#include "testing/known_fault.h"
#include "testing/random_commands.h"
#include "testing/session.h"

namespace lockstep::commands {
namespace {

using Words = std::vector<Bytes>;

constexpr size_t kHeldPerChargedByte = 2;  // a vector's spare room
constexpr size_t kHeldPerReplyByte = 3;    // while its buffer doubles
constexpr size_t kFreeBytes = 256 * kKiB;

class UnchargedMemory : public ::testing::Test {
 protected:
  void SetUp() override {
    if (!COSTS_ARE_REAL) GTEST_SKIP() << "the sanitizers have their own allocators";
    redis.catalog.behaviour = machine::kBehaviourVersion;
  }

  // Gives two keys of each type so many elements, under the names that random calls use.
  void fill(int elements, size_t name_bytes) {
    constexpr View kScript = R"(
        local call = redis.call
        local function name(i) return ('x'):rep(ARGV[3]) .. i end
        for i = ARGV[1], ARGV[2] do
          local name, copy = name(i), ARGV[4]
          call('APPEND', 'string' .. copy, i) call('APPEND', 'bitmap' .. copy, i)
          call('RPUSH', 'list' .. copy, name) call('SADD', 'set' .. copy, name) call('PFADD', 'hyperloglog' .. copy, name)
          call('HSETEX', 'hash' .. copy, 'EX', 1000, 'FIELDS', 1, name, i)
          call('ZADD', 'sorted-set' .. copy, 1, name) call('GEOADD', 'geo' .. copy, 0, 0, name)
          call('XADD', 'stream' .. copy, i, 'f', i)
          if i == 1 then call('XGROUP', 'CREATE', 'stream' .. copy, 'g', 0) call('XGROUP', 'CREATE', 'stream' .. copy, 'h', 0) end
          call('XREADGROUP', 'GROUP', 'g', 'g', 'STREAMS', 'stream' .. copy, '>')
          if copy == '1' then
            call('XREADGROUP', 'GROUP', 'h', ('x'):rep(ARGV[3]), 'STREAMS', 'stream1', '>')
            call('SET', name, i)
          else
            call('XGROUP', 'CREATECONSUMER', 'stream2', 'h', name) call('XGROUP', 'CREATE', 'stream2', name, 0)
          end
        end)";
    for (const View copy : {"1", "2"}) {
      for (int first = 1; first <= elements; first += 500) {
        ASSERT_EQ(redis({"EVAL", kScript, "0", fmt::to_string(first), fmt::to_string(std::min(first + 499, elements)),
                         fmt::to_string(name_bytes), copy}),
                  "nil");
      }
    }
    for (int index = 0; index < 20; ++index) {
      const Bytes source = fmt::format("#!lua name=l{0}\nredis.register_function('f{0}', function() end) --{1}", index,
                                       Bytes(elements * name_bytes / 20, 'x'));
      ASSERT_EQ(redis({"FUNCTION", "LOAD", source}), fmt::format("\"l{}\"", index));
    }
  }

  void each_call(int forms, std::optional<testing::Repeats> repeats, Visitor<void(Words&)> visit) {
    for (const Family& family : families()) {
      for (const Command& command : family.commands) {
        if (command.run == nullptr || (repeats && command.syntax.find("...") == View::npos)) continue;
        Rng rng(hash64(command.name) + testing::from_environment("SEED", 0));
        std::set<Words> calls;
        for (int form = 0; form < forms * testing::from_environment("TIMES", 1); ++form)
          calls.insert(testing::random_call(family.group, command, [&](uint64_t n) { return rng.below(n); }, repeats));
        for (Words call : calls) visit(call);
      }
    }
  }

  size_t bytes_read_by(const machine::Request& request) {
    redis.go_cold();
    const size_t before = redis.cache().memory_bytes();
    redis.run(request);
    return std::max(before, redis.cache().memory_bytes()) - before;
  }

  // The call is undone, so all find the same data. In a script nothing limits the sum of its arguments.
  void check(Args args, bool as_in_script, size_t free_bytes = kFreeBytes) {
    const machine::Step step{lookup(args), args};
    if (step.command == nullptr || step.command->run == nullptr || failed.contains(step.command)) return;
    const machine::Request request{.steps = {&step, 1}, .transaction = as_in_script};
    redis.is_dry = true;
    const auto measure = [&] { return testing::peak_bytes([&] { redis.run(request); }); };
    size_t held = measure();
    if (redis.restarts > 0) held = measure();  // without what the cache has taken in
    if (redis.restarts > 0) return;            // a scan, whose listings the cache counts itself
    const machine::Outcome outcome = redis.outcome;
    const size_t charged = redis.peak_bytes() + outcome.changed_bytes;  // a node could move those to its disk
    free_bytes += kHeldPerReplyByte * outcome.reply_weight;
    // What is charged for records does not pay for copies of them.
    const auto is_paid = [&](size_t record_bytes) {
      const size_t for_records = std::min(charged, record_bytes);
      return held < free_bytes + (for_records / 2) + (kHeldPerChargedByte * (charged - for_records));
    };
    if (is_paid(redis.cache().stored_bytes()) || is_paid(bytes_read_by(request))) return;
    failed.insert(step.command);
    Bytes call;
    for (const View arg : args.first(std::min<size_t>(args.size(), 12)))
      call += arg.size() > 20 ? fmt::format("{:.4}<{}> ", arg, arg.size()) : fmt::format("{} ", arg);
    ADD_FAILURE() << fmt::format("{}holds {} bytes, is charged {}, and has a reply of {}", call, held, charged,
                                 outcome.reply_weight);
  }

  testing::Session redis;
  std::set<const Command*> failed;
};

std::vector<View> views_of(const Words& words) { return {words.begin(), words.end()}; }

// A script can make a string that is as large as its limit.
TEST_F(UnchargedMemory, OfOneHugeArgument) {
  fill(300, 10);
  Bytes huge(cache::kValueBytesMax + 1, '1');
  each_call(4, std::nullopt, [&](Words& words) {
    words.resize(std::min<size_t>(words.size(), 16));
    std::vector<View> args = views_of(words);
    for (size_t index = 1; index < args.size(); ++index) {
      huge.replace(0, words[index].size(), words[index]);
      args[index] = huge;
      check(args, true);
      args[index] = words[index];
      huge.replace(0, words[index].size(), words[index].size(), '1');
    }
  });
}

TEST_F(UnchargedMemory, OfAHugeElementThatIsSoughtInALargeCollection) {
  fill(5000, 10);
  const Bytes huge(cache::kValueBytesMax + 1, '1');
  for (const View name : {"SISMEMBER", "SMISMEMBER", "SREM"}) check(std::vector<View>{name, "set1", huge}, true);
  check(std::vector<View>{"LPOS", "list1", huge}, true);
  check(std::vector<View>{"LREM", "list1", "0", huge}, true);
}

TEST_F(UnchargedMemory, NorIsItChargedForCopiesThatAreNotMade) {
  redis.catalog.settings.work.bytes = 24 * kMiB;
  const Bytes huge(cache::kValueBytesMax + 1, '1');
  EXPECT_EQ(redis({"PFADD", "visitors", huge}), "1");
  EXPECT_EQ(redis({"LREM", "list", "0", huge}), "0");
  EXPECT_EQ(redis({"PUBLISH", "channel", huge}), "0");
  for (const Words& call : {Words{"ECHO", huge}, Words{"PING", huge}, Words{"LPOS", "list", huge}}) {
    redis(call);
    EXPECT_LT(redis.peak_bytes(), 2 * huge.size()) << call[0];
  }
}

// The entry as it is encoded, and the page that it is put in before and after that is split, or stored.
TEST_F(UnchargedMemory, OfALargeStreamEntryIsThreeCopiesAtMost) {
  const Bytes large(8'000'000, 'x');
  for (int entry = 0; entry < 100; ++entry) redis("XADD stream * field value");
  EXPECT_LT(testing::peak_bytes([&] { redis({"XADD", "stream", "*", "field", large}); }), large.size() * 7 / 2);
}

TEST_F(UnchargedMemory, KnownFaultItIsCopiedForNothingUntilAnUpgradeEnds) {
  redis.catalog.behaviour = 4;
  const Bytes huge(cache::kValueBytesMax + 1, '1');
  const size_t held = testing::peak_bytes([&] { redis({"ZCOUNT", "board", huge, "1"}); });
  EXPECT_KNOWN_FAULT(held > redis.peak_bytes() + kFreeBytes, "the charges of behaviour 4 cannot change");
}

TEST_F(UnchargedMemory, OfManyLongArguments) {
  fill(300, 10);
  each_call(4, testing::Repeats{90, 60'000}, [&](Words& words) { check(views_of(words), true); });
}

TEST_F(UnchargedMemory, OfManyShortArguments) {
  constexpr size_t kFreeBytesPerArgument = 16;
  fill(300, 10);
  each_call(2, testing::Repeats{20'000, 0},
            [&](Words& words) { check(views_of(words), false, kFreeBytes + kFreeBytesPerArgument * words.size()); });
}

// It is refused when the payload is whole.
TEST_F(UnchargedMemory, OfDumpingALongString) {
  for (int part = 0; part < 3; ++part) redis({"APPEND", "long", Bytes(7'000'000, 'x')});
  redis.catalog.settings.work.bytes = 48 * kMiB;
  const size_t held = testing::peak_bytes([&] { EXPECT_NE(redis("DUMP long").find("too much work"), Bytes::npos); });
  EXPECT_LT(held, 30'000'000);
}

class UnchargedMemoryOnData : public UnchargedMemory, public ::testing::WithParamInterface<std::pair<int, size_t>> {};

TEST_P(UnchargedMemoryOnData, OfEveryCommand) {
  fill(GetParam().first, GetParam().second);
  each_call(12, std::nullopt, [&](Words& words) {
    for (Bytes& word : words) {
      if (word == "10" || word == "100" || word == "1000") word = "100000";
    }
    check(views_of(words), false);
  });
  for (const View call :
       {"XPENDING stream1 h - + 100000", "XPENDING stream1 g - + 100000", "XINFO GROUPS stream2",
        "XREADGROUP GROUP g g STREAMS stream1 0", "XAUTOCLAIM stream1 h g 1 0 COUNT 100000",
        "XINFO STREAM stream1 FULL COUNT 0", "XINFO STREAM stream2 FULL", "XDELEX stream2 ACKED IDS 1 1",
        "DUMP stream1", "DUMP stream2", "FUNCTION LIST", "FUNCTION LIST WITHCODE"})
    check(views_of(absl::StrSplit(to_absl(call), ' ')), false);
}

INSTANTIATE_TEST_SUITE_P(Sizes, UnchargedMemoryOnData,
                         ::testing::Values(std::pair<int, size_t>{1000, 4000}, std::pair<int, size_t>{10'000, 16}));

}  // namespace
}  // namespace lockstep::commands
