#include "node/machine/reads/long_reads.h"

#include "common/base/check.h"
#include "common/base/codec.h"
#include "node/machine/run/named_keys.h"

namespace lockstep::machine {
namespace {

// Long reads may take as long as all other work has just had.
constexpr Duration kSliceMin = 250us;
constexpr Duration kSliceMax = 1ms;
constexpr Duration kMemoryPollPeriod = 2ms;
constexpr int kWaitsBeforeSuspending = 16;
constexpr size_t kBudgetBytesPerReadSlot = 64 * kMiB;
constexpr size_t kBudgetBytesPerLane = 2 * kMiB;
constexpr size_t kLanesMin = 8;
constexpr size_t kLightBytes = kMiB;  // a read that streams and holds no more waits without a slot
constexpr uint64_t kHugeRecords = 4096;
// A walk through a collection or a keyspace is known by what neither the command's arguments nor its bytes explain.
constexpr cache::WorkLimit kWalk{.units = 1024, .records = 128};
constexpr cache::WorkLimit kPerArgument{.units = 16, .records = 4};
constexpr uint64_t kBytesPerUnit = 256;
constexpr size_t kIdleLanesMax = 2;
constexpr size_t kRestingKeysMax = 64;
constexpr uint64_t kFrozenCopiesMax = 4;
constexpr uint64_t kMemoryBytesPerFrozenCopy = 32 * kMiB;
constexpr size_t kFrozenCacheShare = 32;
constexpr Duration kPatienceMin = 3s;  // and a second for each so many bytes stored
constexpr uint64_t kPatienceBytesPerSecond = 32 * kMiB;
constexpr Duration kStandstillMax = 2s;

// Most reads want only the keys that they name, and then writes to other keys need keep nothing for them.
void rest_on_keys(cache::RetainedSnapshot& snapshot, const Request& request, const keyspace::Catalog& catalog) {
  const auto names_its_keys = [](const Step& step) {
    return step.command->keys.first != 0 && !step.command->has(commands::kHidden);
  };
  if (!std::ranges::all_of(request.steps, names_its_keys)) return;
  absl::InlinedVector<uint64_t, kRestingKeysMax + 1> hashes;
  for_each_named_key(request, catalog, [&](store::Space /*space*/, View key) {
    if (hashes.size() <= kRestingKeysMax) hashes.push_back(hash64(key));
  });
  if (hashes.size() <= kRestingKeysMax) snapshot.rest(hashes);
}

bool is_lone_command(const Request& request) {
  return request.steps.size() == 1 && !request.steps[0].command->has(commands::kNoScript);
}

}  // namespace

// The server owns these, and may keep one for longer than the machine lasts.
class LongReads::Read final : public ReadHold {
 public:
  Read(LongReads& reads, const Request& request, const Runner::Run& how, Backend::Waiter& waiter)
      : reads_(&reads),
        bytes_(operation_of(request)),
        how_(how),
        takes_parts_(waiter.takes_parts),
        rehearsed_(waiter.footing == Backend::Footing::kRehearsed),
        had_read_much_(waiter.has_read_much),
        wake_(waiter.wake),
        owner_(waiter.owner) {
    CHECK(operation_.decode(bytes_));
    operation_.request.protocol = request.protocol;
    reads.all_.push_back(member_);
  }
  ~Read() override { leave(); }

  // With no frozen copy, it is of the node's own state.
  void take_snapshot(std::shared_ptr<FrozenCopy> frozen) {
    frozen_ = std::move(frozen);
    Checkpoint& state = frozen_ ? frozen_->state() : reads_->source_->state;
    how_.now = state.time;
    how_.clock = std::max(how_.clock, state.time);
    how_.version = state.version;
    read_from(std::make_shared<Snapshot>(cache(), state, [this] { reads_->schedule(*this); }));
    rest_on_keys(snapshot_->records, operation_.request, state.catalog);
  }
  void read_from(SnapshotPtr snapshot) {
    snapshot_ = std::move(snapshot);
    make_hold();
    reads_->schedule(*this);
  }
  bool is_revoked() const { return snapshot_ && snapshot_->records.revoked(); }
  void on_checkpoint_begun() { huge_ = had_read_much_ && is_lone_command(); }

  bool waiting() const override { return progress_ == Progress::kWaiting; }
  bool is_long() const override { return true; }
  bool is_huge() const override { return huge_; }
  bool keeps_others_waiting() const override {
    if (reads_ == nullptr) return false;
    if (frozen_ && !reads_->wanting_checkpoint_.empty() && reads_->frozen_copies_are_taken()) return true;
    return !reads_->awaiting_read_slot_.empty() && (has_read_slot || (lane_ && reads_->lanes_are_taken()));
  }
  size_t ready_bytes() const override { return waiting() ? 0 : reply_.size(); }

  void step(Instant deadline) {
    if (is_revoked()) return finish(Runner::End::kGaveUp);
    if (hold_->waiting() || progress_ == Progress::kPart) return;
    if (!frozen_ && !lane_ && reads_->env_.chaos.sometimes("a long read is overtaken")) return abandon();
    if (!reads_->take_read_slot(*this)) return;
    if (!lane_) start();
    const Lane::Stop stop = lane_->advance(deadline);
    huge_ = huge_ || proves_huge();
    if (frozen_) ++reads_->frozen_steps_;
    switch (stop) {
      case Lane::Stop::kOver:
        return on_end(end_);
      case Lane::Stop::kSliceEnded:
        share_read_slot();
        return reads_->schedule(*this);
      case Lane::Stop::kShortOfMemory:
        reads_->memory_poll_->after(kMemoryPollPeriod);
        return reads_->awaiting_memory_.push_back(place);
      case Lane::Stop::kWaits:
        share_read_slot();
        if (progress_ == Progress::kPart) wake_(owner_);
        return;
    }
  }

  Progress collect(resp::Reply& reply, Outcome& outcome) {
    const Progress progress = progress_;
    if (progress == Progress::kPart || progress == Progress::kDone) reply.raw(reply_, reply_);
    if (progress == Progress::kDone) outcome = outcome_;
    if (progress == Progress::kPart) {
      spilled_bytes_ += reply_.size();
      reply_.clear();
      if (reply_.capacity() >= kLightBytes) reply_.shrink_to_fit();
      has_sent_ = true;
      if (outlasts_source) reads_->moved_at_ = reads_->env_.loop.now();
      progress_ = Progress::kWaiting;
      reads_->schedule(*this);
    }
    return progress;
  }

  void finish(Runner::End end) {
    // A large reply keeps its slot until it is taken, or such replies would pile up.
    const bool holds_much = end == Runner::End::kDone && reply_.size() >= kLightBytes;
    const bool failed = has_sent_ && snapshot_ && !snapshot_->records.revoked();
    holds_much || (end == Runner::End::kDone && is_in_mid_reply()) ? stop_running() : leave();
    if (reads_ != nullptr && !holds_much) reads_->free_read_slot(*this);
    progress_ = end == Runner::End::kDone         ? Progress::kDone
                : end == Runner::End::kNeedsTime  ? Progress::kNeedsTime
                : end == Runner::End::kNeedsSweep ? Progress::kNeedsSweep
                : failed                          ? Progress::kBroken
                                                  : Progress::kLost;
    wake_(owner_);
  }

  void abandon() {
    has_sent_ = false;  // it is not to blame
    finish(Runner::End::kGaveUp);
  }

  bool has_lane() const { return lane_ != nullptr; }
  bool is_in_mid_reply() const { return rehearsed_ && !rehearsing_ && has_sent_; }
  bool is_frozen() const { return frozen_ != nullptr; }

  Place place{.read = this};  // among those that are ready, or wait for a slot, memory or a checkpoint
  bool has_read_slot = false;
  bool outlasts_source = false;

 private:
  cache::Cache& cache() { return frozen_ ? frozen_->cache() : reads_->source_->cache; }

  void make_hold() {
    hold_.emplace(cache(), [this] { reads_->schedule(*this); });
  }

  void start() {
    lane_ = reads_->take_lane(frozen_.get());
    lane_->enter(*snapshot_);
    if (!std::exchange(set_apart_, true)) {
      // Unless it streams, it keeps its slot while it waits for the disk, so few such holds compete for room.
      make_hold();
      hold_->set_apart();
    }
    lane_->start(suspends(), [this] { end_ = run(); });
  }

  // Any other read needs all that it has touched until it ends, and several such would evict each other's records.
  void share_read_slot() {
    const cache::Txn& txn = lane_->runner().txn();
    if (txn.streams() && txn.bytes() + reply_.size() < kLightBytes) reads_->free_read_slot(*this);
  }

  bool is_lone_command() const { return machine::is_lone_command(operation_.request); }

  bool proves_huge() const {
    return (had_read_much_ && is_lone_command()) ||
           LongReads::is_huge(operation_.request, lane_->runner().txn(), spilled_bytes_ + reply_.size());
  }

  // A read that streams keeps what its cold runs have gathered, though it shares its slot. The node's cache bounds that
  // for all reads together, which the frozen copies' caches cannot. So on those it has no cold runs.
  bool suspends() const {
    if (frozen_ && takes_parts_ && is_lone_command()) return true;
    return hold_->waits() > kWaitsBeforeSuspending || hold_->is_stubborn();
  }

  Runner::End run() {
    Runner::Spill spill = [this] {
      lane_->suspend_at_misses();
      if (!rehearsing_) {
        progress_ = Progress::kPart;
        return lane_->wait();
      }
      spilled_bytes_ += reply_.size();
      reply_.clear();
      has_sent_ = true;
      return true;
    };
    Runner::Run how = how_;
    how.hold = &*hold_;
    how.spill = takes_parts_ ? &spill : nullptr;
    how.patience = Runner::Run().patience;
    resp::Reply reply(reply_, operation_.request.protocol);
    const Runner::End end =
        lane_->runner().run(&operation_.request, how, reply, outcome_, [&]() -> cache::Hold& { return *hold_; });
    reply.free_rewound();
    return end;
  }

  void on_end(Runner::End end) {
    if (end == Runner::End::kDone && rehearsing_ && has_sent_) {
      rehearsing_ = has_sent_ = false;
    } else if (end != Runner::End::kCold || has_sent_) {
      if (end == Runner::End::kDone) keep_outcome();
      return finish(end);
    }
    reads_->give_back(std::move(lane_), frozen_.get());
    Bytes().swap(reply_);
    reads_->schedule(*this);
  }

  void keep_outcome() {
    step_ends_.assign(outcome_.step_ends.begin(), outcome_.step_ends.end());
    outcome_.step_ends = step_ends_;
    if (outcome_.trace != nullptr) outcome_.trace = &trace_.emplace(*outcome_.trace);
    if (reads_->source_) lane_->runner().move_counts_to(reads_->source_->counts);
  }

  void stop_running() {
    if (lane_) reads_->give_back(std::move(lane_), frozen_.get());
    hold_.reset();
    snapshot_.reset();
    place.unlink();
    if (const std::shared_ptr<FrozenCopy> frozen = std::exchange(frozen_, nullptr)) {
      frozen->cache().set_budget(
          frozen->cache().budget_bytes());  // or what it held would stay for as long as an idle read shares the copy
      reads_->runner_->next_turn();         // others may wait for its place
    }
  }

  void leave() {
    if (reads_ == nullptr) return;
    stop_running();
    reads_->free_read_slot(*this);
    member_.unlink();
    reads_ = nullptr;
  }

  LongReads* reads_;  // null once it is over
  Place member_{.read = this};
  Bytes bytes_;
  Operation operation_;
  Runner::Run how_;
  bool takes_parts_;
  const bool rehearsed_;
  bool rehearsing_ = rehearsed_;
  const bool had_read_much_;
  Backend::Wake wake_;
  void* owner_;

  std::shared_ptr<FrozenCopy> frozen_;
  SnapshotPtr snapshot_;
  std::optional<cache::Hold> hold_;
  std::unique_ptr<Lane> lane_;
  Runner::End end_ = Runner::End::kDone;
  Progress progress_ = Progress::kWaiting;
  bool set_apart_ = false;
  bool huge_ = false;
  bool has_sent_ = false;

  Bytes reply_;
  uint64_t spilled_bytes_ = 0;  // the parts before that
  Outcome outcome_;
  std::vector<uint32_t> step_ends_;
  std::optional<commands::ScriptTrace> trace_;
};

LongReads::LongReads(io::Env& env)
    : env_(env),
      runner_(env.loop.alarm([this] { run_some(); })),
      memory_poll_(env.loop.alarm([this] {
        while (!awaiting_memory_.empty()) schedule(*awaiting_memory_.front().read);
      })),
      damage_(env.loop.alarm([this] { abandon_if([](const Read& read) { return read.outlasts_source; }); })) {}

void LongReads::end() {
  abandon_if([](const Read& /*read*/) { return true; });
  workers_ = {};
}

void LongReads::attach(Source source) {
  CHECK(!source_);
  source_.emplace(std::move(source));
}

void LongReads::detach() {
  abandon_if([](const Read& read) { return !read.is_in_mid_reply(); });
  for (Place& place : all_) place.read->outlasts_source = true;
  moved_at_ = env_.loop.now();
  patient_until_ =
      moved_at_ + kPatienceMin + 1s * static_cast<int64_t>(source_->cache.stored_bytes() / kPatienceBytesPerSecond);
  idle_lanes_.clear();
  freezing_ = false;
  source_.reset();
  ++sources_gone_;
}

void LongReads::abandon_if(Visitor<bool(const Read&)> is_lost) {
  for (auto next = all_.begin(); next != all_.end();) {
    if (Read& read = *next++->read; is_lost(read)) read.abandon();
  }
}

bool LongReads::is_huge(const Request& request, const cache::Txn& txn, uint64_t reply_bytes) {
  const uint64_t bytes = txn.peak_bytes() + reply_bytes;
  if (txn.records_met() >= kHugeRecords || bytes >= kUnslicedWork.bytes) return true;
  if (!is_lone_command(request)) return false;  // a script may be long for computing, or for a chain of cold keys
  const size_t arguments = request.steps[0].args.size();
  return (txn.streams() && reply_bytes == 0) || txn.records_met() >= kWalk.records + arguments * kPerArgument.records ||
         txn.units() >= kWalk.units + arguments * kPerArgument.units + bytes / kBytesPerUnit;
}

void LongReads::begin(const Request& request, const Runner::Run& how, Backend::Waiter& waiter) {
  ++begun_;
  auto read = std::make_unique<Read>(*this, request, how, waiter);
  if (waiter.snapshot) {
    read->read_from(waiter.snapshot);
  } else if (waiter.footing == Backend::Footing::kSnapshot) {
    read->take_snapshot(nullptr);
  } else {
    wanting_checkpoint_.push_back(read->place);
    runner_->next_turn();
  }
  waiter.hold = std::move(read);
}

void LongReads::on_revoked() {
  for (const Place& place : all_) {
    if (place.read->is_revoked()) schedule(*place.read);
  }
}

size_t LongReads::frozen_copies() const {
  return std::ranges::count_if(frozen_, [](const auto& copy) { return !copy.expired(); });
}

bool LongReads::frozen_copies_are_taken() const {
  const uint64_t affordable = source_->state.catalog.capacity.memory_bytes / kMemoryBytesPerFrozenCopy;
  return frozen_copies() >= std::clamp<uint64_t>(affordable, 1, kFrozenCopiesMax);
}

void LongReads::freeze_if_wanted() {
  if (wanting_checkpoint_.empty() || freezing_ || frozen_copies_are_taken()) return;
  freezing_ = true;
  awaiting_checkpoint_.swap(wanting_checkpoint_);
  for (Place& place : awaiting_checkpoint_) place.read->on_checkpoint_begun();
  source_->freeze();
}

void LongReads::on_frozen(std::shared_ptr<const store::Snapshot> snapshot, bool (*allocated_much)()) {
  Result<Checkpoint> state = Checkpoint::decode(snapshot->checkpoint());
  CHECK(state.ok());                                          // this process has just encoded it
  state->catalog.capacity = source_->state.catalog.capacity;  // which is not encoded, and sets the work limit
  const auto copy = std::make_shared<FrozenCopy>(
      env_, workers_, std::move(snapshot), *std::move(state), [this, gone = sources_gone_](const Status& cause) {
        gone == sources_gone_ ? source_->on_damage(cause) : damage_->this_turn();
      });
  copy->cache().set_budget(std::max(budget_bytes() / kFrozenCacheShare, kMiB));
  copy->cache().set_work_bytes(keyspace::work_bytes_in(source_->state.catalog.capacity.memory_bytes));
  copy->cache().on_growth([this](size_t bytes) {
    if (source_) source_->on_growth(bytes);
  });
  copy->cache().large_operation = source_->cache.large_operation;
  copy->cache().watch_allocations(allocated_much);

  freezing_ = false;
  std::erase_if(frozen_, [](const auto& earlier) { return earlier.expired(); });
  frozen_.push_back(copy);
  while (!awaiting_checkpoint_.empty()) awaiting_checkpoint_.front().read->take_snapshot(copy);
  runner_->next_turn();
}

void LongReads::give_up_checkpoints() {
  abandon_if([](const Read& read) { return read.is_frozen(); });
}

bool LongReads::are_worth_waiting_for() const {
  const auto holds_old_files = [](const Place& place) {
    return place.read->outlasts_source && place.read->is_frozen();
  };
  return std::ranges::any_of(all_, holds_old_files) &&
         env_.loop.now() < std::min(patient_until_, moved_at_ + kStandstillMax);
}

LongReads::Progress LongReads::collect(resp::Reply& reply, Backend::Waiter& waiter, Outcome& outcome) {
  return static_cast<Read&>(*waiter.hold).collect(reply, outcome);
}

Backend::Read LongReads::collect_rest(resp::Reply& reply, Backend::Waiter& waiter, Outcome& outcome) {
  const Progress progress = waiter.is_long() ? collect(reply, waiter, outcome) : Progress::kLost;
  return progress == Progress::kWaiting ? Backend::Read::kCold
         : progress == Progress::kPart  ? Backend::Read::kPart
         : progress == Progress::kDone  ? Backend::Read::kDone
                                        : Backend::Read::kBroken;
}

void LongReads::schedule(Read& read) {
  read.place.unlink();
  ready_.push_back(read.place);
  if (!runner_->pending()) runner_->next_turn();
}

void LongReads::run_some() {
  freeze_if_wanted();
  const Instant start = env_.loop.now();
  const Instant deadline = start + std::clamp(start - rested_at_, kSliceMin, kSliceMax);
  // Each has one step at most, since the simulator's clock stands still meanwhile.
  for (size_t left = ready_.size(); left > 0 && !ready_.empty() && env_.loop.now() < deadline; --left) {
    Read& read = *ready_.front().read;
    read.place.unlink();
    read.step(deadline);
  }
  rested_at_ = env_.loop.now();
  if (!ready_.empty()) runner_->next_turn();
}

bool LongReads::lanes_are_taken() const {
  return lanes_in_use_ >= std::max(budget_bytes() / kBudgetBytesPerLane, kLanesMin);
}

bool LongReads::take_read_slot(Read& read) {
  if (read.has_read_slot) return true;
  const bool has_lane = read.has_lane() || !lanes_are_taken();
  read.has_read_slot = has_lane && read_slots_taken_ < std::max<size_t>(budget_bytes() / kBudgetBytesPerReadSlot, 1);
  read_slots_taken_ += read.has_read_slot ? 1 : 0;
  if (!read.has_read_slot) awaiting_read_slot_.push_back(read.place);
  return read.has_read_slot;
}

void LongReads::free_read_slot(Read& read) {
  read_slots_taken_ -= std::exchange(read.has_read_slot, false) ? 1 : 0;
  while (!awaiting_read_slot_.empty()) schedule(*awaiting_read_slot_.front().read);
}

std::unique_ptr<Lane> LongReads::take_lane(FrozenCopy* frozen) {
  ++lanes_in_use_;
  if (frozen != nullptr) return std::make_unique<Lane>(env_, frozen->cache());
  if (idle_lanes_.empty()) return std::make_unique<Lane>(env_, source_->cache);
  std::unique_ptr<Lane> lane = std::move(idle_lanes_.back());
  idle_lanes_.pop_back();
  return lane;
}

void LongReads::give_back(std::unique_ptr<Lane> lane, const FrozenCopy* frozen) {
  --lanes_in_use_;
  lane->give_up();
  if (frozen == nullptr && idle_lanes_.size() < kIdleLanesMax) idle_lanes_.push_back(std::move(lane));
}

}  // namespace lockstep::machine
