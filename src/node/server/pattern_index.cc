#include "node/server/pattern_index.h"

#include "common/base/glob.h"
#include "node/server/limits.h"

namespace lockstep::server {
namespace {

constexpr uint64_t kLookupSteps = 64;
constexpr uint64_t kCandidateSteps = 8;

}  // namespace

PatternIndex::Entry PatternIndex::Entry::of(View pattern) {
  const auto [prefix, suffix] = literal_ends(pattern);
  return {prefix.size(), suffix.size(), prefix, suffix, pattern};
}

bool PatternIndex::each_candidate(View channel, std::optional<View> after, uint64_t& steps,
                                  Visitor<bool(View)> visit) const {
  auto next = after ? entries_.upper_bound(Entry::of(*after)) : entries_.begin();
  while (next != entries_.end() && next->prefix_size <= channel.size()) {
    const size_t prefix_size = next->prefix_size;
    const size_t suffix_size = next->suffix_size;
    steps += kLookupSteps;
    if (prefix_size + suffix_size <= channel.size()) {
      const Entry first{prefix_size, suffix_size, channel.substr(0, prefix_size),
                        channel.substr(channel.size() - suffix_size)};
      if (*next < first) next = entries_.lower_bound(first);
      for (; next != entries_.end() && next->prefix == first.prefix && next->suffix == first.suffix; ++next) {
        steps += kCandidateSteps;
        if (!visit(next->pattern)) return false;
      }
    }
    next = entries_.lower_bound({prefix_size, suffix_size + 1});
  }
  return true;
}

bool PatternIndex::matches(View pattern, View channel, uint64_t& steps) {
  uint64_t left = kMatchStepsMax;
  const bool match = glob_match_within(pattern, channel, left).value_or(false);
  steps += kMatchStepsMax - left;
  return match;
}

}  // namespace lockstep::server
