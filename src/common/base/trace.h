// An experiment: settings and counters for each 10 ms, in a file that tools/tail_trace.py shares.
#pragma once
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <time.h>

#include <atomic>
#include <cstring>
#include <fstream>
#include <sstream>

namespace trace {
enum Knob { kCompletions, kSlices, kReplay, kBudget, kDiskKb, kSmooth, kQueueUs, kIdle, kEven };
enum Counter { kCpu = 0, kDisk = 3, kSync = 6, kRemove, kLate, kColdMax, kMainTurn, kClientTurn, kOffCore, kHeld, kCheckpoint,
               kColdCount, kColdSum, kPreempted, kReads = 20, kWrites = 36 };
struct File { std::atomic<uint32_t> knobs[64]; std::atomic<uint32_t> buckets[65536][48]; };
inline File* file() {
  static File* const mapped = []() -> File* {
    std::stringstream line;
    line << std::ifstream("/proc/self/cmdline").rdbuf();
    const std::string words = line.str();
    if (words.find("node0") == words.npos && words.find(std::string("bench\0run", 9)) == words.npos) return nullptr;
    const int fd = open("/dev/shm/lockstep-tail-trace", O_RDWR);
    return fd < 0 ? nullptr : (File*)mmap(nullptr, sizeof(File), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  }();
  return mapped;
}
inline uint32_t knob(Knob which) {
  constexpr uint32_t kUsual[] = {1, 1, 1, 1, 256, 1, 2000, 0, 1};
  return file() ? file()->knobs[which].load(std::memory_order_relaxed) : kUsual[which];
}
inline int64_t us(clockid_t clock = CLOCK_BOOTTIME) { timespec t; clock_gettime(clock, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
inline void add(int counter, int64_t value, int64_t at = us()) {
  if (file()) file()->buckets[at / 10000 % 65536][counter].fetch_add(value, std::memory_order_relaxed);
}
inline void top(int counter, int64_t value, int64_t at = us()) {
  if (!file()) return;
  auto& cell = file()->buckets[at / 10000 % 65536][counter];
  if (value > cell.load(std::memory_order_relaxed)) cell.store(value, std::memory_order_relaxed);
}
inline int job() {
  thread_local const int kind = [] {
    char name[16];
    pthread_getname_np(pthread_self(), name, 16);
    return !strcmp(name, "store-write") ? 0 : !strcmp(name, "store-merge") ? 1 : 2;
  }();
  return kind;
}
struct Span { int counter; int64_t began = us(); ~Span() { add(counter, us() - began, began); } };
}  // namespace trace
