// Times a sample of the process's asynchronous disk reads, from their being asked for to their delivery.
#pragma once

#include "common/base/histogram.h"
#include "common/io/disk.h"

namespace lockstep::io {

// Each reader has its own.
class ReadTimer {
 public:
  explicit ReadTimer(Loop& loop) : loop_(loop) {}

  void sample(AsyncReader::Done& done) {
    if (--until_sample_ == 0) time(done);
  }

 private:
  void time(AsyncReader::Done& done);

  Loop& loop_;
  uint32_t until_sample_ = 1;
};

Histogram read_times();  // of all readers. Any thread may ask

}  // namespace lockstep::io
