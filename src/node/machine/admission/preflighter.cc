#include "node/machine/admission/preflighter.h"

#include "common/base/check.h"
#include "node/machine/admission/depths.h"
#include "node/machine/once/once.h"

namespace lockstep::machine {
namespace {

constexpr Duration kSlice = 1ms;
constexpr Duration kPeriod = 20ms;
constexpr size_t kLongBegunMax = 4;
constexpr int kRerunsMax = 64;   // a short chain at the start of a long write costs little for each miss
constexpr Duration kKept = 10s;  // without anybody who waits for it
constexpr Duration kKeptWhileOthersWait = 500ms;  // for its client to send the write again
constexpr cache::WorkLimit kLargeWork{.units = 1'000'000, .bytes = 48 * kMiB};
constexpr size_t kFirstMarksMax = 256;  // of its keys, and as many again of its records

std::vector<cache::Mark> first_marks_of(const Request& request, View footprint, const keyspace::Catalog& catalog) {
  std::vector<cache::Mark> marks;
  const auto add = [&](const store::Key& key) { marks.push_back(cache::mark_of(key)); };
  for_each_declared_key(request, catalog, [&](store::Space space, View key) {
    if (marks.size() < kFirstMarksMax) add(store::Key::of(space, key));
  });
  while (!footprint.empty() && marks.size() < 2 * kFirstMarksMax)
    footprint = cache::Footprint::read(footprint, add, [](const cache::Footprint::Range& /*range*/) {});
  std::ranges::sort(marks);
  return marks;
}

}  // namespace

// One of them may have got further than the other, because more was in memory.
bool Preflighter::Preflight::resembles(const Preflight& other) const {
  if (kind_ != other.kind_) return false;
  const size_t shared = std::ranges::count_if(
      first_marks_, [&](cache::Mark mark) { return std::ranges::binary_search(other.first_marks_, mark); });
  return 4 * shared >= 3 * std::min(first_marks_.size(), other.first_marks_.size());
}

Preflighter::PreflightPtr Preflighter::preflight(const Request& request, bool may_be_long, std::optional<uint64_t> seed,
                                                 bool may_borrow) {
  const uint64_t fingerprint = fingerprint_of(request);
  const auto same = std::ranges::find_if(long_, [&](const PreflightPtr& other) {
    return other->fingerprint_ == fingerprint &&
           (seed ? other.use_count() == 1 && other->seed() == *seed : !other->has_own_seed_);
  });
  alarm_->this_turn();
  if (may_be_long && same != long_.end()) {
    (*same)->has_own_seed_ = seed.has_value();
    return *same;
  }

  ++begun_;
  auto preflight = std::make_shared<Preflight>();
  Request bare = request;
  bare.terms.reset();
  preflight->operation_ = operation_of(bare);
  preflight->fingerprint_ = fingerprint;
  preflight->kind_ = Depths::kind_of(request);
  preflight->may_be_long_ = may_be_long;
  preflight->may_borrow_ = may_borrow;
  preflight->run_.emplace(ground_, [this, weak = std::weak_ptr(preflight)] {
    due_.push_back(weak);
    alarm_->this_turn();
  });
  preflight->has_own_seed_ = seed.has_value();
  if (seed) preflight->run_->findings.seed = *seed;
  due_.push_back(preflight);
  return preflight;
}

bool Preflighter::has_unclaimed(const Request& request) const {
  return std::ranges::any_of(long_, [&](const PreflightPtr& other) {
    return is_unclaimed(other) && other->kind_ == Depths::kind_of(request) &&
           other->fingerprint_ == fingerprint_of(request);
  });
}

std::optional<uint64_t> Preflighter::leave(const PreflightPtr& preflight) {
  if (const PreflightPtr forerunner = preflight->findings ? nullptr : preflight->forerunner_.lock()) {
    if (forerunner->findings && forerunner->loan_ == Preflight::Loan::kNone)
      forerunner->loan_ = Preflight::Loan::kOffered;
  }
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
    preflight->too_long ? on_found_() : begin_long(preflight, operation_.request);
  } else if (end != Runner::End::kCold) {
    finish(*preflight);
  }
}

void Preflighter::begin_long(const PreflightPtr& preflight, const Request& request) {
  preflight->first_marks_ = first_marks_of(request, preflight->run_->findings.footprint, ground_.state.catalog);
  const auto forerunner = std::ranges::find_if(long_, [&](const PreflightPtr& other) {
    return other.use_count() == 1 && other->is_begun() && other->loan_ != Preflight::Loan::kSpent &&
           !(other->findings && other->findings->allows_anything()) && other->resembles(*preflight);
  });
  if (forerunner != long_.end()) preflight->forerunner_ = *forerunner;
  const auto differs_only_in_seed = [&](const PreflightPtr& other) {
    return preflight->has_own_seed_ && other->has_own_seed_ && other.use_count() > 1 &&
           other->fingerprint_ == preflight->fingerprint_ && other->resembles(*preflight);
  };
  const bool is_offered = forerunner != long_.end() && (*forerunner)->loan_ == Preflight::Loan::kOffered;
  const auto lender = is_offered ? forerunner : std::ranges::find_if(long_, differs_only_in_seed);
  if (!preflight->may_borrow_ || lender == long_.end()) return long_.push_back(preflight);
  preflight->lender_ = *lender;
  (*lender)->findings ? borrow(*preflight) : (*lender)->borrowers_.push_back(preflight);
}

// Then only the records in which the two differ are read one by one.
void Preflighter::read_ahead_by_earlier_try(Preflight& preflight) const {
  const auto earlier = std::find_if(long_.rbegin(), long_.rend(), [&](const PreflightPtr& other) {
    return other.use_count() == 1 && other->findings && !other->findings->allows_anything() &&
           other->resembles(preflight);
  });
  if (earlier != long_.rend())
    preflight.run_->hold().footprint = std::make_shared<const Bytes>((*earlier)->findings->footprint);
}

void Preflighter::borrow(Preflight& preflight) {
  DryRun::Findings& found = preflight.run_->findings;
  const uint64_t seed = found.seed;  // two writes must never draw alike
  found = *preflight.lender_->findings;
  found.seed = seed;
  Bytes().swap(found.footprint);
  Bytes().swap(found.filter);
  finish(preflight);
}

// A few are begun at a time. When there are more, the newest go first: the others would be too late for their clients.
Preflighter::Preflight* Preflighter::choose_long(Instant now) {
  const auto is_begun = [](const PreflightPtr& preflight) { return preflight->is_begun(); };
  for (const PreflightPtr& preflight : long_) {
    if (preflight.use_count() == 1) continue;
    preflight->wanted_at_ = now;
    if (const PreflightPtr forerunner = preflight->forerunner_.lock()) forerunner->wanted_at_ = now;
  }
  long_.remove_if(
      [&](const PreflightPtr& preflight) { return now - preflight->wanted_at_ > (is_begun(preflight) ? kKept : 0us); });
  if (!std::ranges::all_of(long_, is_begun)) {
    const auto least_wanted = std::ranges::min_element(long_, {}, &Preflight::wanted_at_);
    const auto has_room = [&] {
      return std::ranges::count_if(long_, is_begun) < std::ptrdiff_t{kLongBegunMax} && bulky() == nullptr;
    };
    // A large job that others of its kind wait behind may let their preflights be cut short.
    const bool may_lead = (*least_wanted)->sliced_ &&
                          (*least_wanted)->sliced_->lane.runner().txn().units() > kLargeWork.units &&
                          std::ranges::all_of(long_, [&](const PreflightPtr& other) {
                            return is_begun(other) || other->kind_ == (*least_wanted)->kind_;
                          });
    if (!has_room() && !may_lead && now - (*least_wanted)->wanted_at_ > kKeptWhileOthersWait) long_.erase(least_wanted);
    if (has_room()) {
      Preflight& newest = **std::find_if_not(long_.rbegin(), long_.rend(), is_begun);
      newest.sliced_ = std::make_unique<Preflight::Sliced>(ground_.env, ground_.cache);
      CHECK(newest.sliced_->operation.decode(newest.operation_));
      read_ahead_by_earlier_try(newest);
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
    if (const Preflight* earlier = large_one_like(preflight)) run.findings.footprint = earlier->findings->footprint;
    return finish(preflight);
  }
  if (stop != Lane::Stop::kOver) return;
  sliced.snapshot.reset();
  if (sliced.end != Runner::End::kCold && sliced.end != Runner::End::kGaveUp) finish(preflight);
}

const Preflighter::Preflight* Preflighter::large_one_like(const Preflight& preflight) const {
  const auto found = std::ranges::find_if(long_, [&](const PreflightPtr& other) {
    return other.use_count() == 1 && other->findings && !other->findings->allows_anything() &&
           other->findings->units > kLargeWork.units && other->resembles(preflight);
  });
  return found != long_.end() ? found->get() : nullptr;
}

bool Preflighter::is_needless(Preflight& preflight) {
  const cache::Txn& txn = preflight.sliced_->lane.runner().txn();
  if (!ground_.state.catalog.has(Feature::kLargeJobs)) return false;
  if (txn.units() <= Allowances::kOrdinaryUnits && txn.peak_bytes() <= kLargeWork.bytes) return false;
  // After an earlier try, a miss shows that this one goes another way.
  const bool has_missed = txn.cold() || preflight.sliced_->has_waited || preflight.run_->hold().waits() > 0;
  return (!has_missed && large_one_like(preflight) != nullptr) || are_all_nodes_warm_();
}

void Preflighter::finish(Preflight& preflight) {
  preflight.findings = std::move(preflight.run_->findings);
  preflight.sliced_.reset();
  preflight.run_.reset();
  preflight.forerunner_.reset();
  for (const auto& waiting : std::exchange(preflight.borrowers_, {})) {
    if (const PreflightPtr borrower = waiting.lock()) borrow(*borrower);
  }
  on_found_();
}

}  // namespace lockstep::machine
