// The examples of docs/formats/collections.md.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "testing/session.h"

namespace lockstep::types {
namespace {

Bytes body_of_key(testing::Session& redis) {
  Bytes body;
  redis.transact([&](keyspace::Context& context) { body = keyspace::Database(context, 0).find("k").body(); });
  return absl::BytesToHexString(body);
}

Bytes body_after(View command) {
  testing::Session redis;
  redis(command);
  return body_of_key(redis);
}

TEST(Format, IsAsDocumented) {
  EXPECT_EQ(body_after("HSET k a 1 bc 23"), "00020001610131026263023233");
  EXPECT_EQ(body_after("ZADD k 5 ann 5 anna"), "020002000005c10a616e6e050161");
}

// Mostly short integers, which now and then come twice, and a few that are no integers or too long to stay packed.
std::vector<Bytes> random_creation(Rng& rng) {
  std::vector<Bytes> command{rng.chance(0.5) ? "HSET" : "SADD", "k"};
  const double odd_share = rng.chance(0.5) ? 0 : 0.1;
  const uint64_t odd_bytes_max = rng.chance(0.5) ? 66 : 3000;
  for (uint64_t left = 2 * (1 + rng.below(rng.chance(0.2) ? 600 : 30)); left > 0; --left) {
    const int64_t range = rng.chance(0.2) ? 300 : 1'000'000'000;
    command.push_back(std::to_string(static_cast<int64_t>(rng.below(2 * range)) - range));
    if (rng.chance(odd_share)) command.back().resize(rng.below(odd_bytes_max), 'x');
  }
  return command;
}

TEST(Format, OfAKeyMadeInOneEditIsThatOfOneMadeEntryByEntry) {
  Rng rng(1);
  int made_in_one_edit = 0;
  for (int round = 0; round < 500; ++round) {
    const std::vector<Bytes> command = random_creation(rng);
    testing::Session by_entry;
    testing::Session at_once;
    by_entry.catalog.behaviour = 5;
    at_once.catalog.behaviour = 6;
    ASSERT_EQ(at_once(command), by_entry(command));
    made_in_one_edit += at_once.fingerprint() != by_entry.fingerprint() ? 1 : 0;
    ASSERT_EQ(body_of_key(at_once), body_of_key(by_entry)) << round;
  }
  EXPECT_GT(made_in_one_edit, 250);
  EXPECT_LT(made_in_one_edit, 475);
}

}  // namespace
}  // namespace lockstep::types
