#include "node/machine/apply/preparer.h"

#include <absl/cleanup/cleanup.h>

#include "node/machine/admission/backdating.h"
#include "node/machine/apply/accounting.h"
#include "node/machine/apply/trail.h"

namespace lockstep::machine {
namespace {

constexpr uint64_t kPreparedAheadMax = 4096;
constexpr size_t kShareReadAhead = 16;
constexpr size_t kKeysAveraged = 32;
constexpr int kOperationsPerClockReading = 8;
constexpr int kWaitsMax = 2 * cache::FootprintLimit::kOthersMaxIfPreflighted;  // or queued scripts' chains would add up
constexpr uint8_t kFutileRunsMax = 8;  // writes that work off one queue all wait for each page at its head
constexpr size_t kRevisitedMax = 256;
constexpr size_t kRevisitedLookupsMax = 16 * kRevisitedMax;  // at each stall, or large ones cost far more than it does
constexpr size_t kBytesPerLookup = 32;                       // of an operation that has not been run dry
constexpr uint16_t kLookupsOfWideOperation = 64;
constexpr Duration kDryRun = 3us;
constexpr Duration kStallMin = 64 * kDryRun;
constexpr size_t kOperationsOfBacklog = 1024;
constexpr size_t kDryRunsPerStallMin = 8;
constexpr uint64_t kLookaheadsPerDryRun = 64;  // for the same credit, since the write gains about what one takes
constexpr size_t kRehearsedMax = 256;
constexpr Duration kRehearsalMax = 500us;  // it cannot be cut into slices, and reads wait for it

}  // namespace

Preparer::Preparer(const DryRun::Ground& ground, OperationQueue& queue, CrashSuspects& suspects,
                   ApplyCounters& counters)
    : loop_(ground.env.loop),
      cache_(ground.cache),
      runner_(ground.runner),
      state_(ground.state),
      queue_(queue),
      suspects_(suspects),
      counters_(counters) {
  cache_.on_read_ahead([this](uint64_t version, const cache::Item& item) { on_key_read(version, item); });
}

// Where all is in memory, going far ahead would only look up each key twice. A lone operation gains nothing either.
void Preparer::prepare_arrivals(Instant deadline, bool has_begun) {
  if (state_.version >= expects_misses_until_ || queue_.size() < 2) return;
  const uint64_t misses = cache_.counters().misses;
  prepare_after(state_.version + (has_begun ? 1 : 0), deadline);
  if (cache_.counters().misses == misses) return;
  expects_misses_until_ = queue_.last_version() + kPreparedAheadMax;
  cache_.submit_reads();
}

bool Preparer::prepare_ahead(Instant deadline) { return prepare_after(state_.version + 1, deadline); }

bool Preparer::prepare_after(keyspace::Version passed, Instant deadline) {
  const keyspace::Version first = state_.version + 1;
  const keyspace::Version last = std::min(queue_.last_version(), state_.version + kPreparedAheadMax);
  prepared_ = std::max(prepared_, passed);
  const absl::Cleanup finds_the_rest = [this] { find_pages(); };
  for (int steps = 1; !to_revisit_.empty() || (prepared_ < last && !cache_.much_is_held()); ++steps) {
    if (to_revisit_.empty()) {
      QueuedOperation& queued = queue_.at(++prepared_);
      prepare(queued, keys_.are_cached(queued));
    } else {
      const keyspace::Version version = to_revisit_.front();
      to_revisit_.pop_front();
      if (version > first) prepare(queue_.at(version), keys_.are_cached_now(queue_.at(version)));
    }
    if (steps % kOperationsPerClockReading == 0 && loop_.now() > deadline) return true;
  }
  return false;
}

void Preparer::prepare(QueuedOperation& queued, bool has_keys) {
  if ((has_keys && !depths_.is_deep(queued.kind)) || !may_prepare(queued)) return;
  if (queued.plain.command != nullptr) return prepare_plain(queued, has_keys);
  queued.was_cold = queued.was_cold || !has_keys;
  const Operation* operation = queue_.decode(queued);
  if (operation == nullptr || !is_to_be_run(*operation, state_)) return;
  ++counters_.prepared;
  suspects_.set_running(queued.id);
  const Request& request = operation->request;
  queued.kind = Depths::kind_of(request);
  if (operation->kind == Kind::kSweep) {
    run_dry(queued, *operation);
  } else if (has_keys || runner_.load_keys(request, [&]() -> cache::Hold& { return queue_.hold_of(queued); })) {
    const bool names_all_records = request.terms && request.terms->is_preflighted() && !hides_keys(request);
    const Depths::Case which = names_all_records ? Depths::Case() : case_of(queued, request);
    if (!names_all_records && depths_.spend(queued.kind, which) && run_dry(queued, *operation))
      depths_.went_deep(queued.kind, which, dry_runs_per_stall(hides_keys(request)));
  }
  suspects_.set_running({});
}

void Preparer::prepare_plain(QueuedOperation& queued, bool has_key) {
  ++counters_.prepared;
  if (!has_key && !std::exchange(queued.was_cold, true) && read_key_ahead(queued)) return;
  if (!has_key && !load_key(queued)) return;
  const Depths::Case which{pages_.is_paged(queued), queued.was_cold};
  const bool is_free = which.is_paged && queued.seed % kLookaheadsPerDryRun != 0;
  if (!is_free && !depths_.spend(queued.kind, which)) return;
  if (!which.is_paged) return try_depth(queued, false);
  if (pages_.add(queued)) find_pages();
}

// Nothing keeps what is read so, and therefore all of it together has to be a small part of the cache.
bool Preparer::read_key_ahead(const QueuedOperation& plain) {
  if ((plain.version - state_.version) * mean_key_bytes_ > cache_.budget_bytes() / kShareReadAhead) return false;
  plain_.decode_again(plain.bytes, *plain.plain.command);
  const uint64_t misses = cache_.counters().misses;
  cache_.read_ahead({state_.catalog.keys_of(plain.plain.database), plain.plain.key_hash, plain_.step.args[1]},
                    plain.version);
  return cache_.counters().misses > misses;
}

void Preparer::on_key_read(keyspace::Version version, const cache::Item& item) {
  mean_key_bytes_ = ((mean_key_bytes_ * (kKeysAveraged - 1)) + item.allocation()) / kKeysAveraged;
  if (version > state_.version && depths_.is_deep(queue_.at(version).kind)) on_loaded(version);
}

bool Preparer::load_key(QueuedOperation& plain) {
  plain_.decode_again(plain.bytes, *plain.plain.command);
  return plain_runner_.load_key(state_.catalog.keys_of(plain.plain.database), plain_.step.args[1],
                                [&]() -> cache::Hold& { return queue_.hold_of(plain); });
}

void Preparer::find_pages() {
  pages_.find([this](QueuedOperation& plain, bool has_looked) {
    if (may_prepare(plain) && (has_looked || depths_.spend(plain.kind, {true, plain.was_cold}))) try_depth(plain, true);
  });
}

void Preparer::try_depth(QueuedOperation& plain, bool is_paged) {
  if (run_plain_dry(plain)) depths_.went_deep(plain.kind, {is_paged, plain.was_cold}, dry_runs_per_stall(false));
}

Depths::Case Preparer::case_of(const QueuedOperation& queued, const Request& request) const {
  Depths::Case which{false, queued.was_cold};
  for_each_declared_key(request, state_.catalog,
                        [&](store::Space space, View key) { which.is_paged = which.is_paged || is_paged(space, key); });
  return which;
}

bool Preparer::is_paged(store::Space space, View key) const {
  const cache::Item* item = cache_.peek(store::Key::of(space, key));
  return item != nullptr && keyspace::Header::read(item->value()).paged;
}

// A stall takes no processor time, and dry runs do. So only with a backlog is it worth as many as last as long. A
// stall `is_dear` anyway if more are likely to follow it, as in a script or a sweep.
uint16_t Preparer::dry_runs_per_stall(bool is_dear) const {
  const auto equal = static_cast<size_t>(std::max(mean_stall_, kStallMin) / kDryRun);
  const size_t worth = is_dear ? equal : equal * std::min(queue_.size(), kOperationsOfBacklog) / kOperationsOfBacklog;
  return static_cast<uint16_t>(std::clamp<size_t>(worth, kDryRunsPerStallMin, UINT16_MAX));
}

bool Preparer::may_prepare(const QueuedOperation& queued) const {
  if (queued.waits_for_disk() || (queued.hold && queued.hold->waits() >= kWaitsMax)) return false;
  // What it read now would be lost again before it is applied, and would push out what those ahead of it need.
  if (queued.lookups > kLookupsOfWideOperation && cache_.much_is_held()) return false;
  return queued.futile_runs < kFutileRunsMax && suspects_.may_run_dry(queued.id);
}

Runner::Run Preparer::dry_settings(const QueuedOperation& queued, const Request& request) const {
  Runner::Run how = settings_for(queued, request, state_);
  how.purpose = Runner::Purpose::kPrepare;
  how.full = !state_.catalog.capacity.holds(cache_.total());
  return how;
}

bool Preparer::run_dry(QueuedOperation& queued, const Operation& operation) {
  ++counters_.dry_runs;
  const cache::Cache::Counters before = cache_.counters();
  resp::Reply unwritten(nullptr, nullptr);
  Outcome outcome;
  const Runner::End end = runner_.run(request_of(operation), dry_settings(queued, operation.request), unwritten,
                                      outcome, [&]() -> cache::Hold& { return queue_.hold_of(queued); });
  return end_dry_run(queued, before, end == Runner::End::kCold);
}

bool Preparer::run_plain_dry(QueuedOperation& queued) {
  ++counters_.dry_runs;
  const cache::Cache::Counters before = cache_.counters();
  plain_.decode_again(queued.bytes, *queued.plain.command);
  const UnixMs now = time_after_told(queued.time, state_.catalog);
  keyspace::Context context{.txn = runner_.txn(),
                            .catalog = state_.catalog,
                            .now = now,
                            .clock = now,
                            .version = queued.version,
                            .rng = Rng(queued.seed),
                            .writable = true,
                            .dry = true,
                            .only_loads = true,
                            .full = !state_.catalog.capacity.holds(cache_.total())};
  suspects_.set_running(queued.id);
  const PlainRunner::End end = plain_runner_.run_dry(settings_for(queued, plain_, {UINT64_MAX, UINT64_MAX}, state_),
                                                     context, [&]() -> cache::Hold& { return queue_.hold_of(queued); });
  suspects_.set_running({});
  return end_dry_run(queued, before, end == PlainRunner::End::kCold);
}

bool Preparer::end_dry_run(QueuedOperation& queued, const cache::Cache::Counters& before, bool is_cold) {
  queued.set_lookups(cache_.counters().lookups - before.lookups);
  if (!is_cold) return false;
  const bool found = cache_.counters().misses > before.misses;
  const bool futile = !found && !queued.hold->awaits_listing();
  queued.futile_runs = futile ? queued.futile_runs + 1 : 0;
  if (futile)
    queued.hold->forget_wait();  // or it would seem stubborn when it is applied, and read one record at a time
  return found;
}

void Preparer::start_afresh() {
  for (keyspace::Version later = state_.version + 2; later <= queue_.last_version(); ++later)
    queue_.at(later).hold.reset();
  prepared_ = 0;
}

void Preparer::follow_trails_after(keyspace::Version passed) {
  while (passed < queue_.last_version() && !cache_.much_is_held()) {
    QueuedOperation& queued = queue_.at(++passed);
    if (const std::optional<View> footprint = Trail::footprint_in(queued.bytes))
      queue_.hold_of(queued).fetch(*footprint);
  }
}

void Preparer::on_loaded(keyspace::Version version) {
  if (version > state_.version + 1) to_revisit_.push_back(version);
}

void Preparer::on_entry_applied() {
  if (to_revisit_.size() > kPreparedAheadMax || queue_.size() == 0)
    std::erase_if(to_revisit_, [&](keyspace::Version version) { return version <= state_.version; });
}

void Preparer::on_stall(bool is_suspended) {
  ++counters_.stalls;
  stalled_at_ = loop_.now();
  expects_misses_until_ = queue_.last_version() + kPreparedAheadMax;
  if (is_suspended) return;
  QueuedOperation& stalled = queue_.front();
  const Operation& operation = *queue_.decode(stalled);
  stalled.kind = Depths::kind_of(operation.request);
  const uint16_t dry_runs = dry_runs_per_stall(operation.kind != Kind::kRequest || hides_keys(operation.request));
  revisit_nearest(std::min<size_t>(dry_runs, kRevisitedMax));
  if (operation.kind != Kind::kRequest) return;
  if (!runner_.has_keys(operation.request)) return void(stalled.was_cold = true);
  // It needs more than its keys, and so may the others of its kind that have been let through.
  if (depths_.went_deep(stalled.kind, case_of(stalled, operation.request), dry_runs)) prepared_ = 0;
  rehearsal_due_ = state_.version < std::exchange(delayed_, queue_.last_version());
}

void Preparer::end_stall() {
  rehearsal_due_ = false;
  mean_stall_ += (loop_.now() - *std::exchange(stalled_at_, std::nullopt) - mean_stall_) / 8;
}

// A stall shows that what was prepared has gone stale: the data has changed, or a small cache has lost the records.
void Preparer::revisit_nearest(size_t count) {
  const keyspace::Version last = state_.version + count;
  size_t lookups = 0;
  for (keyspace::Version next = state_.version + 2; next <= std::min(last, prepared_); ++next) {
    const QueuedOperation& later = queue_.at(next);
    lookups += std::max<size_t>(later.lookups, later.bytes.size() / kBytesPerLookup);
    if (lookups > kRevisitedLookupsMax) break;
    to_revisit_.push_back(next);
  }
}

// One script may do many things, so only those that reach about as far as the stalled one count as like it.
void Preparer::rehearse_if_due() {
  if (!std::exchange(rehearsal_due_, false)) return;
  ++counters_.rehearsals;
  const QueuedOperation& stalled = queue_.front();
  const Instant deadline = loop_.now() + kRehearsalMax;
  const keyspace::Version last = std::min(queue_.last_version(), state_.version + kPreparedAheadMax);
  size_t left = std::min<size_t>(dry_runs_per_stall(true), kRehearsedMax);
  keyspace::Version next = stalled.version;
  runner_.rehearse([&](Runner::Run& how) -> const Request* {
    while (next <= last && left > 0) {
      QueuedOperation& queued = queue_.at(next++);
      if (queued.kind != stalled.kind || queued.lookups <= stalled.lookups / 2) continue;
      if (!suspects_.may_run_dry(queued.id)) continue;
      const Operation* operation = queue_.decode(queued);
      if (operation == nullptr || operation->kind != Kind::kRequest || loop_.now() > deadline) break;
      --left;
      ++counters_.dry_runs;
      suspects_.set_running(queued.id);
      how = dry_settings(queued, operation->request);
      return &operation->request;
    }
    return nullptr;
  });
  suspects_.set_running({});
}

}  // namespace lockstep::machine
