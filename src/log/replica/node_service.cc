#include "log/replica/node_service.h"

#include <algorithm>

#include "log/feed/provenance.h"
#include "log/raft/succession.h"

namespace lockstep::log {
namespace {

constexpr Duration kSilenceCheckPeriod = 500ms;
constexpr Duration kDropAfter = 2s;
// Further reads wait their turn. One counts as the longest until it is made, and then with its own length, so that a
// few readers who are slow or paused hold up nobody.
constexpr size_t kReadBytesMax = 4 * feed::kHistoryBytesMax;
constexpr Duration kBatchReadFor = 100ms;  // the caller waits only so long
constexpr size_t kDonorsMin = 2;
constexpr size_t kDonorsMax = 8;
constexpr size_t kCallersPerDonor = 4;
constexpr Position kBusyEntries = 50;  // received and not applied

// One that has applied the whole log may serve only once it has logged its sizes, which a full log does not let it.
bool can_give(const feed::Report& report, Position commit) {
  return report.state == feed::NodeState::kServing ||
         (report.state == feed::NodeState::kCatchingUp && report.applied >= commit);
}

// Whether its copy is from before a rebuild that had no log to go by, and it was not in touch then. Those that were
// became the crew, by the entry after the rebuild's.
bool missed_rebuild_without_log(const feed::Caller& caller, const raft::Log& log) {
  const raft::Membership& members = log.latest();
  const std::optional<raft::Stamp> rebuild = members.last_rebuild_without_log();
  if (!rebuild || log.commit() <= rebuild->position || caller.address.empty()) return false;
  return caller.bookmark.stamp.position > 0 && caller.claim().term < rebuild->term &&
         !members.in_crew(caller.address) && members.find_seat(caller.address) == nullptr;
}

// For a member that has lost its seat.
feed::Dismissed dismissal_of(const feed::Caller& caller, const raft::Membership& members) {
  if (std::ranges::count(members.removed, caller.nonce) > 0) return {feed::Dismissed::Cause::kRemoved};
  const raft::Seat* seat = members.find_seat(caller.address);
  const bool replaced = seat != nullptr && seat->nonce != caller.nonce && seat->incarnation > caller.incarnation &&
                        feed::provenance_in(seat->description) != feed::Provenance::kStandIn;
  return {replaced ? feed::Dismissed::Cause::kReplaced : feed::Dismissed::Cause::kDropped};
}

}  // namespace

NodeService::NodeService(io::Loop& loop, wire::Endpoint& endpoint, raft::Core& core, const feed::Branches& branches,
                         Census& census, const Options& options, Host& host)
    : loop_(loop),
      endpoint_(endpoint),
      core_(core),
      branches_(branches),
      census_(census),
      options_(options),
      host_(host),
      rng_(loop.entropy()),
      silence_check_(loop.alarm([this] { drop_silent_guests(); })) {
  endpoint_.serve(wire::Service::kNodes, [this](std::unique_ptr<wire::Link> link) {
    const uint64_t number = ++guests_seen_;
    guests_.try_emplace(number, *this, number, std::move(link));
    if (!silence_check_->pending()) silence_check_->after(kSilenceCheckPeriod);
  });
}

NodeService::~NodeService() { endpoint_.serve(wire::Service::kNodes, nullptr); }

void NodeService::Guest::on_message(View head, raft::Slice /*bulk*/) {
  heard = service.loop_.now();
  auto request = deserialize<feed::ToService>(head);
  if (!request) return service.drop(*this, Farewell::kClosed);
  std::visit(Cases{
                 [&](feed::Hello& hello) { service.on_hello(*this, std::move(hello)); },
                 [&](const feed::Register& registration) { service.on_register(*this, registration); },
                 [&](const feed::Testimony& testimony) {
                   service.host_.wake();
                   if (in_lobby) service.core_.on_testimony(caller.start(), testimony.candidate, testimony.witness);
                 },
                 [&](feed::Read& read) {
                   caller = std::move(read.caller);
                   wants_bytes = read.bytes;
                   if (caller.address.empty()) followed_through = read.from - 1;
                   if (!std::exchange(wants, read.from) && !reading) service.read_queue_.push_back(number);
                   service.start_reads();
                 },
                 [&](const feed::FindDonors& find) { send(service.donors_for(find.caller)); },
             },
             *request);
}

void NodeService::on_hello(Guest& guest, feed::Hello hello) {
  guest.caller = std::move(hello.caller);
  guest.lacks_copy = hello.vitals.report.checkpointed == 0;
  if (dismiss_stranger(guest)) return;
  guest.in_lobby = true;
  guest.checkpointed = hello.vitals.report.checkpointed;
  host_.wake();
  raft::Copy& copy = core_.copies_in_touch()[guest.caller.start()];
  copy = {guest.caller.claim(), hello.origin, guest.checkpointed, guest.caller.bookmark.time};
  copy.ended = hello.ended.value_or(0);
  core_.witnesses_in_touch()[guest.caller.start()] = {guest.caller.epoch, hello.vitals.seen};
  if (guest.caller.incarnation != 0) {
    census_.hear(hello.vitals, guest.heard);
    core_.clock().raise_floor(guest.caller.time);
  }
  if (core_.log().holds(guest.caller.claim())) core_.on_promise(guest.caller.epoch);
  offer(guest);
  settle_membership(guest);
}

void NodeService::on_register(Guest& guest, const feed::Register& registration) {
  feed::Upward* upward = host_.upward();
  if (upward == nullptr) return;
  const raft::Log& log = core_.log();
  const bool current = !core_.lagging() && log.commit() >= guest.caller.bookmark.stamp.position;
  if (current && feed::is_of_removed_process(registration.join, log.committed()))
    return guest.send(feed::Dismissed{feed::Dismissed::Cause::kRemoved});
  upward->enroll(registration);
}

// One from before a rebuild, or one whose copy is not of this history.
bool NodeService::dismiss_stranger(Guest& guest) {
  const feed::Caller& caller = guest.caller;
  const raft::Log& log = core_.log();
  const auto& rebuilds = log.latest().rebuilds;
  const raft::Seat* seat = log.latest().find_seat(caller.address);
  const bool has_kept_seat = seat != nullptr && seat->incarnation == caller.incarnation && seat->nonce == caller.nonce;
  // A member without a copy has answered nothing, whatever entries it was keeping for one.
  const bool was_absent = missed_rebuild_without_log(caller, log);
  const bool may_join_again = (log.holds(caller.bookmark.stamp) && !was_absent) || guest.lacks_copy;
  if (caller.incarnation != 0 && !has_kept_seat && !rebuilds.empty() && caller.seen.term < rebuilds.back().term &&
      may_join_again) {
    guest.send(dismissal_of(caller, log.latest()));
    return true;
  }
  // The log holds every entry that was ever shown in a term before that of its last committed entry, and a leader's all
  // of its own term.
  const auto is_lost = [&](raft::Stamp shown) {
    const bool must_hold = shown.term < log.stamp_at(log.commit()).term ||
                           (core_.leader() != nullptr && shown.term == core_.state().term());
    return must_hold && !log.holds(shown);
  };
  if (!was_absent && !is_lost(caller.claim()) && !is_lost(caller.bookmark.stamp) &&
      !log.contradicts(caller.bookmark.stamp, caller.bookmark.time))
    return false;
  guest.send(feed::Dismissed{feed::Dismissed::Cause::kForked});
  return true;
}

std::vector<Waiter> NodeService::waiters(ClusterId cluster) const {
  std::vector<Waiter> waiters;
  for (const auto& [number, guest] : guests_) {
    if (!guest.in_lobby) continue;
    const feed::Bookmark& bookmark = guest.caller.bookmark;
    waiters.push_back({guest.caller.address, cluster, guest.caller.epoch_as_member(), bookmark, guest.checkpointed,
                       core_.log().holds(bookmark.stamp)});
  }
  return waiters;
}

Position NodeService::followed_through() const {
  Position through = UINT64_MAX;
  for (const auto& [number, guest] : guests_) through = std::min(through, guest.followed_through);
  for (const auto& [until, position] : awaited_followers_) {
    if (until > loop_.now()) through = std::min(through, position);
  }
  return through;
}

void NodeService::offer(Guest& guest) {
  const raft::Membership& membership = core_.log().latest();
  const raft::Seat* seat = membership.find_seat(guest.caller.address);
  const feed::Caller& caller = guest.caller;
  const raft::Term term = core_.state().term();
  // A log that lacks the entry may only be late, or be another history. One that is joining learns which by
  // registering.
  const bool believed = term.epoch >= caller.epoch &&
                        (caller.incarnation == 0 || caller.claim().term < term || core_.log().holds(caller.claim()));
  feed::Offer offer{.routed = believed && host_.upward() != nullptr && !core_.lagging() && !branches_.is_draining(),
                    .leader = core_.leader() != nullptr,
                    .zone = options_.zone,
                    .room = branches_.is_limping_relay() ? 0 : branches_.room_for(guest.caller.zone),
                    .seat = seat == nullptr ? 0 : seat->incarnation,
                    .replicas = membership.replicas};
  if (caller.incarnation == 0) offer.former = raft::former_replicas(core_.state());
  if (offer.former || branches_.is_limping_relay()) offer.limps = branches_.is_limping_relay();
  guest.send(offer);
}

void NodeService::offer_to_all() {
  for (auto& [number, guest] : guests_) {
    if (guest.in_lobby && !dismiss_stranger(guest)) offer(guest);
  }
}

void NodeService::summon_all() {
  for (auto& [number, guest] : guests_) {
    if (guest.in_lobby) guest.send(feed::Summon{core_.state().term().epoch, core_.state().incarnation});
  }
}

void NodeService::on_controls_committed() {
  for (auto& [number, guest] : guests_) {
    if (guest.in_lobby && guest.caller.incarnation == 0) settle_membership(guest);
  }
}

// Tells a guest that it has joined, or that it no longer is a member. Returns whether it is one, as of the commit
// position.
bool NodeService::settle_membership(Guest& guest) {
  const raft::Log& log = core_.log();
  feed::Caller& caller = guest.caller;
  const uint32_t epoch = core_.state().term().epoch;
  if (epoch < caller.epoch || dismiss_stranger(guest) || log.commit() < caller.incarnation) return false;
  if (log.last().term.epoch < caller.seen.term.epoch) return false;  // a rebuild may have given up this log
  const raft::Seat* seat = log.committed().find_seat(caller.address);
  if (std::ranges::count(log.committed().removed, caller.nonce) > 0) {
    guest.send(feed::Dismissed{feed::Dismissed::Cause::kRemoved});
    return false;
  }
  if (caller.incarnation == 0) {
    if (seat == nullptr || seat->nonce != caller.nonce || !seat->may_serve()) return false;
    if (!log.holds(caller.bookmark.stamp)) {
      guest.send(feed::Dismissed{feed::Dismissed::Cause::kForked});
      return false;
    }
    caller.incarnation = seat->incarnation;
    guest.send(feed::Registered{seat->incarnation, {epoch, log.stamp_at(log.commit())}});
    return true;
  }
  if (!log.holds(caller.claim())) return false;
  if (seat != nullptr && seat->incarnation == caller.incarnation) return true;
  guest.send(dismissal_of(caller, log.committed()));
  return false;
}

// A member is a witness of what it reads. Anyone else gets only what no recovery will drop.
Position NodeService::readable(const Guest& guest) const {
  const raft::Log& log = core_.log();
  if (!guest.caller.address.empty()) return log.commit();
  return std::clamp(core_.state().shown, log.base().stamp.position, log.commit());
}

void NodeService::start_reads() {
  while (read_bytes_ + feed::kHistoryBytesMax <= kReadBytesMax && !read_queue_.empty()) {
    const auto found = guests_.find(read_queue_.front());
    read_queue_.pop_front();
    if (found == guests_.end()) continue;
    Guest& guest = found->second;
    const Position from = *std::exchange(guest.wants, std::nullopt);
    guest.reading = true;
    hold_bytes(guest, feed::kHistoryBytesMax);
    const raft::Log& log = core_.log();
    const size_t bytes = std::min<uint64_t>(guest.wants_bytes.value_or(0), feed::kHistoryBytesMax);
    if (from > log.base().stamp.position && from <= readable(guest) && !log.tail().has(from)) {
      read_on(guest.number, {from, bytes, loop_.now() + kBatchReadFor});
      continue;
    }
    raft::Records records = log.tail().range(from, readable(guest), std::max(bytes, feed::kHistoryBytesUsual));
    if (records.size() > 1 && records.back().size() > feed::kHistoryBytesMax) records.pop_back();
    reply_with_history(guest, std::move(records));
  }
}

// Reads one extent after another. Each counts with its padding, which stays in memory too.
void NodeService::read_on(uint64_t guest, Batch batch) {
  const Position from = batch.next;
  host_.read(from, [this, guest, batch = std::move(batch)](raft::Records records) mutable {
    const auto reader = guests_.find(guest);
    if (reader == guests_.end()) return;
    const Position last = readable(reader->second);
    std::erase_if(records, [&](const raft::LogRecord& record) { return record.position() > last; });
    const size_t bytes =
        records.empty() || !core_.log().holds(records.back().stamp) ? 0 : records.front().whole.owner->size();
    if (bytes > 0 && (batch.records.empty() || bytes <= batch.bytes_left)) {
      batch.next += records.size();
      std::ranges::move(records, std::back_inserter(batch.records));
    }
    batch.bytes_left -= std::min(bytes, batch.bytes_left);
    if (bytes > 0 && bytes <= batch.bytes_left && batch.next <= last && loop_.now() < batch.due)
      return read_on(guest, std::move(batch));
    reply_with_history(reader->second, std::move(batch.records));
    start_reads();
  });
}

void NodeService::reply_with_history(Guest& guest, raft::Records records) {
  const raft::Log& log = core_.log();
  std::erase_if(records, [&](const raft::LogRecord& record) { return record.position() > readable(guest); });
  const bool member = guest.caller.address.empty() ? !dismiss_stranger(guest) : settle_membership(guest);
  if (!member || (!records.empty() && !log.holds(records.back().stamp))) records.clear();
  guest.send(feed::History{core_.state().term().epoch, log.base().stamp.position + 1, readable(guest),
                           host_.upward() != nullptr && !core_.lagging()},
             raft::slices_of(records));
  guest.heard = loop_.now();
  guest.channel.watch_drain();
  size_t bytes = 0;
  for (const raft::LogRecord& record : records) bytes += record.size();
  // The rest of the extent that it was read with stays in memory too.
  hold_bytes(guest, std::min(bytes + feed::kHistoryBytesUsual, feed::kHistoryBytesMax));
}

void NodeService::hold_bytes(Guest& guest, size_t bytes) {
  read_bytes_ += bytes - std::exchange(guest.read_bytes, bytes);
}

void NodeService::finish_reading(Guest& guest) {
  if (!std::exchange(guest.reading, false)) return;
  hold_bytes(guest, 0);
  if (guest.wants) read_queue_.push_back(guest.number);
  start_reads();
}

// In random order, so that a crowd spreads over all who serve; those in the caller's zone come first, and
// then those with time to spare. A caller uses all that it is given, so in a crowd each is given few.
feed::Donors NodeService::donors_for(const feed::Caller& caller) {
  const bool leads = core_.leader() != nullptr;
  std::vector<std::pair<uint64_t, View>> ranked;
  size_t callers = 1;
  for (const auto& [address, seat] : core_.log().committed().seats) {
    const feed::Vitals* vitals = census_.recent(seat, loop_.now());
    const bool gives = vitals != nullptr && can_give(vitals->report, core_.log().commit());
    callers += leads && vitals != nullptr && !gives && address != caller.address ? 1 : 0;
    if (address == caller.address || !(leads ? gives : seat.holder)) continue;
    const auto member = deserialize<feed::Member>(seat.description);
    const uint64_t far = member && member->zone == caller.zone ? 0 : uint64_t{1} << 63;
    const uint64_t busy =
        gives && vitals->report.applied + kBusyEntries >= vitals->seen.position ? 0 : uint64_t{1} << 62;
    ranked.emplace_back(far | busy | rng_() >> 2, address);
  }
  std::ranges::sort(ranked);
  feed::Donors donors{.from_leader = leads};
  const size_t count = std::clamp(ranked.size() * kCallersPerDonor / callers, kDonorsMin, kDonorsMax);
  for (size_t i = 0; i < std::min(ranked.size(), count); ++i) donors.addresses.emplace_back(ranked[i].second);
  return donors;
}

void NodeService::drop(Guest& guest, Farewell farewell) {
  // One that has fallen silent may only be held up by whoever reads its output. The others may be about to call again.
  constexpr Duration kAwaitsSilent = 2min;
  constexpr Duration kAwaitsClosed = 3s;
  awaited_followers_.erase(awaited_followers_.begin(), awaited_followers_.lower_bound(loop_.now()));
  if (guest.followed_through != UINT64_MAX) {
    awaited_followers_.emplace(loop_.now() + (farewell == Farewell::kSilent ? kAwaitsSilent : kAwaitsClosed),
                               guest.followed_through);
  }
  const auto same_node = [&](const auto& other) {
    return other.second.in_lobby && other.second.caller.nonce == guest.caller.nonce;
  };
  if (guest.in_lobby && std::ranges::count_if(guests_, same_node) == 1) {
    core_.witnesses_in_touch().erase(guest.caller.start());
    core_.copies_in_touch().erase(guest.caller.start());
  }
  hold_bytes(guest, 0);
  guests_.erase(uint64_t{guest.number});
  start_reads();
}

void NodeService::drop_silent_guests() {
  for (auto next = guests_.begin(); next != guests_.end();) {
    Guest& guest = (next++)->second;
    const size_t backlog = guest.channel.backlog();
    if (std::exchange(guest.backlog_before, backlog) != backlog) guest.heard = loop_.now();
    if (loop_.now() - guest.heard > kDropAfter && (guest.reading || !guest.wants)) drop(guest, Farewell::kSilent);
  }
  if (!guests_.empty()) silence_check_->after(kSilenceCheckPeriod);
}

}  // namespace lockstep::log
