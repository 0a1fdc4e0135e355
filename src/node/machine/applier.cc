#include "node/machine/applier.h"

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/logging.h"
#include "common/base/planted.h"
#include "common/base/prefetch.h"
#include "common/io/interleave.h"
#include "node/commands/tally.h"
#include "node/machine/behaviour.h"
#include "node/machine/capacity.h"

namespace lockstep::machine {
namespace {

// Applying may take twice as long as clients have just had. A fixed slice fell behind whenever their turns grew long,
// and every write on every node then waited in the backlog.
constexpr Duration kSliceMin = 200us;
constexpr Duration kSliceMax = 4ms;
constexpr Duration kSliceOfLongOperation = 1ms;
constexpr Duration kMemoryPollPeriod = 2ms;
constexpr Duration kSpoolPollPeriod = 200us;
constexpr size_t kBehindOperations = 4096;  // then always the longest, or the node would lose its lease
// Writes pile up behind a slow disk read, and if all were answered at once, reads would queue behind those replies.
constexpr Duration kLongWait = 500us;
constexpr Duration kSlicePerLateReply = 20us;
constexpr uint64_t kUnitsOfLongOperation = 4096;  // more than any slice, so the clock need not be read to end it
constexpr size_t kFetchedBytesMax = 512;

thread_local OperationId running_id;

}  // namespace

Applier::Applier(io::Env& env, cache::Cache& cache, Runner& runner, Checkpoint& state, Admission& admission,
                 Listener& listener)
    : env_(env),
      cache_(cache),
      runner_(runner),
      state_(state),
      admission_(admission),
      listener_(listener),
      repeats_count_(env.chaos.planted("no-deduplication")),
      local_clock_expires_(env.chaos.planted("expire-by-local-clock")),
      received_roster_(state.roster),
      pump_(env.loop.alarm([this] { pump(); })) {
  measure_capacity(state_);
}

Applier::~Applier() {
  lane_.give_up();
  running_id = {};
}

OperationId Applier::running() { return running_id; }

void Applier::set_running(OperationId operation_id) {
  const OperationId before = std::exchange(running_id, operation_id);
  if (before == on_trial_ || operation_id == on_trial_) watch_trial_(operation_id == on_trial_);
}

void Applier::put_on_trial(OperationId operation_id, Callback<void(bool running)> watch) {
  on_trial_ = operation_id;
  watch_trial_ = std::move(watch);
}

void Applier::receive(feed::Entry entry, Outbox* outbox) {
  CHECK(entry.position == state_.position + entries_.size() + 1);
  received_roster_.observe(entry);
  Rng seeds(entry.seed);
  uint32_t index = 0;
  for (const feed::Proposal& proposal : entry.proposals) {
    const bool accepted = received_roster_.accept(proposal);
    if (!accepted && !strikes(repeats_count_)) continue;
    const auto own = outbox != nullptr && accepted ? outbox->of(proposal) : std::span<Outbox::Submission>();
    size_t number = 0;
    for (Decoder in(proposal.payload); !in.empty(); ++number) {
      const View bytes = in.string();
      operations_.push_back({.bytes = bytes,
                             .origin = proposal.origin,
                             .own = number < own.size() ? &own[number] : nullptr,
                             .operation_id = {entry.position, index++},
                             .time = entry.time,
                             .seed = seeds(),
                             .keys = lookahead_.add(bytes)});
    }
  }
  entry_bytes_ += entry.bytes + sizeof(QueuedEntry);
  entries_.push_back({std::move(entry), state_.version + operations_.size()});
  if (!pump_->pending()) pump_->this_turn();
}

Vouchers Applier::vouchers(feed::Incarnation self) const {
  Vouchers vouchers(voucher());
  for (const feed::Roster* roster : std::array<const feed::Roster*, 2>{&state_.roster, &received_roster_}) {
    for (const auto& [member, seat] : roster->seats()) {
      if (member != self) vouchers.count(member);
    }
  }
  for (const Queued& queued : operations_) {
    if (queued.origin != self) vouchers.note(queued.origin, queued.bytes);
  }
  return vouchers;
}

bool Applier::waits_in_sweep_of_another() const {
  if (operations_.empty()) return false;
  const Queued& first = operations_.front();
  return first.hold && first.hold->waiting() && first.own == nullptr && kind_of(first.bytes) == Kind::kSweep;
}

void Applier::pump() {
  const Instant start = env_.loop.now();
  const bool behind = operations_.size() > kBehindOperations;
  const Instant deadline = start + (behind ? kSliceMax : std::clamp(2 * (start - rested_at_), kSliceMin, kSliceMax));
  deadline_ = std::min(deadline, start + kSliceOfLongOperation);
  late_replies_ = 0;
  bool more = false;
  for (int steps = 1; !entries_.empty() && !outgrown_; ++steps) {
    if (cache_.congested() && !suspended()) break;
    replies_pile_up_ = replies_pile_up_ && reply_backlog() == Observer::Backlog::kSpooling;
    if (replies_pile_up_) {
      pump_->after(kSpoolPollPeriod);
      break;
    }
    if (!begun_ && !listener_.takes_entry()) break;
    if (!begun_) begin_entry();
    if (state_.version < entries_.front().last_version && !apply(operations_.front())) {
      if (!waiting_since_) waiting_since_ = env_.loop.now();
      more = !suspended() && scout_ahead(deadline);
      if (!suspended() && !more && std::exchange(rehearsal_due_, false)) rehearse();
      break;
    }
    if (state_.version == entries_.front().last_version) end_entry();
    if (std::exchange(ran_long_, false) || replies_pile_up_) {
      more = true;
      break;
    }
    if (steps % kOperationsPerClockReading != 0) continue;
    const Instant now = env_.loop.now();
    if (now + (behind ? 0 : late_replies_) * kSlicePerLateReply > deadline || env_.chaos.sometimes("slice ends")) {
      if (late_replies_ > 0 && now < deadline) scout_ahead(deadline);
      more = true;
      break;
    }
  }
  if (more) pump_->next_turn();
  rested_at_ = env_.loop.now();
  counters_.busy += rested_at_ - start;
  listener_.on_rest();
}

void Applier::begin_entry() {
  const feed::Entry& entry = entries_.front().entry;
  begun_ = true;
  state_.time = entry.time;
  if (state_.catalog.behaviour >= 4) state_.watches.on_time(entry.time);
  if (state_.roster.observe(entry)) {
    measure_capacity(state_);
    state_.allowances.keep_members(state_.roster);
    state_.watches.keep_members(state_.roster);
  }
  full_ = full();
  changed_in_entry_ = 0;
}

void Applier::end_entry() {
  const feed::Entry& entry = entries_.front().entry;
  for (const feed::Proposal& proposal : entry.proposals) state_.roster.accept(proposal);
  state_.position = entry.position;
  keyspace::Skips& skips = state_.catalog.since3.skips;
  if (precedent_ != nullptr) precedent_->on_entry_applied(entry.position, skips);
  if (state_.catalog.behaviour >= 3 && skips.known_from == 0) skips.known_from = entry.position + 1;
  if (state_.catalog.behaviour >= 4 && state_.draw_secret == 0) state_.draw_secret = entry.seed;
  entry_bytes_ -= entry.bytes + sizeof(QueuedEntry);
  entries_.pop_front();
  begun_ = false;
  if (to_scout_again_.size() > kScoutedAheadMax || operations_.empty()) {
    std::erase_if(to_scout_again_, [&](keyspace::Version version) { return version <= state_.version; });
  }
  listener_.on_entry_applied();
}

bool Applier::decode(const Queued& queued) { return operation_.decode(queued.bytes); }

bool Applier::apply(Queued& queued) {
  fetch_queue();
  lookahead_.prepare_to_run(queued.keys);
  const bool done = step(queued);
  admission_.set_held_up(!done);
  if (!done && !held_up_since_) held_up_since_ = env_.loop.now();
  if (!done) return false;
  held_up_since_.reset();
  ++state_.version;
  ++counters_.operations;
  if (queued.is_delivered) answer(*queued.own);
  operations_.pop_front();
  io::interleave();
  return true;
}

// What has waited in the queue has mostly left the processor's cache. Each step needs the one before, so they are taken
// for successive operations.
void Applier::fetch_queue() const {
  if (operations_.size() <= 3) return;
  prefetch_bytes(&operations_[3], sizeof(Queued));
  const Queued& later = operations_[2];
  prefetch_bytes(later.bytes.data(), std::min(later.bytes.size(), kFetchedBytesMax));
  if (later.own != nullptr) prefetch_bytes(later.own, sizeof *later.own);
}

// Returns whether it is done, or else waits for the disk.
bool Applier::step(Queued& queued) {
  if (!is_ready(queued)) return false;
  set_running(queued.operation_id);
  if (!suspended() && !take_up(queued)) {
    set_running({});
    return true;
  }
  const bool voided = is_void(queued) || fate_ == Precedent::Fate::kTurnedDown;
  const bool runs = !voided && (operation_.kind == Kind::kRequest || is_current_sweep());
  const bool done = !runs || run_in_turn(queued);
  if (!suspended()) set_running({});  // one that never ends may be aborted between two slices
  if (!done) return false;
  if (runs && outcome_.sweeps_on) {
    begin_next_pass(queued);
    return false;
  }
  if (state_.catalog.settings.databases > state_.catalog.database_count()) state_.catalog.add_databases();
  if (operation_.kind == Kind::kUpgrade) {
    upgrade(state_, cache_.sizes());
    note_memory(state_, queued.origin, operation_.detail);
  }
  if (runs && operation_.kind == Kind::kSweep && state_.catalog.behaviour >= 2) state_.last_sweep = state_.version + 1;
  if (operation_.kind == Kind::kAdmission) hear(queued.origin, operation_.detail);
  if (operation_.request.terms && operation_.request.terms->heavy()) {
    admission_.on_heavy(queued.origin, std::exchange(heavy_time_, 0us));
  }
  if (voided && queued.own != nullptr && queued.own->ticket) admission_.on_voided(*queued.own, queued.bytes);
  if (!voided && (!runs || settle(queued))) deliver(queued);
  return true;
}

// Whether the disk has delivered what the operation has asked for so far.
bool Applier::is_ready(Queued& queued) {
  if (!queued.is_first && queued.own != nullptr) {
    if (Observer* observer = queued.own->ticket ? listener_.observer() : nullptr)
      observer->before_apply(*queued.own->ticket);
    admission_.on_begun(*queued.own);
  }
  if (!std::exchange(queued.is_first, true) && queued.hold && queued.hold->waiting() && was_scouted_in_vain(queued))
    queued.hold.reset();
  if (queued.hold) queued.hold->make_urgent();
  if (queued.hold && queued.hold->waiting()) return false;
  if (const auto since = std::exchange(waiting_since_, std::nullopt); since && env_.loop.now() - *since > kLongWait) {
    late_until_ = state_.version + operations_.size();
  }
  if (const auto since = std::exchange(stalled_at_, std::nullopt)) {
    rehearsal_due_ = false;
    stall_ += (env_.loop.now() - *since - stall_) / 8;
    depths_.set_read_delay(stall_);
  }
  return true;
}

// Decodes the operation for its turn. Returns false if it is skipped, and nothing of it is left to run.
bool Applier::take_up(const Queued& queued) {
  const bool skipped = skipped_.contains(queued.operation_id);
  if (!decode(queued)) {
    if (!skipped) DIE("the log holds an operation that this program does not know: upgrade it");
    return false;
  }
  fate_ = Precedent::Fate::kOpen;
  if (precedent_ != nullptr && operation_.kind == Kind::kRequest) recall_fate(queued);
  if (!skipped) return true;
  // Without its fence, every later write of a connection would be void.
  if (precedent_ != nullptr && fence_in(operation_)) hear(queued.origin, operation_.detail);
  if (fate_ != Precedent::Fate::kRan) return false;
  // Only this stays of it: the scripts that later calls need, and marks on the libraries that it removed.
  rerun_ = {.is_exact = rerun_.is_exact,
            .scripts = std::move(rerun_.scripts),
            .keeps_scripts = rerun_.keeps_scripts,
            .is_skipped = true};
  return operation_.keep_removals_of_libraries() || !rerun_.scripts.empty();
}

void Applier::recall_fate(const Queued& queued) {
  const Precedent::Attempt attempt = attempt_of(queued);
  fate_ = precedent_->fate_of(queued.operation_id, attempt);
  if (fate_ == Precedent::Fate::kRan) {
    rerun_ = precedent_->rerun_of(queued.operation_id, attempt.version, operation_.request);
  } else if (fate_ != Precedent::Fate::kOpen) {
    precedent_->on_left_out(queued.operation_id, attempt, fate_);
  }
  if (fate_ == Precedent::Fate::kBounced && !is_void(queued))
    state_.allowances.bounce(queued.origin, attempt.connection, attempt.version);
}

// Of two nodes' proposals of the same sweep, the second would meet keys that nobody has read.
bool Applier::is_current_sweep() const {
  return operation_.kind == Kind::kSweep &&
         (operation_.detail.empty() || operation_.detail == serialize(state_.last_sweep));
}

Observer::Backlog Applier::reply_backlog() const {
  const Observer* observer = listener_.observer();
  return observer != nullptr ? observer->reply_backlog() : Observer::Backlog::kNone;
}

// Long operations come in runs, as in a bulk load, and beginning each of them twice would double its cost.
bool Applier::is_like_last_long(const Queued& queued) const {
  return queued.bytes.size() < 2 * last_long_bytes_ && 2 * queued.bytes.size() > last_long_bytes_ &&
         Depths::kind_of(operation_.request) == last_long_kind_;
}

Precedent::Attempt Applier::attempt_of(const Queued& queued) const {
  const std::optional<Terms>& terms = operation_.request.terms;
  return {state_.version + 1, queued.origin, terms ? terms->connection : 0};
}

bool Applier::is_void(const Queued& queued) const {
  const std::optional<Terms>& terms = operation_.request.terms;
  return terms && state_.allowances.voids(queued.origin, terms->connection);
}

// Returns whether it is done, or else waits for the disk.
bool Applier::run_in_turn(Queued& queued) {
  const bool stubborn =
      queued.hold && (queued.hold->is_stubborn() || env_.chaos.sometimes("an operation is suspended"));
  const bool heavy = operation_.request.terms && operation_.request.terms->heavy();
  const Instant start = heavy ? env_.loop.now() : Instant();
  const auto make_hold = [&]() -> cache::Hold& { return hold_of(queued, state_.version + 1); };
  const bool planned =
      operation_.request.terms && operation_.request.terms->plan && state_.allowances.holds(*operation_.request.terms);
  if (planned && !heavy && !queued.hold && !runner_.load_keys(operation_.request, make_hold)) return false;
  queued.is_long = queued.is_long || is_like_last_long(queued) || heavy || stubborn ||
                   env_.chaos.sometimes("an operation seems long");
  std::optional<Runner::End> end;
  if (!queued.is_long) end = execute(runner_, queued, state_.version + 1, Runner::Purpose::kApply);
  queued.is_long = queued.is_long || end == Runner::End::kGaveUp;
  if (queued.is_long && !held_up_since_) held_up_since_ = env_.loop.now();
  if (queued.is_long) end = execute_a_slice(queued, stubborn);
  if (heavy) heavy_time_ += env_.loop.now() - start;
  if (end == Runner::End::kDone) {
    ran_long_ = ran_in_->units() > kUnitsOfLongOperation;
    return true;
  }
  if (!queued.hold->waiting()) return false;
  ++counters_.stalls;
  stalled_at_ = env_.loop.now();
  if (suspended()) return false;
  scout_near_again();
  note_stall();
  return false;
}

// Accounts for the request that has just run, and returns whether it took effect.
bool Applier::settle(Queued& queued) {
  const bool owed = queued.own != nullptr && queued.own->ticket;
  if (precedent_ != nullptr && operation_.kind == Kind::kRequest) {
    precedent_->on_outcome(queued.operation_id, attempt_of(queued), outcome_);
  }
  uint64_t units = ran_in_->units();
  uint64_t disk_units = state_.catalog.behaviour >= 3 ? ran_in_->disk_units() : 0;
  uint32_t links = 0;
  if (const auto& terms = operation_.request.terms) {
    const uint64_t granted =
        outcome_.bounced && needs_checkpoint() ? 0 : state_.allowances.grant(*terms, queued.bytes.size());
    changed_in_entry_ += outcome_.changed_bytes;
    const bool ran_out =
        outcome_.bounced && !outcome_.strayed && !outcome_.outgrew_room && outcome_.contested_by.empty();
    units = ran_out ? granted : std::min(units, granted);
    disk_units = std::min(disk_units, granted);
    state_.allowances.spend(*terms, queued.bytes.size(), units + disk_units);
    if (state_.catalog.behaviour >= 3) links = state_.links.add(*terms, outcome_.unnamed);
    if (outcome_.bounced) state_.allowances.bounce(queued.origin, terms->connection, state_.version + 1);
  }
  if (state_.catalog.behaviour >= 4) follow_watches(queued);
  if (Observer* observer = held_up_since_ ? listener_.observer() : nullptr)
    observer->on_stall(queued.origin, operation_.request, outcome_, env_.loop.now() - *held_up_since_);
  if (owed)
    outcome_.bounced ? admission_.on_bounced(*queued.own, queued.bytes, units, links, outcome_)
                     : admission_.on_ran(*queued.own, units + disk_units, links);
  return !outcome_.bounced;
}

void Applier::follow_watches(const Queued& queued) {
  const Request& request = operation_.request;
  if (!outcome_.bounced) state_.watches.on_note(queued.origin, request.note, state_.version + 1, queued.time);
  if (!request.guard) return;
  state_.watches.on_transaction(*request.guard, outcome_);
  Observer* observer = queued.own != nullptr ? listener_.observer() : nullptr;
  if (observer == nullptr) return;
  if (!outcome_.contested_by.empty()) observer->on_contest(*request.guard, outcome_.contested_by);
  if (outcome_.discarded_by != 0) observer->on_discard(*request.guard, outcome_.discarded_by);
}

void Applier::hear(feed::Incarnation origin, View detail) {
  std::optional<Word> word = deserialize<Word>(detail);
  if (!word) DIE("the log holds an operation that this program does not know: upgrade it");
  if (const auto* fence = std::get_if<Fence>(&*word))
    state_.allowances.fence(origin, fence->connection, fence->bounced);
  admission_.on_word(origin, *std::move(word));
}

Runner::Run Applier::how_to_run(const Queued& queued, keyspace::Version version, Runner::Purpose purpose) const {
  const std::optional<Terms>& terms = operation_.request.terms;
  const UnixMs now = strikes(local_clock_expires_) ? env_.loop.wall_ms() : queued.time;
  return {.purpose = purpose,
          .now = now,
          .clock = now,
          .version = version,
          .seed = terms && terms->plan ? terms->plan->seed : queued.seed,
          .full = state_.catalog.behaviour < 2 ? full_ : full(),
          .hold = queued.hold.get(),
          .sweep_pass = queued.sweep_pass};
}

Runner::End Applier::execute(Runner& runner, Queued& queued, keyspace::Version version, Runner::Purpose purpose) {
  const bool real = purpose != Runner::Purpose::kScout;
  // Somebody may begin to listen while an operation is suspended.
  const Observer* observer = real ? listener_.observer() : nullptr;
  Runner::Run how = how_to_run(queued, version, purpose);
  if (observer != nullptr && (suspended() || observer->wants_events())) how.events = &events_;
  if (real) how.effects = effects_;
  if (real) how.followers = &followers_;
  if (real) how.watches = {&state_.watches, queued.origin};
  if (real && fate_ == Precedent::Fate::kRan) how.rerun = &rerun_;
  // A scout is held to the allowance too, or apply would wait for reads of which the operation can use none.
  if (const auto& terms = operation_.request.terms; terms && how.rerun == nullptr) {
    how.allowance = state_.allowances.grant(operation_.request, queued.bytes.size(), state_.catalog.behaviour);
    if (real && needs_checkpoint()) how.allowance.units = 0;
    how.reply_room = terms->reply_room;
    how.allows_links = state_.links.allow(*terms);
  }
  if (real && !suspended()) how.patience = kUnslicedWork;
  if (real && suspended() && operation_.kind == Kind::kRequest && is_smaller_than_all(state_, memory_bytes_)) {
    how.patience.bytes = keyspace::work_bytes_in(memory_bytes_);
  }
  if (real) ran_in_ = &runner.txn();
  const bool owed = real && queued.own != nullptr && queued.own->ticket;
  how.traced = owed && queued.own->traced;
  resp::Reply reply = owed ? resp::Reply(reply_, queued.own->protocol) : resp::Reply(nullptr, nullptr);
  Bytes unsent;
  if (real && precedent_ != nullptr) {
    how.lists_duds = precedent_->wants_duds(queued.operation_id);
    const auto pops = [](const Step& step) { return commands::is_pop(*step.command); };
    if (!owed && std::ranges::any_of(operation_.request.steps, pops)) reply = {unsent, resp::Protocol::kResp2};
  }
  const uint64_t lookups_before = cache_.counters().lookups;
  const Runner::End end = runner.run(operation_.kind == Kind::kSweep ? nullptr : &operation_.request, how, reply,
                                     outcome_, [&]() -> cache::Hold& { return hold_of(queued, version); });
  if (!real || end == Runner::End::kCold) {
    if (!queued.kind) queued.kind = Depths::kind_of(operation_.request);
    queued.lookups = static_cast<uint16_t>(std::min<uint64_t>(cache_.counters().lookups - lookups_before, UINT16_MAX));
  }
  return end;
}

// Reads go on between the slices, and see the state before the operation. Returns how it ended, if it has.
std::optional<Runner::End> Applier::execute_a_slice(Queued& queued, bool suspends) {
  Runner& runner = lane_.runner();
  if (!suspended()) {
    ++counters_.sliced;
    counters_.suspensions += suspends ? 1 : 0;
    hold_of(queued, state_.version + 1);
    lane_.enter(snapshot_.emplace(cache_, nullptr), state_.catalog);
    runner.set_fingerprint(runner_.fingerprint());
    lane_.start(suspends, [&] { sliced_end_ = execute(runner, queued, state_.version + 1, Runner::Purpose::kApply); });
  }
  const Lane::Stop stop = lane_.advance(deadline_);
  if (stop == Lane::Stop::kSliceEnded) pump_->next_turn();
  if (stop == Lane::Stop::kShortOfMemory) pump_->after(kMemoryPollPeriod);
  if (stop != Lane::Stop::kOver) return std::nullopt;
  snapshot_.reset();
  outgrown_ = sliced_end_ == Runner::End::kGaveUp;
  CHECK(!outgrown_ || is_smaller_than_all(state_, memory_bytes_));
  if (sliced_end_ == Runner::End::kDone) {
    last_long_bytes_ = runner.txn().units() > kUnslicedWork.units ? queued.bytes.size() : 0;
    last_long_kind_ = Depths::kind_of(operation_.request);
  }
  state_.catalog = lane_.catalog();
  runner_.set_fingerprint(runner.fingerprint());
  runner.move_counts_to(runner_.counts());
  return sliced_end_;
}

// Reads may run in between. What a pass removes is hidden from them already.
void Applier::begin_next_pass(Queued& sweep) {
  deliver_events(sweep);
  ++sweep.sweep_pass;
  sweep.hold.reset();
  pump_->next_turn();
}

void Applier::deliver_events(const Queued& queued) {
  if (!operation_.request.note.empty() || !events_.empty()) listener_.on_changed();
  if (Observer* observer = operation_.request.note.empty() && events_.empty() ? nullptr : listener_.observer()) {
    if (!operation_.request.note.empty()) observer->on_note(queued.origin, operation_.request.note, outcome_);
    events_.visit_in_parts([&](std::span<const keyspace::Event> part) { observer->on_events(part); });
  }
  events_.clear();
}

void Applier::deliver(Queued& queued) {
  if (operation_.kind != Kind::kRequest && operation_.kind != Kind::kPlace) {
    listener_.on_signal(operation_.kind, queued.origin, operation_.detail);
  }
  deliver_events(queued);
  queued.is_delivered = queued.own != nullptr;
}

// The state is whole again by now, so the listener may read it.
void Applier::answer(Outbox::Submission& own) {
  late_replies_ += state_.version <= late_until_ ? 1 : 0;
  if (const auto ticket = std::exchange(own.ticket, std::nullopt)) listener_.on_own(*ticket, reply_, outcome_);
  if (reply_.size() > kKiB && reply_backlog() != Observer::Backlog::kNone) replies_pile_up_ = true;
  reply_.clear();
  if (reply_.capacity() > 64 * kKiB) reply_.shrink_to_fit();
}

cache::Hold& Applier::hold_of(Queued& queued, keyspace::Version version) {
  if (!queued.hold) {
    queued.hold = std::make_unique<cache::Hold>(cache_, [this, version] {
      if (version > state_.version + 1) to_scout_again_.push_back(version);
      if (!pump_->pending()) pump_->this_turn();
    });
    queued.hold->set_logged();
  }
  if (version == state_.version + 1) queued.hold->make_urgent();
  return *queued.hold;
}

}  // namespace lockstep::machine
