#include "log/replica/member_manager.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/base/logging.h"

namespace lockstep::log {
namespace {

constexpr Duration kReviewInterval = 100ms;
constexpr Duration kTrimmingPause = 3s;  // the farthest operator asks again within this
constexpr Duration kRemovalRememberedFor = 5s;
constexpr Duration kSucceededAfter = 10s;
constexpr Duration kLostWithReplicaAfter = 5s;
constexpr Duration kMembersRejoinWithin = 2s;  // of each other
constexpr size_t kCopiesMin = 2;

// Of a disk with that room, what leaves enough for the writes that are on their way when the log closes.
uint64_t usable(uint64_t room) { return room - std::min<uint64_t>(room / 2, 32 * kMiB); }

}  // namespace

MemberManager::MemberManager(raft::Core& core, const Storage& storage, const Census& census, const Options& options)
    : core_(core), storage_(storage), census_(census), options_(options), began_(now()) {
  outlook_.shortcut = options_.address;
  outlook_.checkpoint_wanted = core_.log().base().stamp.position;  // or a restart would need a snapshot
  for (const auto& [address, seat] : core_.log().latest().seats) {
    if (!seat.may_serve()) unadmitted_ = std::min(unadmitted_, seat.incarnation);
  }
  const raft::Base& base = core_.log().base();
  outlook_.full = base_is_exposed_ = base.membership.seats.empty() && core_.state().trimmable < base.stamp.position &&
                                     !core_.log().latest().base_is_shared;
  if (std::ranges::none_of(core_.log().latest().seats, [](const auto& seat) { return seat.second.holder; }))
    all_join_by_ = Instant::max();
}

// A deposed leader may hear from nodes that have followed another history.
const feed::Vitals* MemberManager::believed(const raft::Seat& seat) const {
  const Census::Word* word = census_.find(seat);
  return word != nullptr && core_.log().holds(word->vitals.seen) ? &word->vitals : nullptr;
}

bool MemberManager::has_held_copy(const raft::Seat& seat) const {
  const feed::Vitals* vitals = seat.holder ? nullptr : believed(seat);
  return seat.holder || newcomers_.contains(seat.incarnation) ||
         (vitals != nullptr && (vitals->report.checkpointed > 0 || vitals->report.state == feed::NodeState::kServing));
}

void MemberManager::enroll(const feed::Register& registration) {
  const raft::Seat* seat = core_.log().latest().find_seat(registration.join.address);
  if (seat != nullptr && (seat->nonce == registration.join.nonce || seat->incarnation != registration.replaces)) return;
  if (std::ranges::count(core_.log().latest().removed, registration.join.nonce) > 0) return;
  const Position position = leader().append(registration.join);
  if (!core_.log().latest().find_seat(registration.join.address)->may_serve())
    unadmitted_ = std::min(unadmitted_, position);
}

void MemberManager::on_report(const feed::Vitals& vitals) {
  const bool newcomer = vitals.report.checkpointed > 0 && !holders_.contains(vitals.incarnation);
  if (newcomer || outlook_.full) review_at_ = std::min(review_at_, now());
  if (!newcomer) return;
  newcomers_.insert(vitals.incarnation);
  if (!newcomers_round_) newcomers_round_ = leader().request_round(false);
}

raft::Confirmation MemberManager::vouch_for(raft::Confirmation confirmed) {
  for (; !uncommitted_.empty() && uncommitted_.front().position <= core_.log().commit(); uncommitted_.pop_front()) {
    counted_through_ = uncommitted_.front().position;
  }
  const std::optional<uint64_t> withheld = uncommitted_.empty() ? newcomers_round_ : uncommitted_.front().round;
  if (withheld) confirmed.round = std::min(confirmed.round, *withheld - 1);
  confirmed.commit = std::max(confirmed.commit, counted_through_);
  return confirmed;
}

void MemberManager::work() {
  if (!leader().established() || leader().handing_over()) return;
  if (now() >= review_at_) {
    // Nobody was absent while this replica was paused, or its clock jumped.
    if (now() - review_at_ > Census::kUnreachableAfter) {
      began_ = now();
      unheard_since_.clear();
    }
    review_at_ = now() + kReviewInterval;
    note_holders();
    find_trimmable();
    note_silences();
    muster_crew();
    watch_base();
    if (core_.log().controls_settled() && !nodes_remember_replicas())
      outlook_.checkpoint_wanted = std::max(outlook_.checkpoint_wanted, core_.log().replicas_changed_at());
    remove_stopped();
    drop_absent();
    outlook_.members = core_.log().latest().seats.size();
    outlook_.depth_enough = depth_enough();
  }
  admit();
  watch_space();
}

void MemberManager::vouch_for_restarts() {
  if (unadmitted_ == UINT64_MAX) return;
  for (const auto& [address, seat] : core_.log().committed().seats) {
    if (seat.usurper) last_vouched_start_ = std::max(last_vouched_start_, seat.incarnation);
  }
}

// A recovery needs at least one witness that has joined, and so it cannot overlook the very first members.
void MemberManager::admit() {
  if (unadmitted_ == UINT64_MAX) return;
  const Position through = core_.log().has_admitted()
                               ? std::max({core_.state().shown, leader().stored_everywhere(), last_vouched_start_})
                               : core_.log().commit();
  if (through < unadmitted_) return;
  leader().append(raft::Admit{through});
  unadmitted_ = UINT64_MAX;
  for (const auto& [address, seat] : core_.log().latest().seats) {
    if (!seat.may_serve()) unadmitted_ = std::min(unadmitted_, seat.incarnation);
  }
}

void MemberManager::note_holders() {
  raft::CountCopies counted;
  holders_.clear();
  for (const auto& [address, seat] : core_.log().latest().seats) {
    if (const feed::Vitals* vitals = believed(seat)) core_.set_shown(vitals->seen.position);
    if (!has_held_copy(seat)) continue;
    holders_.insert(seat.incarnation);
    if (!seat.holder) counted.addresses.push_back(address);
  }
  if (!counted.addresses.empty()) {
    uncommitted_.push_back({newcomers_round_.value_or(leader().request_round(false)), leader().append(counted)});
  }
  newcomers_.clear();
  newcomers_round_.reset();
}

void MemberManager::find_trimmable() {
  if (!core_.log().controls_settled()) return;  // the majority is one of committed members
  if (now() < trimming_paused_until_ || base_is_exposed_) return;
  std::vector<Position> checkpoints;
  for (const auto& [address, seat] : core_.log().latest().seats) {
    const feed::Vitals* vitals = believed(seat);
    if (core_.log().trims_by(seat)) checkpoints.push_back(vitals == nullptr ? 0 : vitals->report.checkpointed);
  }
  if (checkpoints.empty()) return;
  std::ranges::sort(checkpoints, std::greater{});
  const size_t half_of_crew = (core_.log().latest().crew.size() + 1) / 2;
  const size_t needed = std::clamp(half_of_crew, raft::majority_of(checkpoints.size()), checkpoints.size());
  core_.set_trimmable(checkpoints[needed - 1]);
}

// Writes wait meanwhile, or they would be acknowledged though only a minority of the nodes could ever apply them.
void MemberManager::watch_base() {
  if (!base_is_exposed_) return;
  const auto& seats = core_.log().latest().seats;
  if (!seats.empty()) all_join_by_ = std::min(all_join_by_, now() + kMembersRejoinWithin);
  size_t running = 0;
  size_t copies = 0;
  for (const auto& [address, seat] : seats) {
    if (silence_of(seat) > Census::kUnreachableAfter) continue;
    const feed::Vitals* vitals = believed(seat);
    ++running;
    copies += vitals != nullptr && vitals->report.checkpointed >= core_.log().base().stamp.position ? 1 : 0;
  }
  base_is_exposed_ =
      now() < all_join_by_ || copies == 0 || 2 * copies < std::max(running, core_.log().latest().crew.size());
  if (!base_is_exposed_) leader().append(raft::CountCopies{});
}

void MemberManager::watch_space() {
  const Position trimmable = std::max(core_.state().trimmable, core_.log().base().stamp.position);
  // Another replica's room is not measured in this one's segments.
  const auto exceeds = [&](Position after, uint64_t retained, uint64_t room) {
    return storage_.bytes_from(after + 1) > retained || storage_.entry_bytes_from(after + 1) > room;
  };
  const auto is_far_behind = [&](Position position) {
    return exceeds(position, options_.retain_bytes / 2, usable(leader().least_room()) / 2);
  };
  const bool full = base_is_exposed_ || exceeds(trimmable, options_.retain_bytes + options_.headroom_bytes(),
                                                usable(leader().room_of_majority()));
  if (full && !outlook_.full)
    log_warning("the log is full, and refuses writes until most data nodes have checkpointed");
  if (!full && outlook_.full) log_info("the log takes writes again");
  outlook_.full = full;
  // A node may have restarted since it was asked, so the request moves on only when it was met or is far behind.
  const bool met = outlook_.checkpoint_wanted <= trimmable;
  is_half_full_ = is_far_behind(trimmable);
  if (is_half_full_ && (met || is_far_behind(outlook_.checkpoint_wanted)))
    outlook_.checkpoint_wanted = core_.log().commit();
}

Status MemberManager::check_removal(View address, Instant heard_since) {
  const raft::Seat* leaving = core_.log().latest().find_seat(address);
  if (leaving == nullptr) return absl::NotFoundError(fmt::format("no member has the peer address {}", quoted(address)));
  if (!has_held_copy(*leaving)) return {};
  const Position trimmed = std::max(core_.state().trimmable, core_.log().base().stamp.position);
  // No minority of those that stay may have every copy. But an operator may let the absent go, however many.
  const bool absent = census_.recent(*leaving, now()) == nullptr;
  size_t staying = 0;
  size_t running = 0;
  size_t copies = 0;
  for (const auto& [other, seat] : core_.log().latest().seats) {
    if (other == address || !has_held_copy(seat)) continue;
    const feed::Vitals* vitals = census_.recent(seat, now());
    staying += vitals != nullptr || !absent ? 1 : 0;
    if (vitals == nullptr) continue;
    ++running;
    copies += vitals->report.checkpointed >= trimmed && census_.find(seat)->at >= heard_since ? 1 : 0;
  }
  const std::vector<raft::Address> dropped = absent ? std::vector<raft::Address>() : core_.log().latest().dropped();
  const size_t needed = std::max(kCopiesMin, (staying + dropped.size() + 1) / 2);
  if (copies >= needed) return {};
  outlook_.checkpoint_wanted = std::max(outlook_.checkpoint_wanted, trimmed);
  return Status(
      running >= needed ? absl::StatusCode::kUnavailable : absl::StatusCode::kFailedPrecondition,
      fmt::format(
          "without {}, {} running node(s) would hold the data that the log has trimmed, and at least {} should{}",
          address, copies, needed,
          dropped.empty() ? ""
                          : fmt::format(". If they are gone for good, first remove {}", fmt::join(dropped, ", "))));
}

Status MemberManager::prepare_removal(View address) {
  std::erase_if(removals_, [&](const auto& asked) { return now() - asked.second.last > kRemovalRememberedFor; });
  const auto asked = removals_.try_emplace(raft::Address(address), Asked{.first = now()}).first;
  asked->second.last = now();
  Status verdict = check_removal(address, asked->second.first);
  if (!absl::IsUnavailable(verdict)) removals_.erase(asked);
  if (absl::IsUnavailable(verdict)) trimming_paused_until_ = now() + kTrimmingPause;
  if (removals_.empty()) trimming_paused_until_ = {};
  return verdict;
}

bool MemberManager::nodes_remember_replicas() const {
  const raft::Log& log = core_.log();
  return core_.state().trimmable >= log.replicas_changed_at() ||
         std::ranges::none_of(log.latest().seats, [&](const auto& seat) { return log.trims_by(seat.second); });
}

Duration MemberManager::silence_of(const raft::Seat& seat) const {
  const Census::Word* word = census_.find(seat);
  return now() - (word != nullptr ? std::max(word->at, began_) : unheard_since_.at(seat.incarnation));
}

void MemberManager::note_silences() {
  std::map<feed::Incarnation, Instant> unheard;
  for (const auto& [address, seat] : core_.log().latest().seats) {
    if (census_.find(seat) == nullptr)
      unheard[seat.incarnation] = unheard_since_.try_emplace(seat.incarnation, now()).first->second;
  }
  unheard_since_ = std::move(unheard);
}

// A node that returns at a new address looks like a new one. So a newcomer takes the place of one that had fallen
// silent before it joined, and makes the crew larger only once all the others have seen it join.
void MemberManager::muster_crew() {
  const raft::Membership& members = core_.log().latest();
  std::map<feed::Incarnation, raft::Address> newcomers;
  for (const auto& [address, seat] : members.seats) {
    if (seat.holder && !members.in_crew(address) && (members.crew.empty() || census_.recent(seat, now()) != nullptr))
      newcomers[seat.incarnation] = address;
  }
  if (newcomers.empty()) return;
  std::multimap<Position, raft::Address> crew;  // by the last entry that each has seen
  for (const raft::Address& address : members.crew) {
    const raft::Seat* seat = members.find_seat(address);
    const Census::Word* word = seat != nullptr ? census_.find(*seat) : nullptr;
    crew.emplace(std::max(seat != nullptr ? seat->incarnation : 0, word != nullptr ? word->vitals.seen.position : 0),
                 address);
  }
  raft::CountCopies change;
  std::vector<raft::Address> leaving{{}};
  for (const auto& [joined, address] : newcomers) {
    const auto saw_it = crew.lower_bound(joined);
    const auto gone = std::find_if(crew.begin(), saw_it, [&](const auto& other) {
      const raft::Seat* seat = members.find_seat(other.second);
      return seat == nullptr || silence_of(*seat) > Census::kUnreachableAfter;
    });
    if (gone == saw_it && saw_it != crew.begin()) break;
    change.addresses.push_back(address);
    if (gone == saw_it) continue;
    leaving.push_back(crew.extract(gone).mapped());
    break;  // the next may be this one's successor
  }
  if (change.addresses.empty()) return;
  change.addresses.insert(change.addresses.end(), leaving.begin(), leaving.end());
  leader().append(change);
}

bool MemberManager::a_replica_is_lost() const {
  return std::ranges::any_of(core_.leader()->peers(), [&](const raft::Leader::Peer& peer) {
    return core_.log().latest().has_replica(peer.address) && now() - peer.heard > kLostWithReplicaAfter;
  });
}

// Whoever stops a node and leaves it stopped has made the cluster smaller, as by `remove-node`. Until that is plain it
// may only be restarting, so it goes sooner only if the log would fill for lack of it.
void MemberManager::remove_stopped() {
  const raft::Membership& members = core_.log().latest();
  size_t awaited = 0;
  size_t running = 0;
  std::multimap<Duration, raft::Address, std::greater<>> stopped;  // by their silence
  for (const auto& [address, seat] : members.seats) {
    if (!core_.log().trims_by(seat)) continue;
    const bool runs = census_.recent(seat, now()) != nullptr;
    ++awaited;
    running += runs ? 1 : 0;
    if (!runs && census_.was_stopped(address, seat)) stopped.emplace(silence_of(seat), address);
  }
  // After a stop of all nodes, the others get their time again from when the first ones are back.
  if (running < kCopiesMin) too_few_ran_at_ = now();
  for (const auto& [silence, address] : stopped) {
    const bool holds_up_trimming = running < raft::majority_of(awaited) || 2 * running < members.crew.size();
    const Duration absence = std::min(silence, now() - too_few_ran_at_);
    const Duration patience =
        holds_up_trimming && is_half_full_ ? Census::kUnreachableAfter : options_.drop_absent_after;
    if (absence <= patience || !check_removal(address).ok()) return;
    log_info("removing the data node {}, which was stopped and has not come back", address);
    leader().append(raft::Remove{address, true});
    --awaited;
  }
}

// One of the crew goes only while half run, or the log would trim on the checkpoints of a minority, whose disks may be
// lost. The seats of those who have been succeeded go early if they keep the running nodes from being a majority.
//
// While a replica is lost, as with its whole zone, a recovery needs every member as a witness. So silent ones go within
// seconds then, or the restart of one more replica would stop the log.
void MemberManager::drop_absent() {
  const raft::Membership& members = core_.log().latest();
  size_t holders = 0;
  size_t running = 0;
  size_t serving = 0;
  for (const auto& [address, seat] : members.seats) {
    if (!has_held_copy(seat)) continue;
    const feed::Vitals* vitals = census_.recent(seat, now());
    ++holders;
    running += vitals != nullptr ? 1 : 0;
    serving += vitals != nullptr && vitals->report.state == feed::NodeState::kServing ? 1 : 0;
  }
  const size_t crew = std::max(holders, members.crew.size());
  const bool urgent = a_replica_is_lost() && 2 * serving >= crew;
  const Duration patience = std::min(options_.drop_absent_after, urgent ? kLostWithReplicaAfter : Duration::max());
  std::vector<raft::Address> absent;
  for (const auto& [address, seat] : members.seats) {
    const bool succeeded = seat.holder && !members.in_crew(address);
    const bool may_go = succeeded || !has_held_copy(seat) || 2 * running >= crew;
    const bool early = succeeded && 2 * running < holders && silence_of(seat) > kSucceededAfter;
    const bool will_be_removed = !urgent && core_.log().trims_by(seat) && census_.was_stopped(address, seat);
    if (early || (may_go && !will_be_removed && silence_of(seat) > patience)) absent.push_back(address);
  }
  for (const raft::Address& address : absent) {
    if (!check_removal(address).ok()) break;
    log_info("dropping the data node {}, which {}", address,
             urgent ? "is absent while a replica is too" : "has long been absent");
    leader().append(raft::Remove{address});
  }
}

// The leader has all the proposals to receive. So it feeds nodes only while it is short of followers to do that, or
// they are far or may be in other zones.
size_t MemberManager::leader_fanout() const {
  const size_t followers = core_.leader()->sound_followers();
  const bool enough = followers > 1 || core_.log().latest().seats.size() <= followers * feed::kFollowerFanout;
  return enough && options_.zone.empty() && !core_.leader()->followers_are_far() ? 0 : feed::kLeaderFanout;
}

bool MemberManager::hears_most_nodes() const {
  const auto& seats = core_.log().latest().seats;
  const size_t heard =
      std::ranges::count_if(seats, [&](const auto& seat) { return census_.recent(seat.second, now()) != nullptr; });
  return heard >= raft::majority_of(seats.size());
}

uint32_t MemberManager::depth_enough() const {
  size_t level = leader_fanout();
  for (const raft::Leader::Peer& peer : core_.leader()->peers()) level += peer.streaming ? feed::kFollowerFanout : 0;
  if (outlook_.members <= level || level == 0) return 1;
  uint32_t depth = 1;
  for (size_t places = level; places < outlook_.members; places += level, ++depth) level *= feed::kNodeFanout;
  return depth;
}

}  // namespace lockstep::log
