// Finishes the reads that rode on a write and proved cold or long there, so that apply need not wait for them.
#pragma once

#include <list>

#include "node/machine/backend.h"
#include "node/machine/pinned_reads.h"

namespace lockstep::machine {

// The pinned reads end first, which answers all of these.
class LateRiders {
 public:
  using Answer = Callback<void(uint64_t ticket, View reply, const Outcome& outcome)>;
  explicit LateRiders(Answer answer) : answer_(std::move(answer)) {}

  bool any() const { return !riders_.empty(); }
  void add(PinnedReads& reads, const Request& request, const Runner::Run& how, bool is_long, uint64_t ticket) {
    Rider& rider = riders_.emplace_front(Rider{.all = this, .ticket = ticket, .protocol = request.protocol});
    rider.place = riders_.begin();
    rider.waiter = {.wake = [](void* owner) { finish(*static_cast<Rider*>(owner)); }, .owner = &rider};
    reads.begin(request, how, is_long, rider.waiter);
  }

 private:
  struct Rider {
    LateRiders* all = nullptr;
    uint64_t ticket = 0;
    resp::Protocol protocol = resp::Protocol::kResp2;
    Backend::Waiter waiter;
    std::list<Rider>::iterator place;
  };

  static void finish(Rider& rider) {
    Bytes bytes;
    resp::Reply reply(bytes, rider.protocol);
    Outcome outcome;
    if (PinnedReads::collect(reply, rider.waiter, outcome) != PinnedReads::Progress::kDone)
      reply.error(kOvertakenError);
    rider.all->answer_(rider.ticket, bytes, outcome);
    rider.all->riders_.erase(rider.place);
  }

  Answer answer_;
  std::list<Rider> riders_;
};

}  // namespace lockstep::machine
