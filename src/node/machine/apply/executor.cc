#include "node/machine/apply/executor.h"

#include <absl/cleanup/cleanup.h>

#include "common/base/check.h"
#include "common/base/planted.h"
#include "node/machine/admission/backdating.h"
#include "node/machine/admission/depths.h"
#include "node/machine/apply/accounting.h"
#include "node/machine/behaviour.h"
#include "node/machine/capacity.h"
#include "node/machine/purge.h"

namespace lockstep::machine {
namespace {

constexpr size_t kReplyBytesKept = 64 * kKiB;

[[noreturn]] void die_of_unknown_operation() {
  DIE("the log holds an operation that this program does not know: upgrade it");
}

// A client that only reads may load scripts too.
bool is_only_about_scripts(const Request& request) {
  return std::ranges::all_of(request.steps, [](const Step& step) { return step.command->name.starts_with("script|"); });
}

}  // namespace

Executor::Executor(const DryRun::Ground& ground, Parts parts)
    : env_(ground.env),
      cache_(ground.cache),
      runner_(ground.runner),
      state_(ground.state),
      queue_(parts.queue),
      suspects_(parts.suspects),
      replay_(parts.replay),
      admission_(parts.admission),
      listener_(parts.listener),
      counters_(parts.counters),
      followers_(std::move(parts.followers)),
      local_clock_expires_(env_.chaos.planted("expire-by-local-clock")) {}

void Executor::begin_entry() {
  full_at_entry_ = full();
  changed_in_entry_ = 0;
}

bool Executor::is_ready(QueuedOperation& first) {
  if (!std::exchange(current_.has_begun, true)) begin(first);
  if (!first.hold) return true;
  first.hold->make_urgent();
  if (first.hold->waiting()) note_held_up();
  return !first.hold->waiting();
}

void Executor::announce(QueuedOperation& own) {
  if (std::exchange(own.is_announced, true)) return;
  if (Observer* observer = own.own->ticket ? listener_.observer() : nullptr) observer->before_apply(*own.own->ticket);
  admission_.on_begun(*own.own);
}

void Executor::begin(QueuedOperation& first) {
  if (first.own != nullptr) announce(first);
  current_.is_long = first.is_long;
  if (first.waits_for_disk() && was_prepared_in_vain(first)) first.hold.reset();
}

// It is void, or may now bounce before it needs what was asked for.
bool Executor::was_prepared_in_vain(QueuedOperation& first) {
  if (Trail::footprint_in(first.bytes)) return true;  // which was for those ahead of it
  const Operation* operation = queue_.decode(first);
  if (operation == nullptr || !operation->request.terms) return false;
  const Terms& terms = *operation->request.terms;
  return is_void(first, operation->request, state_) || !state_.allowances.holds(terms) || !state_.links.allow(terms);
}

void Executor::note_held_up() {
  if (!current_.held_up_since) current_.held_up_since = env_.loop.now();
}

Executor::Progress Executor::advance(QueuedOperation& first) {
  if (members_have_changed_ && state_.catalog.has(Feature::kAbandonedPartsErased)) [[unlikely]] {
    if (!erase_abandoned_parts(state_.roster, cache_, [&]() -> cache::Hold& { return queue_.hold_of(first); }))
      return Progress::kWaits;
    members_have_changed_ = false;
  }
  if (is_part_or_join(first.bytes) && state_.catalog.has(Feature::kRequestsInParts)) [[unlikely]] {
    if (const std::optional<Progress> progress = apply_part(first)) return *progress;
  }
  suspects_.set_running(first.id);
  const Operation* operation = suspended() ? first.decoded.get() : take_up(first);
  const bool voided = operation != nullptr && (is_void(first, operation->request, state_) || replay_.was_turned_down());
  const bool runs = operation != nullptr && !voided && is_to_be_run(*operation, state_);
  Progress progress = runs ? run(first, *operation) : Progress::kDone;
  if (!suspended()) suspects_.set_running({});  // one that never ends may be aborted between two slices
  current_.observer = listener_.observer();

  // Reads may run between two passes of a sweep. What a pass removes is hidden from them already.
  if (runs && is_done(progress) && outcome_.sweeps_on) {
    deliver_events(first, operation->request);
    ++current_.sweep_pass;
    first.hold.reset();
    progress = Progress::kPauses;
  }
  if (!is_done(progress)) {
    note_held_up();
    return progress;
  }
  // Before anybody is told, since whoever reads or takes a snapshot from now on sees what it has done.
  state_.version = first.version;
  state_.time = time_after_told(first.time, state_.catalog);
  if (operation != nullptr) conclude(first, *operation, voided, runs);
  return progress;
}

std::optional<Executor::Progress> Executor::apply_part(QueuedOperation& first) {
  const PartJoiner::Step step =
      joiner_.advance(first.bytes, first.origin, state_.roster, cache_, queue_.hold_of(first));
  if (step == PartJoiner::Step::kCold) return Progress::kWaits;
  if (step == PartJoiner::Step::kGoesOn) return Progress::kPauses;
  if (step == PartJoiner::Step::kJoined) {
    first.bytes = joiner_.request();
    first.decoded.reset();
  }
  return std::nullopt;
}

// Returns null if the operation is skipped, and nothing of it is left to run.
const Operation* Executor::take_up(QueuedOperation& first) {
  const bool skipped = suspects_.is_skipped(first.id);
  if (skipped) first.decoded.reset();  // an earlier attempt may have cut it down
  Operation* operation = queue_.decode(first);
  if (operation == nullptr) {
    if (!skipped) die_of_unknown_operation();
    return nullptr;
  }
  replay_.recall(first, *operation);
  if (!skipped) return operation;
  // Without its fence, every later write of a connection would be void.
  if (replay_.is_under_way() && fence_in(*operation)) hear(first.origin, operation->detail);
  return replay_.keep_remains(*operation) ? operation : nullptr;
}

Executor::Progress Executor::run(QueuedOperation& first, const Operation& operation) {
  const std::optional<Terms>& terms = operation.request.terms;
  const bool stubborn = first.hold && (first.hold->is_stubborn() || env_.chaos.sometimes("an operation is suspended"));
  const bool heavy = terms && terms->heavy();
  const bool planned = terms && terms->plan && state_.allowances.holds(*terms);
  if (planned && !heavy && !first.hold &&
      !runner_.load_keys(operation.request, [&]() -> cache::Hold& { return queue_.hold_of(first); })) {
    return Progress::kWaits;
  }
  if (last_long_bytes_ > 0) first.kind = Depths::kind_of(operation.request);
  if (!current_.is_long && !is_like_last_long(first) && !heavy && !stubborn &&
      !env_.chaos.sometimes("an operation seems long")) {
    const Runner::End end = run_with(runner_, first, operation);
    if (end != Runner::End::kGaveUp) return progress_after(end, first);
  }
  current_.is_long = true;
  note_held_up();
  const Instant start = env_.loop.now();
  const Progress progress = run_a_slice(first, operation, stubborn);
  if (heavy) current_.heavy_time += env_.loop.now() - start;
  return progress;
}

// Reads go on between the slices, and see the state before the operation.
Executor::Progress Executor::run_a_slice(QueuedOperation& first, const Operation& operation, bool suspends_at_misses) {
  Runner& runner = lane_.runner();
  if (!suspended()) {
    ++counters_.sliced;
    counters_.suspensions += suspends_at_misses ? 1 : 0;
    queue_.hold_of(first);
    lane_.enter(snapshot_.emplace(cache_, nullptr), state_.catalog);
    runner.set_fingerprint(runner_.fingerprint());
    lane_.start(suspends_at_misses, [&] { sliced_end_ = run_with(runner, first, operation); });
  }
  switch (lane_.advance(slice_deadline_)) {
    case Lane::Stop::kSliceEnded:
      return Progress::kPauses;
    case Lane::Stop::kShortOfMemory:
      return Progress::kShortOfMemory;
    case Lane::Stop::kWaits:
      return progress_after(Runner::End::kCold, first);
    case Lane::Stop::kOver:
      break;
  }
  snapshot_.reset();
  if (sliced_end_ == Runner::End::kDone) {
    last_long_bytes_ = runner.txn().units() > kUnslicedWork.units ? first.bytes.size() : 0;
    last_long_kind_ = Depths::kind_of(operation.request);
  }
  state_.catalog = lane_.catalog();
  runner_.set_fingerprint(runner.fingerprint());
  runner.move_counts_to(runner_.counts());
  if (sliced_end_ != Runner::End::kGaveUp) return progress_after(sliced_end_, first);
  CHECK(is_smaller_than_all(state_, memory_bytes_));
  return Progress::kOutgrown;
}

Runner::End Executor::run_with(Runner& runner, QueuedOperation& first, const Operation& operation) {
  const Request& request = operation.request;
  Runner::Run how = settings_for(first, request, state_, replay_.rerun());
  how.purpose = Runner::Purpose::kApply;
  if (strikes(local_clock_expires_)) how.now = how.clock = env_.loop.wall_ms();
  how.full = !state_.catalog.has(Feature::kFullnessPerOperation) ? full_at_entry_ : full();
  // Somebody may begin to listen while an operation is suspended.
  if (const Observer* observer = listener_.observer(); observer != nullptr && (suspended() || observer->wants_events()))
    how.events = &events_;
  how.effects = effects_;
  how.followers = &followers_;
  how.recent_removals = &admission_.recent_removals();
  how.watched_removals = &state_.watches.removals();
  if (first.own != nullptr) how.unnamed = &trail_.end();
  how.watches = {&state_.watches, first.origin};
  how.sweep_pass = current_.sweep_pass;
  how.traced = first.is_owed_reply() && first.own->traced;
  how.lists_no_effects = replay_.wants_no_effects(first);
  if (request.terms && how.rerun == nullptr && needs_checkpoint()) how.allowance.units = 0;
  if (!suspended()) {
    how.patience = kUnslicedWork;
  } else if (operation.kind == Kind::kRequest && is_smaller_than_all(state_, memory_bytes_)) {
    how.patience.bytes = keyspace::work_bytes_in(memory_bytes_);
  }

  resp::Reply reply = first.is_owed_reply() ? resp::Reply(reply_, first.own->protocol) : resp::Reply(nullptr, nullptr);
  Bytes unsent;
  if (!first.is_owed_reply() && (how.lists_no_effects || replay_.needs_reply(request)))
    reply = {unsent, resp::Protocol::kResp2};

  Task await_others;
  if (suspended() && request.terms && request.terms->heavy() && state_.catalog.has(Feature::kCommitWaits)) {
    await_others = [this] {
      while (!listener_.may_commit(*current_.held_up_since)) {
        if (!lane_.poll()) return lane_.runner().txn().abandon();
      }
    };
    how.before_commit = &await_others;
    current_.asks_to_commit = true;
  }

  ran_in_ = &runner.txn();
  const uint64_t lookups_before = cache_.counters().lookups;
  const Runner::End end =
      runner.run(request_of(operation), how, reply, outcome_, [&]() -> cache::Hold& { return queue_.hold_of(first); });
  if (end == Runner::End::kCold) first.set_lookups(cache_.counters().lookups - lookups_before);
  return end;
}

Executor::Progress Executor::progress_after(Runner::End end, const QueuedOperation& first) const {
  if (end != Runner::End::kDone) return first.waits_for_disk() ? Progress::kStalls : Progress::kWaits;
  return ran_in_->units() > kUnitsOfLongWork ? Progress::kDoneAfterLongWork : Progress::kDone;
}

// Makes the operation's changes to the state outside its transaction, and tells all but its client.
void Executor::conclude(QueuedOperation& first, const Operation& operation, bool is_void, bool has_run) {
  if (state_.catalog.settings.databases > state_.catalog.database_count()) state_.catalog.add_databases();
  if (operation.kind == Kind::kUpgrade) {
    upgrade(state_, cache_.sizes());
    note_memory(state_, first.origin, operation.detail);
  }
  if (has_run && operation.kind == Kind::kSweep && state_.catalog.has(Feature::kAllowances))
    state_.last_sweep = first.version;
  if (operation.kind == Kind::kPlace) begin_purge_if_ordered(state_, operation.detail);
  if (operation.kind == Kind::kAdmission) hear(first.origin, operation.detail);
  if (operation.kind == Kind::kStrain) state_.watches.on_strain(first.origin, state_.catalog.behaviour);
  if (operation.request.terms && operation.request.terms->heavy())
    admission_.on_heavy(first.origin, current_.heavy_time);
  if (is_void && first.is_owed_reply()) admission_.on_voided(*first.own, first.bytes);
  if (is_void || (has_run && !settle(first, operation))) return;

  if (operation.kind != Kind::kRequest && operation.kind != Kind::kPlace)
    listener_.on_signal(operation.kind, first.origin, operation.detail);
  deliver_events(first, operation.request);
  current_.is_delivered = true;
}

// A removal, a flush or a swap changes no bytes.
bool Executor::has_changed_data() {
  const keyspace::Catalog& catalog = state_.catalog;
  const bool has_new_space = std::exchange(last_space_, catalog.last_space) != catalog.last_space;
  return has_new_space || outcome_.changed_bytes > 0 || (outcome_.has_removed && !outcome_.bounced) ||
         std::ranges::count(catalog.upheavals, state_.version, &keyspace::Upheavals::swap) > 0;
}

// Accounts for the operation that has just run, and returns whether it took effect.
bool Executor::settle(QueuedOperation& first, const Operation& operation) {
  const Request& request = operation.request;
  if (operation.kind == Kind::kRequest) replay_.on_outcome(first, request, outcome_);
  const Charge cost = charge(first, request, *ran_in_, outcome_, outcome_.bounced && needs_checkpoint(), state_);
  if (has_changed_data() && operation.kind == Kind::kRequest && !is_only_about_scripts(request)) ++counters_.writes;
  if (request.terms) changed_in_entry_ += outcome_.changed_bytes;
  const bool is_owed_reply = first.is_owed_reply();
  if (state_.catalog.has(Feature::kWatchTable)) follow_watches(first, request);
  if (Observer* observer = current_.held_up_since ? current_.observer : nullptr)
    observer->on_stall(first.origin, request, outcome_, env_.loop.now() - *current_.held_up_since);
  if (cost.units > Allowances::kSmallUnits && cost.units <= Allowances::kOrdinaryUnits && !outcome_.bounced)
    admission_.on_costly(first.origin, cost.units,
                         current_.is_long && cost.disk_units == 0 ? current_.held_up_since : std::nullopt);
  if (is_owed_reply) {
    outcome_.bounced ? admission_.on_bounced(*first.own, first.bytes, cost.units, cost.links, outcome_)
                     : admission_.on_ran(*first.own, first.bytes.size(), cost.units + cost.disk_units, cost.links);
  }
  return !outcome_.bounced;
}

void Executor::follow_watches(const QueuedOperation& first, const Request& request) {
  const uint32_t behaviour = state_.catalog.behaviour;
  if (!outcome_.bounced) state_.watches.on_note(first.origin, request.note, first.version, first.time, behaviour);
  if (!request.guard) return;
  state_.watches.on_transaction(request, first.origin, outcome_, behaviour);
  Observer* observer = first.own != nullptr ? current_.observer : nullptr;
  if (observer == nullptr) return;
  if (!outcome_.contested_by.empty()) observer->on_contest(*request.guard, outcome_.contested_by);
  if (outcome_.discarded_by != 0) observer->on_discard(*request.guard, outcome_.discarded_by);
}

void Executor::hear(feed::Incarnation origin, View detail) {
  std::optional<Word> word = deserialize<Word>(detail);
  if (!word) die_of_unknown_operation();
  if (const auto* fence = std::get_if<Fence>(&*word))
    state_.allowances.fence(origin, fence->connection, fence->bounced);
  admission_.on_word(origin, *std::move(word));
}

void Executor::deliver_events(const QueuedOperation& first, const Request& request) {
  if (request.note.empty() && events_.empty()) return;
  listener_.on_changed();
  if (Observer* observer = current_.observer) {
    if (!request.note.empty()) observer->on_note(first.origin, request.note, outcome_);
    events_.visit_in_parts([&](std::span<const keyspace::Event> part) { observer->on_events(part); });
  }
  events_.clear();
}

std::optional<size_t> Executor::finish(QueuedOperation& first) {
  const absl::Cleanup frees_request = [this] { joiner_.clear(); };  // into which the outcome points
  if (!std::exchange(current_, {}).is_delivered || first.own == nullptr) return std::nullopt;
  if (const auto ticket = std::exchange(first.own->ticket, std::nullopt)) listener_.on_own(*ticket, reply_, outcome_);
  const size_t reply_bytes = reply_.size();
  reply_.clear();
  if (reply_.capacity() > kReplyBytesKept) reply_.shrink_to_fit();
  return reply_bytes;
}

}  // namespace lockstep::machine
