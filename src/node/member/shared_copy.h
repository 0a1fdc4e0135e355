// How client threads get at a node's copy of the data, together with the lease under which they may read it.
#pragma once

#include "node/machine/machine.h"
#include "node/member/lease.h"

namespace lockstep::node {

class SharedCopy {
 public:
  struct Offer {
    machine::Machine* machine = nullptr;
    Lease::Terms lease;

    bool operator==(const Offer&) const = default;
  };

  // For one read, on any thread. The machine lasts at least as long.
  class Reader {
   public:
    Reader(SharedCopy& shared, size_t thread)
        : guard_(shared.epochs_, thread), offer_(shared.offer_.load(std::memory_order_acquire)) {}

    explicit operator bool() const { return offer_ != nullptr; }
    const Offer* operator->() const { return offer_; }

   private:
    cache::Epochs::Guard guard_;
    const Offer* offer_;
  };

  SharedCopy() = default;
  SharedCopy(const SharedCopy&) = delete;
  SharedCopy& operator=(const SharedCopy&) = delete;
  ~SharedCopy() { withdraw(); }

  // The machine must have published all that the lease rests on.
  void offer(const Offer& offer) {
    if (const Offer* old = offer_.load(); old != nullptr && *old == offer) return;
    epochs_.open();
    epochs_.retire(offer_.exchange(new Offer(offer)));
    epochs_.collect();
  }
  // It waits for the reads that are running, so the machine may then end.
  void withdraw() {
    const std::unique_ptr<Offer> last(offer_.exchange(nullptr));
    epochs_.close();
  }

 private:
  cache::Epochs epochs_;
  std::atomic<Offer*> offer_ = nullptr;
};

}  // namespace lockstep::node
