#include "machine/turns.h"

namespace lockstep::machine {
namespace {

// Both leave a write the time to run before its deadline.
constexpr Duration kRestMax = 600ms;
constexpr Duration kPatience = 800ms;
constexpr Duration kTurnMax = 3s;  // then its caller is taken to be gone

}  // namespace

void Turns::call() { calling_ = calling_ || owner_.say(Call{}); }

void Turns::on_call(feed::Incarnation origin, keyspace::Version version) {
  calls_.push_back({.origin = origin, .version = version});
  alarm_->this_turn();
}

void Turns::on_ready(feed::Incarnation origin, keyspace::Version call) {
  absent_.erase(origin);
  const auto open = std::ranges::find(calls_, call, &Open::version);
  if (open != calls_.end()) open->ready.insert(origin);
  alarm_->this_turn();
}

void Turns::on_turn_over(feed::Incarnation origin, Duration took) {
  rested_at_ = std::max(rested_at_, loop_.now() + std::min(took, kRestMax));
  while (std::ranges::count(calls_, origin, &Open::origin) > 0) drop_first();
  alarm_->this_turn();
}

void Turns::drop_first() {
  if (calls_.front().origin == owner_.incarnation()) calling_ = false;
  calls_.pop_front();
}

bool Turns::all_are_ready(const Open& call) const {
  return std::ranges::all_of(state_.roster.seats(), [&](const auto& seat) {
    return call.ready.contains(seat.first) || absent_.contains(seat.first);
  });
}

void Turns::advance() {
  for (; !calls_.empty(); drop_first()) {
    Open& call = calls_.front();
    if (!call.first_since) call.first_since = loop_.now();
    if (!has_come(rested_at_)) return;
    if (!std::exchange(call.answered, true)) owner_.say(Ready{call.version});
    if (!call.given) {
      if (!all_are_ready(call) && !has_come(*call.first_since + kPatience)) return;
      absent_.clear();
      for (const auto& [node, seat] : state_.roster.seats()) {
        if (!call.ready.contains(node)) absent_.insert(node);
      }
      call.given = true;
      if (call.origin == owner_.incarnation()) owner_.on_turn();
    }
    if (!has_come(*call.first_since + kTurnMax)) return;
  }
}

// Else it sets the alarm for then.
bool Turns::has_come(Instant time) {
  const Duration left = time - loop_.now();
  if (left > 0us) alarm_->after(left);
  return left <= 0us;
}

}  // namespace lockstep::machine
