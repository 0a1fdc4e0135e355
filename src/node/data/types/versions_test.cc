// WATCH sees a key's version, so whatever changes a value must move that, however deep in its pages.
#include <gtest/gtest.h>

#include "node/data/keyspace/upkeep.h"
#include "testing/large_commands.h"
#include "testing/session.h"

namespace lockstep::types {
namespace {

class Versions : public ::testing::Test {
 protected:
  Versions() { redis_.catalog.behaviour = 3; }

  bool is_noticed(View key, const std::vector<Bytes>& command) {
    const keyspace::Watch watch{.key = key, .version = redis_.version, .time = redis_.now};
    redis_(command);
    bool changed = false;
    redis_.transact([&](keyspace::Context& context) { changed = keyspace::changed_since(context, watch); });
    return changed;
  }
  void load(int members) {
    for (int first = 0; first < members; first += 500) {
      std::vector<Bytes> command{"ZADD", "z"};
      for (int64_t step = first; step < first + 500; ++step) {
        const int64_t index = step * 7919 % members;
        command.insert(command.end(), {std::to_string(100 * index), fmt::format("{:.<90}", index)});
      }
      redis_(command);
    }
  }

  testing::Session redis_;
};

TEST_F(Versions, MoveWithABatchOfScoresWithinOneLeaf) {
  load(1000);
  const std::vector<Bytes> command{"ZADD", "z", "490", fmt::format("{:.<90}", 5), "610", fmt::format("{:.<90}", 6)};
  EXPECT_TRUE(is_noticed("z", command));
  EXPECT_FALSE(is_noticed("z", command));  // it changes nothing now
}

TEST_F(Versions, MoveWithAnIncrementInADeepBufferedSet) {
  redis_.catalog.capacity.memory_bytes = 10 * kMiB;
  load(200'000);
  for (int index = 0; index < 200'000; index += 601)
    ASSERT_TRUE(is_noticed("z", {"ZINCRBY", "z", "10", fmt::format("{:.<90}", index)})) << index;
}

TEST_F(Versions, MoveWithEveryRandomCommandThatChangesTheValue) {
  for (const char type : View("shelzx")) {
    testing::LargeCommands source(type, Bytes(1, type), redis_.now);
    for (int round = 0; round < 60; ++round) {
      for (const std::vector<Bytes>& command : source.batch()) {
        if (command.size() < 2 || command[0] == "XADD") {  // there are too many of those to dump the key for each
          redis_(command);
          continue;
        }
        const Bytes before = redis_({"DUMP", command[1]});
        ASSERT_TRUE(is_noticed(command[1], command) || redis_({"DUMP", command[1]}) == before) << command[0];
      }
    }
  }
}

}  // namespace
}  // namespace lockstep::types
