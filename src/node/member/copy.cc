#include "node/member/copy.h"

#include <fmt/ranges.h>

#include "log/feed/entry_kinds.h"
#include "node/machine/behaviour.h"
#include "node/machine/capacity.h"
#include "node/machine/request_parts.h"
#include "node/member/checkpoint_mark.h"
#include "node/member/older_members.h"

namespace lockstep::node {
namespace {

namespace strain = machine::strain;

constexpr Duration kWaitOfSlowStart = 200ms;
constexpr uint64_t kStepsOfSlowStart = 32;  // operations and stalls. A few slow ones show only a slow disk
constexpr Duration kLagToVouch = 500ms;
constexpr Duration kRunWithShortCommit = 2s;
constexpr uint64_t kMemoryBytesOfNoAccount = 1024 * kGiB;
constexpr size_t kBackloggedBytes = kMiB;
constexpr size_t kBulkBytes = 128 * kKiB;  // of its own writes in flight
// A busy node gives a peer as many bytes as it has memory a second: a larger machine has more data, and more to spare.
constexpr uint64_t kTransferBytesPerSecondMin = 64 * kMiB;
constexpr Duration kMembersReturnWithin = 10s;
constexpr Duration kWritesUnderOldLimitsArriveWithin = 10s;

}  // namespace

Status Copy::check(store::Store& store) {
  const auto snapshot = store.snapshot();
  if (snapshot->checkpoint() == store::kUnfinished) {
    return absl::AbortedError("fetching a copy of the data was interrupted");
  }
  return machine::Checkpoint::decode(snapshot->checkpoint()).status();
}

std::unique_ptr<Copy> Copy::open(std::shared_ptr<Gate> gate, std::unique_ptr<store::Store> store,
                                 const Options& options, Owner& owner, std::shared_ptr<machine::LongReads> long_reads) {
  io::Env& env = gate->env();
  std::unique_ptr<Copy> copy(new Copy(std::move(gate), options, owner));
  Copy* self = copy.get();
  const auto damaged = [self](const Status& cause) { self->on_damage(cause); };
  self->machine_ = machine::Machine::open(env, std::move(store), *copy, std::move(long_reads)).value();
  if (options.cache_bytes_max != 0) self->machine_->ground().cache.cap_budget(options.cache_bytes_max);
  self->machine_->ground().cache.set_work_bytes(keyspace::work_bytes_in(options.memory_bytes));
  self->machine_->applier().set_memory(options.memory_bytes);
  self->machine_->watch_allocations(options.allocated_much);
  self->auditor_ = std::make_unique<Auditor>(
      *self->machine_, env.loop.worker("audit", io::Urgency::kBackground),
      [&owner](View finding) {
        if (machine::Outbox* outbox = owner.outbox_if_current()) outbox->add_signal(machine::Kind::kFinding, finding);
      },
      [&owner](Identity::Health health, const Status& cause) { owner.on_drift(health, cause); });
  self->digests_ =
      std::make_unique<Digests>(*self->machine_, env.loop.worker("digest", io::Urgency::kBackground), damaged);
  self->donor_ = std::make_unique<catchup::Donor>(
      env.loop,
      catchup::Donor::Source{[self] { return self->machine_->state().position; },
                             [self](auto done) { self->machine_->checkpoint(std::move(done)); }, damaged,
                             [self] { return self->machine_->usage().disk_reads; }, options.self.zone,
                             [self] { return self->machine_->cache().stored_bytes(); },
                             [&owner](size_t bytes) { owner.on_large_message(bytes); }},
      std::max(options.memory_bytes, kTransferBytesPerSecondMin));
  self->sweeper_ = std::make_unique<Sweeper>(
      self->machine_->ground(), [&owner] { return owner.log_time(); },
      [self] {
        // A sweep would keep the script for which all hold still from being backdated.
        return !self->machine_->admission().holds_still() &&
               self->propose(machine::Kind::kSweep, serialize(self->machine_->state().last_sweep));
      },
      [self] { self->tell(strain::ColdSweep{}); });
  self->audits_.due_in(self->audit_interval_, self->members());
  return copy;
}

Copy::Copy(std::shared_ptr<Gate> gate, const Options& options, Owner& owner)
    : gate_(std::move(gate)),
      owner_(owner),
      address_(options.self.peer_address),
      memory_bytes_(options.memory_bytes),
      disk_bytes_(options.self.disk_bytes),
      audit_interval_(options.audit_interval),
      audits_(loop_, [this] { return propose(machine::Kind::kAudit); }),
      answers_(loop_, [this] { return tell(strain::Ahead{}); }),
      pace_(loop_.alarm([this] { pace(); })) {}

Copy::~Copy() {
  if (gate_->is_still()) machine_->store().lend_tables();  // to the long reads that outlast it
}

std::shared_ptr<Gate> Copy::close() {
  donor_->close();
  digests_->close();
  machine_->admission().abandon();
  // The next copy knows nothing of the pledge, so it must find no earlier write to acknowledge.
  if (machine::Outbox* outbox = pledge_.binds() ? owner_.outbox_if_joined() : nullptr) {
    pledge_.release(loop_.now(), *outbox);
    std::vector<uint64_t> tickets;
    outbox->visit_unanswered([&](machine::Submission& own) { tickets.push_back(*std::exchange(own, {}).ticket); });
    for (const uint64_t ticket : tickets) owner_.lose(ticket);
  }
  machine_->leave_long_reads();
  return gate_;
}

bool Copy::propose(machine::Kind kind, View detail) {
  machine::Outbox* outbox = owner_.outbox();
  if (outbox != nullptr) outbox->add_signal(kind, detail);
  return outbox != nullptr;
}

void Copy::on_signal(machine::Kind kind, feed::Incarnation origin, View detail) {
  const bool own = origin == owner_.incarnation();
  if (kind == machine::Kind::kSweep) {
    sweeper_->on_swept(own);
  } else if (kind == machine::Kind::kAudit) {
    audits_.done(own);
    audits_.due_in(audit_interval_, members());
    audit_due_ = true;
    upgrade_unchecked_ = upgrade_unchecked_ || own;
  } else if (kind == machine::Kind::kStrain) {
    if (const std::optional<machine::Strain> told = machine::parse_strain(detail)) on_strain(origin, *told);
  } else if (kind == machine::Kind::kUpgrade) {
    upgrade_unchecked_ = true;
    upgrade_proposed_ = upgrade_proposed_ && !own;
  } else if (kind == machine::Kind::kFinding) {
    if (const std::optional<Position> audit = auditor_->on_finding(detail)) owner_.on_divergence(*audit);
  }
}

void Copy::on_strain(feed::Incarnation origin, const machine::Strain& told) {
  const bool own = origin == owner_.incarnation();
  const Instant now = loop_.now();
  const bool serves = owner_.outbox() != nullptr;
  std::visit(Cases{[&](const machine::Voucher& voucher) { on_lagging(origin, voucher.applied); },
                   [&](const strain::Finished&) { on_lagging(origin, std::nullopt); },
                   [&](const strain::TooSlow&) { throttle_.on_too_slow(now, origin); },
                   [&](const strain::Returning&) {
                     if (own || !serves || machine_->cache().stored_bytes() >= catchup::kLargeDataBytes) return;
                     slowdown_.on_request(now);
                     slowdown_.advance(now, members());
                   },
                   [&](const strain::ShortOfRoom&) {
                     if (serves) throttle_.on_brake(now);
                   },
                   [&](const strain::Pace& pace) {
                     if (!own) machine_->admission().on_pace_told(origin, pace.rate);
                   },
                   [&](const strain::ColdSweep&) { sweeper_->on_outrun(own); },
                   [&](const strain::IsAnyAhead&) {
                     if (own) return inquiry_.end();
                     if (serves) answers_.due_in(0ms, members());
                   },
                   [&](const strain::Ahead&) { answers_.done(own); },
                   [](const strain::Pledge&) {},  // it counts only while it waits to be applied: see Vouchers
                   [&](const strain::Release& release) {
                     if (own) pledge_.on_release_committed(release.applied);
                   },
                   [&](const strain::ChosenAfter& chosen) { chosen_after_ = chosen.tie; },
                   [&](const strain::Chosen&) { owner_.on_choice(own, std::exchange(chosen_after_, UINT64_MAX)); }},
             told);
}

void Copy::on_lagging(feed::Incarnation node, std::optional<keyspace::Version> applied) {
  const bool own = node == owner_.incarnation();
  const Speeds::Verdict speed =
      applied && !own ? speeds_.judge(node, *applied, machine_->state().time) : Speeds::Verdict::kUnknown;
  throttle_.on_strain(loop_.now(), node, own, members(), speed);
  if (const auto trail = own ? std::nullopt : machine_->applier().take_trail()) propose(machine::Kind::kPlace, *trail);
}

void Copy::on_entry_applied() {
  // First, since it changes replicated state, which any checkpoint of this position must hold.
  if (std::exchange(audit_due_, false)) audit();
  digests_->on_entry_applied();
  donor_->on_entry_applied();
  owner_.on_entry_applied();
}

// While the log is slow, many nodes step in with the same audit. A checkpoint and a finding for each would slow it
// more.
void Copy::audit() {
  const UnixMs now = machine_->state().time;
  const bool is_repeat = now - audited_at_ < audit_interval_ / 2 / 1ms;
  if (!is_repeat) audited_at_ = now;
  auditor_->audit(!is_repeat && owner_.outbox_if_current() != nullptr);
}

Duration Copy::lag() const {
  const UnixMs now = owner_.log_time();
  // With nothing to apply it may still be behind, if entries cannot reach it as fast as they are logged.
  const UnixMs at = machine_->applier().next_time().value_or(owner_.awaits_entries() ? machine_->state().time : now);
  return std::chrono::milliseconds(std::max<UnixMs>(now - at, 0));
}

bool Copy::is_needed() {
  const Instant now = loop_.now();
  return now >= others_serve_until_ || throttle_.is_overloaded(now, members());
}

bool Copy::stays_behind(Instant now, bool is_vouched) {
  if (is_vouched) backlog_.excuse(now);
  return backlog_.is_lasting(now) && !is_needed();
}

void Copy::pace() {
  const Instant now = loop_.now();
  const machine::Applier& applier = machine_->applier();
  const Duration lag = this->lag();
  machine::Outbox* outbox = owner_.outbox();
  const bool pressing = machine_->cache().congested() || applier.backlog_bytes() > kBackloggedBytes ||
                        machine_->admission().paces_links(now);
  const bool loaded = outbox != nullptr && outbox->bytes() > kBulkBytes;
  speeds_.sample(now, machine_->state().version, applier.counters().busy + applier.counters().waited);
  if (throttle_.sample({now, lag, applier.counters().busy, pressing, loaded})) tell(applier.voucher());
  if (const std::optional<Instant> began_at = applier.heavy_write_began_at();
      began_at && outbox != nullptr && now - *began_at >= Pledge::kRunMin) {
    pledge_.give(applier.voucher().applied, *outbox);
  }
  const bool has_all = Backlog::is_recent(std::chrono::milliseconds(owner_.log_time() - received_time_));
  backlog_.sample(now, lag, applier.counters().operations,
                  has_all ? std::optional(applier.backlog_operations()) : std::nullopt);
  vouchers_.reset();
  lag > kLagToVouch ? seek_vouchers() : inquiry_.end();
  slowdown_.advance(now, members());
  if (lag > 0ms || slowdown_.is_asked(now) || holds_writes(now) || holds_a_load(now)) pace_->after(Throttle::kPeriod);
  owner_.on_room();
}

void Copy::seek_vouchers() {
  const Instant now = loop_.now();
  const machine::Vouchers& vouchers = vouchers_.emplace(machine_->applier().vouchers(owner_.incarnation()));
  if (const uint64_t units = machine_->applier().units_so_far(); std::exchange(units_seen_, units) < units)
    worked_at_ = now;
  owner_.on_vouched(inquiry_.has_had_time(now) ? vouchers.vouched_by_any() : vouchers.vouched(), worked_at_);
  commit_wait_ ? commit_wait_->hear(vouchers, now) : waive_wait_if_useless(vouchers.units_of_write());
  if (inquiry_.is_due(owner_.lease_left()) && tell(strain::IsAnyAhead{})) inquiry_.on_asked(now);
}

Position Copy::vouched_by(feed::Incarnation node) const {
  if (!vouchers_) return 0;
  return node == owner_.incarnation() ? machine_->applier().voucher().received : vouchers_->vouched_by(node);
}

// Changes are installed in one turn, which takes up to a tenth as long as it took to make them.
Duration Copy::coming_pause() const {
  const Instant now = loop_.now();
  const Duration run = now - machine_->applier().heavy_write_began_at().value_or(now);
  return std::max<Duration>(run - kRunWithShortCommit, 0us) / 4;
}

void Copy::waive_wait_if_useless(uint64_t units_of_write) {
  const machine::Applier& applier = machine_->applier();
  if (!applier.suspended() || units_of_write == 0) return;
  if (CommitWait::is_of_use(applier.units_so_far(), lag(), units_of_write)) return;
  const keyspace::Version applied = applier.voucher().applied;
  if (waived_wait_at_ != applied && tell(strain::Finished{units_of_write})) waived_wait_at_ = applied;
}

bool Copy::have_others_finished(Instant began_at) {
  const Instant now = loop_.now();
  if (!commit_wait_) {
    if (now - began_at < CommitWait::kRunMin || !tell(strain::Finished{machine_->applier().units_so_far()}))
      return true;
    commit_waits_at_ = machine_->applier().voucher().applied;
    commit_wait_.emplace(began_at, now).hear(machine_->applier().vouchers(owner_.incarnation()), now);
  }
  return commit_wait_->is_over(now, owner_.lease_left());
}

bool Copy::may_commit(Instant began_at) {
  if (!pledge_.is_being_released() && !have_others_finished(began_at)) return false;
  if (!pledge_.binds()) return true;
  pledge_.release(loop_.now(), *owner_.outbox_if_joined());
  pledge_.on_release_committed(machine_->applier().vouchers(owner_.incarnation()).own_release());
  return !pledge_.awaits_release(loop_.now());
}

void Copy::on_rest() {
  const machine::Applier& applier = machine_->applier();
  // However the write has ended.
  if (commit_wait_ && commit_waits_at_ != applier.voucher().applied) commit_wait_.reset();
  if (pledge_.binds() && !pledge_.is_for(applier.voucher().applied))
    pledge_.release(loop_.now(), *owner_.outbox_if_joined());
  if (!pace_->pending() && (applier.counters().operations != paced_operations_ || applier.next_time())) {
    paced_operations_ = applier.counters().operations;
    pace_->after(Throttle::kPeriod);
  }
  sweeper_->schedule();
  if (applier.waits_in_sweep_of_another()) sweeper_->on_cold_sweep();
  owner_.on_rest();
  if (!introduced_ || upgrade_unchecked_) introduce();
  if (!introduced_) return preload_if_slow();
  if (preloader_) preloader_->stop();
}

void Copy::preload_if_slow() {
  const cache::Cache& cache = machine_->cache();
  const auto& counters = machine_->applier().counters();
  const bool slow = counters.waited > kWaitOfSlowStart && counters.operations + counters.stalls > kStepsOfSlowStart;
  if (preloader_ || !(slow || chaos_.sometimes("the cache is preloaded")) ||
      cache.stored_bytes() > 2 * cache.budget_bytes())
    return;
  preloader_.emplace(*machine_, loop_.worker("preload", io::Urgency::kPrompt));
}

// What the others accepted under their old limits can come after the first size check, and even after the new limits.
// Only a request that carries a large record can make one within this node's limit of work.
void Copy::receive(feed::Entry entry, machine::Outbox& outbox) {
  const auto is_large = [&](const auto& proposal) {
    return proposal.payload.size() > keyspace::record_bytes_max(memory_bytes_) ||
           machine::is_part_or_join(Decoder(proposal.payload).string());
  };
  if (std::ranges::any_of(entry.proposals, is_large)) {
    large_entry_ = entry.position;
    // A part is small, but many follow it at once, and are then joined.
    owner_.on_large_message(
        std::min<uint64_t>(keyspace::record_bytes_max(memory_bytes_), 2 * machine::kRequestBytesMax));
    upgrade_unchecked_ = true;
  }
  const Instant now = loop_.now();
  const auto is_from_other_server = [&](const feed::Proposal& proposal) {
    return proposal.origin != owner_.incarnation() && !throttle_.is_out_of_service(now, proposal.origin);
  };
  if (std::ranges::any_of(entry.proposals, is_from_other_server)) others_serve_until_ = now + Lease::kLength;
  received_time_ = entry.time;
  if (feed::unseats_all(entry)) note_unseating(loop_.now());
  if (feed::breaks_history(entry)) machine_->store().forget_before(mark_of({entry.term, entry.position}));
  machine_->receive(std::move(entry), &outbox);
}

bool Copy::owes_size_check() const {
  return lowered_limits_ && (!introduced_ || fit_ != Fit::kGood || large_entry_ > sizes_checked_through_ ||
                             loop_.now() - lag() < introduced_at_ + kWritesUnderOldLimitsArriveWithin);
}

void Copy::inherit_size_check() {
  lowered_limits_ = true;
  large_entry_ = machine_->state().position;
}

bool Copy::awaits_size_check() {
  if (fit_ != Fit::kGood) return fit_ == Fit::kBeingChecked;
  const Position position = machine_->state().position;
  if (lowered_limits_) {
    if (large_entry_ <= sizes_checked_through_) return false;
    if (upgrade_proposed_ || position < large_entry_) return true;
  } else if (size_check_ || introduced_) {
    return false;
  }
  sizes_checked_through_ = position;
  if (!lowered_limits_ && !SizeCheck::is_needed(*machine_, memory_bytes_)) return false;
  fit_ = Fit::kBeingChecked;
  size_check_.emplace(*machine_, loop_.worker("size-check", io::Urgency::kPrompt), memory_bytes_,
                      [this](const Status& status) {
                        if (!status.ok() && !absl::IsOutOfRange(status)) return on_damage(status);
                        fit_ = status.ok() ? Fit::kGood : Fit::kTooLarge;
                        machine_->applier().resume();
                      });
  return true;
}

void Copy::note_unseating(Instant at) { members_return_by_ = at + kMembersReturnWithin; }

// A rebuild unseats every member, so the first to join again would be all of them, and upgrade past the others.
bool Copy::awaits_older_members() const {
  const machine::Checkpoint& state = machine_->state();
  return machine::can_upgrade(state) && (loop_.now() < members_return_by_ || !unseated_older_members(state).empty());
}

bool Copy::is_newcomer() const {
  return !introduced_ && (came_as_newcomer_ || machine::is_newcomer(machine_->state(), address_));
}

void Copy::introduce() {
  machine::Outbox* outbox = owner_.outbox_if_current();
  if (outbox == nullptr || awaits_size_check() || awaits_older_members()) return;
  upgrade_unchecked_ = false;
  came_as_newcomer_ = is_newcomer();
  const auto say_memory = [&](uint64_t bytes) {
    if (!std::exchange(upgrade_proposed_, true)) outbox->add_signal(machine::Kind::kUpgrade, serialize(bytes));
  };
  const machine::Checkpoint& state = machine_->state();
  const bool counted = !machine::wants_memory(state, owner_.incarnation(), memory_bytes_);
  if (fit_ == Fit::kTooLarge) {
    // It takes its word back first, or the values would stay beyond the limits, and its next start would not look.
    counted&& state.catalog.has(Feature::kLimitsFollowMemory) ? say_memory(kMemoryBytesOfNoAccount)
                                                              : owner_.on_too_large();
  } else if (!counted && !upgrade_proposed_ &&
             would_overfill(state.catalog, total_of(machine_->cache().sizes()), disk_bytes_)) {
    owner_.on_too_much();
  } else if (machine::can_upgrade(state) || !counted) {
    lowered_limits_ = lowered_limits_ || machine::is_smaller_than_all(state, memory_bytes_);
    // Once the limits are its own, nothing in the data tells a restarted node that it has to check.
    if (introduced_ || !lowered_limits_ || owner_.remember_size_check()) say_memory(memory_bytes_);
  } else if (state.catalog.behaviour < machine::kOldestServedBehaviour) {
    warn_of_outdated_members();
  } else if (!std::exchange(introduced_, true)) {
    introduced_at_ = loop_.now();
    owner_.on_rest();
  }
}

// The log does not show whether they still run, or have been stopped for the upgrade and are about to start again.
void Copy::warn_of_outdated_members() {
  std::vector<View> addresses;
  for (const auto& [incarnation, seat] : machine_->state().roster.seats()) {
    if (seat.member.behaviour_version < machine::kOldestServedBehaviour) addresses.push_back(seat.member.peer_address);
  }
  outdated_members_.warn(
      loop_.now(),
      "not serving yet, since these nodes last ran a release before 0.6.0: {}. If they are stopped, start them with "
      "this release, or use `lockstep remove-node`. If they run, upgrade every member to 0.6.0 first",
      fmt::join(addresses, ", "));
}

}  // namespace lockstep::node
