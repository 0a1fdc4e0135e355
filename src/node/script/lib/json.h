// Lua values as JSON and back, as lua-cjson 2.1.0 has them. That library keeps its buffers outside the Lua heap, where
// they could be neither metered nor put back with an image.
#pragma once

#include "node/script/vm/lua.h"

namespace lockstep::script {

// A script can change these, for the rest of its run.
struct JsonOptions {
  static constexpr int kDepthMax = 1000;  // whatever the two settings say, since the C stack is small

  int convert_sparse = 0;  // to an object; else a sparse array is an error
  int sparse_ratio = 2;
  int sparse_safe = 10;
  int encode_depth = kDepthMax;
  int decode_depth = kDepthMax;
  int precision = 14;
  int keep_buffer = 1;     // has no effect
  int encode_invalid = 0;  // NaN and infinity: 0 is an error, 1 prints them and 2 gives null
  int decode_invalid = 1;
};

// Each pushes its result.
void encode_json(lua_State* lua, const JsonOptions& options);             // of the value on top of the stack
void decode_json(lua_State* lua, const JsonOptions& options, View text);  // a zero byte follows the text

}  // namespace lockstep::script
