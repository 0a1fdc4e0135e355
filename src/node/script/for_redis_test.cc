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
       {"local redis = server", "local server = redis.call()", "local server", "x = {server = server.x}", "f(server)",
        "function f(a, redis) server.log() end", "for server in f do server.x() end", "local function server() end"}) {
    const Bytes changed = source_for_redis(header + code);
    EXPECT_TRUE(changed.starts_with(header + "local server") && changed.ends_with(code)) << code;
    EXPECT_EQ(std::ranges::count(changed, '\n'), 1);
    EXPECT_EQ(source_for_redis(changed), changed);
  }
}

TEST(SourceForRedis, RenamesServerWhereBothNamesAreSurelyGlobal) {
  const Bytes header = "#!lua name=server\n";
  for (const auto& [code, renamed] : std::initializer_list<std::pair<Bytes, Bytes>>{
           {"server.log()", "redis.log()"},
           {"x = 1.\nserver.log()", "x = 1.\nredis.log()"},
           {"local r = server", "local r = redis"},
           {"-- a\rx = 'a\\\\' .. server.x", "-- a\rx = 'a\\\\' .. redis.x"},
           {"x = a[ [[]] ] server.f()", "x = a[ [[]] ] redis.f()"},
           {"x = ... server --[[server]] .f(a.server, 'server', redis.x, server.y) -- end",
            "x = ... redis --[[server]] .f(a.server, 'server', redis.x, redis.y) -- end"}}) {
    EXPECT_EQ(source_for_redis(header + code), header + renamed);
  }
}

}  // namespace
}  // namespace lockstep::script
