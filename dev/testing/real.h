// Helpers for tests that run on the real Env.
#pragma once

#include "common/io/system.h"

namespace lockstep::testing {

// Runs the loop until `done`, which is asked every millisecond. False if `limit` passes first.
bool run_until(io::System& system, Visitor<bool()> done, Duration limit = 60s);

// A fresh directory, removed with all that it holds.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(View parent = {});
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const Bytes& path() const { return path_; }

 private:
  Bytes path_;
};

}  // namespace lockstep::testing
