#include "node/script/for_redis.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace lockstep::script {
namespace {

Bytes for_redis(const Bytes& code) {
  const Bytes header = "#!lua name=server\n";
  const Bytes changed = source_for_redis(header + code);
  EXPECT_TRUE(changed.starts_with(header));
  EXPECT_EQ(source_for_redis(changed), changed);
  return changed.substr(header.size());
}

TEST(SourceForRedis, LeavesCodeThatCannotReachTheGlobal) {
  for (const char* code : {"",
                           "-- server.call\nx = 1",
                           "--[==[ ]] \nserver ]==]",
                           "x = 'a\\' server'",
                           "x = [[server]]",
                           "x = a. server",
                           "a:server()",
                           "servers = my_server",
                           "x = '\\",
                           "x = [=",
                           "--",
                           "local server = redis.call() server.x()",
                           "local redis = redis",
                           "x = {server = 1}",
                           "for server in f do server.x() end",
                           "x = _G.unpack",
                           "local function server() server() end",
                           "repeat local server until server",
                           "local function load() end load()",
                           "function load() end",
                           "function f(a, server, ...) return function() return server end end"}) {
    EXPECT_EQ(for_redis(code), code);
  }
}

TEST(SourceForRedis, RenamesTheGlobalAndTheLocalsThatWouldHideIt) {
  for (const auto& [code, renamed] : std::initializer_list<std::pair<Bytes, Bytes>>{
           {"server.log()", "redis.log()"},
           {"x = 1.\nserver.log()", "x = 1.\nredis.log()"},
           {"x = 0xA..server.y..1e+5 ..server.z", "x = 0xA..redis.y..1e+5 ..redis.z"},
           {"-- a\rx = 'a\\\\' .. server.x", "-- a\rx = 'a\\\\' .. redis.x"},
           {Bytes("x = 0\0server", 12), Bytes("x = 0\0server", 12)},
           {Bytes("x = a.\0server", 13), Bytes("x = a.\0redis", 12)},
           {"x = a[ [[]] ] server.f()", "x = a[ [[]] ] redis.f()"},
           {"x = ... server --[[server]] .f(a.server, 'server')", "x = ... redis --[[server]] .f(a.server, 'server')"},
           {"x = {server = server, [server] = -server; server == 1}",
            "x = {server = redis, [redis] = -redis; redis == 1}"},
           {"local server = server server.x()", "local server = redis server.x()"},
           {"local server = function() return server end", "local server = function() return redis end"},
           {"for server = server, 2 do f(server) end f(server)", "for server = redis, 2 do f(server) end f(redis)"},
           {"if a then local server elseif server then local server else f{server} end",
            "if a then local server elseif redis then local server else f{redis} end"},
           {"while a do local server break end do local server; return; end f'x'(server)",
            "while a do local server break end do local server; return; end f'x'(redis)"},
           {"local redis = server or redis redis.x(server)", "local redis_1 = redis or redis redis_1.x(redis)"},
           {"function a.b:c(redis, redis_1) function redis.f() return (server).x end end f(redis)",
            "function a.b:c(redis_2, redis_1) function redis_2.f() return (redis).x end end f(redis)"}}) {
    EXPECT_EQ(for_redis(code), renamed);
  }
}

// tests/test_migration.py runs them on Redis.
TEST(SourceForRedis, StandInsForTheGlobalsAddNoLine) {
  for (const char* code : {"x = _G.server", "x = _G[name]", "x = _G.load", "load(f)", "loadstring(text)"}) {
    const Bytes changed = for_redis(code);
    EXPECT_NE(changed, code);
    EXPECT_EQ(std::ranges::count(changed, '\n'), 0);
  }
}

TEST(SourceForRedis, DeepNestingDoesNotEndTheStack) {
  for (const char* opening : {"(", "{", "do ", "repeat ", "local function f() "}) {
    Bytes code;
    for (int depth = 0; depth < 100'000; ++depth) code += opening;
    EXPECT_EQ(for_redis(code), code);
  }
}

}  // namespace
}  // namespace lockstep::script
