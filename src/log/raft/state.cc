#include "log/raft/state.h"

#include <algorithm>

#include "common/base/planted.h"

namespace lockstep::raft {

State::State(Address address, HardState stored_hard_state, Log stored_log, Now start, uint64_t seed)
    : self(std::move(address)),
      hard_state(stored_hard_state),
      log(std::move(stored_log)),
      now(start),
      rng(seed),
      clock(log.latest_time(), start),
      vigil(start.steady),
      incarnation(rng() | 1),
      synced(log.last().position) {
  if (hard_state.term < log.last().term) hard_state = {.term = log.last().term, .lost = hard_state.lost};
}

void State::enter(Term later) {
  if (later.epoch > hard_state.term.epoch) {
    incarnation = rng() | 1;
    trusted = false;
    roll = {};
    log.forget_commit();
    trimmable = shown = 0;  // they may be positions of a history that an operator has given up
  }
  hard_state.term = later;
  hard_state.vote = 0;
  promises_.clear();
  save_hard_state();
}

void State::trust(Stamp admission) {
  trusted = true;
  admitted = admission;
  disks_vouched_until = {};
  if (!std::exchange(hard_state.lost, std::nullopt)) return;
  queue(hard_state);
  made_good_ticket_ = writes_queued_;
}

void State::queue(Write write) {
  effects.writes.push_back(std::move(write));
  ++writes_queued_;
}

void State::save_hard_state() {
  if (!effects.writes.empty() && std::holds_alternative<HardState>(effects.writes.back())) {
    effects.writes.back() = hard_state;
  } else {
    queue(hard_state);
  }
  hard_state_ticket_ = writes_queued_;
}

const Control* State::append(LogRecord record) {
  const Position position = record.position();
  if (position <= log.last().position) {
    log.drop_from(position);
    synced = std::min(synced, position - 1);
    for (Unsynced& write : unsynced_) write.position = std::min(write.position, position - 1);
  }
  clock.raise_floor(record.time);
  vigil.on_entry();
  queue(record);
  unsynced_.push_back({writes_queued_, position});
  if (strikes(acks_unsynced)) synced = position;
  return log.append(std::move(record));
}

void State::rebase(Base base) {
  clock.raise_floor(base.time);
  synced = 0;
  queue(base);
  unsynced_ = {{writes_queued_, base.stamp.position}};
  log = Log(std::move(base));
}

void State::discard_log() {
  incarnation = rng() | 1;
  trusted = false;
  trimmable = shown = 0;
  hard_state.lost = kAnyStamp;
  save_hard_state();
  rebase({.membership = {replicas()}});
}

void State::on_synced(size_t writes) {
  writes_synced_ += writes;
  for (; !unsynced_.empty() && unsynced_.front().ticket <= writes_synced_; unsynced_.pop_front()) {
    synced = std::max(synced, unsynced_.front().position);
  }
  if (!hard_state_synced()) return;
  std::ranges::move(promises_, std::back_inserter(effects.sends));
  promises_.clear();
}

void State::send(const Address& to, Message::Body body, Incarnation asker, Records records) {
  Extra extra{.admitted = admitted, .vouched = vouched};
  if (room != UINT64_MAX) extra.room = room;
  if (!log.latest().rebuilds.empty()) extra.rebuilds = log.latest().rebuilds;
  if (clock.no_later_than() < now.wall) extra.no_later_than = clock.no_later_than();
  const auto is_control = [](const LogRecord& record) { return !record.control.empty(); };
  if (std::holds_alternative<Rebase>(body) || std::ranges::any_of(records, is_control)) extra.roll = roll;
  if (const auto* rebase = std::get_if<Rebase>(&body)) {
    extra.removed = rebase->base.membership.removed;
    extra.crew = rebase->base.membership.crew;
    extra.rebuilds = log.latest().rebuilds;  // even none, since more follows
    extra.last_seats = rebase->base.membership.last_seats;
  }
  if (std::holds_alternative<Handover>(body)) {
    extra.rebuilds = log.latest().rebuilds;
    extra.last_seats.emplace();
    extra.silences = silences;
  }
  effects.sends.push_back(
      {to, {term(), incarnation, asker, now.wall, std::move(body), std::move(extra)}, std::move(records)});
}

void State::promise(const Address& to, Message::Body body, Incarnation asker) {
  send(to, std::move(body), asker);
  if (hard_state_synced()) return;
  std::erase_if(promises_, [&](const Envelope& held) { return held.to == to; });
  promises_.push_back(std::move(effects.sends.back()));
  effects.sends.pop_back();
}

}  // namespace lockstep::raft
