#include "node/server/pubsub/pattern_index.h"

#include <utility>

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

bool PatternSearch::run(const PatternIndex& patterns, View channel, uint64_t& steps, uint64_t steps_max,
                        Visitor<void(View)> found) {
  const auto go_on = [&](View pattern) {
    const uint64_t given = steps_max - std::min(steps, steps_max) + pattern.size() + 1;
    uint64_t left = given;
    const std::optional<bool> matches = match_->run(pattern, channel, left);
    steps += matches ? given - left : given;
    if (matches) match_.reset();
    if (matches.value_or(false)) found(pattern);
    return matches && steps < steps_max;
  };
  stuck_ = false;
  if (last_ && match_ && patterns.contains(*last_) && !go_on(*last_)) {
    stuck_ = match_.has_value();
    return false;
  }
  const std::optional<Bytes> after = std::exchange(last_, std::nullopt);
  return patterns.each_candidate(channel, after, steps, [&](View pattern) {
    match_.emplace();
    if (!go_on(pattern)) last_ = pattern;
    return !last_;
  });
}

}  // namespace lockstep::server
