#include "common/io/linux/core_claims.h"

namespace lockstep::io {

CoreClaims::~CoreClaims() {
  allow_all();
  ended_.Notify();
}

cpu_set_t CoreClaims::all_cores() {
  if (!bystander_.joinable()) {
    bystander_ = std::jthread([this] { ended_.WaitForNotification(); });
    pthread_setname_np(bystander_.native_handle(), "affinity");
  }
  cpu_set_t cores{};
  pthread_getaffinity_np(bystander_.native_handle(), sizeof cores, &cores);
  return cores;
}

void CoreClaims::claim_until(Instant end) {
  const std::lock_guard lock(mutex_);
  Thread& own = threads_[std::this_thread::get_id()];
  own.core = sched_getcpu();
  own.claim_end = end;
}

bool CoreClaims::avoid_claims_of_others(Instant now) {
  std::unique_lock lock(mutex_);
  Thread& own = threads_[std::this_thread::get_id()];
  if (threads_.size() == 1) return false;
  const cpu_set_t all = all_cores();
  cpu_set_t wanted = all;
  int claims = 0;
  for (const auto& [id, thread] : threads_) {
    if (thread.claim_end <= now) continue;
    ++claims;
    if (&thread != &own) CPU_CLR(thread.core, &wanted);
  }
  if (2 * claims <= CPU_COUNT(&all) || CPU_COUNT(&wanted) == 0) wanted = all;
  if (const cpu_set_t present = own.affinity.value_or(all); !CPU_EQUAL(&wanted, &present)) {
    own.affinity = wanted;
    lock.unlock();  // since the thread may have to wait for its new core
    sched_setaffinity(0, sizeof wanted, &wanted);
  }
  return claims >= CPU_COUNT(&all) || static_cast<size_t>(claims) >= quota_;
}

void CoreClaims::allow_all() {
  const std::lock_guard lock(mutex_);
  if (!bystander_.joinable()) return;
  const cpu_set_t all = all_cores();
  cpu_set_t inherited{};
  sched_getaffinity(0, sizeof inherited, &inherited);
  if (!CPU_EQUAL(&all, &inherited)) sched_setaffinity(0, sizeof all, &all);
}

}  // namespace lockstep::io
