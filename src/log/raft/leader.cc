#include "log/raft/leader.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace lockstep::raft {
namespace {

constexpr size_t kAppendBytes = 512 * kKiB;
constexpr size_t kInFlightBytesMax = 8 * kMiB;  // to one follower; when full, entries wait in the log
constexpr size_t kInFlightAppendsMax = 1024;
constexpr Duration kYieldRetryAfter = 30s;  // a handover that fails stops writes for a while
constexpr Duration kRoundTripMax = 500ms;   // a write may take three
// Beyond this a leader that was near makes way, since the others may still be near each other.
constexpr Duration kRoundTripNear = 150ms;
constexpr Duration kRoundTripBorne = 200ms;
constexpr Duration kFarFor = 3s;
constexpr size_t kRoundsMax = 256;
constexpr size_t kRoundStartsMax = 4096;
constexpr Duration kPresumedLeadMax = 2s;  // more comes from a jump of this clock, and would only slow the nodes' reads

}  // namespace

Leader::Leader(State& state, const std::map<Address, Incarnation>& voters)
    : state_(state), backlog_after_(state.log.last().position) {
  Lead lead;
  for (const auto& [address, incarnation] : voters) lead.voters.push_back(incarnation);
  if (!voters.empty() && state_.disks_vouched_until != Instant()) lead.voters.push_back(Lead::kOperator);
  state_.clock.begin_leading(state_.replicas());
  state_.clock.advance(state_.replicas());
  match_peers_to_replicas();
  // Most likely their logs match, and then the first entry fits. But an order is not for every release: see `stream`.
  for (Peer& peer : peers_) peer.streaming = !lead.is_ordered() || voters.contains(peer.address);
  first_ = append(lead);
  if (!voters.empty()) state_.trust(state_.log.last());
  for (const auto& [address, incarnation] : voters) {
    if (Peer* peer = find(address)) admit(*peer, incarnation, first_);
  }
  start_round();
}

Leader::Peer* Leader::find(const Address& address) {
  const auto found = std::ranges::find(peers_, address, &Peer::address);
  return found == peers_.end() ? nullptr : &*found;
}

void Leader::match_peers_to_replicas() {
  std::vector<Address> wanted = state_.replicas();
  if (!learner_.empty()) wanted.push_back(learner_);
  for (const Peer& peer : peers_) synced_sent_before_ = std::max(synced_sent_before_, peer.synced_sent);
  std::erase_if(peers_, [&](const Peer& peer) { return std::ranges::count(wanted, peer.address) == 0; });
  for (Address& address : wanted) {
    if (address == state_.self || find(address) != nullptr) continue;
    peers_.push_back({.address = std::move(address),
                      .heard = state_.now.steady,
                      .next = state_.log.last().position + 1,
                      .attempt = ++attempts_});
  }
}

void Leader::set_learner(Address address) {
  learner_ = std::move(address);
  match_peers_to_replicas();
}

Position Leader::append(View control, std::span<const Slice> body) {
  const Stamp stamp{state_.term(), state_.log.last().position + 1};
  LogRecord record = make_record(stamp, state_.clock.floor(), state_.rng(), control, body);
  backlog_bytes_ += record.size();
  state_.append(std::move(record));
  return stamp.position;
}

Position Leader::append(std::span<const Slice> body) { return append({}, body); }

Position Leader::append(const Control& control) {
  const Position position = append(serialize(control), {});
  // One that alone stored its own removal would have the best log, and neither stand nor vote.
  if (std::holds_alternative<SetReplicas>(control)) set_learner({});
  return position;
}

template <typename Value>
uint64_t Leader::reached_by_majority(uint64_t own, Value value) const {
  absl::InlinedVector<uint64_t, 8> values{own};
  for (const Peer& peer : peers_) {
    if (state_.log.latest().has_replica(peer.address)) values.push_back(std::invoke(value, peer));
  }
  std::ranges::sort(values, std::greater{});
  return values[state_.majority() - 1];
}

std::vector<Address> Leader::heard() const {
  std::vector<Address> addresses;
  for (const Peer& peer : peers_) {
    if (peer.incarnation != 0 && state_.now.steady - peer.heard < kQuorumLostAfter) addresses.push_back(peer.address);
  }
  return addresses;
}

Position Leader::stored_everywhere() const {
  Position position = std::min(state_.synced, state_.log.commit());
  for (const Peer& peer : peers_) {
    if (state_.log.latest().has_replica(peer.address)) position = std::min(position, peer.stored);
  }
  return position;
}

uint64_t Leader::least_room() const {
  uint64_t least = state_.room;
  for (const Peer& peer : peers_) least = std::min(least, peer.room);
  return least;
}

uint64_t Leader::room_of_majority() const {
  return reached_by_majority(state_.room, [&](const Peer& peer) { return peer.streaming ? peer.room : least_room(); });
}

void Leader::on_room(const Address& from, uint64_t bytes) {
  if (Peer* peer = find(from)) peer->room = bytes;
}

void Leader::time_majority() {
  const uint64_t answered = reached_by_majority(round_, [](const Peer& peer) { return peer.last_ack.round; });
  const size_t unanswered = std::min<uint64_t>(round_ - std::min(answered, round_), round_starts_.size());
  const Instant now = state_.now.steady;
  const bool may_make_way = state_.ways_to_make > 0 && sound_followers() >= state_.majority();
  const Duration waited = unanswered == 0 ? 0us : now - round_starts_[round_starts_.size() - unanswered];
  if (unanswered == 0 && established()) state_.note_nearness();
  if (answered > 0 && waited < kRoundTripNear) near_at_ = now;
  // Just after an answer, `waited` is up to a beat short of the round trip. The answered round's age never is.
  const bool knows_answered = unanswered > 0 && unanswered < round_starts_.size();
  const Duration round_trip = knows_answered ? now - round_starts_[round_starts_.size() - unanswered - 1] : waited;
  if (may_make_way ? round_trip < kRoundTripBorne : waited < kRoundTripMax) {
    far_since_.reset();
  } else if (!far_since_) {
    far_since_ = now;
  } else if (now - *far_since_ > kFarFor && !std::exchange(too_far_, true) && may_make_way) {
    --state_.ways_to_make;
  }
}

bool Leader::has_quorum() const {
  if (too_far_) return false;
  // A voter in a recovery may need long to reach the entry that makes it trusted. A peer not yet heard gets one period.
  return reached_by_majority(1, [&](const Peer& peer) {
           const bool awaits_first = peer.named == peer.incarnation && peer.named_at == first_;
           const bool counts = peer.trusted || peer.incarnation == 0 || awaits_first;
           return counts && state_.now.steady - peer.heard < kQuorumLostAfter;
         }) != 0;
}

std::vector<Address> Leader::laggards() const {
  // Its voters are too far away to keep it in office, and the next election would go the same way.
  if (!established() && !has_quorum()) {
    if (std::ranges::all_of(peers_, [](const Peer& peer) { return peer.incarnation == 0; })) return {state_.self};
    std::vector<Address> unheard;
    for (const Peer& peer : peers_) {
      if (peer.incarnation == 0) unheard.push_back(peer.address);
    }
    return unheard;
  }
  const auto waiting = std::ranges::find_if(peers_, [&](const Peer& peer) {
    return !peer.trusted && peer.named_at > state_.log.commit() &&
           state_.now.steady - peer.named_since > kBackloggedAfter &&
           reached_by_majority(state_.synced, &Peer::stored) >= peer.named_at;
  });
  if (waiting == peers_.end()) return {};
  if (state_.synced < waiting->named_at) return {state_.self};
  std::vector<Address> addresses;
  for (const Peer& peer : peers_) {
    if (peer.trusted && peer.stored < waiting->named_at) addresses.push_back(peer.address);
  }
  return addresses;
}

void Leader::on_heard(const Address& from) {
  if (Peer* peer = find(from); peer != nullptr && peer->incarnation != 0) peer->heard = state_.now.steady;
}

// One follower alone may be blaming the leader for its own network, so a majority must agree. The leader is one of it
// if it has noticed its own stalls.
void Leader::on_complaint(const Address& from) {
  Peer* peer = find(from);
  const Instant now = state_.now.steady;
  if (peer == nullptr || !state_.log.latest().has_replica(from)) return;
  peer->complains_until = now + 2 * kComplaintInterval;
  const auto complains = [&](const Peer& other) { return now < other.complains_until; };
  if (now < yield_again_at_ || handing_over() || reached_by_majority(state_.vigil.own().limps(now), complains) == 0)
    return;
  yield_again_at_ = now + kYieldRetryAfter;
  state_.vigil.on_yielded();
  hand_over(from);
  limps_ = true;
}

bool Leader::followers_are_far() const { return near_at_ ? state_.now.steady - *near_at_ > kFarFor : established(); }

bool Leader::is_sound(const Peer& peer) const {
  const Instant now = state_.now.steady;
  return peer.streaming && peer.trusted && now - peer.heard < kQuorumLostAfter &&
         !peer.stalls.limps_beside(state_.vigil.own(), now);
}

size_t Leader::sound_followers() const {
  return std::ranges::count_if(peers_, [&](const Peer& peer) { return is_sound(peer); });
}

void Leader::on_disconnected(const Address& from) {
  if (Peer* peer = find(from)) peer->streaming = false;
}

void Leader::admit(Peer& peer, Incarnation incarnation, Position position) {
  peer.named = incarnation;
  peer.named_at = position;
  peer.named_since = state_.now.steady;
  state_.roll.admit(peer.address, incarnation, {state_.term(), position});
}

void Leader::time_answer(const Peer& peer, uint64_t round) {
  if (round > round_ || round_ - round >= round_starts_.size()) return;
  state_.clock.note_answer(peer.address, round_starts_[round_starts_.size() - 1 - (round_ - round)]);
}

void Leader::on_ack(const Address& from, Incarnation incarnation, const Ack& ack) {
  Peer* peer = find(from);
  const Position last = state_.log.last().position;
  if (peer == nullptr || ack.stored > last) return;
  const bool reborn = std::exchange(peer->incarnation, incarnation) != incarnation;
  if (reborn) peer->stored = peer->counted = 0;
  if (reborn || ack.round > peer->last_ack.round) time_answer(*peer, ack.round);
  // A follower repeats itself when it hears nothing, so that is no sign of a quorum.
  if (reborn || ack != peer->last_ack) {
    peer->stalls.note(state_.vigil.quiet_since(peer->heard), state_.now.steady);
    peer->heard = state_.now.steady;
  }
  peer->last_ack = ack;
  peer->trusted = ack.trusted;
  peer->stored = std::max(peer->stored, ack.stored);
  if (ack.trusted) {
    peer->counted = std::max(peer->counted, ack.stored);
    peer->round = std::max(peer->round, ack.round);
  } else if ((peer->named != incarnation || peer->named_at <= state_.log.base().stamp.position) && !handing_over()) {
    // Only a file beside its base tells a replica of the dropped nodes, and it cannot know that the file is missing.
    if (std::vector<Address> dropped = state_.log.latest().dropped(); !dropped.empty())
      append(enter_crew(std::move(dropped)));
    admit(*peer, incarnation, append(Rejoin{incarnation}));  // again if it was trimmed, for the peer may never see it
  }
  for (; !peer->in_flight.empty() && peer->in_flight.front().first <= peer->stored; peer->in_flight.pop_front()) {
    peer->in_flight_bytes -= peer->in_flight.front().second;
  }
  if (!peer->streaming) {
    probe(*peer, last + 1);
  } else if (ack.rejected_attempt == peer->attempt) {
    const bool trimmed =
        ack.hint.position < state_.log.base().stamp.position || ack.hint.term < state_.log.base().stamp.term;
    probe(*peer, trimmed ? 0 : state_.log.last_within(ack.hint).position + 1);
  }
}

void Leader::probe(Peer& peer, Position next) {
  peer.streaming = true;
  peer.attempt = ++attempts_;
  peer.next = next;
  peer.in_flight.clear();
  peer.in_flight_bytes = 0;
  // What it has and has not yet stored may be a whole window, which it holds in memory.
  if (next > peer.stored + 1) {
    peer.in_flight.emplace_back(next - 1, kInFlightBytesMax);
    peer.in_flight_bytes = kInFlightBytesMax;
  }
  if (next > state_.log.base().stamp.position) send_records(peer, {});
}

Position Leader::synced_for(const Peer& peer) const {
  const Log& log = state_.log;
  const bool pair_suffices = state_.majority() == 2 && log.controls_settled() && log.latest().has_replica(peer.address);
  return pair_suffices && peer.streaming && peer.trusted ? state_.synced : 0;
}

Beat Leader::beat_for(Peer& peer) {
  peer.synced_sent = std::max(peer.synced_sent, synced_for(peer));
  peer.round_sent = round_;
  peer.commit_sent = state_.log.commit();
  return {round_, state_.log.commit(), synced_for(peer), state_.trimmable, state_.shown, state_.clock.floor()};
}

void Leader::send_records(Peer& peer, Records records) {
  const Append append{beat_for(peer), state_.log.stamp_at(peer.next - 1), peer.attempt};
  size_t bytes = 0;
  for (const LogRecord& record : records) bytes += record.size();
  peer.next += records.size();
  if (!records.empty()) peer.in_flight.emplace_back(peer.next - 1, bytes);
  peer.in_flight_bytes += bytes;
  state_.send(peer.address, append, 0, std::move(records));
}

void Leader::stream(Peer& peer) {
  const Log& log = state_.log;
  // After a restart, the only replica would take a learner that is ahead for a sign that its own disk is old.
  const Position last = state_.replicas().size() == 1 ? state_.synced : log.last().position;
  while (peer.streaming && !peer.loading && peer.next <= last && peer.in_flight_bytes < kInFlightBytesMax &&
         peer.in_flight.size() < kInFlightAppendsMax) {
    if (const Position base = log.base().stamp.position; peer.next <= base) {
      state_.send(peer.address, Rebase{log.base()});
      probe(peer, base + 1);
    } else if (log.tail().has(peer.next)) {
      send_records(peer, log.tail().range(peer.next, last, kAppendBytes));
    } else {
      peer.loading = true;
      state_.effects.loads.push_back({peer.address, peer.next});
    }
  }
}

void Leader::on_loaded(const Address& to, Records records) {
  Peer* peer = find(to);
  if (peer == nullptr || !std::exchange(peer->loading, false) || !peer->streaming || records.empty()) return;
  const bool wanted = records.front().position() == peer->next && peer->next > state_.log.base().stamp.position;
  if (wanted && state_.log.holds(records.back().stamp)) send_records(*peer, std::move(records));
}

void Leader::hand_over(Address successor) {
  if (handing_over()) return;
  successor_ = std::move(successor);
  handover_until_ = state_.now.steady + kHandoverPatience;
  handed_over_ = limps_ = false;
}

uint64_t Leader::request_round(bool urgent) {
  demand_ = std::max(demand_, urgent ? Demand::kUrgent : Demand::kPatient);
  return round_ + 1;
}

Instant Leader::next_round_start() const {
  return round_starts_.empty() ? state_.now.steady : std::max(state_.now.steady, round_starts_.back() + 1us);
}

void Leader::start_round() {
  if (round_starts_.size() == kRoundStartsMax) round_starts_.pop_front();
  round_starts_.push_back(next_round_start());
  ++round_;
  if (!established()) return;
  demand_ = Demand::kNone;
  if (rounds_.size() == kRoundsMax) rounds_.pop_back();
  const UnixMs time = state_.clock.floor();
  rounds_.push_back({round_, round_starts_.back(), state_.synced, time,
                     std::min(state_.clock.presumed(), time + kPresumedLeadMax / 1ms)});
}

// A follower may have committed entries before this replica heard of it, and a barrier must cover those. Its answer to
// the round shows how far it had come; failing that, the commit position must pass all that it could have.
bool Leader::confirms(const Round& round) const {
  return state_.log.commit() >= synced_sent_before_ && std::ranges::all_of(peers_, [&](const Peer& peer) {
           return peer.round >= round.number || state_.log.commit() >= std::min(round.synced, peer.synced_sent);
         });
}

Instant Leader::deadline() const {
  const Instant started = round_starts_.back();
  const Duration beat = state_.vigil.beat_interval();
  if (demand_ == Demand::kNone || !established()) return started + beat;
  if (demand_ == Demand::kPatient) return started + std::min(beat, kPatientSpacing);
  return started + (rounds_.empty() ? 0us : kUrgentSpacing);
}

void Leader::advance() {
  time_majority();
  state_.clock.advance(state_.replicas());
  Log& log = state_.log;
  if (const Position position = reached_by_majority(state_.synced, &Peer::counted); position >= first_) {
    log.commit_through(position);
  }
  for (; backlog_after_ < std::min(log.commit(), state_.synced); ++backlog_after_) {
    backlog_bytes_ -= log.tail().at(backlog_after_ + 1).size();
  }
  const uint64_t round = reached_by_majority(round_, &Peer::round);
  for (; !rounds_.empty() && rounds_.front().number <= round && confirms(rounds_.front()); rounds_.pop_front()) {
    const Round& next = rounds_.front();
    const std::optional<UnixMs> latest = state_.clock.latest_at(next.began, state_.replicas());
    if (!latest || state_.clock.awaits_casting_vote(next.began, *latest, state_.replicas())) break;
    confirmed_ = {next.number, log.commit(), next.time, std::max(next.present, *latest)};
    // An entry in flight could revive a key that a later time would show as expired.
    if (log.tail().has(log.commit() + 1))
      confirmed_.time = std::min(confirmed_.time, log.tail().at(log.commit() + 1).time);
  }
}

void Leader::flush() {
  if (state_.now.steady >= deadline()) start_round();
  advance();
  for (Peer& peer : peers_) {
    stream(peer);
    const Position commit = state_.log.commit();
    const Position known = std::max(peer.commit_sent, std::min(peer.counted, peer.synced_sent));
    const bool news = peer.streaming && (known < commit || synced_for(peer) > std::max(peer.synced_sent, commit));
    if (news || peer.round_sent != round_) state_.send(peer.address, beat_for(peer));
    const bool wanted = successor_.empty() || successor_ == peer.address;
    if (handing_over() && !handed_over_ && wanted && peer.streaming && peer.trusted &&
        peer.stored == state_.log.last().position && state_.log.latest().has_replica(peer.address)) {
      handed_over_ = true;
      // Its request for votes is a round trip away, and one more entry would cost it the election.
      handover_until_ = state_.now.steady + kHandoverPatience;
      state_.send(peer.address, Handover{});
    }
  }
}

}  // namespace lockstep::raft
