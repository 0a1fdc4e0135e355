// Keeps the sockets of connections that have ended, until their last replies have arrived.
//
// A closed socket answers any further input with a reset, and the kernel then throws away what it has not delivered.
// So the sending side is shut down, and input is read and ignored for as long as that could happen. A client that is
// stuck keeps its socket only if it has written, and while no newcomer needs its place.
#pragma once

#include <list>

#include "common/io/loop.h"
#include "common/io/network.h"

namespace lockstep::server {

class Farewells {
 public:
  explicit Farewells(io::Loop& loop) : loop_(loop), alarm_(loop.alarm([this] { tick(); })) {}

  struct Client {
    bool has_written = false;
    bool may_resend_when_moved = false;  // see Connection
  };
  void add(std::unique_ptr<io::Socket> socket, Client client);
  size_t size() const { return all_.size(); }
  bool drop_one();  // that has delivered everything, or is stuck
  void drop_all();  // that have delivered everything
  bool has_writer_that_read_within(Duration time) const;
  bool has_undelivered_that_may_be_resent() const;

 private:
  struct Farewell final : io::Socket::Handler {
    Farewell(Farewells& all, std::unique_ptr<io::Socket> ended, Client whose, Instant now)
        : owner(all), socket(std::move(ended)), client(whose), since(now), moved_at(now) {}

    void on_data(View /*bytes*/) override {}
    void on_closed(const Status& /*cause*/) override { owner.all_.erase(place); }

    Farewells& owner;
    std::unique_ptr<io::Socket> socket;
    Client client;
    Instant since;
    Instant moved_at;  // when `undelivered` last fell
    size_t undelivered = 0;
    std::list<Farewell>::iterator place;
  };

  void drop_older_than(Duration age);
  void tick();

  io::Loop& loop_;
  std::list<Farewell> all_;
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::server
