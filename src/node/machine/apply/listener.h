#pragma once

#include "log/feed/roster.h"
#include "node/machine/operation.h"

namespace lockstep::machine {

// Is told what has been applied. None of its calls may destroy the applier. Only `on_own` and `on_rest` may run a local
// read.
class ApplyListener {
 public:
  virtual ~ApplyListener() = default;
  virtual Observer* observer() { return nullptr; }
  virtual bool takes_entry() { return true; }  // if not, it calls Applier::resume when it does
  virtual void before_operation() {}
  virtual void on_changed() {}  // after an operation, before its events are passed on
  virtual void on_own(uint64_t /*ticket*/, View /*reply*/, const Outcome& /*outcome*/) {}
  virtual void on_signal(Kind /*kind*/, feed::Incarnation /*origin*/, View /*detail*/) {}
  virtual void on_entry_applied() {}
  // A heavy write that began then is ready to be committed. This is asked again and again, until it returns true.
  virtual bool may_commit(Instant /*began_at*/) { return true; }
  // After a run of work, outside all of it.
  virtual void on_rest() {}
};

}  // namespace lockstep::machine
