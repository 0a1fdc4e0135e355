// Tracks which operation is running, so that a crash can be laid to it, and knows those that are suspected of one.
#pragma once

#include <set>

#include "node/machine/skip/first_run.h"

namespace lockstep::machine {

class CrashSuspects {
 public:
  CrashSuspects() = default;
  CrashSuspects(const CrashSuspects&) = delete;
  CrashSuspects& operator=(const CrashSuspects&) = delete;
  ~CrashSuspects() { running_id() = {}; }

  void skip(std::set<OperationId> ids) { skipped_ = std::move(ids); }
  bool any() const { return !skipped_.empty() || watch_; }
  bool is_skipped(OperationId id) const { return skipped_.contains(id); }

  // Tells `watch` whenever that operation starts or stops running.
  void watch_suspect(OperationId id, Callback<void(bool running)> watch) {
    watched_ = id;
    watch_ = std::move(watch);
  }
  // A crash must not be laid to the watched operation unless that crashed as it was applied.
  bool may_run_dry(OperationId id) const { return id < watched_ && !is_skipped(id); }

  // Position 0 means that nothing is running.
  static OperationId running() { return running_id(); }
  void set_running(OperationId id) {
    const OperationId before = std::exchange(running_id(), id);
    if (before == watched_ || id == watched_) watch_(id == watched_);
  }

 private:
  static OperationId& running_id() {
    thread_local OperationId id;
    return id;
  }

  std::set<OperationId> skipped_;
  OperationId watched_{UINT64_MAX};
  Callback<void(bool running)> watch_;
};

}  // namespace lockstep::machine
