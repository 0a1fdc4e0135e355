#include "node/script/engine.h"

#include "node/script/program_cache.h"
#include "node/script/sandbox.h"

namespace lockstep::script {
namespace {

// The most that compiled programs take between operations, unless a single one is larger.
constexpr size_t kCacheBytes = 6 * kMiB;
constexpr uint64_t kMemoryBytesPerCachedByte = 40;
// Not all that compiling may take, so that there is room left to run the program, or to tell the error.
constexpr uint64_t kCompileChargeMax = kCompileLimit.units / 2;
constexpr uint64_t kUnitsPerPausedMiss = 2000;

size_t cache_bytes(const keyspace::Catalog& catalog) {
  return std::min<size_t>(catalog.capacity.memory_bytes / kMemoryBytesPerCachedByte, kCacheBytes);
}

// What an operation may keep beyond that, out of its own bytes.
size_t borrowed_bytes_max(const keyspace::Catalog& catalog) {
  return catalog.has(Feature::kCompilingCharged) ? catalog.work_bytes() / 2 : 0;
}

// A stored program must compile at any later time, whatever the prices and the nodes' sizes are by then.
cache::WorkLimit limit_for(Origin origin, const keyspace::Catalog& catalog) {
  if (!catalog.has(Feature::kCompilingCharged)) return kCompileLimit;
  if (origin == Origin::kStored) return {UINT64_MAX, kCompileLimit.bytes};
  // It is in memory twice while it is made, and while it runs.
  return {kCompileLimit.units,
          std::min(kCompileLimit.bytes, keyspace::work_bytes_in(catalog.capacity.memory_bytes) / 2)};
}

[[noreturn]] void refuse_as_too_large(Kind kind) {
  refuse(kind == Kind::kLibrary ? "ERR FUNCTION LOAD timeout: the library takes too much work or memory to load"
                                : "ERR Error compiling script (new function): it is too large");
}

// What an operation owes for compiling a program, the first time that it uses it.
//
// A new program is work like any other. Whether a stored one has to be compiled depends on other clients, so that may
// slow an operation down but not fail it: the first units of all its stored programs count toward its allowance alone,
// and only if they are not among the recent ones.
class Bill {
 public:
  Bill(cache::Txn& txn, Origin origin, bool paced, uint64_t& free_units)
      : txn_(txn), origin_(origin), paced_(paced), free_units_(free_units) {}

  // The most that compiling may take before paying for it ends the operation.
  uint64_t affordable() const {
    const uint64_t most = bounces_first() ? allowance_left() : free_units() + units_left();
    return most < units_max() ? most : UINT64_MAX;
  }

  // A node that has the program knows all of its cost, and one that compiles stops once it cannot be paid. Both must
  // end with the same counts.
  void pay(uint64_t units) {
    units = std::min(units, units_max());
    if (units > affordable()) units = affordable() + 1;
    const uint64_t free = std::min(units, free_units());
    free_units_ -= free;
    if (paced_) txn_.charge_allowance(free);
    txn_.charge(units - free);
  }

 private:
  uint64_t units_max() const { return origin_ == Origin::kNew ? kCompileChargeMax : kCompileLimit.units; }
  uint64_t free_units() const { return origin_ == Origin::kNew ? 0 : free_units_; }
  uint64_t units_left() const {
    return std::min(txn_.limit().units - std::min(txn_.units(), txn_.limit().units), units_max());
  }
  uint64_t allowance_left() const { return txn_.limit().disk_units - txn_.disk_units(); }
  bool bounces_first() const { return paced_ && allowance_left() < free_units(); }

  cache::Txn& txn_;
  Origin origin_;
  bool paced_;
  uint64_t& free_units_;
};

}  // namespace

class Engine::State {
 public:
  const Program& compile(Kind kind, const Digest& digest, View source, Origin origin, keyspace::Context& context);
  void end_operation();

  Sandbox sandbox;

 private:
  Program build(Kind kind, View source, cache::WorkLimit limit, bool paid, Bill& bill, keyspace::Context& context);
  void borrow_room(const keyspace::Context& context);

  ProgramCache programs_;
  uint32_t behaviour_ = 0;  // under which they were compiled, which decides their costs and their strings' hashes
  uint64_t misses_to_pause_ = 0;

  // Of the running operation.
  uint64_t free_units_ = kCompileChargeMax;
  size_t borrowed_bytes_ = 0;
  size_t kept_bytes_ = 0;        // afterwards
  size_t kept_alone_bytes_ = 0;  // for a single program
};

const Program& Engine::State::compile(Kind kind, const Digest& digest, View source, Origin origin,
                                      keyspace::Context& context) {
  keyspace::Catalog& catalog = context.catalog;
  const bool is_billed = catalog.has(Feature::kCompilingCharged);
  if (std::exchange(behaviour_, catalog.behaviour) != catalog.behaviour) programs_.clear();
  kept_bytes_ = cache_bytes(catalog);
  // A node has a dozen engines, and only the two that apply the log can afford a program of any size.
  const bool applies = context.txn.kind() == cache::Txn::Kind::kLive || (context.writable && !context.dry);
  kept_alone_bytes_ = applies ? SIZE_MAX : std::max(kept_bytes_, catalog.work_bytes() / 4);
  const uint64_t name = hash64(digest.view(), static_cast<uint64_t>(kind));
  const bool unlisted = is_billed && context.writable && !catalog.since3.programs.lists(name);
  const cache::WorkLimit limit = limit_for(origin, catalog);
  Bill bill(context.txn, origin, unlisted, free_units_);

  ProgramCache::Entry* entry = programs_.find(kind, digest);
  if (entry == nullptr) {
    entry = &programs_.add(kind, digest, build(kind, source, limit, origin == Origin::kNew || unlisted, bill, context));
  }
  const Program& program = entry->program;
  if (program.compile_units > limit.units || program.compile_bytes > limit.bytes) {
    bill.pay(UINT64_MAX);
    refuse_as_too_large(kind);
  }
  const bool is_first_use = !programs_.is_used(*entry);
  programs_.use(*entry);
  programs_.fit(kept_bytes_, kept_bytes_ + borrowed_bytes_max(catalog));
  if (!is_billed && origin == Origin::kNew) context.txn.charge(program.compile_units);
  if (is_billed && is_first_use) bill.pay(program.compile_units);
  borrow_room(context);
  if (unlisted) catalog.since3.programs.add(context.txn, name, program.image.bytes.size(), kept_bytes_);
  return program;
}

void Engine::State::borrow_room(const keyspace::Context& context) {
  const size_t beyond = programs_.used_bytes() - std::min(programs_.used_bytes(), kept_bytes_);
  const size_t bytes = std::min(beyond, borrowed_bytes_max(context.catalog));
  if (bytes > borrowed_bytes_) context.txn.charge_lasting_bytes(bytes - std::exchange(borrowed_bytes_, bytes));
}

// Charges only if it fails.
Program Engine::State::build(Kind kind, View source, cache::WorkLimit limit, bool paid, Bill& bill,
                             keyspace::Context& context) {
  cache::Txn& txn = context.txn;
  const bool is_billed = context.catalog.has(Feature::kCompilingCharged);
  if (is_billed) limit.units = std::min(limit.units, bill.affordable());
  // If the live transaction always gave up on a stored program, its engine would never have it. If it never did, reads
  // that push each other's programs out would hold up the node.
  const bool pauses = paid || txn.kind() == cache::Txn::Kind::kRetained || (!context.writable && misses_to_pause_ > 0);
  if (misses_to_pause_ > 0) --misses_to_pause_;
  const Meter meter({.limit = limit, .behaviour = context.catalog.behaviour, .txn = &txn, .txn_pauses = pauses});
  try {
    Program program = sandbox.compile(kind, source);
    if (!pauses) misses_to_pause_ += program.compile_units / kUnitsPerPausedMiss;
    return program;
  } catch (const cache::OverWorkLimit&) {
    if (txn.gave_up()) throw;
    is_billed ? bill.pay(UINT64_MAX) : txn.charge(std::min(meter.units(), kCompileLimit.units) / 2);
    refuse_as_too_large(kind);
  } catch (const CommandError&) {
    is_billed ? bill.pay(meter.units()) : txn.charge(meter.units());
    throw;
  }
}

void Engine::State::end_operation() {
  programs_.end_operation();
  programs_.fit(kept_bytes_, 0);
  if (programs_.bytes() > kept_alone_bytes_) programs_.clear();
  free_units_ = kCompileChargeMax;
  borrowed_bytes_ = 0;
}

Engine::Engine() = default;
Engine::~Engine() = default;

const Program& Engine::compile(Kind kind, const Digest& digest, View source, Origin origin,
                               keyspace::Context& context) {
  if (state_ == nullptr) state_ = std::make_unique<State>();
  is_used_ = true;
  return state_->compile(kind, digest, source, origin, context);
}

void Engine::run(const Program& program, const Invocation& invocation, commands::Call& call) {
  state_->sandbox.run(program, invocation, call);
}

void Engine::forget_operation() { state_->end_operation(); }

}  // namespace lockstep::script
