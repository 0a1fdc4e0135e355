// Lets the other nodes go on serving reads if this one dies during a long write.
//
// They cannot tell a dead node from one that has finished the write and acknowledged it (machine/vouchers.h). So a node
// *pledges* through the log that it will acknowledge nothing until its *release* has been committed there. It logs the
// release just before it commits the write. If that does not come back, it commits all the same, but leaves its clients
// in doubt until it does.
#pragma once

#include "node/machine/outbox.h"

namespace lockstep::node {

class Pledge {
 public:
  static constexpr Duration kRunMin = 200ms;  // a shorter write is spared the release's trip through the log

  bool binds() const { return binds_; }

  // While the operation after `applied` is running. It is given once for each.
  void give(keyspace::Version applied, machine::Outbox& outbox) {
    if (binds_ || applied_ == applied) return;
    binds_ = true;
    applied_ = applied;
    released_at_.reset();
    outbox.add_signal(machine::strain::Pledge{applied_});
  }
  bool is_for(keyspace::Version applied) const { return applied_ == applied; }

  void release(Instant now, machine::Outbox& outbox) {
    if (!binds_ || released_at_) return;
    released_at_ = now;
    outbox.add_signal(machine::strain::Release{applied_});
  }
  void on_release_committed(std::optional<keyspace::Version> applied) { binds_ = binds_ && applied != applied_; }
  bool is_being_released() const { return binds_ && released_at_; }
  bool awaits_release(Instant now) const { return is_being_released() && now < *released_at_ + kWaitMax; }

 private:
  static constexpr Duration kWaitMax = 700ms;

  bool binds_ = false;
  keyspace::Version applied_ = 0;
  std::optional<Instant> released_at_;
};

}  // namespace lockstep::node
