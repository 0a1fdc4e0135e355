// Searches for operations that take far more time or memory than they were charged for.
//
// Random commands are blown up in the ways that hide work: huge or very many elements, long names, repeated arguments,
// and loops in scripts and transactions. A pipeline costs what its operations do, so it needs no case of its own.
// COST_SEEDS makes the search longer and COST_RATIO stricter. The worst seen on a busy machine is half the default.
#include <gtest/gtest.h>

#include "node/machine/behaviour.h"
#include "testing/costs.h"
#include "testing/machine_rig.h"
#include "testing/random_commands.h"

#if COSTS_ARE_REAL

namespace lockstep::machine {
namespace {

using testing::Words;

constexpr int kOperationsPerSeed = 400;
constexpr uint64_t kAllowance = 60'000;
constexpr double kMicrosecondsPerUnit = 0.5;
constexpr double kFreeMicroseconds = 300;
constexpr double kRequestBytesPerUnit = 32;  // as small allowances count them
constexpr size_t kMemoryRatio = 5;           // a buffer that doubles is there three times, beside its source
constexpr size_t kFreeBytes = 2 * kMiB;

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
  commands.push_back({"XREADGROUP", "GROUP", "g", "h", "COUNT", std::to_string(shape.elements / 2), "STREAMS",
                      "stream" + suffix, ">"});
  return commands;
}

Words blown_up(Words words, const Shape& shape, Rng& rng) {
  if (words.size() > 1 && rng.chance(0.4)) words[1 + rng.below(words.size() - 1)] = shape.element(rng.below(6));
  if (words.size() > 2 && rng.chance(0.2)) words[2 + rng.below(words.size() - 2)] = rng.chance(0.5) ? "9999" : "-9999";
  if (words.size() > 2 && words.size() < 100 && rng.chance(0.4)) {
    const Words tail(words.end() - static_cast<ptrdiff_t>(1 + rng.below(std::min<size_t>(words.size() - 2, 3))),
                     words.end());
    size_t bytes = 0;
    for (const Bytes& word : tail) bytes += word.size() + 8;
    const size_t copies = std::min<size_t>(3000, kMiB / bytes);
    for (size_t copy = 0; copy < copies; ++copy) words.insert(words.end(), tail.begin(), tail.end());
    for (const size_t place : {1, 2}) {  // where a count of keys may be
      if (words[place] == "1" || words[place] == "2") words[place] = std::to_string(words.size() - place - 1);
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

struct Cost {
  double microseconds = 0;
  double charged_microseconds = 0;
  size_t bytes = 0;
  size_t charged_bytes = 0;
};

Cost measure(const DryRun::Ground& ground, const Request& request) {
  Bytes out;
  resp::Reply reply(out, resp::Protocol::kResp2);
  Outcome outcome;
  const Runner::Run how{.purpose = Runner::Purpose::kPrepare,
                        .now = ground.state.time,
                        .clock = ground.state.time,
                        .version = ground.state.version + 1,
                        .allowance = {kAllowance, UINT64_MAX}};
  cache::Hold hold(ground.cache, [] {});
  Cost cost;
  cost.bytes = testing::peak_bytes([&] {
    const double start = testing::processor_microseconds();
    ground.runner.run(&request, how, reply, outcome, [&]() -> cache::Hold& { return hold; });
    cost.microseconds = testing::processor_microseconds() - start;
  });

  const size_t request_bytes = operation_of(request).size();
  const double units = static_cast<double>(std::min(ground.runner.txn().units(), kAllowance)) +
                       static_cast<double>(request_bytes) / kRequestBytesPerUnit;
  cost.charged_microseconds = kFreeMicroseconds + kMicrosecondsPerUnit * units;
  cost.charged_bytes = ground.runner.txn().bytes() + out.capacity() + request_bytes;
  return cost;
}

class Costs : public ::testing::TestWithParam<int> {};

TEST_P(Costs, AreCloseToWhatIsCharged) {
  const int ratio = testing::from_environment("COST_RATIO", 12);
  sim::World world(GetParam());
  testing::MachineRig rig(world, {});
  testing::WrittenLog log;
  const std::array shapes{kShapes[GetParam() % kShapes.size()], kShapes[world.rng().below(kShapes.size())]};
  log.upgrade();
  log.write(fillings(shapes[0], "1"));
  log.write(fillings(shapes[1], "2"));
  rig.play(log);
  ASSERT_EQ(rig.machine->state().catalog.behaviour, kBehaviourVersion);

  for (int left = kOperationsPerSeed; left > 0; --left) {
    const std::vector<Words> steps = random_steps(shapes[world.rng().below(2)], world.rng());
    const testing::Parsed parsed(steps, steps.size() > 1);
    Cost cost = measure(rig.machine->ground(), parsed.request);
    // The run is undone, so it can be made again: a page fault or an interrupt is not its own doing.
    for (int again = 0; again < 4 && cost.microseconds > ratio * cost.charged_microseconds; ++again) {
      cost.microseconds = std::min(cost.microseconds, measure(rig.machine->ground(), parsed.request).microseconds);
    }
    EXPECT_LT(cost.microseconds / cost.charged_microseconds, ratio) << "time of " << described(steps);
    EXPECT_LT(cost.bytes, kFreeBytes + kMemoryRatio * cost.charged_bytes) << "memory of " << described(steps);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Costs, ::testing::Range(0, testing::from_environment("COST_SEEDS", kShapes.size())));

}  // namespace
}  // namespace lockstep::machine
#endif
