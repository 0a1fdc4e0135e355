// An experiment's settings, which another process changes while this one runs.
#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <cstdlib>
namespace lockstep::io {
inline volatile long* knobs() {
  static volatile long* all = [] {
    const char* path = getenv("KNOBS");
    return static_cast<long*>(path ? mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ::open(path, O_RDWR), 0)
                                   : calloc(1, 4096));
  }();
  return all;
}
enum Knob { kSpacing, kPin, kNap, kLoopNap, kNoLoop, kIdle, kEvents, kSliceKnob, kA, kB, kC, kD, kE, kF };
inline long knob(Knob which, long usual = 0) {
  const long set = knobs()[which];
  return set ? set : usual;
}
}  // namespace lockstep::io
