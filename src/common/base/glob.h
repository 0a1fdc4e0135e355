// Redis's glob patterns: `*`, `?`, `[a-z]`, `[^a]` and the backslash.
#pragma once

#include <optional>

#include "common/base/bytes.h"

namespace lockstep {

// Takes at most about pattern size times text size steps.
bool glob_match(View pattern, View text);
// The same, deducting its steps from `steps_left`. Gives up, with no answer, when they run out.
std::optional<bool> glob_match_within(View pattern, View text, uint64_t& steps_left);

// A match that can be taken up again where its steps ran out. Each call is given the same pattern and text.
class GlobMatch {
 public:
  static constexpr size_t kShortTextMax = 1024;
  // Steps are charged as work, so those of old logs must stay as they were.
  enum class Method : uint8_t {
    kBacktracking,
    kLinearIfShort,  // once that proves slow on a short text, it tries all of the text's places at once
  };
  explicit GlobMatch(Method method = Method::kLinearIfShort) : method_(method) {}

  // As glob_match_within. With more steps than the pattern has bytes, it always gets further.
  std::optional<bool> run(View pattern, View text, uint64_t& steps_left);

 private:
  std::optional<bool> backtrack(View pattern, View text, uint64_t& steps_left);

  Method method_;
  uint64_t backtracked_steps_ = 0;
  std::optional<bool> answer_;  // of the other method,
  uint64_t owed_steps_ = 0;     // which is given once these have been deducted
  size_t at_ = 0;
  size_t matched_ = 0;
  size_t after_star_ = View::npos;
  size_t matched_at_star_ = 0;
};

// What every text that matches begins and ends with. They do not overlap.
struct LiteralEnds {
  View prefix;
  View suffix;
};
LiteralEnds literal_ends(View pattern);

}  // namespace lockstep
