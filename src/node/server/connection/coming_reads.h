// The keys that a thread's connections are about to read. A lookup waits for memory two or three times, one after the
// other, and the waits of several lookups can overlap. Preview does the same within one pipeline. It changes no outcome.
#pragma once

#include <vector>

#include "node/machine/backend.h"

namespace lockstep::server {

// Of a plain read with so many arguments, its name included. Its keys begin after that.
inline size_t end_of_likely_keys(const commands::Command& command, size_t arguments) {
  return command.keys.last < 0 ? arguments : std::min<size_t>(arguments, 2);
}

class ComingReads {
 public:
  void note(View input, int database);  // if that begins with a plain read
  void warm(machine::Backend& backend, size_t thread) {
    if (hashes_.empty()) return;
    backend.expect_keys(database_, hashes_, thread);
    hashes_.clear();
  }

 private:
  std::vector<View> args_;
  std::vector<uint64_t> hashes_;
  int database_ = 0;  // of the first
};

}  // namespace lockstep::server
