#include "node/machine/machine.h"

#include "common/base/check.h"
#include "common/base/planted.h"

namespace lockstep::machine {
namespace {

// These bound what a restart has to apply again.
constexpr keyspace::Version kOperationsPerCheckpointMax = 1'500'000;
constexpr Duration kWorkPerCheckpointMax = 5s;
constexpr int kReadWaitsMax = 16;
constexpr int kOvertakenRunsMax = 4;
constexpr cache::WorkLimit kBriefPatience{.units = 2048, .bytes = kMiB};  // about what a round of the log takes
constexpr size_t kCacheBytesMin = 32 * kKiB;

cache::Hold& no_hold() { DIE("a client thread cannot wait"); }

}  // namespace

Result<std::unique_ptr<Machine>> Machine::open(io::Env& env, std::unique_ptr<store::Store> store, Listener& listener,
                                               std::shared_ptr<LongReads> long_reads) {
  Result<Checkpoint> state = Checkpoint::decode(store->snapshot()->checkpoint());
  if (!state.ok()) return state.status();
  if (!long_reads) long_reads = std::make_shared<LongReads>(env);
  return std::unique_ptr<Machine>(
      new Machine(env, std::move(store), *std::move(state), listener, std::move(long_reads)));
}

Machine::Machine(io::Env& env, std::unique_ptr<store::Store> store, Checkpoint state, Listener& listener,
                 std::shared_ptr<LongReads> long_reads)
    : env_(env),
      listener_(listener),
      state_(std::move(state)),
      store_(std::move(store)),
      cache_(env, *store_, state_.sizes, [this](const Status& cause) { listener_.on_damage(cause); }),
      runner_(cache_, state_.catalog),
      long_reads_(std::move(long_reads)),
      rng_(env.loop.entropy()),
      checkpointed_(state_.position),
      checkpoint_version_(state_.version) {
  cache_.on_growth([this](size_t bytes) { listener_.on_growth(bytes); });
  cache_.recent_changes().note_all(state_.version);
  runner_.set_fingerprint(state_.fingerprint);
  runner_.give_up_by([this] { return env_.loop.now(); });
  const auto on_frozen = [this](SnapshotPtr snapshot) { long_reads_->on_frozen(std::move(snapshot), allocated_much_); };
  long_reads_->attach({.cache = cache_,
                       .state = state_,
                       .counts = runner_.counts(),
                       .freeze = [this, on_frozen] { checkpoint(on_frozen); },
                       .on_damage = [this](const Status& cause) { listener_.on_damage(cause); },
                       .on_growth = [this](size_t bytes) { listener_.on_growth(bytes); }});
  admission_.emplace(ground(), listener);
  applier_.emplace(ground(), *admission_, static_cast<Applier::Listener&>(*this));
}

Machine::~Machine() {
  admission_->abandon();
  applier_.reset();
  admission_.reset();
  release(cold_reads_);
  release(awaiting_sweep_);
  leave_long_reads();
  store_.reset();
}

void Machine::leave_long_reads() {
  if (long_reads_) std::exchange(long_reads_, nullptr)->detach();
  lender_.revoke_all();
}

void Machine::set_memory(size_t bytes, size_t leeway_bytes) {
  const size_t taken = store_->usage().memory_bytes + applier_->backlog_bytes();
  cache_.set_budget(std::max(bytes, taken + kCacheBytesMin) - taken, leeway_bytes);
}

Backend::Read Machine::read(const Request& request, UnixMs clock, resp::Reply& reply, Backend::Waiter& waiter,
                            Outcome& outcome) {
  publisher_.refresh();  // no later read on a thread may see less
  if (waiter.is_long()) return collect(reply, waiter, outcome);
  if (request.watches.empty() || waiter.snapshot) return run_read(request, clock, reply, waiter, outcome);
  const auto watches = admission_->recent_removals().renewed(request.watches, state_.version, state_.time);
  Request renewed = request;
  renewed.watches = watches;
  return run_read(renewed, clock, reply, waiter, outcome);
}

Backend::Read Machine::run_read(const Request& request, UnixMs clock, resp::Reply& reply, Backend::Waiter& waiter,
                                Outcome& outcome) {
  Snapshot* snapshot = waiter.snapshot.get();
  if (snapshot != nullptr && snapshot->records.revoked()) {
    waiter.hold.reset();
    return Backend::Read::kOvertaken;
  }
  auto* cold = static_cast<ColdRead*>(waiter.hold.get());
  cache::Hold* hold = cold != nullptr && cold->hold ? &*cold->hold : nullptr;
  if (!waiter.seed) waiter.seed = rng_();
  Runner::Run how = how_to_read(snapshot);
  if (!request.timely) how.set_clock(clock, clock_doubt_ms_);
  how.seed = *waiter.seed;
  how.hold = hold;
  how.traced = request.traced;
  how.patience = request.brief ? kBriefPatience : kUnslicedWork;
  const bool is_long = (hold != nullptr && hold->waits() > kReadWaitsMax) || env_.chaos.sometimes("a read seems long");
  Runner& runner = runner_for(snapshot);
  const auto make_hold = [&]() -> cache::Hold& { return *cold_read(waiter).hold; };
  const Runner::End end = is_long               ? Runner::End::kGaveUp
                          : snapshot == nullptr ? plain_runner_.read(request, how, reply, outcome, make_hold)
                                                : runner.run(&request, how, reply, outcome, make_hold);
  reply.free_rewound();  // nobody counts a client's spare room, and any number of them may be waiting
  if (end != Runner::End::kDone && !is_long && LongReads::is_huge(request, runner.txn())) waiter.has_read_much = true;
  if (end == Runner::End::kCold) return Backend::Read::kCold;
  waiter.hold.reset();
  if (end == Runner::End::kNeedsSweep) return await_sweep(waiter);
  if (end != Runner::End::kGaveUp) return end == Runner::End::kDone ? Backend::Read::kDone : Backend::Read::kNeedsLog;
  if (request.brief) return Backend::Read::kLong;
  if (waiter.footing == Backend::Footing::kRehearsed && !could_keep_checkpoint()) return Backend::Read::kCrowded;
  long_reads_->begin(request, how, waiter);
  return Backend::Read::kCold;
}

Runner::Run Machine::how_to_read(const Snapshot* snapshot) const {
  const UnixMs now = snapshot != nullptr ? snapshot->time : state_.time;
  return {.now = now,
          .clock = now,
          .version = snapshot != nullptr ? snapshot->version : state_.version,
          .can_await_sweep = snapshot == nullptr};
}

Runner& Machine::runner_for(Snapshot* snapshot) {
  if (snapshot == nullptr) return runner_;
  if (!snapshot_runner_) {
    snapshot_runner_.emplace(cache_, cache::Txn::Kind::kRetained).give_up_by([this] { return env_.loop.now(); });
  }
  snapshot_runner_->read_from(snapshot->records, snapshot->catalog);
  return *snapshot_runner_;
}

size_t Machine::confirm(ReadStamps stamps, UnixMs latest_time, size_t thread) {
  const cache::RecentChanges& changes = cache_.recent_changes();
  for (const ReadStamp* stamp : stamps) {  // the writer's core has most of these
    for (const uint64_t hash : stamp->keys) changes.expect_question(hash);
  }
  const auto count_in = [&](const auto& state) {
    size_t count = 0;
    for (const ReadStamp* stamp : stamps) {
      const auto has_changed = [&](uint64_t hash) { return changes.any_since(hash, stamp->version); };
      const bool stands = stamp->is_complete && std::max(latest_time, state.time) <= stamp->valid_until &&
                          stamp->version <= state.version &&
                          state.catalog.upheavals[stamp->database].swap <= stamp->version &&
                          (strikes(early_reads_always_stand_) || std::ranges::none_of(stamp->keys, has_changed));
      if (!stands) break;
      shared_counts_[thread].add({stamp->hits, stamp->misses});
      ++count;
    }
    return count;
  };
  if (thread == 0) return count_in(state_);
  const cache::Epochs::Guard guard(cache_.epochs(), thread);
  const Snapshot* latest = publisher_.latest(guard);
  return latest != nullptr ? count_in(*latest) : 0;
}

// Though all that it holds be replaced meanwhile.
bool Machine::could_keep_checkpoint() const {
  const store::Usage usage = store_->usage();
  return std::min(cache_.stored_bytes(), usage.disk_bytes) <= usage.room_bytes;
}

Backend::Read Machine::collect(resp::Reply& reply, Backend::Waiter& waiter, Outcome& outcome) {
  waiter.has_read_much = waiter.has_read_much || waiter.hold->is_huge();
  switch (LongReads::collect(reply, waiter, outcome)) {
    case LongReads::Progress::kWaiting:
      return Backend::Read::kCold;
    case LongReads::Progress::kPart:
      return Backend::Read::kPart;
    case LongReads::Progress::kDone:
      return Backend::Read::kDone;
    case LongReads::Progress::kBroken:
      waiter.hold.reset();
      return Backend::Read::kBroken;
    case LongReads::Progress::kNeedsTime:
      waiter.hold.reset();
      return Backend::Read::kNeedsLog;
    case LongReads::Progress::kNeedsSweep:
      waiter.hold.reset();
      return await_sweep(waiter);
    case LongReads::Progress::kLost:
      waiter.hold.reset();
  }
  return Backend::Read::kOvertaken;
}

Backend::Read Machine::await_sweep(Backend::Waiter& waiter) {
  ColdRead& read = cold_read(waiter);
  read.parked = true;
  read.unlink();
  awaiting_sweep_.push_back(read);
  return Backend::Read::kCold;
}

template <typename Run>
bool Machine::run_on_thread(const Reader& reader, Run run) {
  std::unique_ptr<ClientThread>& own = client_threads_[reader.thread];
  if (!own) own = std::make_unique<ClientThread>(cache_);
  const auto run_on = [&](Snapshot* snapshot) {
    if (snapshot != nullptr && snapshot->records.revoked()) return false;
    if (!own->records.read_from(snapshot != nullptr ? &snapshot->records : nullptr, reader.cold_records)) return false;
    own->runner.read_from(own->records, snapshot != nullptr ? snapshot->catalog : state_.catalog);
    if (!run(*own, snapshot)) return false;
    shared_counts_[reader.thread].add(std::exchange(own->runner.counts(), {}));
    return true;
  };
  if (reader.thread == 0) return run_on(reader.snapshot);
  for (int runs = 0; runs < kOvertakenRunsMax; ++runs) {
    const cache::Epochs::Guard guard(cache_.epochs(), reader.thread);
    Snapshot* latest = publisher_.latest(guard);
    if (latest == nullptr) return false;
    if (reader.snapshot != nullptr) return run_on(reader.snapshot);
    if (const auto generation = latest->records.generation();
        generation && *generation != cache_.locks().generation()) {
      io::spin_until([&] { return publisher_.latest(guard) != latest; });
      continue;
    }
    if (run_on(latest)) return true;
    if (!own->records.was_overtaken()) return false;
  }
  publisher_.note_turned_away();
  return false;
}

bool Machine::read_on_thread(const Request& request, const Reader& reader, resp::Reply& reply, Outcome& outcome) {
  if (reader.thread != 0 && !request.watches.empty()) return false;
  return run_on_thread(reader, [&](ClientThread& own, const Snapshot* snapshot) {
    Runner::Run how = how_to_read(snapshot);
    if (!request.timely) how.set_clock(reader.clock, reader.clock_doubt_ms);
    how.patience = kBriefPatience;
    if (own.plain_runner.read(request, how, reply, outcome, no_hold) != Runner::End::kDone) return false;
    outcome.version = std::max(outcome.version, own.records.version_seen());
    return true;
  });
}

bool Machine::read_on_thread(PlainRead& read, const Reader& reader, resp::Reply& reply) {
  return run_on_thread(reader, [&](ClientThread& own, Snapshot* snapshot) {
    keyspace::Context context{.txn = own.runner.txn(),
                              .catalog = snapshot->catalog,
                              .now = snapshot->time,
                              .clock = read.is_timely ? snapshot->time : std::max(reader.clock, snapshot->time),
                              .clock_doubt_ms = read.is_timely ? 0 : reader.clock_doubt_ms,
                              .version = snapshot->version,
                              .can_await_sweep = false};
    const PlainRunner::Run how{
        .step = read.step, .database = read.database, .privilege = read.privilege, .patience = kBriefPatience};
    if (own.plain_runner.try_read(how, context, reply, no_hold) != PlainRunner::End::kDone) return false;
    read.seen = {std::max(context.version, own.records.version_seen()), context.valid_until, context.counts,
                 context.txn.units()};
    if (!read.is_early) own.runner.counts().add(context.counts);
    return true;
  });
}

void Machine::expect_keys(int database, std::span<const uint64_t> hashes, size_t thread) {
  if (thread == 0) return cache::SharedSnapshot(cache_).expect(state_.catalog.keys_of(database), hashes);
  const cache::Epochs::Guard guard(cache_.epochs(), thread);
  const Snapshot* latest = publisher_.latest(guard);
  if (latest == nullptr || latest->records.revoked()) return;
  cache::SharedSnapshot records(cache_);
  if (records.read_from(&latest->records)) records.expect(latest->catalog.keys_of(database), hashes);
}

keyspace::KeyCounts Machine::key_counts() const {
  keyspace::KeyCounts counts = runner_.counts();
  if (snapshot_runner_) counts.add(snapshot_runner_->counts());
  for (const SharedCounts& thread : shared_counts_) counts.add({thread.hits, thread.misses});
  return counts;
}

Machine::ColdRead& Machine::cold_read(Backend::Waiter& waiter) {
  if (!waiter.hold) waiter.hold = std::make_unique<ColdRead>();
  auto& read = static_cast<ColdRead&>(*waiter.hold);
  if (read.hold) return read;
  read.wake = waiter.wake;
  read.owner = waiter.owner;
  read.hold.emplace(cache_, [&read] { read.wake(read.owner); });
  cold_reads_.push_back(read);
  return read;
}

void Machine::release(ColdReads& reads) {
  ColdReads taken;  // a read that is woken may come back at once
  taken.swap(reads);
  while (!taken.empty()) {
    ColdRead& read = taken.front();
    taken.pop_front();
    const bool was_waiting = read.waiting();
    read.hold.reset();
    read.parked = false;
    if (was_waiting) read.wake(read.owner);
  }
}

void Machine::checkpoint(Callback<void(SnapshotPtr)> done) {
  checkpoint_waiters_.push_back(std::move(done));
  if (applier_->between_entries()) write_checkpoint();
}

void Machine::on_signal(Kind kind, feed::Incarnation origin, View detail) {
  if (kind == Kind::kUpgrade) {
    cache_.recent_changes().note_all(state_.version);
    cache_.locks().begin_generation();
  }
  swept_ = swept_ || kind == Kind::kSweep;
  listener_.on_signal(kind, origin, detail);
}

void Machine::before_operation() {
  lender_.end_returned();  // writes copy what they change for as long as any snapshot lasts
  publisher_.before_operation();
}

void Machine::on_changed() {
  if (!strikes(replies_first_)) publisher_.publish();
}

void Machine::on_entry_applied() {
  listener_.on_entry_applied();
  if (!checkpoint_waiters_.empty() || applier_->needs_checkpoint()) write_checkpoint();
  write_if_due();
}

void Machine::on_rest() {
  if (applier_->suspended()) publisher_.keep_old_versions();
  publisher_.refresh();
  if (env_.chaos.sometimes("everything goes cold")) cache_.evict_all();
  write_if_due();
  if (std::exchange(swept_, false)) release(awaiting_sweep_);
  listener_.on_rest();
}

void Machine::write_if_due() {
  lender_.end_returned();
  if (cache_.writes_under_way() > 0) return store_->hurry(cache_.write_lateness());
  const bool checkpoint_due = checkpoint_wanted_ || store_->wants_checkpoint() ||
                              state_.version - checkpoint_version_ > kOperationsPerCheckpointMax ||
                              applier_->counters().busy - checkpoint_busy_ > kWorkPerCheckpointMax;
  if (checkpoint_due && applier_->between_entries()) {
    write_checkpoint();
  } else if (cache_.wants_write()) {
    if (checkpoint_due) checkpoint(nullptr);  // or a spill might be under way at every boundary between entries
    cache_.write(std::nullopt, [this] { applier_->resume(); });
  }
}

void Machine::write_checkpoint() {
  if (checkpoints_ended_) return;
  checkpoint_wanted_ = false;
  checkpoint_version_ = state_.version;
  checkpoint_busy_ = applier_->counters().busy;
  state_.fingerprint = runner_.fingerprint();
  state_.sizes = cache_.sizes();
  cache_.write(state_.encode(),
               [this, position = state_.position, waiters = std::exchange(checkpoint_waiters_, {})]() mutable {
                 checkpointed_ = position;
                 ++checkpoints_;
                 for (auto& waiter : waiters) {
                   if (waiter) waiter(store_->snapshot());
                 }
                 applier_->resume();  // the next write, if one is due, starts from its rest
               });
}

}  // namespace lockstep::machine
