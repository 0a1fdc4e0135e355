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

class Engine {
 public:
  // The most that compiled programs take, beyond the one in use. Past it the least recently used are dropped.
  static constexpr size_t kCacheBytes = 6 * kMiB;

  Engine();
  explicit Engine(size_t cache_bytes);
  ~Engine();
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;

  void limit_cache(size_t bytes) { cache_bytes_ = std::min(bytes, kCacheBytes); }  // from the next `compile` on

  // Valid until the next call of `compile`. Throws CommandError for a bad source, and only then charges `txn`.
  const Program& compile(Kind kind, const Digest& digest, View source, cache::Txn& txn);

  // Writes the reply. An error in the script is a reply too, and what the script did before it stays.
  void run(const Program& program, const Invocation& invocation, commands::Call& call);

 private:
  struct State;
  size_t cache_bytes_;
  std::unique_ptr<State> state_;  // made for the first script
};

}  // namespace lockstep::script
