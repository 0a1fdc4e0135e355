#include "tools/follow/follower.h"

#include <ranges>

#include "common/io/memory.h"
#include "node/machine/skip/skip_agreement.h"
#include "tools/follow/shelf.h"

namespace lockstep::follow {
namespace {

using transfer::fail;
using transfer::must;

constexpr size_t kBacklogBytesMax = 4 * kMiB;
constexpr size_t kAppliedBytesMax = 8 * kMiB;
constexpr uint64_t kQuickLogBytes = 64 * kMiB;  // applying so much takes a few seconds
constexpr uint64_t kStretchBytes = 256 * kKiB;
constexpr uint64_t kSavesPerLog = 8;
constexpr uint64_t kLastingCopiesPerLog = 4;
constexpr Duration kBetweenSavesMin = 1s;

size_t weight_of(const Follower::Applied& applied) {
  size_t bytes = sizeof applied;
  for (const Effects::Write& write : applied.writes)
    bytes += keyspace::memory_bytes(write.commands) + (write.shelved.empty() ? 0 : kAppliedBytesMax);
  return bytes;
}

bool is_rebuilt_between(const transfer::Origin::Head& head, Position after, Position last) {
  return std::ranges::any_of(head.rebuilds, [&](raft::Stamp at) { return after < at.position && at.position <= last; });
}

}  // namespace

Follower::Follower(transfer::Origin& origin, Options options, std::optional<Position> after)
    : errand_(origin.errand),
      options_(std::move(options)),
      head_(origin.head()),
      copies_(errand_, options_.directory, head_.cluster),
      queue_(errand_.env().disk, copies_.work_directory()),
      given_(after.value_or(head_.commit)) {
  sizes_.memory_bytes = options_.memory_bytes;
  sizes_.memory_in_use = io::resident_bytes;
  effects_.shelve_with([this, number = uint64_t{0}](std::span<const Effects::Command> commands) mutable {
    return shelve(errand_.env().disk, copies_.work_directory(), ++number, commands);
  });
  if (given_ > head_.commit) fail("position {} is past the end of the log, which is at {}", given_, head_.commit);
  const std::optional<Position> loaded = load_saved_copy(after.has_value());
  if (!loaded && given_ + 1 < head_.first) must(trimmed(head_.first));
  has_lasting_copy_ = loaded.has_value();
  // The copy's last entry is read too, to see that the log is still of its history.
  tail_.emplace(origin, std::max<Position>(loaded.value_or(head_.commit), 1) - 1, static_cast<Owner&>(*this));
  if (!loaded && given_ == head_.commit) origin.fetch(copies_.store_directory(), head_.commit);
  open_machine();
  opened_ = fed_ = machine_->state().position;
  for (const auto& made : machine_->state().catalog.since3.skips.made) skipped_.insert({made.position, made.index});
  skipped_.insert(options_.skipped.lower_bound({opened_ + 1}), options_.skipped.end());
  if (!loaded) quiet_since_ = opened_;
  if (!loaded && after && opened_ != *after) {
    fail(
        "what the writes past position {} did cannot be told: that takes a copy of the data from before them, {} has "
        "none, and the log has been trimmed to position {}. Start from the present, or give the --dir of an earlier "
        "run",
        *after, options_.directory, head_.first);
  }
  given_ = std::max(given_, opened_);
  if (opened_ > 0) expect(machine_->state().roster.bookmark().stamp);
  if (!loaded) save();
}

// A log that has never been trimmed starts from no data at all.
std::optional<Position> Follower::load_saved_copy(bool at_any_cost) {
  const std::vector<SavedCopy> saved = copies_.list();
  for (const SavedCopy& copy : saved | std::views::reverse) {
    if (copy.quiet_since > given_ || copy.position < head_.first || copy.position > head_.commit) continue;
    if (copy.position > given_ && is_rebuilt_between(head_, given_, copy.position)) continue;
    if (!copies_.load(copy.position)) continue;
    quiet_since_ = copy.quiet_since;
    bytes_past_lasting_ = copy.bytes_past_lasting;
    for (const auto& made : copy.skips) skipped_.insert({made.position, made.index});
    return copy.position;
  }
  if (head_.first <= 1 && (at_any_cost || head_.log_bytes <= kQuickLogBytes)) return 0;
  return std::nullopt;
}

void Follower::open_machine() {
  store::Options store = transfer::store_in(copies_.store_directory(), options_.memory_bytes);
  store.shares_files = true;
  store.paces_merges = false;
  machine_ = must(machine::Machine::open(errand_.env(), must(store::open(errand_.env(), store)), *this));
  machine_->ground().cache.set_work_bytes(keyspace::work_bytes_in(options_.memory_bytes));
  machine_->watch_allocations(io::allocated_much);
  memory_.fit(machine_.get(), 0);
  machine_->applier().record_into(effects_);
  machine_->applier().skip(options_.skipped);
  saved_at_ = errand_.now();
}

// The log is not read before the copy. An entry there was given up if a later rebuild began at or before it.
void Follower::expect(raft::Stamp stamp) {
  const auto gave_it_up = [&](raft::Stamp at) { return at.position <= stamp.position && stamp.term < at.term; };
  if (stamp.position < opened_ ? std::ranges::any_of(head_.rebuilds, gave_it_up) : !tail_->expect(stamp))
    must(forked());
}

Status Follower::take(feed::Entry entry) {
  if (queued_log_bytes_.empty() || queued_log_bytes_.back().second > kStretchBytes) queued_log_bytes_.emplace_back();
  queued_log_bytes_.back().first = entry.position;
  queued_log_bytes_.back().second += entry.logged_bytes + io::kBlockBytes;  // a replica may pad each to whole blocks
  RETURN_IF_ERROR(queue_.push(std::move(entry)));
  feed();
  return {};
}

void Follower::feed() {
  if (!machine_) return;
  if (memory_.is_fit_due()) {
    memory_.on_tick();
    on_growth(0);
  }
  while (status_.ok() && !saving_ && !queue_.empty() && machine_->applier().backlog_bytes() < kBacklogBytesMax) {
    Result<feed::Entry> entry = queue_.pop();
    if (entry.ok() && entry->position <= fed_) continue;
    status_ = entry.ok() ? check_skips(*entry) : entry.status();
    if (!status_.ok()) return;
    fed_ = entry->position;
    for (; !queued_log_bytes_.empty() && queued_log_bytes_.front().first <= fed_; queued_log_bytes_.pop_front()) {
      bytes_past_lasting_ += queued_log_bytes_.front().second;
      bytes_past_save_ += queued_log_bytes_.front().second;
    }
    saving_ = is_lasting_copy_due();
    memory_.on_entry(entry->bytes);
    machine_->receive(*std::move(entry), nullptr);
  }
}

Status Follower::check_skips(const feed::Entry& entry) const {
  for (const machine::OperationId& id : machine::SkipAgreement::confirmed_in(entry)) {
    if (skipped_.contains(id)) continue;
    return failure(
        "the nodes skipped operation {}.{}, which ran here, so later effects may be wrong. Remove {}, and start from "
        "the present",
        id.position, id.index, options_.directory);
  }
  return {};
}

std::vector<keyspace::Skips::Made> Follower::skips_up_to(Position position) const {
  std::vector<keyspace::Skips::Made> skips;
  for (const machine::OperationId& id : skipped_) {
    if (id.position <= position) skips.push_back({id.position, id.index});
  }
  return skips;
}

uint32_t Follower::ancestry() const {
  const uint64_t secret = machine_->state().draw_secret;
  return secret == 0 ? 0 : static_cast<uint32_t>(hash64(std::to_string(secret))) | 1;
}

void Follower::pause_at(Position position) {
  pause_at_ = position;
  is_paused_ = applied() >= position;
  machine_->applier().resume();
}

bool Follower::takes_entry() {
  return !is_paused_ && applied_bytes_ < std::min<uint64_t>(kAppliedBytesMax, options_.memory_bytes / 32);
}

void Follower::on_entry_applied() {
  const machine::Checkpoint& state = machine_->state();
  Applied applied{state.roster.bookmark().stamp, state.time, effects_.take_committed(), effects_.take_incomplete()};
  if (!applied.writes.empty()) quiet_since_ = state.position;
  is_paused_ = state.position == pause_at_;
  if (state.position <= given_) return;
  is_paused_ = is_paused_ || (pauses_ && applied.is_incomplete);
  applied_bytes_ += weight_of(applied_.emplace_back(std::move(applied)));
}

void Follower::on_rest() {
  feed();
  errand_.wake();
}

std::optional<Follower::Applied> Follower::next(Position at_most) {
  if (applied_.empty() || applied_.front().stamp.position > at_most) return std::nullopt;
  if (!takes_entry()) machine_->applier().resume();
  Applied applied = std::move(applied_.front());
  applied_.pop_front();
  applied_bytes_ -= weight_of(applied);
  given_ = applied.stamp.position;
  return applied;
}

void Follower::wait() {
  if (applied_.empty() && std::exchange(is_paused_, false)) machine_->applier().resume();
  feed();
  bool has_waited = false;
  await([&] { return !applied_.empty() || std::exchange(has_waited, true); });
  const Position at = machine_->state().position;
  if (applied_.empty() && queue_.empty() && at == fed_) must(tail_->status());
  if (at < given_) errand_.progress([&] { return fmt::format("applying the log: at position {} of {}", at, given_); });
}

void Follower::await(Visitor<bool()> done) {
  errand_.wait([&] { return !status_.ok() || done(); });
  must(status_);
}

Copy Follower::copy() {
  const auto records = std::make_shared<std::shared_ptr<const store::Snapshot>>();
  machine_->checkpoint([wanted = std::weak_ptr(records)](std::shared_ptr<const store::Snapshot> made) {
    if (const auto place = wanted.lock()) *place = std::move(made);
  });
  await([&] { return *records != nullptr; });
  return {*records, must(machine::Checkpoint::decode((*records)->checkpoint()))};
}

// A copy from before the log's start would be of no use to a later follower. A log that has not been trimmed yet will
// grow to at least half of its --retain.
bool Follower::is_lasting_copy_due() const {
  const uint64_t retained = log_first() > 1 ? log_bytes() : std::max(log_bytes(), head_.retain_bytes / 2);
  return fed_ >= log_first() && bytes_past_lasting_ * kLastingCopiesPerLog > retained;
}

// The other saves only spare a later run some of the log.
void Follower::save_if_due() {
  saving_ = saving_ || (fed_ >= log_first() && bytes_past_save_ * kSavesPerLog > log_bytes() &&
                        errand_.now() - saved_at_ > kBetweenSavesMin);
  if (saving_ && machine_->state().position == fed_) save();
}

void Follower::save() {
  saving_ = true;
  if (machine_->state().position < fed_) {
    applied_.clear();
    applied_bytes_ = 0;
    is_paused_ = false;
    pause_at_ = 0;
    given_ = std::max(given_, fed_);
    machine_->applier().resume();
    await([&] { return machine_->state().position == fed_; });
  }
  if (fed_ == 0) return;
  if (machine_->checkpointed() < fed_) copy();
  machine_.reset();
  if (!std::exchange(has_lasting_copy_, true) || is_lasting_copy_due()) bytes_past_lasting_ = 0;
  bytes_past_save_ = 0;
  copies_.save({fed_, quiet_since_, bytes_past_lasting_, skips_up_to(fed_)}, log_first());
  open_machine();
  saving_ = false;
}

void Follower::on_damage(const Status& cause) {
  status_.Update(failure("{}. Remove {}, and start from the present", message_of(cause), options_.directory));
}

Status Follower::forked() const {
  return failure(
      "the log was rebuilt without some of the writes that were followed. Remove {}, and start from the present",
      options_.directory);
}

Status Follower::silent() const {
  return failure("the log gives no entries past position {}. {}. See `lockstep status`, and run this again",
                 tail_->read(), transfer::LogTail::kNeedsNode);
}

Status Follower::trimmed(Position first) const {
  return failure(
      "the log has been trimmed to position {}, so some of the writes past position {} are gone from it. Start from "
      "the "
      "present, and give the replicas a --retain that covers the longest pause",
      first, given_);
}

}  // namespace lockstep::follow
