// Runs work in a child process, so that it can be done another way if a part of it crashes or hangs.
#pragma once

#include <optional>

#include "common/base/status.h"
#include "node/machine/skip/first_run.h"

namespace lockstep::cli {

class WatchedChild {
 public:
  WatchedChild();
  ~WatchedChild();
  WatchedChild(const WatchedChild&) = delete;
  WatchedChild& operator=(const WatchedChild&) = delete;

  // Before the process has threads. It returns in both processes, and in the parent once the child has ended.
  enum class Side : uint8_t { kChild, kParent };
  Result<Side> split();

  // For the child.
  void set_at_risk(std::optional<machine::OperationId> cause) { *risk_ = cause; }
  static void set_timed(bool timed);  // meanwhile it ends if it uses far more CPU time than any operation takes

  // For the parent: the child's exit status, or nothing if it died while at risk.
  std::optional<int> status() const;
  bool was_stopped() const { return was_stopped_; }                // by SIGINT or SIGTERM
  machine::OperationId culprit() const { return risk_->value(); }  // for which it was at risk

 private:
  std::optional<machine::OperationId>* risk_;  // in memory that both see
  int ending_ = 0;
  bool was_stopped_ = false;
};

}  // namespace lockstep::cli
