// Runs Lua scripts and functions. There is one engine a node, and it holds only caches, which cannot change any
// outcome: every run starts from an image of the Lua heap that depends on the source alone.
//
// A run may be suspended inside a command, but no other call may be made until it is over.
#pragma once

#include <memory>

#include "node/commands/command.h"
#include "node/script/program.h"

namespace lockstep::script {

struct Invocation {
  View name;                       // for errors
  std::optional<size_t> function;  // which of a library's
  resp::Args keys;
  resp::Args arguments;
  bool read_only = false;
};

enum class Origin : uint8_t { kNew, kStored };  // to the cluster, or in it

class Engine {
 public:
  Engine();
  ~Engine();
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;

  void end_operation() {
    if (std::exchange(is_used_, false)) forget_operation();
  }

  // Valid until the next call of `compile`. Throws CommandError for a bad source. What it charges does not depend on
  // whether this engine has the program already.
  const Program& compile(Kind kind, const Digest& digest, View source, Origin origin, keyspace::Context& context);

  // Writes the reply. An error in the script is a reply too, and what the script did before it stays.
  void run(const Program& program, const Invocation& invocation, commands::Call& call);

 private:
  class State;

  void forget_operation();

  bool is_used_ = false;          // by the running operation
  std::unique_ptr<State> state_;  // made for the first script
};

}  // namespace lockstep::script
