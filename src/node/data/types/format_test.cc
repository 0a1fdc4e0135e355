// The examples of docs/formats/collections.md.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "testing/session.h"

namespace lockstep::types {
namespace {

Bytes body_after(View command) {
  testing::Session redis;
  redis(command);
  Bytes body;
  redis.transact([&](keyspace::Context& context) { body = keyspace::Database(context, 0).find("k").body(); });
  return absl::BytesToHexString(body);
}

TEST(Format, IsAsDocumented) {
  EXPECT_EQ(body_after("HSET k a 1 bc 23"), "00020001610131026263023233");
  EXPECT_EQ(body_after("ZADD k 5 ann 5 anna"), "020002000005c10a616e6e050161");
}

}  // namespace
}  // namespace lockstep::types
