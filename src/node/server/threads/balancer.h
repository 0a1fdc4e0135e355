// Which thread each connection should be on. It does no I/O. Thread 0 is the loop.
//
// A thread that is woken for every request spends more on waking than on the request, so as few are in use as the load
// allows. The loop is the last to be used, since its clients wait for apply. Among those in use, a busier thread hands
// connections to an idler one until they are even.
#pragma once

#include <array>
#include <span>

#include "common/base/relaxed.h"
#include "common/io/loop.h"

namespace lockstep::server {

class Balancer {
 public:
  static constexpr Duration kPeriod = 50ms;

  // What is kept for each connection.
  class Account {
   public:
    void charge(Duration cost) { cost_ += cost; }
    void assign(size_t thread) { thread_ = thread; }

   private:
    friend Balancer;
    size_t thread_ = io::kClientThreadsMax;  // none yet
    uint64_t period_ = 0;                    // in which `cost_` has arisen
    Duration cost_{0};
  };

  explicit Balancer(size_t threads) : threads_(threads) {}  // at least 2

  size_t threads_in_use() const { return in_use_; }
  // On the loop, after each period. `loads` has the share of it for which each thread was busy.
  void review(std::span<const double> loads);
  // On the thread `here`, which has the connection and has just run its requests.
  size_t choose(Account& account, size_t here);

 private:
  struct alignas(64) Thread {
    Relaxed<Duration> surplus;  // of work in a period, which it should hand to its heir
    Relaxed<size_t> heir;
    Relaxed<size_t> busy_connections;  // in this period
    size_t turn = 0;                   // for dealing out connections
  };

  size_t at_rank(size_t rank) const { return (rank + 1) % threads_; }  // the order in which they come into use
  bool is_in_use(size_t thread) const { return thread < threads_ && (thread + threads_ - 1) % threads_ < in_use_; }
  void resize(std::span<const double> loads);

  const size_t threads_;
  Relaxed<size_t> in_use_ = 1;
  Relaxed<uint64_t> period_ = 1;
  int light_periods_ = 0;  // in a row
  std::array<double, io::kClientThreadsMax> last_loads_{};
  std::array<Thread, io::kClientThreadsMax> all_;
};

}  // namespace lockstep::server
