#include "node/machine/run/sliced.h"

#include "common/base/check.h"

namespace lockstep::machine {

Lane::Lane(io::Env& env, cache::Cache& cache) : env_(env), cache_(cache), runner_(cache, cache::Txn::Kind::kRetained) {
  runner_.txn().pause_with([this] { return pause(); });
}

void Lane::read_from(cache::RetainedSnapshot& records, keyspace::Catalog& catalog) {
  CHECK(!running());
  runner_.read_from(records, catalog);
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
  has_taken_room_ = false;
  if (holds_much()) *cache_.large_operation = nullptr;
  return Stop::kOver;
}

void Lane::give_up() {
  giving_up_ = true;
  if (running()) CHECK(advance({}) == Stop::kOver);
}

bool Lane::pause() {
  if (!running()) return true;
  if (!take_room()) return false;
  while (cache_.awaits_write()) {
    if (!stop(Stop::kShortOfMemory)) return false;
  }
  return (env_.loop.now() < deadline_ && !env_.chaos.sometimes("a long operation pauses")) || stop(Stop::kSliceEnded);
}

// A node has room for only one operation near the work limit. The log's takes it, and any other that had it must give
// up.
bool Lane::take_room() {
  if (has_taken_room_) return holds_much();
  cache::Txn& txn = runner_.txn();
  if (!txn.tracks_working_set() || txn.peak_bytes() <= std::max(cache_.work_bytes() / 3 * 2, cache_.budget_bytes() / 8))
    return true;
  while (*cache_.large_operation != nullptr && !txn.fetcher().in_apply()) {
    if (!stop(Stop::kShortOfMemory)) return false;
  }
  *cache_.large_operation = this;
  if (txn.fetcher().in_apply()) cache_.make_room_for_apply(txn.peak_bytes());
  return has_taken_room_ = true;
}

bool Lane::stop(Stop cause) {
  stop_ = cause;
  if (!giving_up_) fiber_->yield();
  return !giving_up_;
}

}  // namespace lockstep::machine
