// Replies as Lua values, and Lua values as replies, by Redis's rules.
#pragma once

#include "node/resp/reply.h"
#include "node/script/vm/lua.h"

namespace lockstep::script {

// `spoken` is the protocol that the script has chosen with redis.setresp.
void push_reply(lua_State* lua, View reply, resp::Protocol spoken);
void pop_reply(lua_State* lua, resp::Protocol spoken, resp::Reply& reply);

void push_error(lua_State* lua, View text);  // {err = text}

// An error's text as Redis passes it on: up to any zero byte or 64 KB, and without line breaks at its ends.
View error_line(View text);

}  // namespace lockstep::script
