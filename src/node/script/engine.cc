#include "node/script/engine.h"

#include <absl/container/flat_hash_map.h>

#include <list>

#include "node/script/sandbox.h"

namespace lockstep::script {
namespace {

// The most that compiled programs take, beyond the one in use. Past it the least recently used are dropped.
constexpr size_t kCacheBytes = 6 * kMiB;
constexpr uint64_t kMemoryBytesPerCachedByte = 40;
// Not all that compiling may take, so that there is room left to run the program, or to tell the error.
constexpr uint64_t kCompileChargeMax = kCompileLimit.units / 2;
constexpr uint64_t kUnitsPerPausedMiss = 2000;

size_t cache_bytes(const keyspace::Catalog& catalog) {
  return std::min<size_t>(catalog.capacity.memory_bytes / kMemoryBytesPerCachedByte, kCacheBytes);
}

// A stored program must compile at any later time, whatever the prices and the nodes' sizes are by then.
cache::WorkLimit limit_for(Origin origin, const keyspace::Catalog& catalog) {
  if (catalog.behaviour < 3) return kCompileLimit;
  if (origin == Origin::kStored) return {UINT64_MAX, kCompileLimit.bytes};
  // It is in memory twice while it is made, and while it runs.
  return {kCompileLimit.units,
          std::min(kCompileLimit.bytes, keyspace::work_bytes_in(catalog.capacity.memory_bytes) / 2)};
}

uint64_t units_left(const cache::Txn& txn) { return txn.limit().units - std::min(txn.units(), txn.limit().units); }

// Whether a call pays for a stored program depends on other clients, so one such charge may slow it down but not fail
// it.
bool can_bounce(const keyspace::Context& context) {
  return context.txn.limit().units < std::min(context.catalog.settings.work.units, cache::WorkLimit().units);
}

// A node that has the program knows all of its cost, and one that compiles stops once it cannot be paid. Both must
// end with the same count.
void pay(cache::Txn& txn, uint64_t units) {
  units = std::min(units, kCompileChargeMax);
  txn.charge(units > units_left(txn) ? units_left(txn) + 1 : units);
}

[[noreturn]] void refuse_as_too_large(Kind kind) {
  refuse(kind == Kind::kLibrary ? "ERR FUNCTION LOAD timeout: the library takes too much work or memory to load"
                                : "ERR Error compiling script (new function): it is too large");
}

}  // namespace

class Engine::State {
 public:
  const Program* find(Kind kind, const Digest& digest, bool surcharges) {
    if (std::exchange(surcharges_, surcharges) != surcharges) {
      while (!programs_.empty()) drop_oldest();
    }
    const auto found = index_.find(Key{kind, digest.view()});
    if (found == index_.end()) return nullptr;
    programs_.splice(programs_.begin(), programs_, found->second);
    return &programs_.front().program;
  }

  const Program& add(Kind kind, const Digest& digest, Program program, size_t bytes_max) {
    const Cached& added = programs_.emplace_front(kind, digest, std::move(program));
    index_.emplace(Key{kind, added.digest.view()}, programs_.begin());
    bytes_ += added.program.image.bytes.size();
    while (bytes_ > bytes_max && programs_.size() > 1) drop_oldest();
    return added.program;
  }

  Sandbox sandbox;
  uint64_t misses_to_pause = 0;

 private:
  struct Cached {
    Kind kind;
    Digest digest;
    Program program;
  };
  using Key = std::pair<Kind, View>;

  void drop_oldest() {
    const Cached& oldest = programs_.back();
    bytes_ -= oldest.program.image.bytes.size();
    index_.erase(Key{oldest.kind, oldest.digest.view()});
    programs_.pop_back();
  }

  std::list<Cached> programs_;  // the most recently used first
  absl::flat_hash_map<Key, std::list<Cached>::iterator> index_;
  size_t bytes_ = 0;
  bool surcharges_ = false;  // are in their costs
};

Engine::Engine() = default;
Engine::~Engine() = default;

const Program& Engine::compile(Kind kind, const Digest& digest, View source, Origin origin,
                               keyspace::Context& context) {
  if (state_ == nullptr) state_ = std::make_unique<State>();
  keyspace::Catalog& catalog = context.catalog;
  const bool since3 = catalog.behaviour >= 3;
  const uint64_t name = hash64(digest.view(), static_cast<uint64_t>(kind));
  const bool unlisted = since3 && context.writable && !catalog.since3.programs.lists(name);
  const bool paid = origin == Origin::kNew || (unlisted && (can_bounce(context) || std::exchange(has_forgiven_, true)));
  const cache::WorkLimit limit = limit_for(origin, catalog);

  const Program* program = state_->find(kind, digest, since3);
  if (program == nullptr) {
    program = &state_->add(kind, digest, build(kind, source, limit, paid, context), cache_bytes(catalog));
  }
  if (program->compile_units > limit.units || program->compile_bytes > limit.bytes) {
    pay(context.txn, kCompileChargeMax);
    refuse_as_too_large(kind);
  }
  if (paid) since3 ? pay(context.txn, program->compile_units) : context.txn.charge(program->compile_units);
  if (unlisted) catalog.since3.programs.add(context.txn, name, program->image.bytes.size(), cache_bytes(catalog));
  return *program;
}

// Charges only if it fails.
Program Engine::build(Kind kind, View source, cache::WorkLimit limit, bool paid, keyspace::Context& context) {
  cache::Txn& txn = context.txn;
  const bool since3 = context.catalog.behaviour >= 3;
  if (since3 && paid && units_left(txn) < kCompileChargeMax) limit.units = units_left(txn);
  // If the main transaction always gave up on a stored program, its engine would never have it. If it never did, reads
  // that push each other's programs out would hold up the node.
  const bool pauses =
      paid || txn.kind() == cache::Txn::Kind::kAside || (!context.writable && state_->misses_to_pause > 0);
  if (state_->misses_to_pause > 0) --state_->misses_to_pause;
  const Meter meter({.limit = limit, .surcharges = since3, .txn = &txn, .txn_pauses = pauses});
  try {
    Program program = state_->sandbox.compile(kind, source);
    if (!pauses) state_->misses_to_pause += program.compile_units / kUnitsPerPausedMiss;
    return program;
  } catch (const cache::OverWorkLimit&) {
    if (txn.gave_up()) throw;
    since3 ? pay(txn, kCompileChargeMax) : txn.charge(std::min(meter.units(), kCompileLimit.units) / 2);
    refuse_as_too_large(kind);
  } catch (const CommandError&) {
    since3 ? pay(txn, meter.units()) : txn.charge(meter.units());
    throw;
  }
}

void Engine::run(const Program& program, const Invocation& invocation, commands::Call& call) {
  state_->sandbox.run(program, invocation, call);
}

}  // namespace lockstep::script
