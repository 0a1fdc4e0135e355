#include "log/replica/driver.h"

#include <fmt/ranges.h>

#include "common/base/logging.h"
#include "log/raft/succession.h"
#include "log/replica/recover.h"

namespace lockstep::log {
namespace {

constexpr Duration kStrandedAfter = 200ms;
constexpr Duration kRecoveryOrderLasts = 5s;
constexpr Duration kNodesRegisterWithin = 5s;  // of there being a leader
constexpr Duration kLearnerKeptFor = 10s;      // after the last request to add it
constexpr Duration kSparingFor = 5min;         // finding out whether it is still needed costs half a second of stalls
constexpr Duration kDiskHangsAfter = 3s;
constexpr Duration kPauseMin = 1s;
constexpr int kRestsPerCheck = 9;  // so that checking old entries takes a tenth of the disk's time
constexpr Position kCaughtUpWithin = 1000;

raft::Planted planted(io::Chaos& chaos) {
  return {.ack_before_fsync = chaos.planted("ack-before-fsync"),
          .vote_from_old_disk = chaos.planted("vote-from-old-disk")};
}

Status log_has_changed() {
  return absl::FailedPreconditionError("the log has changed meanwhile; look at `lockstep status`, and try again");
}

}  // namespace

Driver::Driver(io::Env& env, wire::Endpoint& endpoint, const Options& options, Storage& storage, Storage::Stored stored,
               Counters& counters, Instant started, Task damaged)
    : env_(env),
      endpoint_(endpoint),
      options_(options),
      storage_(storage),
      counters_(counters),
      damaged_(std::move(damaged)),
      move_check_(env, options, storage.cluster(), started),
      core_(options.address, stored.hard_state, std::move(stored.log), now(), env.loop.entropy(), planted(env.chaos)),
      peers_(env.loop, endpoint, core_, [this] { wake(); }),
      branches_(env.loop, endpoint, options.zone, core_.log().tail(), kStrandedAfter),
      node_service_(env.loop, endpoint, core_, branches_, census_, options, *this),
      work_(env.loop.alarm([this] { work(); })),
      timer_(env.loop.alarm([this] { wake(); })),
      check_unread_(env.loop.alarm([this] { check_unread(); })),
      unread_through_(stored.unread_through),
      epoch_(core_.state().term().epoch) {
  core_.set_listed(options.replicas);
  core_.recover_no_sooner_than(move_check_.settled_at());
  check_unread_->next_turn();
  wake();
}

void Driver::wake() {
  core_.set_time(now());
  work_->this_turn();
}

void Driver::on_synced(size_t writes) {
  wake();
  ++counters_.syncs;
  core_.on_synced(writes);
}

feed::Upward* Driver::upward() {
  if (retired_) return nullptr;
  if (sequencer_) return &*sequencer_;
  return forwarder_ ? forwarder_->upward() : nullptr;
}

void Driver::read(Position from, Callback<void(raft::Records)> done) {
  ++counters_.disk_reads;
  storage_.read(from, [this, done = std::move(done)](Result<raft::Records> records) mutable {
    wake();
    if (records.ok()) return done(std::move(*records));
    log_error("cannot read the log: {}", message_of(records.status()));
    damaged_();
  });
}

// What the start did not read is read now, so that damage is repaired before the entries are needed.
void Driver::check_unread() {
  checked_through_ = std::max(checked_through_, core_.log().base().stamp.position);
  if (checked_through_ >= unread_through_) return;
  read(checked_through_ + 1, [this, began = env_.loop.now()](const raft::Records& records) {
    checked_through_ += std::max<size_t>(records.size(), 1);
    check_unread_->after(kRestsPerCheck * (env_.loop.now() - began));
  });
}

void Driver::work() {
  core_.set_time(now());
  watch_disk();
  storage_.set_bytes_max(options_.bytes_max());
  core_.set_room(storage_.room_after(core_.trimmable()));
  core_.advance();
  follow_role();
  if (sequencer_) set_pace();
  if (sequencer_ && core_.state().now.steady < nodes_vouched_until_)
    sequencer_->member_manager().vouch_for_restarts(ended_nodes_);
  if (sequencer_) sequencer_->work();
  yield_to_leader_zone();
  raft::Effects effects = core_.flush();
  keep_memento();  // before anyone hears what is stored
  follow_role();
  feed_nodes();  // first, because a client waits for this, and none for word to a follower
  carry_out(std::move(effects));
  if (forwarder_) peers_.dial_ahead();
  trim();
  census_.prune(core_.log().latest());

  // An early wake costs less than setting the timer in every turn.
  const Instant due = std::min(core_.deadline(), sequencer_ ? sequencer_->deadline() : Instant::max());
  if (timer_->pending() && timer_at_ <= due) return;
  timer_at_ = due;
  timer_->after(std::max(due - core_.state().now.steady, 0us));
}

// A replica that answers and stores nothing would keep a leader in office that cannot commit, or stand itself for ever.
// The others know how to go on without a dead one.
void Driver::watch_disk() {
  const Instant now = core_.state().now.steady;
  if (now - std::exchange(worked_at_, now) > kPauseMin) running_since_ = now;
  const bool hangs =
      std::max(storage_.awaited_since(), disk_hangs_ ? Instant() : running_since_) < now - kDiskHangsAfter;
  if (std::exchange(disk_hangs_, hangs) == hangs) return;
  peers_.set_silent(hangs);
  if (!hangs) return log_info("the disk answers again");
  log_warning("the disk has not answered for {} s, so this replica takes no part until it does", kDiskHangsAfter / 1s);
}

void Driver::keep_memento() {
  if (options_.memento == nullptr) return;
  Memento& memento = *options_.memento;
  const raft::State& state = core_.state();
  if (state.trusted) {
    const raft::Stamp stored = state.log.stamp_at(std::max(state.synced, state.log.base().stamp.position));
    // The winner of a recovery is trusted at once, and its voters can commit before it has stored anything.
    memento.note(storage_.cluster(), std::max(stored, {.term = {.epoch = state.term().epoch}}));
    if (!core_.leader_address().empty()) memento.renew(state.now.wall);
  }
  core_.set_vouched(memento.vouch_for(storage_.cluster(), state.log.last(), state.now.wall));
}

void Driver::follow_role() {
  const raft::State& state = core_.state();
  if (std::exchange(epoch_, state.term().epoch) != epoch_) branches_.dismiss_all();
  if (sequencer_ && (core_.leader() == nullptr || sequencer_->term() != state.term())) {
    log_info("no longer the leader");
    branches_.reroute(nullptr, 0, 0);
    branches_.dismiss_up_only();
    counters_.proposals += sequencer_->proposals();
    sequencer_.reset();
    node_service_.offer_to_all();
  }
  const View leader = core_.leader() == nullptr ? core_.leader_address() : View();
  if (forwarder_ && forwarder_->leader() != leader) {
    forwarder_.reset();
    node_service_.offer_to_all();
  }
  if (!forwarder_ && !leader.empty() && !retired_) {
    log_info("following {} in term {}.{}", leader, state.term().epoch, state.term().round);
    forwarder_.emplace(
        env_.loop, endpoint_, branches_,
        feed::Attach{.address = options_.address, .zone = options_.zone, .up_only = true}, Bytes(leader),
        [this] { node_service_.offer_to_all(); },
        [this](Instant asked, UnixMs present) {
          wake();
          core_.on_barrier(asked, present);
        },
        [this] {
          core_.set_time(now());
          return core_.clock().no_later_than();
        });
  }
  if (forwarder_) forwarder_->set_reading_counts(state.majority() == 2 && state.log.latest().has_replica(state.self));
  if (!sequencer_ && core_.leader() != nullptr) {
    log_info("leading in term {}.{}, from position {}", state.term().epoch, state.term().round,
             state.log.last().position);
    ++counters_.terms_led;
    sequencer_.emplace(core_, storage_, census_, options_, [this] { wake(); });
    branches_.reroute(&*sequencer_, 0, feed::kLeaderFanout);
    node_service_.offer_to_all();
  }
  if (std::exchange(trusted_, state.trusted) != trusted_ && trusted_ && !sequencer_) log_info("caught up, and voting");
  if (sequencer_ && state.now.steady > learner_until_) {
    learner_until_ = Instant::max();
    core_.leader()->set_learner({});
  }
}

void Driver::set_pace() {
  const Instant now = core_.state().now.steady;
  if (core_.log().last().position > core_.log().commit()) pulse_.sample();
  if (pulse_.limping()) {
    if (now >= sparing_until_) log_info("this replica often stalls, so it batches more for a while");
    sparing_until_ = now + kSparingFor;
  }
  sequencer_->set_sparing(now < sparing_until_);
  branches_.set_limping(now < sparing_until_, {});
}

bool Driver::could_lead(const raft::Leader::Peer& peer) const {
  const raft::Log& log = core_.log();
  return core_.leader()->is_sound(peer) && log.latest().has_replica(peer.address) &&
         peer.stored + kCaughtUpWithin >= log.commit();
}

void Driver::yield_to_leader_zone() {
  if (options_.leader_zone.empty() || options_.leader_zone == options_.zone) return;
  const raft::Leader::Peer* successor = nullptr;
  if (const raft::Leader* leader = core_.leader()) {
    for (const raft::Leader::Peer& peer : leader->peers()) {
      if (could_lead(peer) && branches_.has_child_in(options_.leader_zone, peer.address)) successor = &peer;
    }
  }
  if (!homing_.is_due(successor != nullptr, core_.state().now.steady)) return;
  log_info("{} is in the --leader-zone, so it should lead", successor->address);
  core_.leader()->hand_over(successor->address);
}

void Driver::carry_out(raft::Effects effects) {
  for (const raft::Write& write : effects.writes) {
    if (const auto* record = std::get_if<raft::LogRecord>(&write)) {
      if (forwarder_) forwarder_->on_entry();
      ++counters_.entries_written;
      counters_.bytes_written += record->size();
    }
  }
  storage_.write(std::move(effects.writes));
  for (raft::Envelope& envelope : effects.sends) peers_.send(std::move(envelope));
  for (raft::Load& load : effects.loads) {
    read(load.from,
         [this, peer = std::move(load.peer)](raft::Records records) { core_.on_loaded(peer, std::move(records)); });
  }
  if (effects.summon) node_service_.summon_all();
}

void Driver::feed_nodes() {
  const raft::Log& log = core_.log();
  branches_.publish(epoch_, log.commit());
  if (std::exchange(controls_committed_, log.controls_committed()) != controls_committed_) {
    node_service_.on_controls_committed();
  }
  const bool lagging = upward() != nullptr && core_.lagging();
  if (forwarder_ && upward() != nullptr) branches_.set_failing(lagging, true);
  if (std::exchange(lagging_, lagging) != lagging) node_service_.offer_to_all();
  if (!sequencer_) return;
  if (const auto answer = sequencer_->take_answer()) branches_.answer(*answer);
  if (sequencer_->take_reopened()) branches_.reroute(&*sequencer_, 0, feed::kLeaderFanout);
  // A follower without nodes sends only small packets, so its call shows nothing while another's keep sticking.
  const auto& replicas = core_.state().replicas();
  sequencer_->set_called(branches_.hears_any_of(replicas) && !branches_.has_unproven_call_from(replicas));
  branches_.set_fanout(sequencer_->fanout());
  if (!sequencer_->congested()) branches_.on_uncongested();
}

void Driver::trim() {
  // The spare segment and a recyclable one count toward what is retained.
  while (true) {
    const auto position = storage_.next_trim();
    if (!position || *position > core_.trimmable() || *position < core_.log().base().stamp.position) return;
    const bool fits =
        storage_.bytes() + 3 * storage_.segment_bytes() <= std::min(options_.retain_bytes, storage_.room());
    if (fits && !purger_.takes_trim(*position)) return;
    core_.trim_through(*position);
    storage_.trim(core_.log().base());
    ++counters_.trims;
  }
}

Status Driver::restart(const Restart& request, std::vector<raft::Address> crew) {
  if (request.cluster != storage_.cluster() || request.epoch <= core_.state().term().epoch ||
      !core_.leader_address().empty()) {
    return log_has_changed();
  }
  if (request.order.replicas.size() == 1 && core_.state().listed.size() > 1) {  // it would wait for the others
    return absl::FailedPreconditionError(
        fmt::format("nothing was changed: to be the only replica, {0} must first be restarted with --log {0}",
                    request.order.replicas.front()));
  }
  wake();
  log_warning("rebuilding the log on an operator's order");
  // A node that is absent or has restarted may have had a later barrier than anyone here knows of.
  core_.clock().raise_floor(request.time.value_or(0));
  core_.rebuild(request.epoch, request.base, request.order, std::move(crew));
  return {};
}

Status Driver::recover(const Recover& request) {
  wake();
  const raft::State& state = core_.state();
  const bool follows = core_.leader() == nullptr && !core_.leader_address().empty();
  if (request.cluster != storage_.cluster() || request.term != state.term() || follows) return log_has_changed();
  ended_nodes_ = request.ended.value_or(std::vector<feed::Incarnation>());
  if (core_.leader() != nullptr && sequencer_ && !sequencer_->member_manager().a_witness_has_ended(ended_nodes_)) {
    return absl::FailedPreconditionError(fmt::format("nothing was changed: {}", kAbsentNodesMayHang));
  }
  log_warning("recovering without the absent members, on an operator's order");
  if (core_.leader() == nullptr) core_.recover_no_sooner_than(std::max(state.recover_from, nodes_heard_by_));
  const Instant until = std::max(state.now.steady, state.recover_from) + kRecoveryOrderLasts;
  if (core_.leader() == nullptr) core_.vouch_for_disks_until(until);
  nodes_vouched_until_ = until + kNodesRegisterWithin;
  return {};
}

void Driver::drain() {
  branches_.drain();
  node_service_.offer_to_all();
}

bool Driver::is_drained() {
  const bool others_serve = sequencer_ ? branches_.hears_any_of(core_.state().replicas()) : upward() != nullptr;
  return !others_serve || branches_.is_drained();
}

void Driver::retire() {
  wake();
  led_when_retired_ = core_.leader() != nullptr && core_.state().replicas().size() > 1;
  core_.retire();
  retired_ = true;
  branches_.reroute(nullptr, 0, 0);
  branches_.dismiss_all();  // those that are left find new parents during the handover, not after it
}

bool Driver::still_needed() const {
  return led_when_retired_ && (core_.leader() != nullptr || core_.leader_address().empty());
}

void Driver::describe(Standing& standing, bool with_nodes) {
  const raft::State& state = core_.state();
  standing.cluster = storage_.cluster();
  standing.replicas = state.replicas();
  standing.leader = core_.leader_address();
  if (core_.leader() != nullptr && !core_.leader()->established()) standing.leader.clear();
  standing.term = state.term();
  standing.trusted = state.caught_up();
  standing.first = state.log.base().stamp.position + 1;
  standing.commit = state.log.commit();
  standing.last = state.log.last();
  standing.log_time = state.clock.floor();
  standing.log_bytes = storage_.bytes();
  standing.awaited = core_.awaited();
  standing.counters.bytes_replicated = peers_.bytes_sent();
  if (core_.leader() != nullptr) {
    standing.heard = core_.leader()->heard();
    standing.clocks_disagree = state.clock.disputed();
    if (with_nodes) standing.dropped = state.log.latest().dropped();
  }
  if (sequencer_) {
    standing.full = sequencer_->member_manager().outlook().full;
    standing.checkpoint_wanted = sequencer_->member_manager().outlook().checkpoint_wanted;
    standing.counters.proposals += sequencer_->proposals();
  }
  if (!with_nodes) return;
  standing.waiters = node_service_.waiters(standing.cluster);
  standing.rebuilds = state.log.latest().rebuilds;
  const raft::Crew crew(state.log);
  for (const auto& [address, seat] : state.log.latest().seats) {
    NodeStanding& node =
        standing.nodes.emplace_back(deserialize<feed::Member>(seat.description).value_or(feed::Member{}),
                                    seat.may_serve(), crew.has(address) && crew.members().at(address) != nullptr);
    node.member.peer_address = address;
    node.member.incarnation = seat.incarnation;
    if (const Census::Word* word = census_.find(seat)) {
      node.vitals = word->vitals;
      node.silent_ms = (env_.loop.now() - word->at) / 1ms;
    }
  }
}

void Driver::describe_former_members(Standing& standing) const {
  standing.set_former(raft::former_replicas(core_.state()));
  if (const auto last = core_.log().last_witness_removed())
    standing.last_removed = feed::Member{.peer_address = last->first, .incarnation = last->second.incarnation};
}

Result<raft::Leader*> Driver::settled_leader() {
  wake();
  raft::Leader* leader = core_.leader();
  if (leader == nullptr || !sequencer_ || !leader->established() || leader->handing_over()) {
    return not_the_leader();
  }
  if (!core_.log().controls_settled()) return absl::UnavailableError("a change of members is not committed yet");
  return leader;
}

Driver::Barrier Driver::begin_barrier() {
  wake();
  return {core_.state().term(), core_.leader()->request_round(true)};
}

std::optional<Status> Driver::outcome_of(const Barrier& barrier) const {
  if (core_.leader() == nullptr || core_.state().term() != barrier.term) return not_the_leader();
  return core_.leader()->confirmed().round >= barrier.round ? std::optional(Status()) : std::nullopt;
}

Status Driver::remove_node(const RemoveNode& request) {
  const auto leader = settled_leader();
  if (!leader.ok()) return leader.status();
  const bool seated = core_.log().latest().find_seat(request.address) != nullptr;
  if (!seated && !core_.log().latest().in_crew(request.address)) {
    // A recovery may give up a committed entry that no node has seen and some replica lacks.
    const Position kept = std::max(
        {core_.log().base().stamp.position, core_.state().shown, sequencer_->member_manager().stored_everywhere()});
    if (kept >= core_.log().node_left_at()) return {};
    return absl::UnavailableError("another data node, or else every replica, must see the removal");
  }
  if (seated) RETURN_IF_ERROR(sequencer_->member_manager().prepare_removal(request.address, request.force));
  (*leader)->append(raft::Remove{request.address, true});
  return absl::UnavailableError("the removal is not committed yet");
}

Status Driver::move_leader(const MoveLeader& request) {
  const auto settled = settled_leader();
  if (!settled.ok() || request.address == options_.address) return settled.status();
  raft::Leader& leader = **settled;
  if (!core_.log().latest().has_replica(request.address)) {
    return absl::NotFoundError(fmt::format("{} is not one of the replicas, which are {}", quoted(request.address),
                                           fmt::join(core_.state().replicas(), ",")));
  }
  const auto peer = std::ranges::find(leader.peers(), request.address, &raft::Leader::Peer::address);
  if (peer == leader.peers().end() || !could_lead(*peer))
    return absl::UnavailableError(
        fmt::format("{} is down, behind or stalling; see `lockstep status`", request.address));
  if (!options_.leader_zone.empty() && options_.leader_zone == options_.zone &&
      !branches_.has_child_in(options_.leader_zone, request.address)) {
    return absl::FailedPreconditionError(
        fmt::format("{} is not in the --leader-zone {}, so it would hand the lead back", request.address,
                    quoted(options_.leader_zone)));
  }
  log_info("handing over to {} on an operator's order", request.address);
  leader.hand_over(request.address);
  return absl::UnavailableError("the leader is handing over");
}

Status Driver::change_replica(const ChangeReplica& request) {
  const auto settled = settled_leader();
  if (!settled.ok()) return settled.status();
  raft::Leader& leader = **settled;
  const raft::Log& log = core_.log();
  if (!sequencer_->member_manager().nodes_remember_replicas())
    return absl::UnavailableError(
        "most data nodes must checkpoint the last change of replicas; start any that are down");
  if (log.latest().has_replica(request.address) == request.add) return {};
  std::vector<raft::Address> replicas = log.latest().replicas;
  if (request.add) {
    const Bytes name = peers_.take_stranger(request.address);
    const bool being_dialled = std::ranges::count(leader.peers(), request.address, &raft::Leader::Peer::address) > 0;
    if (!name.empty() && being_dialled) {
      leader.set_learner({});
      return absl::FailedPreconditionError(
          fmt::format("{} leads to the replica that calls itself {}, and a replica is added under its own name only",
                      request.address, quoted(name)));
    }
    replicas.push_back(request.address);
    leader.set_learner(request.address);
    learner_until_ = env_.loop.now() + kLearnerKeptFor;
  } else {
    if (std::ranges::count(leader.heard(), request.address) == 0 && sequencer_->member_manager().all_nodes_wait()) {
      return absl::FailedPreconditionError(
          "nothing was changed: the data nodes must first be admitted; see `lockstep recover --help`");
    }
    std::erase(replicas, request.address);
  }
  size_t able = std::ranges::count(replicas, options_.address);
  for (const raft::Leader::Peer& peer : leader.peers()) {
    const bool current = peer.streaming && peer.trusted && peer.stored + kCaughtUpWithin >= log.commit() &&
                         env_.loop.now() - peer.heard < raft::kPatienceMax;
    able += current && std::ranges::count(replicas, peer.address) > 0 ? 1 : 0;
    if (!request.add || peer.address != request.address || current) continue;
    return absl::UnavailableError(
        peer.streaming ? fmt::format("{} has copied up to position {} of {}", peer.address, peer.stored, log.commit())
                       : fmt::format("{} does not answer", peer.address));
  }
  if (able < raft::majority_of(replicas.size())) {
    return absl::FailedPreconditionError(
        fmt::format("only {} of the {} replicas would then be working, which is no majority", able, replicas.size()));
  }
  // A replica that is away may miss this change and the one before. With a minority on old disks, a whole former set
  // could then know of neither: if one is removed, or if the minority that may go back grows.
  const size_t away = replicas.size() - able;
  const size_t minority = (replicas.size() - 1) / 2;
  if (away > 0 && (request.add ? replicas.size() % 2 == 1 : 1 + away + minority >= replicas.size())) {
    return absl::UnavailableError(
        fmt::format("{} of the {} replicas that would stay must first answer and catch up", away, replicas.size()));
  }
  if (request.address == options_.address) {
    leader.hand_over();
    return absl::UnavailableError("the leader is handing over");
  }
  leader.append(raft::SetReplicas{std::move(replicas)});
  return absl::UnavailableError("the change is not committed yet");
}

}  // namespace lockstep::log
