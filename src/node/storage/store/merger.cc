#include "node/storage/store/merger.h"

#include <algorithm>
#include <cmath>

namespace lockstep::store {
namespace {

constexpr size_t kMergesMax = 4;
// Of the garbage goal, at which a merge of everything starts. Past the first of these, merges go ever faster; past the
// second they no longer give way to clients, and writes wait. Three merges at once, each with a dozen inputs or more,
// are not yet a sign of trouble.
constexpr std::pair<double, double> kGarbageShares{1.1, 1.4};
constexpr std::pair<double, double> kTightGarbageShares{1.1, 1.3};
// Of the runs' files to the live data, on a tight disk. Over this range a write waits for ever more merging, which at
// the end frees several times what the write adds. So the files stay under twice the data, however fast the writes are.
constexpr std::pair<double, double> kTightFileRatios{1.6, 1.8};
constexpr std::pair<double, double> kRunCounts{60, 80};
constexpr std::pair<double, double> kTightRunCounts{40, 56};
constexpr std::pair<double, double> kFileShares{0.5, 0.75};  // of those that it may have open
// A wait ends after this long, and the longer the more waits in a row have not been enough. The node must keep applying
// the log even on a disk that is far too slow, so only a full disk or memory, or this many runs, hold a write longer.
constexpr Duration kPatienceMin = 60ms;
constexpr Duration kPatienceMax = 240ms;
constexpr size_t kRunsMax = 160;
// Merges read so many bytes for each that is written. One of everything may need 3 to free garbage as fast as it comes.
constexpr uint64_t kDebtPerWrittenByteMin = 4;  // each merge
constexpr double kDebtPerWrittenByteMax = 12;
constexpr double kSpreadDebtPerWrittenByte = 3;  // all of them together, which take 2 to 3 in the long run
constexpr uint64_t kBytesPerSecondMin = 32 * kMiB;
constexpr uint64_t kSpreadBytesPerSecondMin = 8 * kMiB;
constexpr uint64_t kMergeSecondsMax = 3600;
// A checkpoint brings ten seconds' debt at once, and paying that quickly would crowd out reads.
constexpr double kSecondsToPayMax = 10;
constexpr double kSecondsToPayMin = 1;
constexpr Duration kSnapshotPoll = 20ms;
constexpr uint64_t kHeavyWriteBytes = 16 * kMiB;  // in ten seconds
constexpr uint64_t kRecentShare = 32;             // of the live data
// A store that has just been opened cannot tell yet whether it is quiet, and its cache is cold.
constexpr Duration kOpenBeforeQuiet = 30s;

uint64_t step_bytes(const Options& options) { return std::min(options.scale_bytes() / 256, kMiB); }
uint64_t small_run_bytes(const Options& options) { return std::min(options.scale_bytes() / 1024, kMiB); }

double way_through(double value, std::pair<double, double> range) {
  return std::clamp((value - range.first) / (range.second - range.first), 0.0, 1.0);
}

uint64_t garbage_in(std::span<const RunWeight> weights) {
  uint64_t bytes = 0;
  for (const RunWeight& weight : weights) bytes += weight.data_bytes - weight.live_bytes;
  return bytes;
}

}  // namespace

Merger::Merger(io::Env& env, const Options& options, RunStack& stack, TableFactory& factory, Owner& owner)
    : env_(env),
      options_(options),
      stack_(stack),
      factory_(factory),
      owner_(owner),
      always_wide_(env.chaos.sometimes("a small store merges as a very large one does")),
      patience_(kPatienceMin),
      patience_alarm_(env.loop.alarm([this] { owner_.on_progress(); })),
      next_step_(env.loop.alarm([this] { step(); })) {
  for (auto& worker : workers_) worker = env.loop.worker("store-merge", io::Urgency::kSteady);
  for (size_t index = stack.runs()->size(); index-- > 0;) {
    const RunSpan inputs = RunSpan(*stack.runs()).subspan(index + 1, stack.resume_merge(index));
    if (!inputs.empty()) add_merge((*stack.runs())[index]->id(), weigh(inputs));
  }
  plan();
}

bool Merger::admits(uint64_t write_bytes) {
  const bool first_asked = !waiting_write_bytes_;
  waiting_write_bytes_ = write_bytes;
  if (first_asked && short_of_disk()) plan();
  if (first_asked && any_overdue()) patience_alarm_->after(patience_);

  const bool patient = patience_alarm_->pending() || stack_.runs()->size() > kRunsMax * width() || short_of_memory();
  const bool space_is_coming = planning_ || !merges_.empty() || leaving_bytes() > 0;
  if (!failed_ && ((any_overdue() && patient) || (short_of_disk() && space_is_coming))) {
    if (steps_ == 0) next_step_->next_turn();
    return false;
  }
  patience_ = any_overdue() ? std::min(2 * patience_, kPatienceMax) : kPatienceMin;
  patience_alarm_->cancel();
  waiting_write_bytes_.reset();
  writing_ = true;
  return true;
}

void Merger::on_write(uint64_t stored_bytes, uint64_t index_bytes) {
  recent_write_bytes_ += stored_bytes;
  // Tiny runs add little garbage but slow every read, so they count for more than their size.
  const uint64_t counted_bytes = std::max(stored_bytes, small_run_bytes(options_));
  // What is written during a merge has no part in it, so the merge has to end before that has used up the memory.
  const uint64_t memory_left = index_bytes_max(options_) - std::min(index_bytes_max(options_), stack_.memory_bytes());
  const uint64_t room = std::max({memory_left, options_.memory_bytes / 16, index_bytes});
  const uint64_t overdue_bytes = overdue_for(counted_bytes);
  for (const auto& merge : merges_) {
    const uint64_t debt_for_memory = __uint128_t{merge->input_bytes} * index_bytes / room;
    merge->debt_bytes += std::max(spreads_merges() ? 0 : debt_for(counted_bytes), debt_for_memory);
    merge->overdue_bytes = behind() ? std::max(overdue_bytes, debt_for_memory) : 0;
  }
  if (spreads_merges()) debt_bytes_ += debt_for(counted_bytes);
  plan();
}

void Merger::on_write_ended() {
  writing_ = false;
  resume();
}

void Merger::on_second() {
  recent_write_bytes_ -= (recent_write_bytes_ + 9) / 10;
  if (merges_.empty() && garbage_bytes_ > garbage_limit()) plan();
}

void Merger::on_snapshot(std::weak_ptr<const Snapshot> snapshot) {
  std::erase_if(snapshots_, [](const auto& earlier) { return earlier.first.expired(); });
  snapshots_.emplace_back(std::move(snapshot), factory_.next_number);
}

void Merger::resume() {
  if (steps_ == 0 && !merges_.empty() && !next_step_->pending()) next_step_->next_turn();
}

void Merger::merge_all(Callback<void(RunSpan)> on_begun) {
  CHECK(stack_.spilled().empty());
  if (stack_.runs()->empty()) return on_begun({});
  reserved_id_ = stack_.runs()->front()->id();
  on_reserved_begun_ = std::move(on_begun);
  plan();
}

uint64_t Merger::table_bytes() const {
  if (env_.chaos.sometimes("the store makes tiny tables")) return kKiB;
  return table_bytes_for(options_, live_bytes_);
}

// What the next minute's writes may use, while the store stays near the size that its garbage gives it anyway.
uint64_t Merger::spare_bytes_max() const {
  const uint64_t all_max =
      std::min(live_bytes_ + (garbage_goal() / 2 * 3) + (2 * table_bytes_min(options_)), options_.disk_bytes / 4 * 3);
  const uint64_t room = all_max - std::min(all_max, stack_.disk_bytes());
  return short_of_disk() ? 0 : std::min(room, 6 * recent_write_bytes_);
}

// What a spill replaces cannot be freed until a checkpoint, which writes all the hot records again. So that is put off
// as far as the disk has room for garbage.
uint64_t Merger::spilled_bytes_max() const {
  if (short_of_disk()) return 0;
  return std::max({options_.scale_bytes() / 16, live_bytes_ / 16, has_room_to_spare() ? live_bytes_ / 4 : 0});
}

struct Merger::Survey {
  std::shared_ptr<const Runs> runs;
  RunSpan spilled;
  RunSpan checkpointed;
  size_t recent_count = 0;
  std::vector<RunWeight> spilled_weights;
  std::vector<RunWeight> checkpointed_weights;
  std::vector<RunWeight> older_weights;  // as if the recent runs were not there
};

// None are if a whole copy would be quick, or if writes would pass through them within seconds.
size_t Merger::recent_count() const {
  const uint64_t wanted_bytes = live_bytes_ / kRecentShare;
  if (live_bytes_ < options_.scale_bytes() || recent_write_bytes_ > wanted_bytes) return 0;
  size_t count = 0;
  uint64_t bytes = 0;
  uint64_t index_bytes = 0;
  for (const auto& run : stack_.checkpointed()) {
    index_bytes += run->index_bytes();
    if (bytes >= wanted_bytes || run->data_bytes() > wanted_bytes || index_bytes > options_.memory_bytes / 64) break;
    bytes += run->data_bytes();
    ++count;
  }
  return count;
}

void Merger::plan() {
  plan_is_stale_ = planning_;
  if (planning_ || failed_) return;
  planning_ = true;
  auto survey =
      std::make_shared<Survey>(Survey{stack_.runs(), stack_.spilled(), stack_.checkpointed(), recent_count()});
  workers_.back()->run(
      [survey] {
        survey->spilled_weights = weigh(survey->spilled);
        survey->checkpointed_weights = weigh(survey->checkpointed);
        if (survey->recent_count > 0) survey->older_weights = weigh(survey->checkpointed.subspan(survey->recent_count));
      },
      [this, survey] {
        planning_ = false;
        on_surveyed(*survey);
        survey->runs.reset();
        if (plan_is_stale_) plan();
        resume();
        owner_.on_progress();
      });
  workers_.back()->hurry(lateness());
}

void Merger::on_surveyed(const Survey& survey) {
  const std::span<const RunWeight> weights = survey.checkpointed_weights;
  live_bytes_ = erasure_bytes_ = 0;
  for (const RunWeight& weight : weights) {
    live_bytes_ += weight.live_bytes;
    erasure_bytes_ += weight.erasure_bytes;
  }
  for (const RunWeight& weight : survey.spilled_weights) erasure_bytes_ += weight.erasure_bytes;
  garbage_bytes_ = garbage_in(weights);
  if (reserved_id_) merge_reserved(survey);

  const uint64_t limit = garbage_limit();
  const uint64_t recent_garbage = garbage_bytes_ - std::min(garbage_bytes_, garbage_in(survey.older_weights));
  const bool needs_all = short_of_disk() || short_of_memory() || (garbage_bytes_ > limit && recent_garbage > limit / 2);
  if (const size_t recent = survey.recent_count; recent == 0 || needs_all) {
    consider(survey.checkpointed, weights, limit);
  } else {
    consider(survey.checkpointed.subspan(recent), survey.older_weights, limit - std::min(recent_garbage, limit / 2));
    consider(survey.checkpointed.first(recent), weights.first(recent), limit);
  }
  consider(survey.spilled, survey.spilled_weights, limit);
}

// If a merge has changed them since the survey, another survey follows.
void Merger::merge_reserved(const Survey& survey) {
  const size_t first = stack_.index_of(*reserved_id_);
  const auto is_among_them = [&](const auto& merge) { return stack_.index_of(merge->output_id) >= first; };
  if (merges_.size() >= kMergesMax || std::ranges::any_of(merges_, is_among_them)) return;
  const RunSpan inputs = RunSpan(*stack_.runs()).subspan(first);
  const size_t count = inputs.size();
  if (count > survey.checkpointed.size() ||
      !std::ranges::equal(inputs, survey.checkpointed.last(count), {}, &Run::id, &Run::id))
    return;
  on_reserved_begun_(inputs);
  add_merge(stack_.begin_merge(*std::exchange(reserved_id_, std::nullopt)),
            std::span(survey.checkpointed_weights).last(count));
}

// `side` may be a little out of date, so only those of its runs count that are still there and free.
void Merger::consider(RunSpan side, std::span<const RunWeight> weights, uint64_t garbage_bytes_max) {
  const Runs& runs = *stack_.runs();
  const auto taken = std::ranges::find_if(side, [&](const auto& run) {
    return std::ranges::find(runs, run->id(), &Run::id) == runs.end() || is_merging(*run);
  });
  const size_t free_count = taken - side.begin();
  if (free_count == 0 || merges_.size() >= kMergesMax) return;

  const MergeLimits limits{.garbage_bytes = garbage_bytes_max,
                           .newer_index_bytes = newer_index_bytes_max(),
                           .small_run_bytes = small_run_bytes(options_),
                           .includes_oldest = side[free_count - 1]->id() == runs.back()->id(),
                           .tables = 4 * tables_max(options_),
                           .width = width(),
                           .has_room = has_room_to_spare(),
                           .are_spills = stack_.index_of(side.front()->id()) < stack_.spilled().size()};
  size_t count = choose_merge(weights.first(free_count), limits);
  if (count == 0 && free_count > 1 && env_.chaos.sometimes("the store merges early")) count = free_count;
  if (count == 0) return;
  add_merge(stack_.begin_merge(side.front()->id()), weights.first(count));
}

void Merger::add_merge(uint64_t output_id, std::span<const RunWeight> inputs) {
  Merge merge{.output_id = output_id, .input_count = inputs.size()};
  // Erasures are kept for peers only while they take little memory. Their index is a fraction of their bytes.
  const Runs& runs = *stack_.runs();
  merge.forgets = stack_.index_of(output_id) + inputs.size() + 1 == runs.size() ||
                  erasure_bytes_ > std::max(options_.memory_bytes / 32, runs.back()->index_bytes() / 4);
  for (const RunWeight& weight : inputs) {
    merge.input_bytes += weight.data_bytes;
    merge.output_bytes += weight.live_bytes + weight.erasure_bytes;
  }
  if (merges_.empty()) debt_bytes_ = 0;
  merges_.push_back(std::make_unique<Merge>(std::move(merge)));
  // So that a long one starts at the pace which the writes will set.
  const uint64_t debt_bytes = debt_for(recent_write_bytes_);
  if (spreads_merges()) {
    debt_bytes_ = std::max(debt_bytes_, debt_bytes);
  } else {
    merges_.back()->debt_bytes = std::min(debt_bytes, merges_.back()->input_bytes);
  }
}

// Past this, all is merged to free memory. That copies all the data, so under heavy writes it had better wait until it
// frees much disk too. Under light ones it is rare anyway, and the memory is of more use to the cache.
uint64_t Merger::newer_index_bytes_max() const {
  return options_.memory_bytes / (has_room_to_spare() && recent_write_bytes_ > kHeavyWriteBytes ? 16 : 32);
}

uint64_t Merger::garbage_room() const {
  const uint64_t usable = options_.disk_bytes / 5 * 4;
  return usable - std::min(usable, live_bytes_);
}

// A merge of everything copies all that is live, however much it frees. So on a disk with room it waits until it frees
// as much as it copies, and for a second's writes: little data that is all rewritten that fast is not worth copying.
uint64_t Merger::garbage_goal() const {
  const uint64_t last_second = std::min(recent_write_bytes_ / 10, options_.memory_bytes);
  return std::max(live_bytes_ / 2, std::min(std::max(live_bytes_, last_second), garbage_room() / 3));
}

uint64_t Merger::garbage_limit() const {
  const uint64_t least = std::max(live_bytes_ / 32, small_run_bytes(options_));
  if (short_of_disk()) return least;
  const bool quiet = env_.loop.now() >= opened_at_ + kOpenBeforeQuiet && is_quiet(recent_write_bytes_, garbage_bytes_);
  // Spills will turn into about as much garbage at the next checkpoint.
  const uint64_t share = garbage_goal() - std::min(stack_.spilled_bytes(), live_bytes_ / 4);
  const uint64_t tolerated = quiet ? live_bytes_ / 10 : std::max(share, table_bytes_min(options_));
  return std::max(least, std::min(tolerated, garbage_room() / 2));
}

// Merging what a snapshot holds frees nothing, and its output would take the disk or memory that writes need. Once that
// is gone, the snapshot's owner gives way.
bool Merger::waits_for_snapshot(const Merge& merge) const {
  if (merge.leg || short_of_disk() || short_of_memory()) return false;
  const RunSpan inputs = RunSpan(*stack_.runs()).subspan(stack_.index_of(merge.output_id) + 1, merge.input_count);
  uint64_t index_bytes = stack_.memory_bytes();
  for (const auto& input : inputs) index_bytes += input->index_bytes();
  if (stack_.disk_bytes() + merge.output_bytes < options_.disk_bytes / 8 * 5 && index_bytes < index_bytes_max(options_))
    return false;
  const Tables& oldest = inputs.back()->contents().tables;
  const auto holds_it = [&](const auto& snapshot) {
    return !snapshot.first.expired() && oldest.front()->id().number < snapshot.second;
  };
  return !oldest.empty() && (oldest.front()->is_lent() || std::ranges::any_of(snapshots_, holds_it));
}

bool Merger::short_of_memory() const { return stack_.memory_bytes() > index_bytes_max(options_); }

double Merger::pressure() const {
  const auto garbage = static_cast<double>(garbage_bytes_ + std::min(stack_.spilled_bytes(), live_bytes_ / 4));
  const double share =
      (garbage - static_cast<double>(table_bytes_min(options_))) / static_cast<double>(garbage_goal() + 1);
  const double runs = static_cast<double>(stack_.runs()->size()) / static_cast<double>(width());
  const double files = static_cast<double>(stack_.table_count()) / static_cast<double>(options_.files_max);
  const bool has_room = has_room_to_spare();
  return std::max({way_through(share, has_room ? kGarbageShares : kTightGarbageShares),
                   way_through(runs, has_room ? kRunCounts : kTightRunCounts), way_through(files, kFileShares)});
}

// A slow merge keeps its inputs for longer. That takes a disk with room to spare.
bool Merger::spreads_merges() const { return has_room_to_spare() && !is_quiet(recent_write_bytes_, garbage_bytes_); }

// Of all merges together while they are spread, and otherwise of each.
uint64_t Merger::debt_for(uint64_t written_bytes) const {
  const double per_byte = spreads_merges()
                              ? std::lerp(kSpreadDebtPerWrittenByte,
                                          static_cast<double>(merges_.size()) * kDebtPerWrittenByteMax, pressure())
                              : std::lerp(double{kDebtPerWrittenByteMin}, kDebtPerWrittenByteMax, pressure());
  return static_cast<uint64_t>(static_cast<double>(written_bytes) * per_byte);
}

// Merges run flat out by now. A write waits only for so much as keeps things from getting worse.
uint64_t Merger::overdue_for(uint64_t written_bytes) const {
  const double ratio =
      static_cast<double>(stack_.disk_bytes() - stack_.leaving_bytes()) / static_cast<double>(live_bytes_ + 1);
  const double excess = has_room_to_spare() ? 0 : way_through(ratio, kTightFileRatios);
  return static_cast<uint64_t>(static_cast<double>(written_bytes) *
                               std::lerp(double{kDebtPerWrittenByteMin}, kDebtPerWrittenByteMax, excess));
}

// Merging between the batches keeps the sum of their work even. That ends once it has doubled the debt.
bool Merger::waits_for_write() const {
  return writing_ && lateness() == 0 && spreads_merges() && debt_bytes() < 2 * debt_for(recent_write_bytes_);
}

uint64_t Merger::debt_bytes() const {
  uint64_t bytes = debt_bytes_;
  for (const auto& merge : merges_) bytes += merge->debt_bytes;
  return bytes;
}

bool Merger::any_overdue() const {
  return std::ranges::any_of(
      merges_, [&](const auto& merge) { return merge->overdue_bytes > 0 && !waits_for_snapshot(*merge); });
}

// The newest that is overdue, or else that has a debt of its own, or else the newest.
Merger::Merge* Merger::most_urgent() const {
  // While a snapshot or the saved manifest holds its inputs, another leg only adds to the disk. But if each leg waited
  // for a save of its own, a waiting write would wait for dozens. So legs may use its room and a little more.
  const bool runs_ahead = waiting_write_bytes_ && disk_bytes() < options_.disk_bytes / 32 * 29;
  const bool no_new_legs = short_of_disk() && leaving_bytes() > 0 && !runs_ahead;
  const auto urgency = [](const Merge& merge) { return std::pair(merge.overdue_bytes > 0, merge.debt_bytes > 0); };
  Merge* chosen = nullptr;
  for (const auto& merge : merges_) {
    if (merge->stepper != nullptr || (no_new_legs && !merge->leg) || waits_for_snapshot(*merge)) continue;
    if (chosen == nullptr || urgency(*merge) >= urgency(*chosen)) chosen = merge.get();
  }
  return chosen;
}

// Wide merges that have to hurry run side by side, each on a core of its own.
void Merger::step() {
  if (waits_for_write()) return;
  while (!failed_ && steps_ < (hurries() ? width() : 1)) {
    Merge* const next = most_urgent();
    if (next == nullptr) break;
    const auto is_free = [&](const auto& worker) {
      return std::ranges::none_of(merges_, [&](const auto& merge) { return merge->stepper == worker.get(); });
    };
    begin_step(*next, **std::ranges::find_if(workers_, is_free));
  }
  const auto waits = [&](const auto& merge) { return waits_for_snapshot(*merge); };
  if (steps_ == 0 && std::ranges::any_of(merges_, waits)) next_step_->after(kSnapshotPoll);
}

void Merger::begin_step(Merge& merge, io::Worker& worker) {
  const RunSpan below = RunSpan(*stack_.runs()).subspan(stack_.index_of(merge.output_id) + 1);
  if (!merge.leg) {
    const RunSpan inputs = below.first(merge.input_count);
    const Depth depth = below.size() == merge.input_count ? Depth::kOldest : Depth::kNewer;
    merge.leg = std::make_unique<MergeLeg>(factory_, Runs(inputs.begin(), inputs.end()), depth, table_bytes(),
                                           merge.output_bytes, std::move(merge.ahead));
  }

  ++steps_;
  merge.stepper = &worker;
  const auto older = merge.forgets ? std::optional(below.subspan(merge.input_count)) : std::nullopt;
  auto status = std::make_shared<Status>();
  worker.run(
      [status, leg = merge.leg.get(), bytes = step_bytes(options_), older] { *status = leg->step(bytes, older); },
      [this, status, &merge, runs = stack_.runs(), read_before = merge.leg->bytes_read(),
       started = env_.loop.now()]() mutable {
        runs.reset();  // `older` was a part of them
        on_step(merge, *status, merge.leg->bytes_read() - read_before, started);
      });
  worker.hurry(lateness());
}

void Merger::on_step(Merge& merge, const Status& status, uint64_t bytes_read, Instant started) {
  --steps_;
  merge.stepper = nullptr;
  if (!status.ok()) {
    failed_ = true;
    owner_.on_merge_failure(status);
    owner_.on_progress();
    return;
  }
  const uint64_t own_bytes = std::min(merge.debt_bytes, bytes_read);
  merge.debt_bytes -= own_bytes;
  debt_bytes_ -= std::min(debt_bytes_, bytes_read - own_bytes);
  merge.overdue_bytes -= std::min(merge.overdue_bytes, bytes_read);
  const bool leg_ended = merge.leg->finished();
  if (leg_ended) end_leg(merge);
  if (!merges_.empty()) next_step_->after(std::max(started + time_for(bytes_read) - env_.loop.now(), Duration(0)));
  if (leg_ended || waiting_write_bytes_) owner_.on_progress();
}

void Merger::end_leg(Merge& merge) {
  const std::unique_ptr<MergeLeg> leg = std::move(merge.leg);
  merge.ahead = leg->take_ahead();
  if (leg->table()) merge.output_bytes -= std::min(merge.output_bytes, leg->table()->data_bytes());
  const bool checkpointed = stack_.index_of(merge.output_id) >= stack_.spilled().size();
  stack_.advance_merge(merge.output_id, merge.input_count, leg->table(), leg->rest());
  if (merge.forgets) stack_.forget_erasures_of(merge.output_id);
  if (checkpointed) owner_.on_checkpointed_runs_changed();
  if (!leg->rest()) {
    std::erase_if(merges_, [&](const auto& each) { return each.get() == &merge; });
    plan();
  }
}

Duration Merger::time_for(uint64_t bytes) const {
  if (any_overdue() || !options_.paces_merges) return Duration(0);
  uint64_t bytes_per_second = spreads_merges() ? kSpreadBytesPerSecondMin : kBytesPerSecondMin;
  for (const auto& merge : merges_) {
    bytes_per_second = std::max(bytes_per_second, merge->input_bytes / kMergeSecondsMax);
  }
  const double seconds_to_pay = std::lerp(kSecondsToPayMax, kSecondsToPayMin, pressure());
  return Duration(1s) * bytes /
         std::max(bytes_per_second, static_cast<uint64_t>(static_cast<double>(debt_bytes()) / seconds_to_pay));
}

bool Merger::is_merging(const Run& run) const {
  const size_t index = stack_.index_of(run.id());
  if (reserved_id_ && index >= stack_.index_of(*reserved_id_)) return true;
  return std::ranges::any_of(merges_, [&](const auto& merge) {
    const size_t output = stack_.index_of(merge->output_id);
    return index >= output && index <= output + merge->input_count;
  });
}

}  // namespace lockstep::store
