#include "node/machine/surveyor.h"

#include "common/base/check.h"
#include "node/machine/depths.h"

namespace lockstep::machine {
namespace {

constexpr Duration kSlice = 1ms;
constexpr Duration kPeriod = 20ms;
constexpr size_t kLongBegunMax = 4;
constexpr int kRerunsMax = 64;   // a short chain at the start of a long write costs little for each miss
constexpr Duration kKept = 10s;  // without anybody who waits for it
constexpr Duration kKeptWhileOthersWait = 500ms;  // for its client to send the write again
constexpr uint64_t kColdRecordsOfNoAccount = 4096;
constexpr uint64_t kUnitsPerRecordIfFew = 32;
constexpr cache::WorkLimit kWarmWork{.units = 1'000'000, .bytes = 48 * kMiB};

}  // namespace

Surveyor::SurveyPtr Surveyor::survey(const Request& request, bool may_be_long, std::optional<uint64_t> seed) {
  Request bare = request;
  bare.terms.reset();
  Bytes operation = operation_of(bare);
  const auto same = std::ranges::find_if(long_, [&](const SurveyPtr& other) {
    return other->operation_ == operation &&
           (seed ? other.use_count() == 1 && other->seed() == *seed : !other->has_own_seed_);
  });
  alarm_->this_turn();
  if (may_be_long && same != long_.end()) {
    (*same)->has_own_seed_ = seed.has_value();
    return *same;
  }

  ++begun_;
  auto survey = std::make_shared<Survey>();
  survey->operation_ = std::move(operation);
  survey->kind_ = Depths::kind_of(request);
  survey->may_be_long_ = may_be_long;
  survey->run_.emplace(ground_, [this, weak = std::weak_ptr(survey)] {
    due_.push_back(weak);
    alarm_->this_turn();
  });
  survey->has_own_seed_ = seed.has_value();
  if (seed) survey->run_->findings.seed = *seed;
  due_.push_back(survey);
  return survey;
}

std::optional<uint64_t> Surveyor::leave(const SurveyPtr& survey) {
  const bool has_drawn = survey->findings ? survey->findings->has_drawn : survey->drawn_with.has_value();
  if (!has_drawn || survey.use_count() > 1 + std::ranges::count(long_, survey)) return std::nullopt;
  survey->has_own_seed_ = true;
  return survey->seed();
}

void Surveyor::advance() {
  io::Loop& loop = ground_.env.loop;
  const Instant deadline = loop.now() + kSlice;
  for (bool in_time = true; in_time && !due_.empty(); due_.pop_front()) {
    if (const SurveyPtr survey = due_.front().lock(); survey && !survey->is_long_) run_short(survey);
    in_time = loop.now() < deadline;
  }
  if (!long_.empty()) alarm_->after(kPeriod);
  if (Survey* survey = choose_long(loop.now())) run_a_slice(*survey, loop.now() + kSlice);
  if (!due_.empty()) alarm_->next_turn();
}

void Surveyor::run_short(const SurveyPtr& survey) {
  CHECK(operation_.decode(survey->operation_));
  cache::Hold& hold = survey->run_->hold();
  const Runner::End end = survey->run_->run(ground_.runner, &operation_.request, {.patience = kUnslicedWork});
  if (end == Runner::End::kGaveUp || (end == Runner::End::kCold && hold.waits() >= cache::Hold::kStubbornWaits) ||
      ground_.env.chaos.sometimes("a survey seems long")) {
    survey->is_long_ = true;
    survey->too_long = !survey->may_be_long_;
    if (const DryRun::Findings& found = survey->run_->findings; found.has_drawn) survey->drawn_with = found.seed;
    survey->too_long ? on_found_() : long_.push_back(survey);
  } else if (end != Runner::End::kCold) {
    finish(*survey);
  }
}

// A few are begun at a time. When there are more, the newest go first: the others would be too late for their clients.
Surveyor::Survey* Surveyor::choose_long(Instant now) {
  const auto is_begun = [](const SurveyPtr& survey) { return survey->sliced_ || survey->findings; };
  for (const SurveyPtr& survey : long_) {
    if (survey.use_count() > 1) survey->wanted_at_ = now;
  }
  long_.remove_if([&](const SurveyPtr& survey) { return now - survey->wanted_at_ > (is_begun(survey) ? kKept : 0us); });
  if (!std::ranges::all_of(long_, is_begun)) {
    const auto least_wanted = std::ranges::min_element(long_, {}, &Survey::wanted_at_);
    const auto has_room = [&] {
      return std::ranges::count_if(long_, is_begun) < std::ptrdiff_t{kLongBegunMax} && bulky() == nullptr;
    };
    // A large job that others of its kind wait behind may become their forerunner.
    const bool may_lead =
        (*least_wanted)->sliced_ && (*least_wanted)->sliced_->lane.runner().txn().units() > kWarmWork.units &&
        std::ranges::all_of(
            long_, [&](const SurveyPtr& other) { return is_begun(other) || other->kind_ == (*least_wanted)->kind_; });
    if (!has_room() && !may_lead && now - (*least_wanted)->wanted_at_ > kKeptWhileOthersWait) long_.erase(least_wanted);
    if (has_room()) {
      Survey& newest = **std::find_if_not(long_.rbegin(), long_.rend(), is_begun);
      newest.sliced_ = std::make_unique<Survey::Sliced>(ground_.env, ground_.cache);
      CHECK(newest.sliced_->operation.decode(newest.operation_));
    }
  }
  if (Survey* alone = bulky()) return alone->run_->hold().waiting() ? nullptr : alone;
  const auto rank = [](const Survey& survey) { return std::pair(survey.sliced_->lane.running(), survey.wanted_at_); };
  Survey* chosen = nullptr;
  for (const SurveyPtr& survey : long_) {
    if (!survey->sliced_ || survey->run_->hold().waiting()) continue;
    if (chosen == nullptr || rank(*survey) > rank(*chosen)) chosen = survey.get();
  }
  return chosen;
}

// A run may take as much memory as the work limit allows, and the node has room for only one such.
Surveyor::Survey* Surveyor::bulky() const {
  const uint64_t bytes_max = ground_.state.catalog.work_bytes() / kLongBegunMax;
  for (const SurveyPtr& survey : long_) {
    if (survey->sliced_ && survey->sliced_->lane.holds_much()) return survey.get();  // the others may be waiting for it
  }
  for (const SurveyPtr& survey : long_) {
    if (survey->sliced_ && survey->sliced_->lane.running() &&
        survey->sliced_->lane.runner().txn().peak_bytes() > bytes_max)
      return survey.get();
  }
  return nullptr;
}

void Surveyor::run_a_slice(Survey& survey, Instant deadline) {
  Survey::Sliced& sliced = *survey.sliced_;
  DryRun& run = *survey.run_;
  // It then begins again, and is warm up to here.
  if (sliced.snapshot && sliced.snapshot->revoked()) sliced.lane.give_up();
  if (!sliced.lane.running()) {
    sliced.lane.enter(sliced.snapshot.emplace(ground_.cache, [this] { alarm_->this_turn(); }), ground_.state.catalog);
    sliced.lane.start(run.hold().is_stubborn() || run.hold().waits() >= kRerunsMax, [&sliced, &run] {
      sliced.end = run.run(sliced.lane.runner(), &sliced.operation.request, {.lists_named_keys = true});
    });
  }
  const Lane::Stop stop = sliced.lane.advance(deadline);
  if (stop != Lane::Stop::kShortOfMemory) alarm_->next_turn();
  sliced.has_waited = sliced.has_waited || stop == Lane::Stop::kWaits;
  if (stop == Lane::Stop::kSliceEnded && is_needless(survey)) {
    sliced.lane.give_up();
    run.findings.allow_anything_more();
    if (const Survey* forerunner = forerunner_of(survey)) run.findings.footprint = forerunner->findings->footprint;
    return finish(survey);
  }
  if (stop != Lane::Stop::kOver) return;
  sliced.snapshot.reset();
  if (sliced.end != Runner::End::kCold && sliced.end != Runner::End::kGaveUp) finish(survey);
}

const Surveyor::Survey* Surveyor::forerunner_of(const Survey& survey) const {
  const auto found = std::ranges::find_if(long_, [&](const SurveyPtr& other) {
    return other.use_count() == 1 && other->kind_ == survey.kind_ && other->findings &&
           other->findings->units > kWarmWork.units;
  });
  return found != long_.end() ? found->get() : nullptr;
}

bool Surveyor::is_needless(Survey& survey) const {
  const cache::Txn& txn = survey.sliced_->lane.runner().txn();
  const bool has_missed = txn.cold() || survey.sliced_->has_waited || survey.run_->hold().waits() > 0;
  if (ground_.state.catalog.behaviour < 4 || has_missed) return false;
  if (txn.units() > Allowances::kOrdinaryUnits && forerunner_of(survey) != nullptr) return true;
  if (ground_.cache.cold_records() > kColdRecordsOfNoAccount) return false;  // the log might wait for each of them
  // Another node may have just started, and need the list of a write that meets much.
  const bool meets_little = !ground_.may_meet_cold_records() && txn.records_met() < txn.units() / kUnitsPerRecordIfFew;
  return txn.units() > (meets_little ? Allowances::kOrdinaryUnits : kWarmWork.units) ||
         txn.peak_bytes() > kWarmWork.bytes;
}

void Surveyor::finish(Survey& survey) {
  survey.findings = std::move(survey.run_->findings);
  survey.sliced_.reset();
  survey.run_.reset();
  on_found_();
}

}  // namespace lockstep::machine
