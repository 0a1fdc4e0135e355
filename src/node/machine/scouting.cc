// How the applier reads ahead.
//
// When the next operation is cold, those behind it are *scouted*, so that their own disk reads start now and overlap.
// Their named keys are looked up, and the kinds that have lately needed more than those (a tree's pages, a script's
// other keys) are then run dry. Each is scouted again when its reads land, so a chain of reads also runs ahead.
//
// A dry run sees the data as it is now, so it goes astray where an operation queued before it will change the way: the
// second increment of a score, or the second pop of a queue of jobs. When such stalls begin to add up, the queued
// operations like the stalled one are *rehearsed*: run dry together, each on top of the last.
#include "node/machine/applier.h"

namespace lockstep::machine {
namespace {

constexpr int kScoutedWaitsMax =
    2 * cache::FootprintLimit::kOthersMaxIfSurveyed;  // or the chains of queued scripts would add up
constexpr uint8_t kFutileRunsMax = 8;  // writes that work off one queue all wait for each page at its head
constexpr size_t kScoutedAgainMax = 256;
constexpr size_t kLookupsAgainMax = 16 * kScoutedAgainMax;  // at each stall, or large ones cost far more than it does
constexpr size_t kBytesPerLookup = 32;                      // of an operation that has not been run dry
constexpr uint16_t kLookupsOfWideOperation = 64;
constexpr size_t kRehearsedMax = 256;
constexpr Duration kRehearsalMax = 500us;  // it cannot be cut into slices, and reads wait for it

}  // namespace

// A crash must not be laid to the operation on trial unless that crashed in its own turn.
bool Applier::may_run_dry(const Queued& queued) const {
  return queued.operation_id < on_trial_ && !skipped_.contains(queued.operation_id);
}

// It is void, or may now bounce before it needs what was asked for.
bool Applier::was_scouted_in_vain(const Queued& queued) {
  if (!decode(queued) || !operation_.request.terms) return false;
  return is_void(queued) || !state_.allowances.holds(*operation_.request.terms) ||
         !state_.links.allow(*operation_.request.terms);
}

// Returns whether it ran out of time.
bool Applier::scout_ahead(Instant deadline) {
  scouted_ = std::max(scouted_, state_.version + 1);
  const keyspace::Version end = state_.version + std::min<uint64_t>(operations_.size(), kScoutedAheadMax);
  for (int steps = 1; !to_scout_again_.empty() || (scouted_ < end && !cache_.much_is_held()); ++steps) {
    if (to_scout_again_.empty()) {
      Queued& queued = operations_[scouted_++ - state_.version];
      if (!queued.kind) look_over(queued);
      if (!queued.kind || depths_.is_deep(*queued.kind)) scout(scouted_);
    } else {
      if (to_scout_again_.front() > state_.version + 1) scout(to_scout_again_.front());
      to_scout_again_.pop_front();
    }
    if (steps % kOperationsPerClockReading == 0 && env_.loop.now() > deadline) return true;
  }
  return false;
}

// Spares the scouting of an operation whose keys are all in memory.
void Applier::look_over(Queued& queued) {
  if (lookahead_.coldest_of(queued.keys) == cache::Expected::State::kCached) queued.kind = queued.keys.kind;
}

void Applier::scout(keyspace::Version version) {
  Queued& queued = operations_[version - state_.version - 1];
  if (queued.hold && (queued.hold->waiting() || queued.hold->waits() >= kScoutedWaitsMax)) return;
  if (queued.futile_runs >= kFutileRunsMax) return;
  // What it read now would be lost again before its turn, and would push out what those ahead of it need.
  if (queued.lookups > kLookupsOfWideOperation && cache_.much_is_held()) return;
  if (!may_run_dry(queued) || !decode(queued)) return;
  if (operation_.kind != Kind::kRequest && !is_current_sweep()) return;
  ++counters_.scouted;
  set_running(queued.operation_id);
  const Request& request = operation_.request;
  const uint16_t kind = queued.kind.emplace(Depths::kind_of(request));
  const auto dry_run = [&] {  // returns whether it found anything new to read
    ++counters_.dry_runs;
    const uint64_t misses = cache_.counters().misses;
    if (execute(runner_, queued, version, Runner::Purpose::kScout) != Runner::End::kCold) return false;
    const bool found = cache_.counters().misses > misses;
    const bool futile = !found && !queued.hold->awaits_listing();
    queued.futile_runs = futile ? queued.futile_runs + 1 : 0;
    if (futile) queued.hold->forget_wait();  // or it would seem stubborn in its turn, and read one record at a time
    return found;
  };
  if (operation_.kind == Kind::kSweep) {
    dry_run();
  } else if (runner_.load_keys(request, [&]() -> cache::Hold& { return hold_of(queued, version); }) &&
             (!(request.terms && request.terms->is_surveyed()) || hides_keys(request)) && depths_.spend(kind) &&
             dry_run()) {
    depths_.went_deep(kind);
  }
  set_running({});
}

void Applier::scout_afresh() {
  for (size_t index = 1; index < operations_.size(); ++index) operations_[index].hold.reset();
  scouted_ = 0;
}

// Nothing holds the records of operations that were hot when they were scouted. Behind a long backlog a small cache
// has lost many of them by their turn, as it may have the stalled one's.
void Applier::scout_near_again() {
  const keyspace::Version near = state_.version + std::min(depths_.dry_runs_per_stall(), kScoutedAgainMax);
  size_t lookups = 0;
  for (keyspace::Version next = state_.version + 2; next <= std::min(near, scouted_); ++next) {
    const Queued& later = operations_[next - state_.version - 1];
    lookups += std::max<size_t>(later.lookups, later.bytes.size() / kBytesPerLookup);
    if (lookups > kLookupsAgainMax) break;
    to_scout_again_.push_back(next);
  }
}

// If its keys are all in memory it needs more than them, and so may others of its kind that were let through.
void Applier::note_stall() {
  if (operation_.kind != Kind::kRequest || !runner_.has_keys(operation_.request)) return;
  if (depths_.went_deep(Depths::kind_of(operation_.request))) scouted_ = 0;
  rehearsal_due_ = state_.version < std::exchange(delayed_, state_.version + operations_.size());
}

// One script may do many things, so only those that reach about as far as the stalled one count as like it.
void Applier::rehearse() {
  ++counters_.rehearsals;
  const Queued& stalled = operations_.front();
  const Instant deadline = env_.loop.now() + kRehearsalMax;
  const size_t end = std::min<size_t>(operations_.size(), kScoutedAheadMax);
  size_t left = std::min(depths_.dry_runs_per_stall(), kRehearsedMax);
  size_t index = 0;
  runner_.rehearse([&](Runner::Run& how) -> const Request* {
    while (index < end && left > 0) {
      const Queued& queued = operations_[index++];
      if (queued.kind != stalled.kind || queued.lookups <= stalled.lookups / 2) continue;
      if (!may_run_dry(queued)) continue;
      if (!decode(queued) || operation_.kind != Kind::kRequest || env_.loop.now() > deadline) break;
      --left;
      ++counters_.dry_runs;
      set_running(queued.operation_id);
      how = how_to_run(queued, state_.version + index, Runner::Purpose::kScout);
      return &operation_.request;
    }
    return nullptr;
  });
  set_running({});
}

}  // namespace lockstep::machine
