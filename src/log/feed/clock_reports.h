// While two replicas' clocks are minutes apart and no third decides, each data node tells the replicas its wall clock.
// By that a replica knows a jump of its own clocks from a standstill of the other's (raft/reckoning.h).
#pragma once

#include <list>
#include <map>

#include "common/wire/link.h"
#include "log/feed/identity.h"

namespace lockstep::feed {

struct ClockReport {
  Address node;
  UnixMs wall = 0;
  uint64_t ran_ms = 0;  // for so long it has run with no gap that could be a jump of its clocks
  FIELDS(node, wall, ran_ms)
};

// A data node's end.
class ClockReporter {
 public:
  explicit ClockReporter(const Identity& self) : self_(self) {}
  void tick();  // call often
  void on_answer(const Answer& answer);

 private:
  struct Call final : wire::Link::Handler {
    void on_message(View /*message*/) override {}
    void on_closed(const Status& /*cause*/) override { link.reset(); }

    std::unique_ptr<wire::Link> link;
    Instant dialled_at;
  };

  const Identity& self_;
  std::map<Address, Call> calls_;
  Instant reported_at_;
  Instant ticked_at_ = self_.loop.now();
  Instant running_since_ = ticked_at_;
};

// A replica's end. It serves Service::kClock while it lives.
class ClockService {
 public:
  ClockService(wire::Endpoint& endpoint, Callback<void(const ClockReport&)> on_report);
  ~ClockService();

 private:
  struct Guest final : wire::Link::Handler {
    Guest(ClockService& owner, std::unique_ptr<wire::Link> accepted) : service(owner), link(std::move(accepted)) {}
    void on_message(View message) override;
    void on_closed(const Status& cause) override;

    ClockService& service;
    std::unique_ptr<wire::Link> link;
  };

  wire::Endpoint& endpoint_;
  Callback<void(const ClockReport&)> on_report_;
  std::list<Guest> guests_;
};

}  // namespace lockstep::feed
