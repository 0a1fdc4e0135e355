// Clients' input. Any thread may receive it, and answer what the sockets' handlers can answer aside; the rest goes to
// the loop. No connection belongs to a thread, so none waits for one that is busy while another is free.
#pragma once

#include <deque>

#include "common/io/linux/event_loop.h"
#include "common/io/linux/inlet.h"

namespace lockstep::io {

class Inlets {
 public:
  static constexpr size_t kBatch = 8;
  static constexpr size_t kReceiveBytes = 2 * kKiB;  // more is read only by the loop, which knows the appetite

  // One thread's scratch space.
  struct Lane {
    struct Visit {
      Inlet* inlet = nullptr;
      View input;
      size_t answered_bytes = 0;
      Bytes replies;
      std::array<char, kReceiveBytes> buffer;
    };
    size_t thread = 0;
    // Whether to wait for a readers' phase. The loop stands still for one, so it gains only if several threads read.
    bool patient = false;
    std::array<Visit, kBatch> visits{};
  };

  explicit Inlets(EventLoop& loop);

  // For the loop.
  Inlet& open(Inlet::Owner& owner, std::shared_ptr<Descriptor> descriptor);
  void give_back(Inlet& inlet);
  void close(Inlet& inlet, bool taken);

  // For any thread, outside the lock. Returns how many connections were ready, and tells `woken` so beforehand.
  size_t serve(Lane& lane, bool may_sleep, Visitor<void(size_t ready)> woken);
  size_t unfinished() const { return unfinished_count_.load(); }  // connections that `serve` will take up with no event
  void wake_one() const;                                          // that sleeps in `serve`
  void stop_sleeping() const;                                     // all of them, for good

 private:
  size_t take_unfinished(Lane& lane);
  static void receive(Lane::Visit& visit);
  void answer(std::span<Lane::Visit> visits, const Lane& lane);
  bool finish(Lane::Visit& visit);
  bool release(Inlet& inlet);
  void pass_to_loop(std::span<Inlet* const> inlets);
  void deliver();
  void recycle(Inlet& inlet);

  EventLoop& loop_;
  Descriptor epoll_;
  Descriptor doorbell_;
  std::deque<Inlet> all_;
  std::vector<Inlet*> free_;
  std::unique_ptr<Alarm> deliver_;

  std::mutex mutex_;
  std::deque<Inlet*> for_loop_;
  bool delivery_due_ = false;
  std::deque<Inlet*> unfinished_;
  std::atomic<size_t> unfinished_count_ = 0;
};

}  // namespace lockstep::io
