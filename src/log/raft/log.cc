#include "log/raft/log.h"

#include <algorithm>
#include <ranges>

#include "common/base/check.h"

namespace lockstep::raft {
namespace {

template <typename... Kinds>
bool is_one_of(const Control& control) {
  return (std::holds_alternative<Kinds>(control) || ...);
}

bool admits_replica(const Control& control) {
  const auto* lead = std::get_if<Lead>(&control);
  return lead != nullptr ? !lead->voters.empty() : is_one_of<Rejoin>(control);
}

bool is_ordered_recovery(const Control& control) {
  const auto* lead = std::get_if<Lead>(&control);
  return lead != nullptr && lead->is_ordered();
}

}  // namespace

Log::Log(Base base)
    : base_(std::move(base)),
      runs_{base_.stamp},
      latest_time_(base_.time),
      commit_(base_.stamp.position),
      latest_(base_.membership),
      committed_(base_.membership) {
  tail_.restart(base_.stamp.position + 1);
}

Stamp Log::stamp_at(Position position) const {
  CHECK(position >= base_.stamp.position && position < tail_.end());
  return {std::prev(std::ranges::upper_bound(runs_, position, {}, &Stamp::position))->term, position};
}

bool Log::holds(Stamp stamp) const {
  if (stamp.position < base_.stamp.position) {
    return std::ranges::none_of(latest_.rebuilds, [&](Stamp rebuild) {
      return stamp.term < rebuild.term && stamp.position >= rebuild.position;
    });
  }
  return stamp.position < tail_.end() && stamp_at(stamp.position) == stamp;
}

bool Log::contradicts(Stamp stamp, UnixMs time) const {
  if (stamp.position <= base_.stamp.position || !holds(stamp)) return false;
  if (tail_.has(stamp.position)) return tail_.at(stamp.position).time != time;
  const auto later = times_.upper_bound(stamp.position);
  return (later != times_.end() && time > later->second) ||
         (later != times_.begin() && time < std::prev(later)->second);
}

Stamp Log::last_within(Stamp bound) const {
  Position position = std::min(bound.position, last().position);
  const auto later = std::ranges::upper_bound(runs_, bound.term, {}, &Stamp::term);
  if (later == runs_.begin()) return base_.stamp;
  if (later != runs_.end()) position = std::min(position, later->position - 1);
  return stamp_at(std::max(position, base_.stamp.position));
}

size_t Log::replay(Membership& membership, Position after, Position through) const {
  size_t count = 0;
  for (auto next = controls_.upper_bound(after); next != controls_.end() && next->first <= through; ++next) {
    membership.apply(stamp_at(next->first), next->second);
    ++count;
  }
  return count;
}

Membership Log::membership_at(Position position) const {
  Membership membership = base_.membership;
  replay(membership, base_.stamp.position, position);
  return membership;
}

std::set<Address> Log::replicas_named() const {
  std::set<Address> named(latest_.replicas.begin(), latest_.replicas.end());
  named.insert(base_.membership.replicas.begin(), base_.membership.replicas.end());
  for (const auto& [position, control] : controls_) {
    if (const auto* change = std::get_if<SetReplicas>(&control))
      named.insert(change->replicas.begin(), change->replicas.end());
  }
  return named;
}

Position Log::last_control(bool (*wanted)(const Control&), Position otherwise) const {
  const auto last =
      std::find_if(controls_.rbegin(), controls_.rend(), [&](const auto& control) { return wanted(control.second); });
  return last == controls_.rend() ? otherwise : last->first;
}

Position Log::replicas_changed_at() const { return last_control(is_one_of<SetReplicas>, 0); }

Position Log::recovery_ordered_at() const { return last_control(is_ordered_recovery, 0); }

Stamp Log::replica_admitted_at() const { return stamp_at(last_control(admits_replica, base_.stamp.position)); }

Position Log::node_left_at() const { return last_control(is_one_of<Remove, Rebuild>, base_.stamp.position); }

std::vector<NodeStart> Log::witnesses_needed(Position shown) const {
  std::vector<NodeStart> starts;
  const Membership membership = membership_at(shown);
  starts.reserve(membership.seats.size());
  for (const auto& [address, seat] : membership.seats) starts.push_back({address, seat.nonce});
  for (auto next = controls_.upper_bound(shown); next != controls_.end(); ++next) {
    if (const auto* join = std::get_if<Join>(&next->second)) starts.push_back({join->address, join->nonce});
  }
  return starts;
}

bool Log::has_admitted() const {
  const auto admits = [](const auto& control) { return std::holds_alternative<Admit>(control.second); };
  return base_.stamp.term != Term{} || !latest_.rebuilds.empty() || std::ranges::any_of(controls_, admits);
}

Position Log::lasts_through() const {
  Position through = base_.stamp.position;
  for (auto control = controls_.rbegin(); control != controls_.rend() && control->first > through; ++control) {
    if (const auto* admit = std::get_if<Admit>(&control->second)) through = std::max(through, admit->through);
  }
  return through;
}

bool Log::is_recovery_order(Stamp stamp) const {
  const auto control = controls_.find(stamp.position);
  return control != controls_.end() && is_ordered_recovery(control->second);
}

std::optional<std::pair<Address, Seat>> Log::last_witness_removed() const {
  if (std::ranges::any_of(latest_.seats | std::views::values, &Seat::may_serve)) return std::nullopt;
  std::optional<std::pair<Address, Seat>> last;
  Membership members = base_.membership;
  for (const auto& [position, control] : controls_) {
    const auto* remove = std::get_if<Remove>(&control);
    const Seat* seat = remove != nullptr ? members.find_seat(remove->address) : nullptr;
    if (seat != nullptr && seat->admitted) last = {remove->address, *seat};
    if (is_one_of<Rebuild>(control)) last.reset();
    members.apply(stamp_at(position), control);
  }
  return last;
}

const Control* Log::append(LogRecord record) {
  const Stamp stamp = record.stamp;
  const View encoded = record.control;
  CHECK(stamp.term >= runs_.back().term);
  if (stamp.term != runs_.back().term || stamp.position % kTimeKeptEvery == 0) times_[stamp.position] = record.time;
  if (stamp.term != runs_.back().term) runs_.push_back(stamp);
  latest_time_ = std::max(latest_time_, record.time);
  tail_.push(std::move(record));
  if (encoded.empty()) return nullptr;
  auto control = deserialize<Control>(encoded);
  if (!control) DIE("the log holds a control entry that this release does not know");
  latest_.apply(stamp, *control);
  return &(controls_[stamp.position] = std::move(*control));
}

void Log::drop_from(Position position) {
  CHECK(position > commit_);
  tail_.drop_from(position);
  while (runs_.back().position >= position) runs_.pop_back();
  controls_.erase(controls_.lower_bound(position), controls_.end());
  times_.erase(times_.lower_bound(position), times_.end());
  latest_ = membership_at(position);
}

void Log::commit_through(Position position) {
  if (position <= commit_) return;
  CHECK(position < tail_.end());
  controls_committed_ += replay(committed_, commit_, position);
  commit_ = position;
}

void Log::forget_commit() {
  commit_ = base_.stamp.position;
  committed_ = base_.membership;
}

void Log::recall_rebuilds(std::span<const Stamp> rebuilds, Position through) {
  for (const Stamp rebuild : rebuilds) {
    if (rebuild.position > std::min(through, base_.stamp.position) || rebuild.term > base_.stamp.term) continue;
    for (Membership* membership : {&base_.membership, &committed_, &latest_}) {
      std::vector<Stamp>& known = membership->rebuilds;
      if (!std::ranges::binary_search(known, rebuild)) known.insert(std::ranges::lower_bound(known, rebuild), rebuild);
    }
  }
}

void Log::trim_through(Position position) {
  CHECK(position >= base_.stamp.position && position <= commit_);
  base_ = base_at(position);
  std::erase_if(runs_, [&](const Stamp& run) { return run.position <= position; });
  runs_.insert(runs_.begin(), base_.stamp);
  controls_.erase(controls_.begin(), controls_.upper_bound(position));
  times_.erase(times_.begin(), times_.upper_bound(position));
  tail_.shrink(0, position);
}

}  // namespace lockstep::raft
