#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
namespace lockstep {
inline uint64_t trace_now() { timespec t; clock_gettime(CLOCK_BOOTTIME, &t); return t.tv_sec * 1000000ULL + t.tv_nsec / 1000; }
#define KNOB(n, d) ([] { static const long v = getenv(n) ? atol(getenv(n)) : d; return v; }())
inline void trace(char tag, uint64_t a, uint64_t b = 0, uint64_t c = 0) {
  constexpr size_t kN = 1 << 21;
  static uint64_t* base = []() -> uint64_t* {
    const char* dir = getenv("LS_TRACE");
    if (!dir) return nullptr;
    char path[200]; snprintf(path, sizeof path, "%s/%d", dir, getpid());
    int fd = open(path, O_RDWR | O_CREAT, 0644);
    if (fd < 0 || ftruncate(fd, kN * 40)) return nullptr;
    return (uint64_t*)mmap(nullptr, kN * 40, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  }();
  static std::atomic<size_t> n;
  if (!base) return;
  uint64_t* e = base + 5 * (n++ % kN);
  e[0] = tag; e[1] = trace_now(); e[2] = a; e[3] = b; e[4] = c;
}
}
