// A temporary trace. Each thread of the first node and of the generator sends its counts for every 5 ms to the pipe
// $LAB, and the settings in $LAB_SETTINGS take turns of $LAB_TURN ms. See tools/lab.py.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <sstream>
#include <string>
#include <vector>

namespace lab {

// clang-format off
enum Knob { gather, spacing, peek, bg, stint, rest, drop, pool, own, rate, early, late, lazy, slice, nap, x1, x2, x3, kKnobs };
enum Count { bucket, role, setting, cpu, all_cpu, idle, turns, events, t_poll, t_events, t_posted, t_alarms, t_prompt, t_send,
  sends, batches, wakes, reply_wait, reply_n, disk_n, disk_held, disk_took, disk_max, submits, t_apply, apply_wait, apply_waits, applied,
  writes, write_log, write_apply, mail_n, mail_wait, turn_max, lent, lateness, late_stints, sleeps,
  g_due, g_full, g_reads, g_read_us, g_writes, g_write_us, g_late, g_drop, g_lag, g_queue_us, kCounts = 64 };
// clang-format on
using Record = std::array<uint32_t, kCounts>;
using Knobs = std::array<int, kKnobs>;

inline int64_t clock_us(clockid_t id = CLOCK_BOOTTIME) {
  timespec t{};
  clock_gettime(id, &t);
  return t.tv_sec * 1'000'000 + t.tv_nsec / 1000;
}

struct Setup {
  int fd = -1;
  bool is_node = false;
  int64_t turn_buckets = 40;
  std::vector<Knobs> settings;
  Setup() {
    std::string line;
    std::getline(std::ifstream("/proc/self/cmdline"), line);
    is_node = line.find("/node0") != std::string::npos;
    if (!getenv("LAB") || !(is_node || line.find("--one-of") != std::string::npos)) return;
    fd = open(getenv("LAB"), O_WRONLY | O_NONBLOCK);
    turn_buckets = atoi(getenv("LAB_TURN")) / 5;
    std::istringstream in(getenv("LAB_SETTINGS"));
    for (Knobs k; in >> k[0]; settings.push_back(k))
      for (int i = 1; i < kKnobs; ++i) in >> k[i];
  }
  // Each round has every setting once, in an order of its own.
  size_t setting_at(int64_t b) const {
    const uint64_t n = settings.size(), turn = b / turn_buckets;
    uint64_t seed = turn / n;
    std::array<uint8_t, 32> order{};
    for (uint64_t i = 0; i < n; ++i) {
      seed = seed * 6364136223846793005U + 1442695040888963407U;
      const uint64_t j = ((seed ^ (seed >> 29)) * 0x9E3779B97F4A7C15U >> 40) % (i + 1);
      order[i] = order[j];
      order[j] = i;
    }
    return order[turn % n];
  }
};
inline const Setup& setup() {
  static const Setup one;
  return one;
}
inline constexpr Knobs kDefaults = {800, 1000, 0, 1, 250, 20000, 0, 100000, 100, 100, 0, 20, 0, 4000, 0, 1, 2, 0};
inline std::atomic<const Knobs*> current = &kDefaults;
inline int knob(Knob k) { return (*current.load(std::memory_order_relaxed))[k]; }
inline void (*foresee)(void* handler, std::string_view bytes, bool is_last);
inline std::atomic<uint32_t> worst_lateness, forced_stints;

inline thread_local Record mine{};
inline void add(Count c, int64_t n = 1) { mine[c] += n; }
inline void top(Count c, int64_t n) { mine[c] = std::max<int64_t>(mine[c], n); }
inline thread_local int64_t lap_at;
inline void lap(Count c) {
  const int64_t t = clock_us();
  mine[c] += t - lap_at;
  lap_at = t;
}

inline void tick(int64_t now_us) {
  const Setup& s = setup();
  const uint32_t b = now_us / 5000;
  if (s.fd < 0 || b == mine[bucket]) return;
  thread_local std::vector<Record> out;
  thread_local int64_t last_cpu, last_all;
  thread_local const uint32_t who = !s.is_node ? 2 : gettid() == getpid() ? 0 : 1;
  if (who < 2) {
    const int64_t c = clock_us(CLOCK_THREAD_CPUTIME_ID);
    mine[cpu] = c - last_cpu;
    last_cpu = c;
  }
  if (who == 0) {
    const int64_t c = clock_us(CLOCK_PROCESS_CPUTIME_ID);
    mine[all_cpu] = c - last_all;
    last_all = c;
    mine[lateness] = worst_lateness.exchange(0);
    mine[late_stints] = forced_stints.exchange(0);
  }
  if (mine[bucket] != 0) out.push_back(mine);
  if (out.size() == 16) {
    (void)!write(s.fd, out.data(), 4096);
    out.clear();
  }
  mine = {};
  mine[bucket] = b;
  mine[role] = who;
  mine[setting] = s.setting_at(b);
  current = &s.settings[mine[setting]];
}

}  // namespace lab
