#include "node/machine/apply/applier.h"

#include "common/io/interleave.h"
#include "node/machine/admission/backdating.h"
#include "node/machine/capacity.h"

namespace lockstep::machine {
namespace {

using Progress = Executor::Progress;

// Applying may take twice as long as clients have just had. With a fixed slice it would fall behind whenever their
// turns grow long, and every write on every node would then wait in the backlog.
constexpr Duration kSliceMin = 200us;
constexpr Duration kSliceMax = 4ms;
constexpr Duration kSliceOfLongOperation = 1ms;
constexpr Duration kMemoryPollPeriod = 2ms;
constexpr Duration kSpoolPollPeriod = 200us;
constexpr Duration kSnapshotPollPeriod = 500us;
constexpr size_t kBehindOperations = 4096;  // then always the longest, or the node would lose its lease
// Writes pile up behind a slow disk read, and if all were answered at once, reads would queue behind those replies.
constexpr Duration kLongWait = 500us;
constexpr Duration kSlicePerLateReply = 20us;
constexpr int kOperationsPerClockReading = 8;

}  // namespace

Applier::Applier(const DryRun::Ground& ground, Admission& admission, Listener& listener)
    : env_(ground.env),
      cache_(ground.cache),
      state_(ground.state),
      admission_(admission),
      listener_(listener),
      pump_(env_.loop.alarm([this] { pump(); })),
      queue_(
          cache_, state_,
          [this](keyspace::Version version) {
            preparer_.on_loaded(version);
            pump_soon();
          },
          env_.chaos.planted("no-deduplication")),
      preparer_(ground, queue_, suspects_, counters_),
      executor_(ground, parts_of_executors()),
      plain_executor_(ground, parts_of_executors(), executor_) {
  measure_capacity(state_);
}

Executor::Parts Applier::parts_of_executors() {
  const auto followers = [this](View key) { return preparer_.count_behind_first(key); };
  return {queue_, suspects_, replay_, admission_, listener_, counters_, followers};
}

void Applier::receive(feed::Entry entry, Outbox* outbox) {
  const keyspace::Version last = queue_.last_version();
  queue_.add(std::move(entry), outbox);
  for (; next_sampled_ <= queue_.last_version(); next_sampled_ += sample_gaps_.next()) {
    if (Observer* observer = listener_.observer()) observer->on_sample(queue_.at(next_sampled_).bytes);
  }
  if (waiting_since_) preparer_.follow_trails_after(last);
  pump_soon();
}

bool Applier::waits_in_sweep_of_another() const {
  if (queue_.size() == 0) return false;
  const QueuedOperation& first = queue_.front();
  return first.waits_for_disk() && first.own == nullptr && kind_of(first.bytes) == Kind::kSweep;
}

void Applier::pump_soon() {
  if (!pump_->pending()) pump_->this_turn();
}

void Applier::pump() {
  const Instant start = env_.loop.now();
  const bool is_behind = queue_.size() > kBehindOperations;
  const Duration slice = is_behind ? kSliceMax : std::clamp(2 * (start - rested_at_), kSliceMin, kSliceMax);
  executor_.set_slice_deadline(start + std::min(slice, kSliceOfLongOperation));
  late_replies_ = 0;
  if (apply_until(start + slice, is_behind)) pump_->next_turn();
  rested_at_ = env_.loop.now();
  counters_.busy += rested_at_ - start;
  listener_.on_rest();
}

bool Applier::apply_until(Instant deadline, bool is_behind) {
  for (int steps = 0; may_go_on();) {
    if (!in_entry_) begin_entry();
    if (steps == 0 && !suspended()) preparer_.prepare_arrivals(deadline, executor_.has_begun());
    const Progress progress = apply_next(steps);
    if (!Executor::is_done(progress)) return prepare_while_waiting(deadline);
    if (queue_.first_entry_is_applied()) end_entry();
    if (progress == Progress::kDoneAfterLongWork || replies_pile_up_) return true;
    if (const Observer* observer = listener_.observer(); observer != nullptr && observer->needs_turn()) return true;
    if (steps % kOperationsPerClockReading != 0) continue;
    const Instant now = env_.loop.now();
    if (now + (is_behind ? 0 : late_replies_) * kSlicePerLateReply > deadline || env_.chaos.sometimes("slice ends")) {
      if (late_replies_ > 0 && now < deadline) preparer_.prepare_ahead(deadline);
      return true;
    }
  }
  return false;
}

bool Applier::may_go_on() {
  if (queue_.entry_count() == 0 || outgrown_) return false;
  if (!suspended() && cache_.awaits_snapshot()) {
    pump_->after(kSnapshotPollPeriod);
    return false;
  }
  if (!suspended() && cache_.congested()) return false;
  replies_pile_up_ = replies_pile_up_ && reply_backlog() == Observer::Backlog::kSpooling;
  if (replies_pile_up_) pump_->after(kSpoolPollPeriod);
  return !replies_pile_up_ && (in_entry_ || listener_.takes_entry());
}

bool Applier::prepare_while_waiting(Instant deadline) {
  if (!waiting_since_) waiting_since_ = env_.loop.now();
  if (suspended()) return false;
  if (preparer_.prepare_ahead(deadline)) return true;
  preparer_.rehearse_if_due();
  return false;
}

void Applier::begin_entry() {
  const feed::Entry& entry = queue_.first_entry();
  in_entry_ = true;
  if (state_.catalog.has(Feature::kWatchTable)) state_.watches.on_time(entry.time, state_.catalog.behaviour);
  state_.time = time_after_told(entry.time, state_.catalog);
  if (const size_t members = state_.roster.seats().size(); state_.roster.observe(entry)) {
    follow_members(state_, members);
    state_.allowances.keep_members(state_.roster);
    executor_.on_members_changed();
    state_.watches.keep_members(state_.roster);
  }
  executor_.begin_entry();
}

void Applier::end_entry() {
  const feed::Entry& entry = queue_.first_entry();
  for (const feed::Proposal& proposal : entry.proposals) state_.roster.accept(proposal);
  state_.position = entry.position;
  replay_.on_entry_applied();
  if (state_.catalog.has(Feature::kDrawSecret) && state_.draw_secret == 0) state_.draw_secret = entry.seed;
  queue_.pop_entry();
  in_entry_ = false;
  preparer_.on_entry_applied();
  listener_.on_entry_applied();
}

Progress Applier::apply_next(int& steps) {
  if (queue_.first_entry_is_applied()) {
    ++steps;
    return Progress::kDone;
  }
  const PlainExecutor::Batch batch =
      plain_executor_.apply(kOperationsPerClockReading - (steps % kOperationsPerClockReading), preparer_);
  if (batch.reply_bytes) note_reply(*batch.reply_bytes);
  if (batch.stalled) preparer_.on_stall(false);
  steps += std::max(batch.applied, 1);
  if (batch.applied == 0) return apply_first();
  return batch.was_long ? Progress::kDoneAfterLongWork : Progress::kDone;
}

Progress Applier::apply_first() {
  QueuedOperation& first = queue_.front();
  preparer_.prefetch();
  Progress progress = Progress::kWaits;
  if (executor_.is_ready(first)) {
    note_wait_over();
    listener_.before_operation();
    progress = executor_.advance(first);
  }
  admission_.set_held_up(!Executor::is_done(progress));
  switch (progress) {
    case Progress::kDone:
    case Progress::kDoneAfterLongWork:
      ++counters_.operations;
      if (const std::optional<size_t> reply_bytes = executor_.finish(first)) note_reply(*reply_bytes);
      queue_.pop();
      io::interleave();
      break;
    case Progress::kWaits:
      break;
    case Progress::kStalls:
      preparer_.on_stall(suspended());
      break;
    case Progress::kPauses:
      pump_->next_turn();
      break;
    case Progress::kShortOfMemory:
      pump_->after(kMemoryPollPeriod);
      break;
    case Progress::kOutgrown:
      outgrown_ = true;
  }
  return progress;
}

void Applier::note_wait_over() {
  if (!waiting_since_) return;
  const Duration wait = env_.loop.now() - *std::exchange(waiting_since_, std::nullopt);
  counters_.waited += wait;
  if (wait > kLongWait) late_until_ = queue_.last_version();
  preparer_.on_first_ready();
}

void Applier::note_reply(size_t bytes) {
  late_replies_ += state_.version <= late_until_ ? 1 : 0;
  if (bytes > kKiB && reply_backlog() != Observer::Backlog::kNone) replies_pile_up_ = true;
}

Observer::Backlog Applier::reply_backlog() const {
  const Observer* observer = listener_.observer();
  return observer != nullptr ? observer->reply_backlog() : Observer::Backlog::kNone;
}

}  // namespace lockstep::machine
