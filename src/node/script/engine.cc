#include "node/script/engine.h"

#include <absl/container/flat_hash_map.h>

#include <list>

#include "node/script/sandbox.h"

namespace lockstep::script {

struct Engine::State {
  struct Cached {
    Kind kind;
    Digest digest;
    Program program;
  };
  using Key = std::pair<Kind, View>;

  Sandbox sandbox;
  std::list<Cached> programs;  // the most recently used first
  absl::flat_hash_map<Key, std::list<Cached>::iterator> index;
  size_t bytes = 0;
};

Engine::Engine() : Engine(kCacheBytes) {}
Engine::Engine(size_t cache_bytes) : cache_bytes_(cache_bytes) {}
Engine::~Engine() = default;

const Program& Engine::compile(Kind kind, const Digest& digest, View source, cache::Txn& txn) {
  if (state_ == nullptr) state_ = std::make_unique<State>();
  auto& [sandbox, programs, index, bytes] = *state_;
  if (const auto found = index.find(State::Key{kind, digest.view()}); found != index.end()) {
    programs.splice(programs.begin(), programs, found->second);
    return programs.front().program;
  }
  const State::Cached& added = programs.emplace_front(kind, digest, sandbox.compile(kind, source, txn));
  index.emplace(State::Key{kind, added.digest.view()}, programs.begin());
  bytes += added.program.image.size();
  for (; bytes > cache_bytes_ && programs.size() > 1; programs.pop_back()) {
    const State::Cached& oldest = programs.back();
    bytes -= oldest.program.image.size();
    index.erase(State::Key{oldest.kind, oldest.digest.view()});
  }
  return added.program;
}

void Engine::run(const Program& program, const Invocation& invocation, commands::Call& call) {
  state_->sandbox.run(program, invocation, call);
}

}  // namespace lockstep::script
