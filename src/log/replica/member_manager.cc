#include "log/replica/member_manager.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "common/base/logging.h"
#include "log/feed/provenance.h"
#include "log/raft/succession.h"

namespace lockstep::log {
namespace {

constexpr Duration kReviewInterval = 100ms;
constexpr Duration kTrimmingPause = 3s;  // the farthest operator asks again within this
constexpr Duration kRemovalRememberedFor = 5s;
constexpr Duration kRestartsWithin = 15s;
constexpr Duration kLostWithReplicaAfter = 5s;
constexpr Duration kMembersRejoinWithin = 2s;  // of each other
constexpr Duration kReportsWithin = 500ms;
constexpr Duration kNewLeaderFoundWithin = 1s;
constexpr uint64_t kGatheredBytes = 4 * kMiB;  // proposals that were taken, and are in no entry yet
constexpr size_t kCopiesMin = 2;

// Of a disk with that room, what leaves enough for the writes that are on their way when the log closes.
uint64_t usable(uint64_t room) { return room - std::min<uint64_t>(room / 2, 32 * kMiB); }

}  // namespace

MemberManager::MemberManager(raft::Core& core, const Storage& storage, const Census& census, const Options& options)
    : core_(core),
      storage_(storage),
      census_(census),
      options_(options),
      began_(now()),
      inherited_(core.state().silences) {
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

// One directory may have reported from several seats, one after the other. But one process at a time has it, so starts
// that have all seen each other join are on as many disks.
//
// A start that waits to be admitted has seen nothing, and counts only if its directory last served at that address. Its
// admission may hang on a replica whose disk has no room until the log is trimmed.
std::map<View, Position> MemberManager::checkpoints_on_distinct_disks(const raft::Crew& crew) const {
  const raft::Copies& copies = core_.state().copies;
  std::map<View, Position> checkpoints;
  std::map<View, const feed::Vitals*> reports;
  feed::Incarnation latest = 0;
  for (const auto& [address, seat] : crew.members()) {
    if (seat == nullptr) continue;
    const auto waiting = seat->may_serve() ? copies.end() : copies.find({raft::Address(address), seat->nonce});
    if (waiting != copies.end() && waiting->second.origin == raft::tag_of(address) &&
        core_.log().holds(waiting->second.last)) {
      checkpoints[address] = std::min(waiting->second.checkpointed, waiting->second.last.position);
    } else if (const feed::Vitals* vitals = believed(*seat)) {
      reports[address] = vitals;
    } else {
      continue;
    }
    latest = std::max(latest, seat->incarnation);
  }
  for (const auto& [address, vitals] : reports) {
    if (vitals->seen.position >= latest) checkpoints[address] = vitals->report.checkpointed;
  }
  return checkpoints;
}

void MemberManager::enroll(const feed::Register& registration) {
  const raft::Seat* seat = core_.log().latest().find_seat(registration.join.address);
  if (seat != nullptr && (seat->nonce == registration.join.nonce || seat->incarnation != registration.replaces)) return;
  if (feed::is_of_removed_process(registration.join, core_.log().latest())) return;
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
      if (review_at_ != Instant()) inherited_ = {};
    }
    review_at_ = now() + kReviewInterval;
    core_.set_shown(stored_everywhere());
    note_holders();
    record_shown();
    vouch_for_successors();
    find_trimmable();
    note_silences();
    muster_crew();
    watch_base();
    if (core_.log().controls_settled() && !nodes_remember_replicas())
      outlook_.checkpoint_wanted = std::max(outlook_.checkpoint_wanted, core_.log().replicas_changed_at());
    drop_absent();
    outlook_.members = core_.log().latest().seats.size();
    outlook_.depth_enough = depth_enough();
  }
  admit();
  watch_space();
}

bool MemberManager::a_witness_has_ended(std::span<const feed::Incarnation> ended) const {
  const raft::Membership& members = core_.log().latest();
  const auto has_ended = [&](const raft::Seat& seat) {
    return seat.may_serve() ? std::ranges::count(ended, seat.incarnation) > 0 : seat.usurper;
  };
  if (std::ranges::any_of(members.seats | std::views::values, has_ended)) return true;
  // A removal does not end a process, and a log that lacks the removal still takes it for a member.
  if (const auto last = core_.log().last_witness_removed())
    return std::ranges::count(ended, last->second.incarnation) > 0 || members.seats.contains(last->first);
  return std::ranges::none_of(members.seats | std::views::values, &raft::Seat::may_serve);
}

void MemberManager::vouch_for_restarts(std::span<const feed::Incarnation> ended) {
  if (unadmitted_ == UINT64_MAX || now() < review_at_ || !a_witness_has_ended(ended)) return;
  for (const auto& [address, seat] : core_.log().committed().seats) {
    const auto copy = core_.state().copies.find({address, seat.nonce});
    const bool has_copy = copy != core_.state().copies.end() && copy->second.last.position > 0;
    if (seat.usurper || (!seat.admitted && has_copy))
      last_vouched_start_ = std::max(last_vouched_start_, seat.incarnation);
  }
}

// Whether the member that a waiting start has replaced said that farewell. Nobody can then testify for that member in a
// log that lacks this start.
bool MemberManager::succeeds_a_member(View address, const raft::Seat& seat, uint64_t farewell) const {
  if (farewell == 0) return false;
  const raft::Membership before = core_.log().membership_at(seat.incarnation - 1);
  const raft::Seat* former = before.find_seat(address);
  return former != nullptr && former->may_serve() && former->nonce == farewell;
}

void MemberManager::vouch_for_successors() {
  for (const auto& [node, copy] : core_.state().copies) {
    const raft::Seat* seat = core_.log().committed().find_seat(node.address);
    if (seat == nullptr || seat->nonce != node.nonce || seat->may_serve()) continue;
    if (seat->incarnation > core_.log().base().stamp.position && succeeds_a_member(node.address, *seat, copy.ended))
      last_vouched_start_ = std::max(last_vouched_start_, seat->incarnation);
  }
}

bool MemberManager::all_nodes_wait() const {
  return unadmitted_ != UINT64_MAX && std::ranges::none_of(core_.log().latest().seats, [&](const auto& seat) {
           return seat.second.may_serve() && census_.recent(seat.second, now()) != nullptr;
         });
}

// The members would then still bear witness for the set of replicas that it was in.
bool MemberManager::a_replica_left_unseen() const {
  const raft::Log& log = core_.log();
  const Position change = log.replicas_changed_at();
  return change > core_.state().shown && change > raft::known_to_last(core_.state()) &&
         std::ranges::any_of(log.latest().seats | std::views::values, &raft::Seat::admitted) &&
         log.membership_at(change - 1).replicas.size() > log.latest().replicas.size();
}

Position MemberManager::stored_everywhere() const {
  return a_replica_left_unseen() ? 0 : core_.leader()->stored_everywhere();
}

// A recovery needs at least one witness that has joined, and so it cannot overlook the very first members.
void MemberManager::admit() {
  if (unadmitted_ == UINT64_MAX) return;
  const Position through = core_.log().has_admitted()
                               ? std::max({core_.state().shown, stored_everywhere(), last_vouched_start_})
                               : core_.log().commit();
  if (through < unadmitted_) return;
  leader().append(raft::Admit{through});
  unadmitted_ = UINT64_MAX;
  for (const auto& [address, seat] : core_.log().latest().seats) {
    if (!seat.may_serve()) unadmitted_ = std::min(unadmitted_, seat.incarnation);
  }
}

// A new epoch forgets what was shown. But it matters after a change of replicas or an order, so then the log keeps it.
void MemberManager::record_shown() {
  const raft::Log& log = core_.log();
  const Position turn = std::max(log.replicas_changed_at(), log.recovery_ordered_at());
  if (turn > log.lasts_through() && turn <= core_.state().shown && log.has_admitted())
    leader().append(raft::Admit{core_.state().shown});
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

Position MemberManager::checkpointed_by_quorum() const {
  const raft::Crew crew(core_.log());
  const size_t count = crew.quorum();
  std::vector<Position> checkpoints;
  for (const auto& [address, checkpoint] : checkpoints_on_distinct_disks(crew)) checkpoints.push_back(checkpoint);
  if (count == 0 || checkpoints.size() < count) return 0;
  std::ranges::sort(checkpoints, std::greater{});
  return checkpoints[count - 1];
}

void MemberManager::find_trimmable() {
  if (!core_.log().controls_settled()) return;  // the majority is one of committed members
  // A node may be dropped while its removal waits, and that removal then waits no longer.
  std::erase_if(removals_, [&](const auto& asked) { return core_.log().latest().find_seat(asked.first) == nullptr; });
  if (removals_.empty()) trimming_paused_until_ = {};
  if (now() < trimming_paused_until_ || base_is_exposed_) return;
  core_.set_trimmable(checkpointed_by_quorum());
}

// Writes wait meanwhile, or they would be acknowledged though only a minority of the nodes could ever apply them.
void MemberManager::watch_base() {
  if (!base_is_exposed_) return;
  const auto& seats = core_.log().latest().seats;
  if (!seats.empty()) all_join_by_ = std::min(all_join_by_, now() + kMembersRejoinWithin);
  const raft::Crew crew(core_.log());
  // Those that are fetching their first copy are about to be of the crew.
  const size_t fetching = std::ranges::count_if(seats, [&](const auto& seat) {
    return !crew.has(seat.first) && silence_of(seat.second) <= Census::kUnreachableAfter;
  });
  const size_t copies = std::ranges::count_if(checkpoints_on_distinct_disks(crew), [&](const auto& copy) {
    return copy.second >= core_.log().base().stamp.position &&
           census_.recent(*crew.members().at(copy.first), now()) != nullptr;
  });
  base_is_exposed_ = now() < all_join_by_ || copies == 0 || copies < raft::half_of(crew.size() + fetching);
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
  const uint64_t to_come = storage_.set_aside_bytes() + leader().backlog_bytes() + kGatheredBytes;
  const bool full =
      base_is_exposed_ || exceeds(trimmable, options_.bytes_max() - std::min(to_come, options_.bytes_max() / 2),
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
  const raft::Crew crew(core_.log());
  const auto stays_and_runs = [&](View other) {
    const raft::Seat* seat = core_.log().latest().find_seat(other);
    return other != address && seat != nullptr && census_.recent(*seat, now()) != nullptr;
  };
  const size_t running = std::ranges::count_if(crew.members() | std::views::keys, stays_and_runs);
  const size_t copies = std::ranges::count_if(checkpoints_on_distinct_disks(crew), [&](const auto& copy) {
    const raft::Seat& seat = *crew.members().at(copy.first);
    return stays_and_runs(copy.first) && has_held_copy(seat) && copy.second >= trimmed &&
           census_.find(seat)->at >= heard_since;
  });
  const std::vector<raft::Address> dropped = absent ? std::vector<raft::Address>() : core_.log().latest().dropped();
  const size_t staying = crew.size() - (crew.has(address) ? 1 : 0);
  const size_t needed = std::max(kCopiesMin, raft::half_of(absent ? running : staying));
  if (copies >= needed) return {};
  outlook_.checkpoint_wanted = std::max(outlook_.checkpoint_wanted, trimmed);
  return Status(
      running >= needed ? absl::StatusCode::kUnavailable : absl::StatusCode::kFailedPrecondition,
      fmt::format(
          "without {}, {} running node(s) would hold the data that the log has trimmed, and at least {} should{}",
          address, copies, needed,
          dropped.empty() ? (staying < kCopiesMin ? ". To leave fewer, add --force" : "")
                          : fmt::format(". If they are gone for good, first remove {}", fmt::join(dropped, ", "))));
}

// The last word of a node that has just ended says that it serves, and may still be on its way.
Status MemberManager::check_out_of_service(View address, Instant asked) const {
  const raft::Seat& seat = *core_.log().latest().find_seat(address);
  const Census::Word* word = census_.find(seat);
  const bool is_word_current = word != nullptr && word->at >= began_;
  if (!seat.may_serve() || (is_word_current && word->vitals.report.state != feed::NodeState::kServing)) return {};
  if (is_word_current && word->at > asked + kReportsWithin)
    return absl::FailedPreconditionError(fmt::format("{} is serving clients: stop it, and then remove it", address));
  const bool is_timed = word != nullptr || unheard_since_.contains(seat.incarnation);  // from the next review on
  if (is_timed && silence_of(seat) >= Census::kUnreachableAfter) return {};
  return absl::UnavailableError(fmt::format("{} may still be serving clients", address));
}

Status MemberManager::prepare_removal(View address, bool force) {
  std::erase_if(removals_, [&](const auto& asked) { return now() - asked.second.last > kRemovalRememberedFor; });
  const auto asked = removals_.try_emplace(raft::Address(address), Asked{.first = now()}).first;
  asked->second.last = now();
  Status verdict = check_out_of_service(address, asked->second.first);
  if (verdict.ok() && !force) {
    verdict = check_removal(address, asked->second.first);
    if (absl::IsUnavailable(verdict)) trimming_paused_until_ = now() + kTrimmingPause;
  }
  if (!absl::IsUnavailable(verdict)) removals_.erase(asked);
  return verdict;
}

bool MemberManager::nodes_remember_replicas() const {
  const raft::Log& log = core_.log();
  return core_.state().trimmable >= log.replicas_changed_at() || raft::Crew(log).size() == 0;
}

Duration MemberManager::silence_of(const raft::Seat& seat) const {
  const Census::Word* word = census_.find(seat);
  return now() - (word != nullptr ? std::max(word->at, began_) : unheard_since_.at(seat.incarnation));
}

Duration MemberManager::absence_of(const raft::Seat& seat) const {
  const Census::Word* word = census_.find(seat);
  const auto before = inherited_.nodes.find(seat.incarnation);
  const bool lasts = before != inherited_.nodes.end() && (word == nullptr || word->at < began_);
  return silence_of(seat) + std::chrono::milliseconds(lasts ? before->second : 0);
}

Duration MemberManager::absence_of(const raft::Leader::Peer& peer) const {
  const auto before = inherited_.replicas.find(peer.address);
  const bool lasts = before != inherited_.replicas.end() && peer.incarnation == 0;
  return now() - peer.heard + std::chrono::milliseconds(lasts ? before->second : 0);
}

void MemberManager::note_silences() {
  std::map<feed::Incarnation, Instant> unheard;
  for (const auto& [address, seat] : core_.log().latest().seats) {
    if (census_.find(seat) == nullptr)
      unheard[seat.incarnation] = unheard_since_.try_emplace(seat.incarnation, now()).first->second;
  }
  unheard_since_ = std::move(unheard);
  raft::Silences silences;
  for (const auto& [address, seat] : core_.log().latest().seats) {
    if (absence_of(seat) > kReportsWithin) silences.nodes[seat.incarnation] = absence_of(seat) / 1ms;
  }
  for (const raft::Leader::Peer& peer : leader().peers()) {
    if (absence_of(peer) > kReportsWithin) silences.replicas[peer.address] = absence_of(peer) / 1ms;
  }
  core_.set_silences(std::move(silences));
}

// Logs who is of the crew, so that they count even without their seats.
void MemberManager::muster_crew() {
  const raft::Membership& members = core_.log().latest();
  std::vector<raft::Address> added;
  for (const auto& [address, seat] : members.seats) {
    if (seat.holder && !members.in_crew(address)) added.push_back(address);
  }
  if (!added.empty()) leader().append(raft::enter_crew(std::move(added)));
}

bool MemberManager::a_replica_is_lost() const {
  return std::ranges::any_of(core_.leader()->peers(), [&](const raft::Leader::Peer& peer) {
    return core_.log().latest().has_replica(peer.address) && absence_of(peer) > kLostWithReplicaAfter;
  });
}

// A node that is dropped still counts, so one of the crew goes only while half run: fewer could not trim without it.
// It goes early if the log would fill because of its seat.
//
// While a replica is lost, as with its whole zone, a recovery needs every member as a witness. So silent ones go within
// seconds then, or the restart of one more replica would stop the log.
void MemberManager::drop_absent() {
  const raft::Membership& members = core_.log().latest();
  const raft::Crew crew(core_.log());
  size_t running = 0;
  size_t serving = 0;
  bool one_may_be_restarting = false;
  for (const auto& [address, seat] : crew.members()) {
    const feed::Vitals* vitals = seat != nullptr ? census_.recent(*seat, now()) : nullptr;
    running += vitals != nullptr ? 1 : 0;
    one_may_be_restarting |= seat != nullptr && vitals == nullptr && silence_of(*seat) <= kRestartsWithin;
    serving += vitals != nullptr && vitals->report.state == feed::NodeState::kServing ? 1 : 0;
  }
  const size_t half = raft::half_of(crew.size());
  const bool urgent = a_replica_is_lost() && serving >= half;
  Duration patience = options_.drop_absent_after;
  if (is_half_full_ && running >= half && running < crew.quorum() && !one_may_be_restarting)
    patience = std::min(patience, kRestartsWithin);
  if (urgent) patience = std::min(patience, kLostWithReplicaAfter);
  std::vector<raft::Address> absent;
  for (const auto& [address, seat] : members.seats) {
    const bool may_go = !seat.holder || (members.in_crew(address) && running >= half);
    // The last leader may have been the one that was out of reach.
    if (may_go && absence_of(seat) > patience && silence_of(seat) > std::min(patience, kNewLeaderFoundWithin))
      absent.push_back(address);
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
