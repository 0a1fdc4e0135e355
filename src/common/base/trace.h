// TEMPORARY. A trace of spans, written to $LS_TRACE/PID. tools/stall_trace.py reads it.
#pragma once
#include <fcntl.h>
#include <time.h>
#include <unistd.h>
#include <cstdint>
#include <cstdlib>
#include <mutex>
#include <string>
#include <vector>
namespace lockstep::trace {
enum Kind : uint16_t { kTurn, kEntry, kArrive, kPump, kWait, kCongested, kHeld, kRead, kFileWrite, kFileRead, kSync, kRemove, kBatch, kFull, kSubmit, kMerge, kRoom, kPhase, kFit, kOwn };
struct Event { int64_t end; uint32_t us; uint16_t kind, thread; uint32_t a, b; };
inline int64_t clock_us(clockid_t id) { timespec t; clock_gettime(id, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
inline int64_t now() { return clock_us(CLOCK_REALTIME); }
inline double knob(const char* name, double usual) { const char* text = getenv(name); return text ? atof(text) : usual; }
inline void note(Kind kind, int64_t began, uint64_t a = 0, uint64_t b = 0) {
  static const int file = getenv("LS_TRACE") ? open((std::string(getenv("LS_TRACE")) + "/" + std::to_string(getpid())).c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644) : -1;
  if (file < 0) return;
  static std::mutex mutex;
  static auto& events = *new std::vector<Event>;
  thread_local const uint16_t thread = gettid() - getpid();
  const int64_t end = now();
  const std::lock_guard lock(mutex);
  events.push_back({end, uint32_t(end - began), kind, thread, uint32_t(a), uint32_t(b)});
  if (events.size() < 1024) return;
  (void)!write(file, events.data(), events.size() * sizeof(Event));
  events.clear();
}
struct Span {
  Kind kind; uint64_t a = 0, b = 0; int64_t least = 0; int64_t began = now();
  ~Span() { if (now() - began >= least) note(kind, began, a, b); }
};
}
