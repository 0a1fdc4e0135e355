// A Lua state that is put back as it was before every use, so that nothing is carried from one script to the next.
#pragma once

#include "node/script/engine.h"
#include "node/script/host.h"

namespace lockstep::script {

constexpr cache::WorkLimit kCompileLimit{.units = 1'000'000, .bytes = 16 * kMiB};

class Sandbox {
 public:
  Sandbox();

  Program compile(Kind kind, View source);  // under the current meter. Throws CommandError for a bad source
  void run(const Program& program, const Invocation& invocation, commands::Call& call);

 private:
  class Use;

  void build_base();
  void load_code(Kind kind, View code);
  void load_library(Program& program);
  Image take_image();
  void reply_with_error(View name, resp::Reply& reply);

  Heap heap_;
  Host host_;
  lua_State* lua_ = nullptr;  // lies in the heap, and is never closed
  Image base_;                // with the libraries alone
  bool in_use_ = false;
};

}  // namespace lockstep::script
