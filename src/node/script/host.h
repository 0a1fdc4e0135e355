// What the `redis` table reaches while Lua code runs. A Lua state has one, which is set up afresh for each run.
#pragma once

#include "node/commands/rules.h"
#include "node/script/program.h"
#include "node/script/stand_ins.h"
#include "node/script/vm/lua.h"

namespace lockstep::script {

struct Host {
  commands::Scope* scope = nullptr;             // while a script or function runs
  std::vector<Function>* registered = nullptr;  // while a library loads
  commands::Rules rules;                        // those of the last caller that had any
  bool read_only = false;
  resp::Protocol protocol = resp::Protocol::kResp2;
  std::optional<uint64_t> random;  // the state of math.random, drawn at its first use
  StandIns stand_ins;

  // Kept between commands only to spare allocations.
  std::vector<View> args;
  std::vector<resp::RealText> numbers;
  Bytes reply;

  void drop_reply() {
    constexpr size_t kKeptBytes = 64 * kKiB;
    reply.capacity() > kKeptBytes ? Bytes().swap(reply) : reply.clear();
  }
};

// Sets the globals `redis` and `server`, and math.random.
void open_redis(lua_State* lua, Host& host);

// Pushes the `redis` table that a library sees while it loads.
void push_loading_api(lua_State* lua, Host& host);

// Where the registry keeps the code to run: the compiled script, or an array of a library's callbacks in the order of
// `Host::registered`.
constexpr int kCodeSlot = 1;

}  // namespace lockstep::script
