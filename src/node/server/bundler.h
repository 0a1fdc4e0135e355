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

  // `first` is being dispatched. Parses the plain reads that follow it in `input`, and returns how many bytes they
  // take.
  size_t parse(const Session& session, const machine::Request& first, View input);
  // Once `first` is sure to be submitted. The reads that join it count as dispatched too.
  Bundle take(Session& session);

 private:
  Clients& clients_;
  std::array<machine::Step, machine::kBundleMax> steps_;
  std::array<resp::Arguments, machine::kBundleMax> arguments_;
  std::array<uint32_t, machine::kBundleMax> ends_{};  // in the input
  size_t parsed_ = 0;
};

}  // namespace lockstep::server
