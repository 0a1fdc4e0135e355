#include "node/server/farewells.h"

namespace lockstep::server {
namespace {

// Some systems, and some libraries, also drop what has arrived unread when a reset comes.
constexpr Duration kTimeToRead = 2s;
constexpr Duration kPeriod = 500ms;

}  // namespace

void Farewells::add(std::unique_ptr<io::Socket> socket) {
  Farewell& farewell = all_.emplace_back(*this, std::move(socket), loop_.now());
  farewell.place = std::prev(all_.end());
  farewell.socket->finish_sending();
  farewell.socket->start(farewell);
  farewell.socket->pause_reading(false);
  if (!alarm_->pending()) alarm_->after(kPeriod);
}

bool Farewells::drop_one() {
  if (all_.empty()) return false;
  const bool delivered = all_.front().socket->undelivered() == 0;
  delivered ? all_.pop_front() : all_.splice(all_.end(), all_, all_.begin());
  return delivered;
}

void Farewells::drop_all() { drop_older_than(0us); }

void Farewells::drop_older_than(Duration age) {
  const Instant latest = loop_.now() - age;
  std::erase_if(all_, [&](const Farewell& each) { return each.since <= latest && each.socket->undelivered() == 0; });
}

void Farewells::sweep() {
  drop_older_than(kTimeToRead);
  if (!all_.empty()) alarm_->after(kPeriod);
}

}  // namespace lockstep::server
