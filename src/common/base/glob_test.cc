#include "common/base/glob.h"

#include <fnmatch.h>
#include <gtest/gtest.h>

#include "common/base/random.h"

namespace lockstep {
namespace {

TEST(Glob, AgreesWithTheShellOnWellFormedPatterns) {
  constexpr auto kParts = std::to_array<View>({"a", "b", "*", "*", "?", "[ab]", "[^a]", "[a-c]", "\\*"});
  Rng rng(1);
  for (int round = 0; round < 50'000; ++round) {
    Bytes pattern;
    Bytes text;
    for (uint64_t left = rng.below(6); left > 0; --left) pattern += kParts[rng.below(kParts.size())];
    for (uint64_t left = 1 + rng.below(6); left > 0; --left) text += "abc*"[rng.below(4)];
    ASSERT_EQ(glob_match(pattern, text), fnmatch(pattern.c_str(), text.c_str(), 0) == 0) << pattern << " " << text;
  }
}

TEST(Glob, TakesMalformedPatternsAsRedisDoes) {
  EXPECT_TRUE(glob_match("[ab", "b"));
  EXPECT_TRUE(glob_match("[c-a]", "b"));
  EXPECT_TRUE(glob_match("a\\", "a\\"));
  EXPECT_FALSE(glob_match("[]a", "a"));
}

TEST(Glob, BothMethodsAgreeOnAnyPattern) {
  constexpr View kLetters = "aaab**?[]^-\\\xf0";
  Rng rng(1);
  for (int round = 0; round < 50'000; ++round) {
    Bytes pattern = "*" + Bytes(20, 'a') + "b";  // which is slow to backtrack over
    Bytes text = Bytes(60, 'a') + "b";
    for (uint64_t left = rng.below(7); left > 0; --left) pattern += kLetters[rng.below(kLetters.size())];
    for (uint64_t left = rng.below(4); left > 0; --left) text += kLetters[rng.below(kLetters.size())];
    if (round % 100 == 0) text.insert(0, GlobMatch::kShortTextMax - text.size(), 'a');
    GlobMatch match;
    std::optional<bool> matched;
    while (!matched) {
      uint64_t steps = pattern.size() + 1 + rng.below(200);
      matched = match.run(pattern, text, steps);
    }
    ASSERT_EQ(*matched, glob_match(pattern, text)) << pattern << " " << text;
  }
}

TEST(Glob, ManyStarsCostNoMoreThanOne) {
  Bytes pattern;
  for (int i = 0; i < 50; ++i) pattern += "a*";
  uint64_t steps_left = 2000;
  EXPECT_EQ(glob_match_within(pattern + "b", Bytes(1000, 'a'), steps_left), false);
  EXPECT_EQ(glob_match_within("*" + Bytes(100, 'a') + "b", Bytes(1000, 'a'), steps_left), std::nullopt);
}

}  // namespace
}  // namespace lockstep
