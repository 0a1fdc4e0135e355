// EXPERIMENT: settings and counters in a mapped file (LS_KNOBS), which tools/knobs.py changes while the node runs.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <string>
namespace lockstep::knobs {
enum Knob { noring, nosort, edge, look, early, lazy, group, rand, gap, late, ka, kb, kc };
enum Count { turns, sleeps, sends, bells, submits, dreads, timers, idle, ops, rus, wops, wus, drops, slow, longest, dus, ddone, applied, waits, moved };
inline const std::string role = [] {
  std::string line;
  std::getline(std::ifstream("/proc/self/cmdline"), line);
  return line.find("node0") != line.npos ? "node" : line.find(std::string("bench\0run", 9)) != line.npos ? "bench" : "";
}();
inline int64_t none[4096];
inline int64_t* const all = [] {
  const char* path = getenv("LS_KNOBS");
  return path && !role.empty() ? static_cast<int64_t*>(mmap(nullptr, 32768, PROT_READ | PROT_WRITE, MAP_SHARED, open(path, O_RDWR), 0)) : none;
}();
inline volatile int64_t* const settings = role == "node" ? all : none;
inline int get(Knob knob) { return settings[knob]; }
inline thread_local int core = -1;
inline thread_local int row = 2;
inline void count(Count what, int64_t by = 1) { all[64 + 32 * row + what] += by; }
}  // namespace lockstep::knobs
