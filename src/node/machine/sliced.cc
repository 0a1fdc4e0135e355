#include "node/machine/sliced.h"

#include "common/base/check.h"

namespace lockstep::machine {
namespace {

keyspace::Catalog copy_of(keyspace::Catalog& catalog, bool with_removals) {
  if (with_removals) return catalog;
  keyspace::Removals removals = std::exchange(catalog.removals, {.versions = {}, .deadlines = {}});
  keyspace::Catalog copy = catalog;
  catalog.removals = std::move(removals);
  return copy;
}

}  // namespace

Snapshot::Snapshot(cache::Cache& cache, Checkpoint& state, bool with_removals, Task on_revoked)
    : records(cache, std::move(on_revoked)),
      catalog(copy_of(state.catalog, with_removals)),
      time(state.time),
      version(state.version) {}

void Snapshot::keep_removals(const keyspace::Removals& removals, std::span<const keyspace::Watch> watches) {
  if (watches.size() > keyspace::Removals::kSlots / 4) return void(catalog.removals = removals);  // no larger
  for (const keyspace::Watch& watch : watches) removals.copy_slots(watch.database, watch.key, removal_slots);
}

Lane::Lane(io::Env& env, cache::Cache& cache)
    : env_(env), cache_(cache), runner_(cache, catalog_, cache::Txn::Kind::kRetained) {
  runner_.txn().pause_with([this] { return pause(); });
}

void Lane::enter(Snapshot& snapshot) {
  CHECK(!running());
  catalog_ = snapshot.catalog;
  if (!snapshot.removal_slots.empty()) catalog_.removals = keyspace::Removals::of(snapshot.removal_slots);
  runner_.txn().read_from(&snapshot.records);
  runner_.txn().fetcher().suspend_with([this] { return wait(); }, cache::Fetcher::Suspends::kWhileReadingAhead);
}

void Lane::start(bool suspends, Task body) {
  if (suspends) suspend_at_misses();
  giving_up_ = false;
  fiber_ = std::make_unique<Fiber>(std::move(body));
}

void Lane::suspend_at_misses() {
  runner_.txn().fetcher().suspend_with([this] { return wait(); });
}

Lane::Stop Lane::advance(Instant deadline) {
  deadline_ = deadline;
  if (!fiber_->resume()) return stop_;
  fiber_.reset();
  return Stop::kOver;
}

void Lane::give_up() {
  giving_up_ = true;
  if (running()) CHECK(advance({}) == Stop::kOver);
}

bool Lane::pause() {
  if (!running()) return true;
  while (cache_.awaits_write()) {
    if (!stop(Stop::kShortOfMemory)) return false;
  }
  return (env_.loop.now() < deadline_ && !env_.chaos.sometimes("a long operation pauses")) || stop(Stop::kSliceEnded);
}

bool Lane::stop(Stop cause) {
  stop_ = cause;
  if (!giving_up_) fiber_->yield();
  return !giving_up_;
}

}  // namespace lockstep::machine
