#include "common/base/glob.h"

#include <algorithm>

namespace lockstep {
namespace {

// `at` is just past the bracket, and moves past the class. An unclosed class ends with the pattern.
bool class_matches(View pattern, size_t& at, char character) {
  const bool negated = at < pattern.size() && pattern[at] == '^';
  if (negated) ++at;
  bool found = false;
  for (; at < pattern.size(); ++at) {
    const size_t left = pattern.size() - at;
    if (pattern[at] == '\\' && left >= 2) {
      found |= pattern[++at] == character;
    } else if (pattern[at] == ']') {
      ++at;
      break;
    } else if (left >= 3 && pattern[at + 1] == '-') {
      const auto [low, high] =
          std::minmax<signed char>({static_cast<signed char>(pattern[at]), static_cast<signed char>(pattern[at + 2])});
      found |= static_cast<signed char>(character) >= low && static_cast<signed char>(character) <= high;
      at += 2;
    } else {
      found |= pattern[at] == character;
    }
  }
  return found != negated;
}

// Moves `at` past one element of the pattern other than a star.
bool element_matches(View pattern, size_t& at, char character) {
  const char first = pattern[at++];
  if (first == '?') return true;
  if (first == '[') return class_matches(pattern, at, character);
  if (first == '\\' && at < pattern.size()) return pattern[at++] == character;
  return first == character;
}

}  // namespace

// Only the latest star is ever retried: whatever an earlier one could absorb, the latest can too.
std::optional<bool> GlobMatch::run(View pattern, View text, uint64_t& steps_left) {
  if (text.empty()) return pattern.empty() || pattern == "*";
  while (matched_ < text.size() || (at_ < pattern.size() && pattern[at_] == '*')) {
    size_t at = at_;
    const bool star = at < pattern.size() && pattern[at] == '*';
    if (star && ++at == pattern.size()) return true;
    const bool agrees = star || (at < pattern.size() && element_matches(pattern, at, text[matched_]));
    if (at - at_ >= steps_left) return std::nullopt;
    steps_left -= std::max<size_t>(at - at_, 1);
    if (star) {
      after_star_ = at_ = at;
      matched_at_star_ = matched_;
    } else if (agrees) {
      at_ = at;
      ++matched_;
    } else if (after_star_ == View::npos) {
      return false;
    } else {
      at_ = after_star_;
      matched_ = ++matched_at_star_;
    }
  }
  return at_ == pattern.size();
}

std::optional<bool> glob_match_within(View pattern, View text, uint64_t& steps_left) {
  return GlobMatch().run(pattern, text, steps_left);
}

bool glob_match(View pattern, View text) {
  uint64_t steps_left = UINT64_MAX;
  return glob_match_within(pattern, text, steps_left).value_or(false);
}

LiteralEnds literal_ends(View pattern) {
  constexpr View kSpecial = "*?[\\";
  const View prefix = pattern.substr(0, pattern.find_first_of(kSpecial));
  // A class may be left open, and then takes in the rest of the pattern.
  const bool plain_end = prefix.size() < pattern.size() && pattern.find('[') == View::npos;
  return {prefix, plain_end ? pattern.substr(pattern.find_last_of(kSpecial) + 1) : View()};
}

}  // namespace lockstep
