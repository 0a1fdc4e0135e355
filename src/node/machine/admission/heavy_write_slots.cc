#include "node/machine/admission/heavy_write_slots.h"

namespace lockstep::machine {
namespace {

// Both leave a write the time to run before its deadline.
constexpr Duration kRestMax = 250ms;
constexpr Duration kPatience = 800ms;
constexpr Duration kReadingPeriod = 500ms;  // a node says that often that it is still reading
constexpr Duration kPatienceWithReader = 3 * kReadingPeriod;
// The time for a straggler that is still reading, as after a restart, counts only in part. So the longest list can be
// read from a disk that makes 16,000 reads a second. Reading the rest during the write would put it out of service.
constexpr int kReadingDiscount = 10;
// A write whose records took long to read has been refused meanwhile, and its client has to send it again.
constexpr Duration kKept = 2s;
constexpr Duration kKeptWhileOthersWait = 300ms;
constexpr Duration kRightOfWayMax = 600ms;
constexpr Duration kStillMax = 400ms;
// A node whose trip through the log is shorter has halted in time, even if its word has yet to arrive.
constexpr Duration kPatienceWithHalt = 250ms;
// In case the caller is lost. Once its write has begun, Admission holds the others for as long as it takes.
constexpr Duration kHaltMax = 1s;
constexpr Duration kPreflightPollPeriod = 1ms;
constexpr Duration kOfferPeriod = 5ms;
constexpr Duration kSilenceMax = 3s;  // then the caller is taken to be gone

}  // namespace

void HeavyWriteSlots::call() {
  calling_ = calling_ || owner_.say(Call{});
  claim_right_of_way();
}

void HeavyWriteSlots::claim_right_of_way() {
  const Instant now = ground_.env.loop.now();
  if (now < right_of_way_again_at_) return;
  right_of_way_until_ = now + kRightOfWayMax;
  right_of_way_again_at_ = now + 2 * kRightOfWayMax;
}

void HeavyWriteSlots::on_word(feed::Incarnation origin, Word word) {
  std::visit(Cases{[](const Fence&) {}, [](const Warm&) {},
                   [&](const Call&) { calls_.push_back({origin, ground_.state.version}); },
                   [&](List& list) { on_list(std::move(list), false); },
                   [&](const Still& still) { on_list({still.call, {}}, true); },
                   [&](const Reading& reading) {
                     if (!is_first(reading.call)) return;
                     slot_->reading.insert(origin);
                     slot_->heard_at = ground_.env.loop.now();
                   },
                   [&](const Ready& ready) {
                     absent_.erase(origin);
                     if (!is_first(ready.call)) return;
                     slot_->reading.erase(origin);
                     slot_->ready.insert(origin);
                     slot_->heard_at = ground_.env.loop.now();
                   },
                   [&](const Halt& said) {
                     if (!is_first(said.call)) return;
                     slot_->halted.insert(origin);
                     halt(calls_.front(), *slot_);
                   },
                   [&](const Pass&) { on_slot_over(origin, 0us); }},
             word);
  if (std::holds_alternative<Call>(word)) claim_right_of_way();
  if (!calls_.empty()) alarm_->this_turn();
}

// Its caller has given up on the calls before it.
void HeavyWriteSlots::on_list(List list, bool stills) {
  if (std::ranges::count(calls_, list.call, &OpenCall::version) == 0) return;
  while (calls_.front().version != list.call) drop_first();
  Slot& slot = begin_slot();
  slot.announced = true;
  slot.stills = stills;
  slot.listed_at = slot.heard_at;
  ground_.cache.heavy_write_footprint = slot.footprint = std::make_shared<const Bytes>(std::move(list.footprint));
  slot.unread = *slot.footprint;
  slot.hold.emplace(ground_.cache, [this] { alarm_->this_turn(); }).set_apart();
}

void HeavyWriteSlots::on_slot_over(feed::Incarnation origin, Duration took) {
  right_of_way_until_ = {};
  const Instant now = ground_.env.loop.now();
  if (still_until_ != Instant()) took = std::max(took, now - (still_until_ - kStillMax));
  rested_at_ = std::max(rested_at_, now + std::min(took, kRestMax));
  while (std::ranges::count(calls_, origin, &OpenCall::origin) > 0) drop_first();
  alarm_->this_turn();
}

HeavyWriteSlots::Slot& HeavyWriteSlots::begin_slot() {
  slot_ = std::make_unique<Slot>();
  slot_->heard_at = ground_.env.loop.now();
  return *slot_;
}

void HeavyWriteSlots::drop_first() {
  if (calls_.front().origin == owner_.incarnation()) calling_ = false;
  calls_.pop_front();
  slot_.reset();
  still_until_ = halted_until_ = {};
}

void HeavyWriteSlots::advance() {
  for (; !calls_.empty(); drop_first()) {
    if (!slot_) begin_slot();
    if (!go_on(calls_.front(), *slot_)) return;
    if (!has_come(slot_->heard_at + kSilenceMax)) {
      // A write that comes to hold much needs the memory of what was read for it.
      if (slot_->is_read && *ground_.cache.large_operation != nullptr) slot_->hold.reset();
      if (slot_->hold && slot_->footprint->size() > kKiB) alarm_->after(kOfferPeriod);
      return;
    }
    if (calls_.front().origin == owner_.incarnation() && !slot_->taken) owner_.say(Pass{});
  }
}

// Returns whether all that is left is to wait for a word from the caller.
bool HeavyWriteSlots::go_on(const OpenCall& call, Slot& slot) {
  const bool own = call.origin == owner_.incarnation();
  if (own && !std::exchange(slot.announced, true)) announce(call, slot);
  if (!slot.listed_at) return true;
  if (!read(call, slot) || !has_come(rested_at_)) return false;
  if (!std::exchange(slot.said_ready, true)) {
    owner_.say(Ready{call.version});
    if (slot.stills) still_until_ = ground_.env.loop.now() + kStillMax;
  }
  if (!slot.given_at && !await_others(slot)) return false;
  if (own && !slot.taken) slot.stills ? preflight(call, slot) : offer(call, slot);
  return !own || slot.taken;
}

void HeavyWriteSlots::announce(const OpenCall& call, Slot& slot) {
  if (owner_.next_needs_quiet_preflight()) return void(owner_.say(Still{call.version}));
  std::optional<Bytes> footprint = owner_.choose_heavy();
  slot.taken = !footprint;
  owner_.say(footprint ? Word(List{call.version, *std::move(footprint)}) : Pass{});
}

// One that takes too long goes on by itself, and its write gets another slot.
void HeavyWriteSlots::preflight(const OpenCall& call, Slot& slot) {
  if (!std::exchange(slot.preflighting, true)) owner_.begin_quiet_preflight();
  std::optional<Bytes> footprint = owner_.footprint_of_quiet_preflight();
  slot.taken = footprint || !is_still();
  if (!slot.taken) return alarm_->after(kPreflightPollPeriod);
  owner_.say(footprint ? Word(List{call.version, *std::move(footprint)}) : Pass{});
}

bool HeavyWriteSlots::read(const OpenCall& call, Slot& slot) {
  if (slot.is_read) return true;
  if (!slot.hold->waiting()) slot.unread = slot.hold->fetch(slot.unread);
  if (slot.hold->waiting()) {
    if (!slot.said_reading_at || has_come(*slot.said_reading_at + kReadingPeriod)) {
      slot.said_reading_at = ground_.env.loop.now();
      owner_.say(Reading{call.version});
      alarm_->after(kReadingPeriod);
    }
  } else if (!slot.unread.empty()) {
    alarm_->next_turn();
  } else {
    slot.is_read = true;
  }
  return slot.is_read;
}

bool HeavyWriteSlots::await_others(Slot& slot) {
  const auto& seats = ground_.state.roster.seats();
  const auto is_awaited = [&](const auto& seat) {
    return !slot.ready.contains(seat.first) && !absent_.contains(seat.first);
  };
  const Instant now = ground_.env.loop.now();
  const size_t awaited = std::ranges::count_if(seats, is_awaited);
  if (awaited > 0 && !is_large_share(awaited, seats.size()) && !slot.stragglers_since) {
    slot.stragglers_since = now;
    slot.stragglers_until = now + budget_.left(now);
  }
  if (slot.stragglers_since && !slot.reading.empty() && !std::exchange(slot.awaits_reader, true))
    slot.stragglers_until += (kReadingDiscount - 1) * (slot.stragglers_until - *slot.stragglers_since);
  Instant last_chance = slot.reading.empty() ? *slot.listed_at + kPatience : slot.heard_at + kPatienceWithReader;
  if (slot.stragglers_since) last_chance = std::min(last_chance, slot.stragglers_until);
  if (awaited > 0 && !has_come(last_chance)) return false;
  if (slot.stragglers_since) {
    const Instant end = std::min(now, slot.stragglers_until);
    budget_.spend(end - ((end - *slot.stragglers_since) / (slot.awaits_reader ? kReadingDiscount : 1)), end);
  }
  absent_.clear();
  for (const auto& [node, seat] : seats) {
    if (!slot.ready.contains(node)) absent_.insert(node);
  }
  slot.given_at = slot.heard_at = ground_.env.loop.now();
  return true;
}

void HeavyWriteSlots::offer(const OpenCall& call, Slot& slot) {
  if (owner_.can_take_slot()) {
    if (ground_.state.catalog.has(Feature::kHalts)) halt(call, slot);
    if (slot.halted_at && !have_all_halted(slot)) return;
    if (slot.halted_at && slot.stragglers_since) budget_.spend(*slot.halted_at, ground_.env.loop.now());
    slot.taken = owner_.take_slot();
    if (slot.taken) return;
  }
  const bool was_slow = slot.said_reading_at || *slot.given_at - *slot.listed_at > kPatience / 2;
  const Duration kept = !was_slow || slot.halted_at ? 0us : calls_.size() > 1 ? kKeptWhileOthersWait : kKept;
  slot.taken = ground_.env.loop.now() >= *slot.given_at + kept;
  slot.taken ? void(owner_.say(Pass{})) : alarm_->after(kOfferPeriod);
}

void HeavyWriteSlots::halt(const OpenCall& call, Slot& slot) {
  if (slot.halted_at) return;
  slot.halted_at = slot.heard_at = ground_.env.loop.now();
  halted_until_ = *slot.halted_at + kHaltMax;
  owner_.say(Halt{call.version});
}

bool HeavyWriteSlots::awaits_halts() const {
  return has_halted() && calls_.front().origin == owner_.incarnation() && !slot_->taken;
}

// Of the other nodes that were ready. One that is slow to answer puts only its own writes at risk.
bool HeavyWriteSlots::have_all_halted(const Slot& slot) {
  const auto has_halted = [&](feed::Incarnation node) {
    return node == owner_.incarnation() || slot.halted.contains(node);
  };
  return std::ranges::all_of(slot.ready, has_halted) || has_come(*slot.halted_at + kPatienceWithHalt);
}

// Else it sets the alarm for then.
bool HeavyWriteSlots::has_come(Instant time) {
  const Duration left = time - ground_.env.loop.now();
  if (left > 0us) alarm_->after(left);
  return left <= 0us;
}

}  // namespace lockstep::machine
