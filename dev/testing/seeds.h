// Which seeds a random test runs.
#pragma once

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cstdlib>

#include "common/base/bytes.h"
#include "common/base/check.h"

namespace lockstep::testing {

// The first seed and how many: 1 and `count`, unless LOCKSTEP_SEEDS=FIRST:COUNT says otherwise.
inline std::pair<uint64_t, uint64_t> seeds(uint64_t count) {
  std::pair<uint64_t, uint64_t> range{1, count};
  if (const char* text = std::getenv("LOCKSTEP_SEEDS")) {  // NOLINT(concurrency-mt-unsafe): there is one thread
    const std::pair<Bytes, Bytes> parts = absl::StrSplit(text, ':');
    CHECK(absl::SimpleAtoi(parts.first, &range.first) && absl::SimpleAtoi(parts.second, &range.second));
  }
  return range;
}

}  // namespace lockstep::testing
