#include "tools/bench/ledger.h"

#include <fmt/core.h>

namespace lockstep::bench {
namespace {

// The promise on expiry: at most this early, and this late.
constexpr Stamp kExpiresEarlyUs = 250'000;
constexpr Stamp kExpiresLateUs = 2'000'000;

// Where an aspect lies in an account's floors and chains, in the order of `Aspect`.
constexpr int kNone = -1;
constexpr std::array<int, kPlayerAspects> kFloorPlaces = {0, 1, kNone, kNone, 2, 3, kNone, kNone, kNone};
constexpr std::array<int, kPlayerAspects> kChainPlaces = {kNone, kNone, 0, 1, 2, kNone, kNone, 3, 4};
int floor_place(Aspect aspect) { return kFloorPlaces[static_cast<size_t>(aspect)]; }
int chain_place(Aspect aspect) { return kChainPlaces[static_cast<size_t>(aspect)]; }

uint64_t link(int64_t number) { return Rng(static_cast<uint64_t>(number))(); }

bool stores_stamp(Kind kind) { return !is_trade(kind) && floor_place(info_of(kind).aspect) != kNone; }

Bytes chain_objection(const IncrementChain& chain, int64_t stored) {
  return chain.admits(stored) ? Bytes() : fmt::format("holds {}, but {}", stored, chain.describe());
}

}  // namespace

void IncrementChain::acknowledge(int64_t amount, int64_t after) {
  const int64_t before = after - amount;
  (amount > 0 ? added_ : taken_) += std::abs(amount);
  lowest_ = std::min({lowest_, before, after});
  highest_ = std::max({highest_, before, after});
  chain_ += link(after) - link(before);
}

void IncrementChain::doubt(int64_t amount) { (amount > 0 ? maybe_added_ : maybe_taken_) += std::abs(amount); }

void IncrementChain::merge(const IncrementChain& other) {
  added_ += other.added_;
  taken_ += other.taken_;
  maybe_added_ += other.maybe_added_;
  maybe_taken_ += other.maybe_taken_;
  lowest_ = std::min(lowest_, other.lowest_);
  highest_ = std::max(highest_, other.highest_);
  chain_ += other.chain_;
}

bool IncrementChain::admits(int64_t stored) const {
  if (!touched()) return true;
  if (stored < lowest_ - maybe_taken_ || stored > highest_ + maybe_added_) return false;
  if (maybe_added_ == 0 && maybe_taken_ == 0) return chain_ == link(stored) - link(stored - added_ + taken_);
  // Writes of unknown fate are missing links, so only bounds remain. They are tight for a number that only grows.
  if (taken_ != 0 || maybe_taken_ != 0) return true;
  return stored >= highest_ && highest_ - lowest_ >= added_ && stored - lowest_ <= added_ + maybe_added_;
}

Bytes IncrementChain::describe() const {
  return fmt::format("replies ran from {} to {} while +{} and -{} were acknowledged (+{} and -{} in doubt)", lowest_,
                     highest_, added_, taken_, maybe_added_, maybe_taken_);
}

Ledger::Ledger(Share share, uint32_t players, Stamp began, Duration session_lifetime)
    : share_(share), began_(began), lifetime_us_(session_lifetime.count()), places_(share.size(players)) {}

Ledger::Account& Ledger::account(Player player) {
  uint32_t& place = places_[player / share_.count];
  if (place == 0) {
    accounts_.emplace_back();
    place = accounts_.size();
  }
  return accounts_[place - 1];
}

const Ledger::Account* Ledger::find(Player player) const {
  if (!share_.owns(player)) return nullptr;
  const uint32_t place = places_[player / share_.count];
  return place == 0 ? nullptr : &accounts_[place - 1];
}

IncrementChain& Ledger::chain(Aspect aspect, Player player) {
  return aspect == Aspect::kCounter ? counters_[player] : account(player).chains[chain_place(aspect)];
}

void Ledger::open(Op& op, Stamp now) {
  op.stamp = last_stamp_ = std::max(now, last_stamp_ + 1);
  op.ticket = first_ticket_ + flights_.size();
  flights_.push_back({op.stamp, false});
  // Writes still in flight may be ordered after this one. Anything older is finished, and this one overwrites it.
  op.floor = static_cast<int64_t>(flights_.front().stamp);
  if (op.kind == Kind::kChangeFriend) {
    Account& friends = account(op.player);
    if (friends.friends_pending[slot_of(op)]) friends.friends_unsure.set(slot_of(op));
    friends.friends_pending.set(slot_of(op));
  }
}

void Ledger::refuse(const Op& op) {
  if (op.kind == Kind::kChangeFriend) account(op.player).friends_pending.reset(slot_of(op));
  flights_[op.ticket - first_ticket_].closed = true;
  for (; !flights_.empty() && flights_.front().closed; ++first_ticket_) flights_.pop_front();
}

void Ledger::acknowledge(const Op& op, Stamp now, int64_t after, int64_t other_after) {
  refuse(op);
  const Aspect aspect = info_of(op.kind).aspect;
  if (is_trade(op.kind)) {
    chain(aspect, op.player).acknowledge(-amount_of(op), after);
    chain(aspect, op.other).acknowledge(amount_of(op), other_after);
    account(op.other).acknowledged_at[static_cast<size_t>(aspect)] = now;
  } else if (aspect == Aspect::kCounter) {
    counters_[op.player].acknowledge(amount_of(op), after);
    return;
  } else if (stores_stamp(op.kind)) {
    Account& written = account(op.player);
    Stamp& floor = written.floors[floor_place(aspect)];
    floor = std::max(floor, static_cast<Stamp>(op.floor));
    if (aspect == Aspect::kInventory) {
      auto item = std::ranges::find(written.item_floors, slot_of(op), &ItemFloor::slot);
      if (item == written.item_floors.end()) item = written.item_floors.insert(item, {slot_of(op), 0});
      item->floor = std::max(item->floor, static_cast<Stamp>(op.floor));
    }
  } else if (aspect == Aspect::kFriends) {
    account(op.player).friends_known.set(slot_of(op));
    account(op.player).friends_present[slot_of(op)] = adds_friend(op);
  } else {
    chain(aspect, op.player).acknowledge(amount_of(op), after);
  }
  account(op.player).acknowledged_at[static_cast<size_t>(aspect)] = now;
}

void Ledger::doubt(const Op& op) {
  refuse(op);
  const Aspect aspect = info_of(op.kind).aspect;
  if (is_trade(op.kind)) {
    chain(aspect, op.player).doubt(-amount_of(op));
    chain(aspect, op.other).doubt(amount_of(op));
  } else if (aspect == Aspect::kFriends) {
    account(op.player).friends_unsure.set(slot_of(op));
  } else if (aspect != Aspect::kCounter && stores_stamp(op.kind)) {
    doubtful_.insert(op.stamp);
  } else {
    chain(aspect, op.player).doubt(amount_of(op));
  }
}

void Ledger::expect(Op& read, Stamp horizon) const {
  const Aspect aspect = info_of(read.kind).aspect;
  read.floor = 0;
  if (read.kind != kWholeReads[static_cast<size_t>(aspect)] && read.kind != Kind::kHmget) return;
  const Account* const known = aspect == Aspect::kCounter ? nullptr : find(read.player);
  if (known == nullptr || aspect == Aspect::kFriends) return;
  const Stamp acknowledged_at = known->acknowledged_at[static_cast<size_t>(aspect)];
  if (acknowledged_at == 0 || acknowledged_at > horizon) return;
  read.floor = floor_place(aspect) != kNone ? static_cast<int64_t>(known->floors[floor_place(aspect)])
                                            : known->chains[chain_place(aspect)].highest();
  if (aspect == Aspect::kInventory && read.floor != 0) {
    read.other = std::ranges::max(known->item_floors, {}, &ItemFloor::floor).slot;
  }
}

// An inventory is judged by the item last written, not by its newest stamp: a write of unknown fate may land late on
// that item, and leave on top the stamp of another, which is neither new enough nor in doubt.
bool Ledger::is_fresh(const Op& read, const Seen& seen, Stamp now) const {
  const Aspect aspect = info_of(read.kind).aspect;
  if (read.floor == 0) return true;
  if (floor_place(aspect) == kNone) return seen.number >= read.floor;
  const auto floor = static_cast<Stamp>(read.floor);
  const Stamp stamp = aspect == Aspect::kInventory ? seen.items.at(read.other) : seen.stamp;
  return stamp >= floor || doubtful(stamp) ||
         (aspect == Aspect::kSession && stamp == 0 && may_have_expired(floor, now));
}

bool Ledger::may_have_expired(Stamp stamp, Stamp now) const {
  // A write of unknown fate may have landed last, with a deadline counted from as early as the start of the run.
  return (doubtful_.empty() ? stamp : began_) + lifetime_us_ <= now + kExpiresEarlyUs;
}

bool Ledger::touched(Aspect aspect, Player player) const {
  if (aspect == Aspect::kCounter) return counters_[player].touched();
  const Account* const known = find(player);
  return known != nullptr && known->acknowledged_at[static_cast<size_t>(aspect)] != 0;
}

// Item by item: a write of unknown fate that lands late excuses the item it overwrote, and no other.
Bytes Ledger::items_objection(const Account& account, const Seen& seen) const {
  const auto predates_run = [&](const ItemFloor& item) { return seen.items.at(item.slot) < began_; };
  if (std::ranges::any_of(account.item_floors, predates_run)) return "lacks an acknowledged item";
  for (const auto& [slot, floor] : account.item_floors) {
    const Stamp stamp = seen.items.at(slot);
    if (stamp >= floor || doubtful(stamp)) continue;
    return fmt::format("lacks an acknowledged write: item {} has stamp {}, not {} or later", slot, stamp, floor);
  }
  return {};
}

Bytes Ledger::stamp_objection(Aspect aspect, const Account& account, const Seen& seen, Stamp now) const {
  const Stamp floor = account.floors[floor_place(aspect)];
  if (aspect == Aspect::kSession) {
    if (seen.stamp == 0 && may_have_expired(floor, now)) return {};
    const Stamp deadline = account.acknowledged_at[static_cast<size_t>(aspect)] + lifetime_us_;
    if (seen.stamp != 0 && deadline + kExpiresLateUs < now && !doubtful(seen.stamp)) return "outlived its deadline";
  }
  if (seen.stamp >= floor || doubtful(seen.stamp)) return {};
  return fmt::format("lacks an acknowledged write: its newest stamp is {}, not {} or later", seen.stamp, floor);
}

Bytes Ledger::objection(Aspect aspect, Player player, const Seen& seen, Stamp now) const {
  if (aspect == Aspect::kCounter) return chain_objection(counters_[player], seen.number);
  const Account* const known = find(player);
  if (!touched(aspect, player)) return {};
  if (aspect == Aspect::kFriends) {
    const auto wrong = (known->friends_present ^ seen.friends) & known->friends_known & ~known->friends_unsure;
    return wrong.none() ? Bytes() : "lacks an acknowledged SADD or SREM";
  }
  Bytes found;
  if (aspect == Aspect::kInventory) {
    found = items_objection(*known, seen);
  } else if (floor_place(aspect) != kNone) {
    found = stamp_objection(aspect, *known, seen, now);
  }
  if (!found.empty() || chain_place(aspect) == kNone) return found;
  return chain_objection(known->chains[chain_place(aspect)], seen.number);
}

}  // namespace lockstep::bench
