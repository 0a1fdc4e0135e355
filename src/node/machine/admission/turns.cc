#include "node/machine/admission/turns.h"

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

void Turns::call() {
  calling_ = calling_ || owner_.say(Call{});
  claim_right_of_way();
}

void Turns::claim_right_of_way() {
  const Instant now = ground_.env.loop.now();
  if (now < right_of_way_again_at_) return;
  right_of_way_until_ = now + kRightOfWayMax;
  right_of_way_again_at_ = now + 2 * kRightOfWayMax;
}

void Turns::on_word(feed::Incarnation origin, Word word) {
  std::visit(Cases{[](const Fence&) {}, [](const Warm&) {},
                   [&](const Call&) { calls_.push_back({origin, ground_.state.version}); },
                   [&](List& list) { on_list(std::move(list), false); },
                   [&](const Still& still) { on_list({still.call, {}}, true); },
                   [&](const Reading& reading) {
                     if (!is_first(reading.call)) return;
                     turn_->reading.insert(origin);
                     turn_->heard_at = ground_.env.loop.now();
                   },
                   [&](const Ready& ready) {
                     absent_.erase(origin);
                     if (!is_first(ready.call)) return;
                     turn_->reading.erase(origin);
                     turn_->ready.insert(origin);
                     turn_->heard_at = ground_.env.loop.now();
                   },
                   [&](const Halt& said) {
                     if (!is_first(said.call)) return;
                     turn_->halted.insert(origin);
                     halt(calls_.front(), *turn_);
                   },
                   [&](const Pass&) { on_turn_over(origin, 0us); }},
             word);
  if (std::holds_alternative<Call>(word)) claim_right_of_way();
  if (!calls_.empty()) alarm_->this_turn();
}

// Its caller has given up on the calls before it.
void Turns::on_list(List list, bool stills) {
  if (std::ranges::count(calls_, list.call, &OpenCall::version) == 0) return;
  while (calls_.front().version != list.call) drop_first();
  Turn& turn = begin_turn();
  turn.announced = true;
  turn.stills = stills;
  turn.listed_at = turn.heard_at;
  ground_.cache.footprint_of_turn = turn.footprint = std::make_shared<const Bytes>(std::move(list.footprint));
  turn.unread = *turn.footprint;
  turn.hold.emplace(ground_.cache, [this] { alarm_->this_turn(); }).set_apart();
}

void Turns::on_turn_over(feed::Incarnation origin, Duration took) {
  right_of_way_until_ = {};
  const Instant now = ground_.env.loop.now();
  if (still_until_ != Instant()) took = std::max(took, now - (still_until_ - kStillMax));
  rested_at_ = std::max(rested_at_, now + std::min(took, kRestMax));
  while (std::ranges::count(calls_, origin, &OpenCall::origin) > 0) drop_first();
  alarm_->this_turn();
}

Turns::Turn& Turns::begin_turn() {
  turn_ = std::make_unique<Turn>();
  turn_->heard_at = ground_.env.loop.now();
  return *turn_;
}

void Turns::drop_first() {
  if (calls_.front().origin == owner_.incarnation()) calling_ = false;
  calls_.pop_front();
  turn_.reset();
  still_until_ = halted_until_ = {};
}

void Turns::advance() {
  for (; !calls_.empty(); drop_first()) {
    if (!turn_) begin_turn();
    if (!go_on(calls_.front(), *turn_)) return;
    if (!has_come(turn_->heard_at + kSilenceMax)) {
      // A write that comes to hold much needs the memory of what was read for it.
      if (turn_->is_read && *ground_.cache.large_operation != nullptr) turn_->hold.reset();
      if (turn_->hold && turn_->footprint->size() > kKiB) alarm_->after(kOfferPeriod);
      return;
    }
    if (calls_.front().origin == owner_.incarnation() && !turn_->taken) owner_.say(Pass{});
  }
}

// Returns whether all that is left is to wait for a word from the caller.
bool Turns::go_on(const OpenCall& call, Turn& turn) {
  const bool own = call.origin == owner_.incarnation();
  if (own && !std::exchange(turn.announced, true)) announce(call, turn);
  if (!turn.listed_at) return true;
  if (!read(call, turn) || !has_come(rested_at_)) return false;
  if (!std::exchange(turn.said_ready, true)) {
    owner_.say(Ready{call.version});
    if (turn.stills) still_until_ = ground_.env.loop.now() + kStillMax;
  }
  if (!turn.given_at && !await_others(turn)) return false;
  if (own && !turn.taken) turn.stills ? preflight(call, turn) : offer(call, turn);
  return !own || turn.taken;
}

void Turns::announce(const OpenCall& call, Turn& turn) {
  if (owner_.next_needs_quiet_preflight()) return void(owner_.say(Still{call.version}));
  std::optional<Bytes> footprint = owner_.choose_heavy();
  turn.taken = !footprint;
  owner_.say(footprint ? Word(List{call.version, *std::move(footprint)}) : Pass{});
}

// One that takes too long goes on by itself, and its write gets another turn.
void Turns::preflight(const OpenCall& call, Turn& turn) {
  if (!std::exchange(turn.preflighting, true)) owner_.begin_quiet_preflight();
  std::optional<Bytes> footprint = owner_.footprint_of_quiet_preflight();
  turn.taken = footprint || !is_still();
  if (!turn.taken) return alarm_->after(kPreflightPollPeriod);
  owner_.say(footprint ? Word(List{call.version, *std::move(footprint)}) : Pass{});
}

bool Turns::read(const OpenCall& call, Turn& turn) {
  if (turn.is_read) return true;
  if (!turn.hold->waiting()) turn.unread = turn.hold->fetch(turn.unread);
  if (turn.hold->waiting()) {
    if (!turn.said_reading_at || has_come(*turn.said_reading_at + kReadingPeriod)) {
      turn.said_reading_at = ground_.env.loop.now();
      owner_.say(Reading{call.version});
      alarm_->after(kReadingPeriod);
    }
  } else if (!turn.unread.empty()) {
    alarm_->next_turn();
  } else {
    turn.is_read = true;
  }
  return turn.is_read;
}

bool Turns::await_others(Turn& turn) {
  const auto& seats = ground_.state.roster.seats();
  const auto is_awaited = [&](const auto& seat) {
    return !turn.ready.contains(seat.first) && !absent_.contains(seat.first);
  };
  const Instant now = ground_.env.loop.now();
  const size_t awaited = std::ranges::count_if(seats, is_awaited);
  if (awaited > 0 && !is_large_share(awaited, seats.size()) && !turn.stragglers_since) {
    turn.stragglers_since = now;
    turn.stragglers_until = now + budget_.left(now);
  }
  if (turn.stragglers_since && !turn.reading.empty() && !std::exchange(turn.awaits_reader, true))
    turn.stragglers_until += (kReadingDiscount - 1) * (turn.stragglers_until - *turn.stragglers_since);
  Instant last_chance = turn.reading.empty() ? *turn.listed_at + kPatience : turn.heard_at + kPatienceWithReader;
  if (turn.stragglers_since) last_chance = std::min(last_chance, turn.stragglers_until);
  if (awaited > 0 && !has_come(last_chance)) return false;
  if (turn.stragglers_since) {
    const Instant end = std::min(now, turn.stragglers_until);
    budget_.spend(end - ((end - *turn.stragglers_since) / (turn.awaits_reader ? kReadingDiscount : 1)), end);
  }
  absent_.clear();
  for (const auto& [node, seat] : seats) {
    if (!turn.ready.contains(node)) absent_.insert(node);
  }
  turn.given_at = turn.heard_at = ground_.env.loop.now();
  return true;
}

void Turns::offer(const OpenCall& call, Turn& turn) {
  if (owner_.can_take_turn()) {
    if (ground_.state.catalog.behaviour >= 5) halt(call, turn);
    if (turn.halted_at && !have_all_halted(turn)) return;
    if (turn.halted_at && turn.stragglers_since) budget_.spend(*turn.halted_at, ground_.env.loop.now());
    turn.taken = owner_.take_turn();
    if (turn.taken) return;
  }
  const bool was_slow = turn.said_reading_at || *turn.given_at - *turn.listed_at > kPatience / 2;
  const Duration kept = !was_slow || turn.halted_at ? 0us : calls_.size() > 1 ? kKeptWhileOthersWait : kKept;
  turn.taken = ground_.env.loop.now() >= *turn.given_at + kept;
  turn.taken ? void(owner_.say(Pass{})) : alarm_->after(kOfferPeriod);
}

void Turns::halt(const OpenCall& call, Turn& turn) {
  if (turn.halted_at) return;
  turn.halted_at = turn.heard_at = ground_.env.loop.now();
  halted_until_ = *turn.halted_at + kHaltMax;
  owner_.say(Halt{call.version});
}

bool Turns::awaits_halts() const {
  return has_halted() && calls_.front().origin == owner_.incarnation() && !turn_->taken;
}

// Of the other nodes that were ready. One that is slow to answer puts only its own writes at risk.
bool Turns::have_all_halted(const Turn& turn) {
  const auto has_halted = [&](feed::Incarnation node) {
    return node == owner_.incarnation() || turn.halted.contains(node);
  };
  return std::ranges::all_of(turn.ready, has_halted) || has_come(*turn.halted_at + kPatienceWithHalt);
}

// Else it sets the alarm for then.
bool Turns::has_come(Instant time) {
  const Duration left = time - ground_.env.loop.now();
  if (left > 0us) alarm_->after(left);
  return left <= 0us;
}

}  // namespace lockstep::machine
