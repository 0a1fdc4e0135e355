#include "common/base/glob.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <vector>

namespace lockstep {
namespace {

// `at` is just past the bracket, and moves past the class. An unclosed class ends with the pattern. Visits the first
// and last character of each range, and returns whether the class is negated.
bool read_class(View pattern, size_t& at, auto visit) {
  const bool negated = at < pattern.size() && pattern[at] == '^';
  if (negated) ++at;
  for (; at < pattern.size(); ++at) {
    if (pattern[at] == ']') {
      ++at;
      break;
    }
    const size_t left = pattern.size() - at;
    const bool is_escaped = pattern[at] == '\\' && left >= 2;
    if (is_escaped) ++at;
    const auto first = static_cast<signed char>(pattern[at]);
    if (!is_escaped && left >= 3 && pattern[at + 1] == '-') at += 2;
    const auto last = static_cast<signed char>(pattern[at]);
    visit(std::min(first, last), std::max(first, last));
  }
  return negated;
}

bool class_matches(View pattern, size_t& at, char character) {
  bool found = false;
  const bool negated = read_class(pattern, at, [&](signed char low, signed char high) {
    found |= static_cast<signed char>(character) >= low && static_cast<signed char>(character) <= high;
  });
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

using Characters = std::bitset<256>;
size_t rank_of(auto character) { return static_cast<uint8_t>(character) ^ 0x80; }  // in the order of signed ones

// Likewise, and gives all that it matches.
Characters read_element(View pattern, size_t& at) {
  Characters characters;
  const char first = pattern[at++];
  if (first == '?') return ~characters;
  if (first != '[') return characters.set(rank_of(first == '\\' && at < pattern.size() ? pattern[at++] : first));
  const bool negated = read_class(pattern, at, [&](signed char low, signed char high) {
    if (low == high) return void(characters.set(rank_of(low)));
    characters |= ~Characters() >> (255 - (rank_of(high) - rank_of(low))) << rank_of(low);
  });
  return negated ? ~characters : characters;
}

// Reads the pattern once, and keeps a bit for each place in the text up to which it matches so far.
bool match_at_all_places(View pattern, View text, uint64_t& steps) {
  using Places = std::bitset<GlobMatch::kShortTextMax + 1>;
  constexpr uint64_t kStepsPerSet = 2;                // for going through one of those
  std::vector<std::pair<size_t, Places>> characters;  // each of the text's, and where it stands
  std::array<uint16_t, 256> numbers{};                // 1 + its index there
  for (size_t place = 0; place < text.size(); ++place) {
    const size_t rank = rank_of(text[place]);
    if (numbers[rank] == 0) {
      characters.emplace_back(rank, Places());
      numbers[rank] = characters.size();
    }
    characters[numbers[rank] - 1].second.set(place);
  }
  steps += text.size() + pattern.size();
  Places reached = 1;
  size_t first_reached = 0;
  for (size_t at = 0; at < pattern.size() && reached.any();) {
    if (pattern[at] == '*') {
      while (!reached[first_reached]) ++first_reached;
      reached = ~Places() << first_reached;
      at = pattern.find_first_not_of('*', at);
    } else {
      const Characters wanted = read_element(pattern, at);
      Places agreeing;
      for (const auto& [rank, places] : characters) {
        if (wanted[rank]) agreeing |= places;
        steps += wanted[rank] ? kStepsPerSet : 0;
      }
      reached = (reached & agreeing) << 1;
    }
    steps += (4 * kStepsPerSet) + (characters.size() / 4);
  }
  return reached[text.size()];
}

}  // namespace

std::optional<bool> GlobMatch::run(View pattern, View text, uint64_t& steps_left) {
  if (method_ == Method::kBacktracking || text.size() > kShortTextMax) return backtrack(pattern, text, steps_left);
  if (!answer_) {
    const uint64_t patience = (4 * (pattern.size() + text.size() + 1)) - backtracked_steps_;
    const uint64_t given = std::min(steps_left, patience);
    uint64_t left = given;
    const std::optional<bool> matched = backtrack(pattern, text, left);
    backtracked_steps_ += given - left;
    steps_left -= given - left;
    if (matched || given < patience) return matched;
    answer_ = match_at_all_places(pattern, text, owed_steps_);
  }
  const uint64_t paid = std::min(owed_steps_, steps_left);
  owed_steps_ -= paid;
  steps_left -= paid;
  return owed_steps_ == 0 ? answer_ : std::nullopt;
}

// Only the latest star is ever retried: whatever an earlier one could absorb, the latest can too.
std::optional<bool> GlobMatch::backtrack(View pattern, View text, uint64_t& steps_left) {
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
  return GlobMatch(GlobMatch::Method::kBacktracking).run(pattern, text, steps_left);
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
