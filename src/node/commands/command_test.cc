#include <gtest/gtest.h>

#include "node/commands/arguments.h"
#include "testing/twins.h"

namespace lockstep::commands {
namespace {

TEST(CommandNames, MatchInAnyCaseAndWithNoOtherByteChanged) {
  for (const Family& family : families()) {
    for (const Command& command : family.commands) {
      for (size_t place = 0; place < command.name.size(); ++place) {
        Bytes name(command.name);
        for (int byte = 0; byte <= UINT8_MAX; ++byte) {
          name[place] = static_cast<char>(byte);
          ASSERT_EQ(find_command(name) == &command, is_word(name, command.name)) << name;
        }
      }
    }
  }
}

// --gtest_random_seed=N --gtest_shuffle tries other sequences.
TEST(RandomCommands, GiveTheSameResultsHotAndCold) {
  constexpr int kCommands = 20'000;
  Rng rng(GTEST_FLAG_GET(shuffle) ? ::testing::UnitTest::GetInstance()->random_seed() : 0);
  testing::Twins twins;
  int accepted = 0;
  for (int i = 0; i < kCommands; ++i) accepted += twins.step([&](uint64_t bound) { return rng.below(bound); }) ? 1 : 0;
  twins.finish();
  EXPECT_GT(accepted, kCommands / 2);
}

}  // namespace
}  // namespace lockstep::commands
