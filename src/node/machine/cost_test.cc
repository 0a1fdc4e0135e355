// Searches for operations that take far more time or memory than they were charged for.
//
// Random commands are blown up in the ways that hide work: huge or very many elements, long names, repeated arguments,
// and loops in scripts and transactions. A pipeline costs what its operations do, so it needs no case of its own.
// Every command in the table is also run with each of its options, cold and hot, so none can forget to charge.
// COST_SEEDS makes the search longer and COST_RATIO stricter. The worst seen is a third of the default.
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <set>

#include "node/machine/behaviour.h"
#include "testing/costs.h"
#include "testing/machine_rig.h"
#include "testing/random_commands.h"
#include "testing/session.h"

#if COSTS_ARE_REAL

namespace lockstep::machine {
namespace {

using testing::Words;

constexpr int kOperationsPerSeed = 400;
constexpr int kCallsPerCommand = 30;
constexpr int kCallsMax = 50'000;  // to have each option accepted once
constexpr uint64_t kUnitsPerCommand = 40'000;
constexpr uint64_t kAllowance = 60'000;
constexpr double kMicrosecondsPerUnit = 0.5;
constexpr double kFreeMicroseconds = 300;
constexpr double kRequestBytesPerUnit = 32;  // as small allowances count them
constexpr size_t kMemoryRatio = 4;           // a buffer that doubles is there three times, beside its source
constexpr size_t kFreeBytes = 256 * kKiB;
constexpr size_t kFreeColdBytes = 4 * kMiB;  // for the cache, which counts its own
constexpr size_t kFirstMemoryRatio = 5;      // for a first run, which grows the buffers that are kept
constexpr size_t kFirstFreeBytes = 2 * kMiB;

// Elements of one shape differ only at their ends, so that comparing them takes longest.
struct Shape {
  size_t elements;
  size_t element_bytes;

  Bytes element(uint64_t number) const { return Bytes(element_bytes, '1') + std::to_string(number); }
};
constexpr auto kShapes = std::to_array<Shape>({{10'000, 0}, {500, 55}, {120, 20}, {600, 2000}, {6, 500'000}});

std::vector<Words> fillings(const Shape& shape, const Bytes& suffix) {
  std::vector<Words> commands{{"SET", "string" + suffix, Bytes(shape.elements * shape.element_bytes + 1, '1')},
                              {"SET", "bitmap" + suffix, Bytes(shape.elements * shape.element_bytes + 1, '\xff')},
                              {"XGROUP", "CREATE", "stream" + suffix, "g", "0", "MKSTREAM"}};
  for (size_t number = 0; number < shape.elements; ++number) {
    const Bytes element = shape.element(number);
    const Bytes score = std::to_string(number % 3);
    commands.push_back({"RPUSH", "list" + suffix, element});
    commands.push_back({"SADD", "set" + suffix, element});
    commands.push_back({"HSET", "hash" + suffix, element, element});
    commands.push_back({"ZADD", "sorted-set" + suffix, score, element});
    commands.push_back({"GEOADD", "geo" + suffix, score, "0", element});
    commands.push_back({"PFADD", "hyperloglog" + suffix, element});
    commands.push_back({"XADD", "stream" + suffix, fmt::format("{}-1", number), "a", element});
  }
  for (size_t number = 0; number < shape.elements && suffix == "2"; number += 2) {
    commands.push_back({"HEXPIRE", "hash2", "1000", "FIELDS", "1", shape.element(number)});
    commands.push_back(
        {"SET", "string:" + shape.element(number).substr(shape.element_bytes / 100 * 99), "1", "EX", "1000"});
  }
  commands.push_back({"XREADGROUP", "GROUP", "g", "h", "COUNT", std::to_string(shape.elements / 2), "STREAMS",
                      "stream" + suffix, ">"});
  return commands;
}

Words blown_up(Words words, const Shape& shape, Rng& rng) {
  if (words.size() > 1 && rng.chance(0.4)) words[1 + rng.below(words.size() - 1)] = shape.element(rng.below(6));
  if (words.size() > 2 && rng.chance(0.2))
    words[2 + rng.below(words.size() - 2)] = rng.chance(0.5) ? "99999" : "-99999";
  if (words.size() > 2 && words.size() < 100 && rng.chance(0.4)) {
    Words tail(words.end() - static_cast<ptrdiff_t>(1 + rng.below(std::min<size_t>(words.size() - 2, 3))), words.end());
    size_t bytes = 0;
    for (const Bytes& word : tail) bytes += word.size() + 8;
    const size_t varied = rng.below(2 * tail.size());
    if (varied < tail.size()) bytes += shape.element_bytes;
    for (size_t copy = std::min<size_t>(rng.chance(0.5) ? 3000 : 20'000, kMiB / bytes); copy > 0; --copy) {
      if (varied < tail.size()) tail[varied] = shape.element(copy);
      words.insert(words.end(), tail.begin(), tail.end());
    }
    for (size_t place = 1; place < std::min<size_t>(words.size(), 8); ++place) {  // where a count may be
      const bool is_count = place < 3 || words[place - 1] == "FIELDS";
      if (is_count && (words[place] == "1" || words[place] == "2"))
        words[place] = std::to_string(words.size() - place - 1);
    }
  }
  return words;
}

std::vector<Words> random_steps(const Shape& shape, Rng& rng) {
  Words words = blown_up(testing::random_command([&](uint64_t bound) { return rng.below(bound); }), shape, rng);
  const bool is_short = words.size() < 100 && std::ranges::all_of(words, [](View word) { return word.size() < 5000; });
  if (words.size() < 7000 && rng.chance(0.5)) {
    words.insert(words.begin(), {"EVAL", "for i = 1, 1e9 do redis.pcall(unpack(ARGV)) end", "0"});
    return {words};
  }
  std::vector<Words> steps(is_short ? 300 : 1, words);
  steps.push_back({"DBSIZE"});  // a dry run of a lone command may skip its writes
  return steps;
}

Bytes described(const std::vector<Words>& steps) {
  Bytes text = fmt::format("{} x", steps.size());
  for (const View word : std::span(steps[0]).first(std::min<size_t>(steps[0].size(), 12))) {
    text += word.size() > 24 ? fmt::format(" <{} bytes>", word.size()) : fmt::format(" {}", word);
  }
  return text + fmt::format(" ({} words)", steps[0].size());
}

// How many times slower this core is just now than an undisturbed one, up to 2, at work that is not the node's.
double slowness() {
  constexpr double kMicrosecondsAlone = 2400;  // the least seen on an AMD EPYC
  const double start = testing::processor_microseconds();
  std::set<Bytes> names;
  for (uint64_t number = 0; number < 10'000; ++number) names.insert(fmt::format("{:020}", number * 7919 % 10'007));
  return std::clamp((testing::processor_microseconds() - start) / kMicrosecondsAlone, 1.0, 2.0);
}

struct Cost {
  double microseconds = 0;
  double charged_microseconds = 0;
  size_t bytes = 0;
  size_t first_bytes = 0;  // of the first run, where `bytes` is the least of several
  size_t charged_bytes = 0;
  bool was_cold = false;
  bool was_refused = false;
  Bytes reply;
};

Cost measure(const DryRun::Ground& ground, const Request& request, uint64_t allowance, cache::Hold& hold) {
  Bytes out;
  resp::Reply reply(out, resp::Protocol::kResp2);
  Outcome outcome;
  const Runner::Run how{.purpose = writes(request) ? Runner::Purpose::kPlan : Runner::Purpose::kRead,
                        .now = ground.state.time,
                        .clock = ground.state.time,
                        .version = ground.state.version + 1,
                        .hold = &hold,
                        .allowance = {allowance, UINT64_MAX}};
  Cost cost;
  cost.bytes = testing::peak_bytes([&] {
    const double start = testing::processor_microseconds();
    cost.was_cold =
        ground.runner.run(&request, how, reply, outcome, [&]() -> cache::Hold& { return hold; }) == Runner::End::kCold;
    cost.microseconds = testing::processor_microseconds() - start;
  });
  cost.first_bytes = cost.bytes;

  const size_t request_bytes = operation_of(request).size();
  cost.was_refused = outcome.failed;
  const double units = static_cast<double>(std::min(ground.runner.txn().units(), allowance)) +
                       static_cast<double>(request_bytes) / kRequestBytesPerUnit;
  cost.charged_microseconds = kFreeMicroseconds + kMicrosecondsPerUnit * units;
  cost.charged_bytes = ground.runner.txn().peak_bytes() + out.capacity() + request_bytes;
  cost.reply = std::move(out);
  return cost;
}

// The words of a syntax line that are given as they stand.
std::set<Bytes> options_of(const commands::Command& command) {
  std::set<Bytes> options = absl::StrSplit(to_absl(command.syntax), absl::ByAnyChar(" []<>|"), absl::SkipEmpty());
  std::erase_if(options, [](const Bytes& word) { return word[0] < 'A' || word[0] > 'Z'; });
  return options;
}

class Costs : public ::testing::TestWithParam<int> {
 protected:
  void fill(const Shape& first, const Shape& second) {
    testing::WrittenLog log;
    log.upgrade();
    log.write(fillings(first, "1"));
    log.write(fillings(second, "2"));
    rig_.play(log);
    ASSERT_EQ(rig_.machine->state().catalog.behaviour, kBehaviourVersion);
  }

  // Each cold run is held to its own charge. Returns the cost of the last run.
  Cost expect_charged(const std::vector<Words>& steps, uint64_t allowance) {
    const int ratio = testing::from_environment("COST_RATIO", 12);
    const testing::Parsed parsed(steps, steps.size() > 1);
    const DryRun::Ground ground = rig_.machine->ground();
    cache::Hold hold(ground.cache, [] {});
    for (;;) {
      Cost cost = measure(ground, parsed.request, allowance, hold);
      const size_t bytes_max = (cost.was_cold ? kFreeColdBytes : kFreeBytes) + kMemoryRatio * cost.charged_bytes;
      // The run is undone, so it can be made again. A slow core is not its own doing, nor a buffer that is kept.
      const auto seems_dear = [&] {
        return cost.microseconds > ratio * cost.charged_microseconds || cost.bytes > bytes_max;
      };
      for (int again = 0; again < 4 && !cost.was_cold && seems_dear(); ++again) {
        const Cost other = measure(ground, parsed.request, allowance, hold);
        cost.microseconds = std::min(cost.microseconds, other.microseconds / slowness());
        cost.bytes = std::min(cost.bytes, other.bytes);
      }
      EXPECT_LE(cost.bytes, bytes_max) << "memory of " << described(steps);
      if (cost.was_cold) {
        EXPECT_TRUE(world_.run_until([&] { return !hold.waiting(); }, 60s));
        continue;
      }
      EXPECT_LT(cost.microseconds / cost.charged_microseconds, ratio) << "time of " << described(steps);
      return cost;
    }
  }

  // RESTORE needs a real payload.
  Words large_call(View group, const commands::Command& command, const Shape& shape) {
    Rng& rng = world_.rng();
    Words words = testing::random_call(group, command, [&](uint64_t bound) { return rng.below(bound); });
    const size_t payload = command.name == "restore" || command.name == "lockstep|extend" ? 3 : 0;
    if (command.name == "zrange" && std::ranges::count(words, "BYLEX") != 0)
      std::tie(words[2], words[3]) = std::pair("-", "+");
    if (payload == 0) return rng.chance(0.3) ? words : blown_up(words, shape, rng);
    Bytes& key = words[command.keys.first];
    const Bytes reply = expect_charged({{"DUMP", key}}, UINT64_MAX).reply;
    words[payload] = View(reply).substr(0, reply.size() - 2).substr(std::min(reply.find('\n') + 1, reply.size() - 2));
    if (command.name == "restore") key = "restored";
    return words;
  }

  sim::World world_{static_cast<uint64_t>(GetParam())};
  testing::MachineRig rig_{world_, {.read_delay = 100us}};
};

TEST_P(Costs, OfLoopsAreCloseToWhatIsCharged) {
  const std::array shapes{kShapes[GetParam() % kShapes.size()], kShapes[world_.rng().below(kShapes.size())]};
  fill(shapes[0], shapes[1]);
  for (int left = kOperationsPerSeed; left > 0; --left) {
    const std::vector<Words> steps = random_steps(shapes[world_.rng().below(2)], world_.rng());
    const Cost cost = expect_charged(steps, kAllowance);
    EXPECT_LT(cost.first_bytes, kFirstFreeBytes + kFirstMemoryRatio * cost.charged_bytes)
        << "first memory of " << described(steps);
  }
}

TEST_P(Costs, OfEveryCommandAndOptionAreCloseToWhatIsCharged) {
  const Shape& shape = kShapes[GetParam() % kShapes.size()];
  fill(shape, shape);
  for (const commands::Family& family : commands::families()) {
    rig_.go_cold();
    for (const commands::Command& command : family.commands) {
      if (command.run == nullptr || command.has(commands::kAdmin) || family.group == "scripting") continue;
      if (command.name == "lockstep|commit") continue;  // as a script does, it runs the others
      std::set<Bytes> untried = options_of(command);
      untried.emplace(command.name.substr(0, command.name.find('|')));
      uint64_t units = 0;
      for (int call = 0;
           (call < kCallsPerCommand && units < kUnitsPerCommand) || (call < kCallsMax && !untried.empty()); ++call) {
        const Words words = large_call(family.group, command, shape);
        if (commands::lookup(std::vector<View>(words.begin(), words.end())) == nullptr) continue;
        const Cost cost = expect_charged({words, {"DBSIZE"}}, cache::WorkLimit().units);
        units += static_cast<uint64_t>(cost.charged_microseconds / kMicrosecondsPerUnit);
        for (const Bytes& word : cost.was_refused ? std::span<const Bytes>() : words) untried.erase(word);
      }
      EXPECT_THAT(untried, ::testing::IsEmpty()) << "were never accepted by " << command.name;
    }
  }
}

TEST(Cost, OfSortCountsTheNullsThatItHolds) {
  testing::Session redis;
  redis.catalog.behaviour = kBehaviourVersion;
  redis.catalog.settings.work.bytes = 2 * kMiB;
  redis({"EVAL", "for i = 1, 1000 do redis.call('RPUSH', 'list', i) end", "0"});
  Words sort{"SORT", "list", "STORE", "sorted"};
  for (int get = 0; get < 900; ++get) sort.insert(sort.end(), {"GET", "none"});
  EXPECT_LT(testing::peak_bytes([&] { redis(sort); }), kMemoryRatio * 2 * kMiB);

  redis.catalog.capacity.memory_bytes = keyspace::kMemoryBytesMin;  // which alone lowers the limit of a single read
  sort[0] = "SORT_RO";
  sort.erase(sort.begin() + 2, sort.begin() + 4);
  EXPECT_LT(testing::peak_bytes([&] { redis(sort); }),
            kMemoryRatio * keyspace::work_bytes_in(keyspace::kMemoryBytesMin));
}

TEST(Cost, OfCoordinatesCountsTheirPrinting) {
  testing::Session redis;
  redis.catalog.behaviour = kBehaviourVersion;
  redis({"EVAL", "for i = 1, 1000 do redis.call('GEOADD', 'places', 1, 1, i) end", "0"});
  redis("GEORADIUS_RO places 1 1 1 km");
  const uint64_t without = redis.units();
  redis("GEORADIUS_RO places 1 1 1 km WITHCOORD");
  EXPECT_GT(redis.units(), without + 4000);
}

TEST(Cost, OfFlushallCountsTheDatabases) {
  testing::Session redis;
  redis.catalog.behaviour = kBehaviourVersion;
  redis.catalog.settings.databases = 256;
  redis.catalog.add_databases();
  redis("FLUSHALL");
  EXPECT_GE(redis.units(), 64);
}

TEST(Cost, OfASearchCountsThePlacesThatItTests) {
  testing::Session redis;
  redis.catalog.behaviour = kBehaviourVersion;
  redis({"EVAL", "for i = 1, 1000 do redis.call('GEOADD', 'places', 100, 1, i) end", "0"});
  redis("ZRANGE places 0 -1");
  const uint64_t of_reading = redis.units();
  EXPECT_EQ(redis("GEOSEARCH places FROMLONLAT 1 1 BYRADIUS 9000 km"), "[]");
  EXPECT_GE(redis.units(), of_reading + 900);
}

TEST(Cost, OfAScanDoesNotGrowWithTheAbsentKeysInTheCache) {
  testing::Session redis;
  redis.catalog.behaviour = kBehaviourVersion;
  redis("SET only 1");
  redis({"EVAL", "for i = 1, 50000 do redis.call('SET', i, 1) redis.call('DEL', i, -i, i + 0.5) end", "0"});
  redis("KEYS *");
  const double start = testing::processor_microseconds();
  for (int scan = 0; scan < 100; ++scan) EXPECT_EQ(redis("KEYS *"), R"(["only"])");
  EXPECT_LT(testing::processor_microseconds() - start,
            100 * 4 * kMicrosecondsPerUnit * static_cast<double>(redis.units()));
}

TEST(Cost, OfAScanCountsTheKeysThatItsScriptHasErased) {
  testing::Session redis;
  redis.catalog.behaviour = kBehaviourVersion;
  redis("SET only 1");
  const auto units_with = [&](View scans) {
    redis({"EVAL",
           "for i = 1, 8000 do redis.call('SET', i, 1) redis.call('DEL', i) end "
           "for i = 1, ARGV[1] do redis.call('KEYS', '*') end",
           "0", scans});
    return redis.units();
  };
  EXPECT_GT(units_with("10"), units_with("0") + 10'000);
}

TEST(Cost, OfAScanLeavesOutWhatWasErasedElsewhere) {
  testing::Session redis;
  redis.catalog.behaviour = kBehaviourVersion;
  redis("SET only 1");
  const View script =
      "redis.call('SELECT', 1) for i = 1, ARGV[1] do redis.call('SET', i, 1) redis.call('DEL', i) end "
      "redis.call('SELECT', 0) for i = 1, ARGV[2] do redis.call('KEYS', '*') end";
  const auto units_with = [&](View erased, View scans) {
    EXPECT_EQ(redis({"EVAL", script, "0", erased, scans}), "nil");
    return redis.units();
  };
  EXPECT_LT(units_with("8000", "10"), units_with("8000", "0") + units_with("0", "10") + 1000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Costs, ::testing::Range(0, testing::from_environment("COST_SEEDS", kShapes.size())));

}  // namespace
}  // namespace lockstep::machine
#endif
