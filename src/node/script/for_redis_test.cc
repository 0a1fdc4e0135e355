#include "node/script/for_redis.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace lockstep::script {
namespace {

TEST(SourceForRedis, ChangesOnlyCodeThatNamesServerAndOnlyOnce) {
  const Bytes header = "#!lua name=server\n";
  for (const char* code :
       {"", "-- server.call\nx = 1", "--[==[ ]] \nserver ]==]", "x = 'a\\' server'", "x = [[server]]", "x = a. server",
        "a:server()", "servers = my_server", "x = '\\", "x = [=", "--"}) {
    EXPECT_EQ(source_for_redis(header + code), header + code);
  }
  for (const char* code :
       {"server.log()", "local r = server", "-- a\rx = 'a\\\\' .. server.x", "x = a[ [[]] ] server.f()"}) {
    const Bytes changed = source_for_redis(header + code);
    EXPECT_TRUE(changed.starts_with(header + "local server") && changed.ends_with(code)) << code;
    EXPECT_EQ(std::ranges::count(changed, '\n'), 1);
    EXPECT_EQ(source_for_redis(changed), changed);
  }
}

}  // namespace
}  // namespace lockstep::script
