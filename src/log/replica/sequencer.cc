#include "log/replica/sequencer.h"

#include "common/base/logging.h"
#include "log/feed/runs.h"

namespace lockstep::log {
namespace {

constexpr size_t kEntryBytesEnough = 256 * kKiB;
constexpr size_t kGatheredBytesMax = 2 * kMiB;  // past it, the children are not read
constexpr size_t kBacklogBytesMax = 8 * kMiB;   // past it, proposals gather
// While a batch is uncommitted the next waits for a third of the time that a commit takes, and at least this. Each
// entry costs every node a packet, and every replica a sync and half a block of padding.
constexpr int kEntriesPerCommit = 3;
constexpr Duration kOverlapAfterMin = 700us;
constexpr Duration kCommitTimeMax = 2 * kEntriesPerCommit * feed::kEntrySpacingMax;  // a stall counts as no more
constexpr Duration kSlowDiskAfter = 300ms;
constexpr Duration kUncalledAfter = 2s;

}  // namespace

Sequencer::Sequencer(raft::Core& core, const Storage& storage, Census& census, const Options& options, Task wake)
    : core_(core),
      census_(census),
      wake_(std::move(wake)),
      term_(core.state().term()),
      member_manager_(core, storage, census, options) {}

void Sequencer::submit(raft::Slice runs, std::optional<feed::Reading> reading) {
  dropped_ |= closed();
  const std::optional<size_t> count = feed::count_proposals(runs.bytes);
  if (dropped_ || !count) return;
  proposals_ += *count;
  gathered_bytes_ += runs.bytes.size();
  open_bytes_ += runs.bytes.size();
  wake_();
  open_.push_back({std::move(runs), std::move(reading)});
}

uint64_t Sequencer::ask(bool urgent) {
  wake_();
  return leader() != nullptr ? leader()->request_round(urgent) : UINT64_MAX;
}

void Sequencer::report(const feed::Vitals& vitals) {
  wake_();
  if (leader() != nullptr) member_manager_.on_report(vitals);
  census_.hear(vitals, core_.state().now.steady);
}

void Sequencer::enroll(const feed::Register& registration) {
  wake_();
  if (leader() != nullptr && !leader()->handing_over()) member_manager_.enroll(registration);
}

bool Sequencer::congested() const { return gathered_bytes_ > kGatheredBytesMax; }

// Nodes send again what is dropped, and meanwhile refuse new writes, which would end in doubt.
void Sequencer::heed_dispute() {
  if (std::exchange(disputed_, core_.clock().disputed()) == disputed_) return;
  if (!disputed_) return log_info("the replicas agree on the time again");
  log_warning(
      "the clocks of the replicas that answer disagree, so writes are refused until a majority agrees. Start the "
      "replicas that are down, or set the clock right that `lockstep status` names");
  dropped_ = true;
  open_.clear();
  lanes_.clear();
  ready_.clear();
  gathered_bytes_ = open_bytes_ = 0;
}

// One round serves a whole batch, so the leader sends no more rounds than entries.
void Sequencer::seal() {
  crowded_ = open_.size() > 1;
  sealed_reading_ = std::ranges::any_of(open_, [](const Open& one) { return one.reading.has_value(); });
  const raft::State& state = core_.state();
  for (auto& [runs, reading] : open_) {
    raft::LogClock::Arrival arrival{leader()->next_round_start()};
    if (reading && reading->replica != state.self)
      state.clock.narrow(arrival, reading->replica, reading->no_later_than, state.replicas());
    if (!state.clock.may_stamp(arrival) && state.majority() > 1) leader()->request_round(true);
    lanes_[reading ? reading->replica : raft::Address()].held.push_back({std::move(runs), arrival});
  }
  open_.clear();
  open_bytes_ = 0;
  sealed_at_ = state.now.steady;
}

// The first answers after an arrival say the most, so those that queue take them too.
void Sequencer::narrow(Lane& lane) {
  while (lane.narrowed < lane.held.size() &&
         core_.clock().narrow(lane.held[lane.narrowed].arrival, core_.state().replicas())) {
    ++lane.narrowed;
  }
}

void Sequencer::release(Lane& lane) {
  const raft::LogClock& clock = core_.clock();
  for (; !lane.held.empty(); lane.held.pop_front()) {
    Held& oldest = lane.held.front();
    if (!clock.may_stamp(oldest.arrival)) clock.narrow(oldest.arrival, core_.state().replicas());
    if (!clock.may_stamp(oldest.arrival)) return;
    ready_.push_back(std::move(oldest.runs));
    if (lane.narrowed > 0) --lane.narrowed;
  }
}

void Sequencer::append_entry() {
  std::vector<raft::Slice> body;
  size_t bytes = 0;
  for (; !ready_.empty() && (body.empty() || bytes + ready_.front().bytes.size() <= 2 * kEntryBytesEnough);
       ready_.pop_front()) {
    bytes += ready_.front().bytes.size();
    body.push_back(std::move(ready_.front()));
  }
  gathered_bytes_ -= bytes;
  appended_ = leader()->append(body);
  if (!timed_) timed_.emplace(appended_, core_.state().now.steady);
}

bool Sequencer::may_append() const { return !leader()->handing_over() && leader()->backlog_bytes() < kBacklogBytesMax; }

Instant Sequencer::deadline() const {
  return !ready_.empty() && may_append() ? std::min(append_at(), seal_at()) : seal_at();
}

Duration Sequencer::spacing() const {
  Duration spacing =
      crowded_ || open_.size() > 1 ? feed::entry_spacing(member_manager_.outlook().members, sparing_) : 0us;
  if (!lanes_.empty() || !ready_.empty() || appended_ > core_.log().commit())
    spacing = std::max({spacing, commit_time_ / kEntriesPerCommit, kOverlapAfterMin});
  return std::min(spacing, feed::kEntrySpacingMax);
}

Instant Sequencer::seal_at() const {
  if (open_.empty()) return Instant::max();
  return open_bytes_ >= kEntryBytesEnough ? Instant() : sealed_at_ + spacing();
}

// Proposals with a reading make an entry as they are sealed. Those that a round has released join the next such entry,
// or there would be twice as many.
Instant Sequencer::append_at() const { return sealed_reading_ ? sealed_at_ + spacing() : Instant(); }

void Sequencer::work() {
  member_manager_.work();
  heed_dispute();
  if (dropped_ && !closed()) {
    dropped_ = false;
    reopened_ = true;
  }
  if (timed_ && timed_->first <= core_.log().commit()) {
    commit_time_ += (std::min(core_.state().now.steady - timed_->second, kCommitTimeMax) - commit_time_) / 8;
    timed_.reset();
  }
  const bool seals = seal_at() <= core_.state().now.steady;
  if (seals) seal();
  for (auto& [follower, lane] : lanes_) {
    narrow(lane);
    release(lane);
  }
  std::erase_if(lanes_, [](const auto& entry) { return entry.second.held.empty(); });
  if (seals || append_at() <= core_.state().now.steady) {
    while (!ready_.empty() && may_append()) append_entry();
  }
  yield_if_disk_is_slow();
  yield_if_out_of_reach();
  if (!std::exchange(yielding_, leader()->yields_for_limping()) && yielding_)
    log_warning("this replica stalls much more often than another, so that one should lead");
}

// The followers have committed everything, and writes wait for this disk alone.
void Sequencer::yield_if_disk_is_slow() {
  const Instant now = core_.state().now.steady;
  const bool holding_up =
      leader()->backlog_bytes() >= kBacklogBytesMax && core_.log().commit() == core_.log().last().position;
  if (!holding_up) held_up_at_ = now;
  if (now - held_up_at_ < kSlowDiskAfter || leader()->handing_over()) return;
  log_warning("this disk is much slower than the other replicas', so another should lead");
  leader()->hand_over();
}

void Sequencer::set_called(bool called) {
  if (called || core_.state().replicas().size() == 1) return uncalled_since_.reset();
  if (!uncalled_since_) uncalled_since_ = core_.state().now.steady;
}

bool Sequencer::uncalled() const {
  return uncalled_since_ && core_.state().now.steady - *uncalled_since_ > kUncalledAfter;
}

// A leader keeps its quorum over connections that it has made itself, but writes come over those that others make.
void Sequencer::yield_if_out_of_reach() {
  const Instant now = core_.state().now.steady;
  if (!uncalled() || now < yield_again_at_ || member_manager_.hears_most_nodes()) return;
  log_warning("neither the other replicas nor the data nodes get through to this one's port, so another should lead");
  yield_again_at_ = now + kUncalledAfter;
  leader()->hand_over();
}

std::optional<feed::Answer> Sequencer::take_answer() {
  const raft::Confirmation confirmed = member_manager_.vouch_for(leader()->confirmed());
  if (std::exchange(answered_, confirmed.round) == confirmed.round) return std::nullopt;
  feed::Answer answer{.ask = confirmed.round,
                      .commit = confirmed.commit,
                      .time = confirmed.time,
                      .outlook = member_manager_.outlook(),
                      .present = confirmed.present,
                      .clocks_disagree = disputed_};
  answer.outlook.full = closed();
  return answer;
}

}  // namespace lockstep::log
