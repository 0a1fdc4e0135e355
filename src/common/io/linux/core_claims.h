// Keeps the busy loops of a process on separate cores, while they need most of the cores that it may use.
//
// When another program or a merge takes a core for a moment, the kernel moves the loop from there to the core of a
// second loop. The two then take turns for milliseconds, even after the first core has fallen idle.
#pragma once

#include <absl/synchronization/notification.h>
#include <sched.h>

#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "common/io/cpu.h"

namespace lockstep::io {

class CoreClaims {
 public:
  explicit CoreClaims(size_t quota = quota_cores()) : quota_(quota) {}
  CoreClaims(const CoreClaims&) = delete;
  ~CoreClaims();

  // Each call is about the thread that makes it. A claim is on the core where the thread is now.
  void claim_until(Instant end);
  bool avoid_claims_of_others(
      Instant now);  // returns whether several threads have claimed all the cores, or all the quota
  void allow_all();  // for a new thread, which inherits the affinity of the one that has started it

 private:
  struct Thread {
    std::optional<cpu_set_t> affinity;  // as it was last set here
    int core = 0;
    Instant claim_end;
  };

  cpu_set_t all_cores();

  const size_t quota_;  // in cores
  std::mutex mutex_;
  std::map<std::thread::id, Thread> threads_;
  absl::Notification ended_;
  // It only sleeps, and nothing here sets its affinity. So that shows which cores the process may use, even after an
  // operator or a container's manager has changed them.
  std::jthread bystander_;
};

}  // namespace lockstep::io
