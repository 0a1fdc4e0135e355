// Keeps the job on a worker's thread within the background budget.
#pragma once

#include "common/io/linux/event_loop.h"

namespace lockstep::io {

// One for each thread of a worker that is not prompt. It is made and used on that thread.
class PacedJob {
 public:
  // `lateness` is that of the job which the thread runs now.
  PacedJob(EventLoop& loop, Callback<double()> lateness);
  PacedJob(const PacedJob&) = delete;
  ~PacedJob();

 private:
  friend void give_way();
  friend bool rations_disk();
  friend class DiskTurn;

  void end_stint(Instant now);

  EventLoop& loop_;
  Callback<double()> lateness_;
  Instant stint_began_;
  Duration worked_before_stint_;
  Instant disk_rest_end_;
};

// Lasts for one read or write of a file, on any thread. A job whose use of the disk is rationed waits for it.
class DiskTurn {
 public:
  DiskTurn();
  DiskTurn(const DiskTurn&) = delete;
  ~DiskTurn();

  size_t bytes_max() const;  // a multiple of any alignment

 private:
  PacedJob* job_ = nullptr;  // if it is rationed
  Instant began_;
};

}  // namespace lockstep::io
