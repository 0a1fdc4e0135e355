// Preloaded into a log replica, it adds SYNC_DELAY_US microseconds to each sync. On one machine, a round of the log
// then takes as long as it does between machines.
#include <sys/syscall.h>
#include <unistd.h>

#ifndef SYNC_DELAY_US
#define SYNC_DELAY_US 0
#endif

extern "C" int fdatasync(int fildes) {
  usleep(SYNC_DELAY_US);
  return static_cast<int>(syscall(SYS_fdatasync, fildes));
}
