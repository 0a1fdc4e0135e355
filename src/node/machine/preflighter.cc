#include "node/machine/preflighter.h"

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

Preflighter::PreflightPtr Preflighter::preflight(const Request& request, bool may_be_long,
                                                 std::optional<uint64_t> seed) {
  Request bare = request;
  bare.terms.reset();
  Bytes operation = operation_of(bare);
  const auto same = std::ranges::find_if(long_, [&](const PreflightPtr& other) {
    return other->operation_ == operation &&
           (seed ? other.use_count() == 1 && other->seed() == *seed : !other->has_own_seed_);
  });
  alarm_->this_turn();
  if (may_be_long && same != long_.end()) {
    (*same)->has_own_seed_ = seed.has_value();
    return *same;
  }

  ++begun_;
  auto preflight = std::make_shared<Preflight>();
  preflight->operation_ = std::move(operation);
  preflight->kind_ = Depths::kind_of(request);
  preflight->may_be_long_ = may_be_long;
  preflight->run_.emplace(ground_, [this, weak = std::weak_ptr(preflight)] {
    due_.push_back(weak);
    alarm_->this_turn();
  });
  preflight->has_own_seed_ = seed.has_value();
  if (seed) preflight->run_->findings.seed = *seed;
  due_.push_back(preflight);
  return preflight;
}

std::optional<uint64_t> Preflighter::leave(const PreflightPtr& preflight) {
  const bool has_drawn = preflight->findings ? preflight->findings->has_drawn : preflight->drawn_with.has_value();
  if (!has_drawn || preflight.use_count() > 1 + std::ranges::count(long_, preflight)) return std::nullopt;
  preflight->has_own_seed_ = true;
  return preflight->seed();
}

void Preflighter::advance() {
  io::Loop& loop = ground_.env.loop;
  const Instant deadline = loop.now() + kSlice;
  for (bool in_time = true; in_time && !due_.empty(); due_.pop_front()) {
    if (const PreflightPtr preflight = due_.front().lock(); preflight && !preflight->is_long_) run_short(preflight);
    in_time = loop.now() < deadline;
  }
  if (!long_.empty()) alarm_->after(kPeriod);
  if (Preflight* preflight = choose_long(loop.now())) run_a_slice(*preflight, loop.now() + kSlice);
  if (!due_.empty()) alarm_->next_turn();
}

void Preflighter::run_short(const PreflightPtr& preflight) {
  CHECK(operation_.decode(preflight->operation_));
  cache::Hold& hold = preflight->run_->hold();
  const Runner::End end = preflight->run_->run(ground_.runner, &operation_.request, {.patience = kUnslicedWork});
  if (end == Runner::End::kGaveUp || (end == Runner::End::kCold && hold.waits() >= cache::Hold::kStubbornWaits) ||
      ground_.env.chaos.sometimes("a preflight seems long")) {
    preflight->is_long_ = true;
    preflight->too_long = !preflight->may_be_long_;
    if (const DryRun::Findings& found = preflight->run_->findings; found.has_drawn) preflight->drawn_with = found.seed;
    preflight->too_long ? on_found_() : long_.push_back(preflight);
  } else if (end != Runner::End::kCold) {
    finish(*preflight);
  }
}

// A few are begun at a time. When there are more, the newest go first: the others would be too late for their clients.
Preflighter::Preflight* Preflighter::choose_long(Instant now) {
  const auto is_begun = [](const PreflightPtr& preflight) { return preflight->sliced_ || preflight->findings; };
  for (const PreflightPtr& preflight : long_) {
    if (preflight.use_count() > 1) preflight->wanted_at_ = now;
  }
  long_.remove_if(
      [&](const PreflightPtr& preflight) { return now - preflight->wanted_at_ > (is_begun(preflight) ? kKept : 0us); });
  if (!std::ranges::all_of(long_, is_begun)) {
    const auto least_wanted = std::ranges::min_element(long_, {}, &Preflight::wanted_at_);
    const auto has_room = [&] {
      return std::ranges::count_if(long_, is_begun) < std::ptrdiff_t{kLongBegunMax} && bulky() == nullptr;
    };
    // A large job that others of its kind wait behind may become their forerunner.
    const bool may_lead = (*least_wanted)->sliced_ &&
                          (*least_wanted)->sliced_->lane.runner().txn().units() > kWarmWork.units &&
                          std::ranges::all_of(long_, [&](const PreflightPtr& other) {
                            return is_begun(other) || other->kind_ == (*least_wanted)->kind_;
                          });
    if (!has_room() && !may_lead && now - (*least_wanted)->wanted_at_ > kKeptWhileOthersWait) long_.erase(least_wanted);
    if (has_room()) {
      Preflight& newest = **std::find_if_not(long_.rbegin(), long_.rend(), is_begun);
      newest.sliced_ = std::make_unique<Preflight::Sliced>(ground_.env, ground_.cache);
      CHECK(newest.sliced_->operation.decode(newest.operation_));
    }
  }
  if (Preflight* alone = bulky()) return alone->run_->hold().waiting() ? nullptr : alone;
  const auto rank = [](const Preflight& preflight) {
    return std::pair(preflight.sliced_->lane.running(), preflight.wanted_at_);
  };
  Preflight* chosen = nullptr;
  for (const PreflightPtr& preflight : long_) {
    if (!preflight->sliced_ || preflight->run_->hold().waiting()) continue;
    if (chosen == nullptr || rank(*preflight) > rank(*chosen)) chosen = preflight.get();
  }
  return chosen;
}

// A run may take as much memory as the work limit allows, and the node has room for only one such.
Preflighter::Preflight* Preflighter::bulky() const {
  const uint64_t bytes_max = ground_.state.catalog.work_bytes() / kLongBegunMax;
  for (const PreflightPtr& preflight : long_) {
    if (preflight->sliced_ && preflight->sliced_->lane.holds_much())
      return preflight.get();  // the others may be waiting for it
  }
  for (const PreflightPtr& preflight : long_) {
    if (preflight->sliced_ && preflight->sliced_->lane.running() &&
        preflight->sliced_->lane.runner().txn().peak_bytes() > bytes_max)
      return preflight.get();
  }
  return nullptr;
}

void Preflighter::run_a_slice(Preflight& preflight, Instant deadline) {
  Preflight::Sliced& sliced = *preflight.sliced_;
  DryRun& run = *preflight.run_;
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
  if (stop == Lane::Stop::kSliceEnded && is_needless(preflight)) {
    sliced.lane.give_up();
    run.findings.allow_anything_more();
    if (const Preflight* forerunner = forerunner_of(preflight))
      run.findings.footprint = forerunner->findings->footprint;
    return finish(preflight);
  }
  if (stop != Lane::Stop::kOver) return;
  sliced.snapshot.reset();
  if (sliced.end != Runner::End::kCold && sliced.end != Runner::End::kGaveUp) finish(preflight);
}

const Preflighter::Preflight* Preflighter::forerunner_of(const Preflight& preflight) const {
  const auto found = std::ranges::find_if(long_, [&](const PreflightPtr& other) {
    return other.use_count() == 1 && other->kind_ == preflight.kind_ && other->findings &&
           other->findings->units > kWarmWork.units;
  });
  return found != long_.end() ? found->get() : nullptr;
}

bool Preflighter::is_needless(Preflight& preflight) const {
  const cache::Txn& txn = preflight.sliced_->lane.runner().txn();
  const bool has_missed = txn.cold() || preflight.sliced_->has_waited || preflight.run_->hold().waits() > 0;
  if (ground_.state.catalog.behaviour < 4 || has_missed) return false;
  if (txn.units() > Allowances::kOrdinaryUnits && forerunner_of(preflight) != nullptr) return true;
  if (ground_.cache.cold_records() > kColdRecordsOfNoAccount) return false;  // the log might wait for each of them
  // Another node may have just started, and need the list of a write that meets much.
  const bool meets_little = !ground_.may_meet_cold_records() && txn.records_met() < txn.units() / kUnitsPerRecordIfFew;
  return txn.units() > (meets_little ? Allowances::kOrdinaryUnits : kWarmWork.units) ||
         txn.peak_bytes() > kWarmWork.bytes;
}

void Preflighter::finish(Preflight& preflight) {
  preflight.findings = std::move(preflight.run_->findings);
  preflight.sliced_.reset();
  preflight.run_.reset();
  on_found_();
}

}  // namespace lockstep::machine
