// Makes one request of the plain reads that lie between two writes of a connection. On a multiplexed connection that
// is nearly every read, and taking each through the outbox by itself would cost more than running it.
#pragma once

#include "node/machine/request.h"
#include "node/resp/request_parser.h"
#include "node/server/session.h"
#include "node/server/tally.h"

namespace lockstep::server {

class Clients;

class Bundler {
 public:
  struct Bundle {
    std::span<const machine::Step> steps;  // they last until the next call
    std::vector<Tally*> tallies;           // of all but the first
    size_t bytes = 0;                      // that those take of the input
  };

  explicit Bundler(Clients& clients) : clients_(clients) {}

  // `first` is being dispatched, and is sure to be submitted. The reads that it takes from `input`, which follows,
  // count as dispatched too.
  Bundle gather(Session& session, const machine::Request& first, View input);

 private:
  Clients& clients_;
  std::array<machine::Step, machine::kBundleMax> steps_;
  std::array<resp::Arguments, machine::kBundleMax> arguments_;
};

}  // namespace lockstep::server
