#include "node/server/farewells.h"

#include "node/server/limits.h"

namespace lockstep::server {
namespace {

// Some systems, and some libraries, also drop what has arrived unread when a reset comes.
constexpr Duration kTimeToRead = 2s;
constexpr Duration kPeriod = 500ms;

}  // namespace

void Farewells::add(std::unique_ptr<io::Socket> socket, Client client) {
  Farewell& farewell = all_.emplace_back(*this, std::move(socket), client, loop_.now());
  farewell.place = std::prev(all_.end());
  farewell.socket->finish_sending();
  farewell.undelivered = farewell.socket->undelivered();
  farewell.socket->start(farewell);
  farewell.socket->pause_reading(false);
  if (!alarm_->pending()) alarm_->after(kPeriod);
}

bool Farewells::drop_one() {
  if (all_.empty()) return false;
  const Farewell& first = all_.front();
  const bool gives_way = loop_.now() - first.moved_at >= (first.client.has_written ? kDeadlock : kStall) ||
                         first.socket->undelivered() == 0;
  gives_way ? all_.pop_front() : all_.splice(all_.end(), all_, all_.begin());
  return gives_way;
}

bool Farewells::has_writer_that_read_within(Duration time) const {
  const Instant earliest = loop_.now() - time;
  return std::ranges::any_of(all_,
                             [&](const Farewell& each) { return each.client.has_written && each.moved_at > earliest; });
}

bool Farewells::has_undelivered_that_may_be_resent() const {
  return std::ranges::any_of(
      all_, [](const Farewell& each) { return each.client.may_resend_when_moved && each.socket->undelivered() > 0; });
}

void Farewells::drop_all() { drop_older_than(0us); }

void Farewells::drop_older_than(Duration age) {
  const Instant latest = loop_.now() - age;
  std::erase_if(all_, [&](const Farewell& each) { return each.since <= latest && each.socket->undelivered() == 0; });
}

void Farewells::tick() {
  drop_older_than(kTimeToRead);
  const Instant now = loop_.now();
  for (Farewell& each : all_) {
    const size_t left = each.socket->undelivered();
    if (left < std::exchange(each.undelivered, left)) each.moved_at = now;
  }
  std::erase_if(all_,
                [&](const Farewell& each) { return !each.client.has_written && now - each.moved_at >= kDeadlock; });
  if (!all_.empty()) alarm_->after(kPeriod);
}

}  // namespace lockstep::server
