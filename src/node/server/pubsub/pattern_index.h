// A set of glob patterns that finds those which may match a channel without trying the rest. Patterns are ordered by
// the literal text that they begin and end with.
#pragma once

#include <optional>
#include <set>

#include "common/base/glob.h"

namespace lockstep::server {

class PatternIndex {
 public:
  // The caller keeps the pattern's bytes in place until it erases it.
  void insert(View pattern) { entries_.insert(Entry::of(pattern)); }
  void erase(View pattern) { entries_.erase(Entry::of(pattern)); }

  // Visits the patterns that begin and end as the channel does, in a fixed order, from just behind `after`. It adds its
  // own work to `steps`. Returns false if `visit` stopped it by doing so.
  bool each_candidate(View channel, std::optional<View> after, uint64_t& steps, Visitor<bool(View)> visit) const;

  bool contains(View pattern) const { return entries_.contains(Entry::of(pattern)); }

 private:
  struct Entry {
    size_t prefix_size = 0;
    size_t suffix_size = 0;
    View prefix;
    View suffix;
    View pattern;

    static Entry of(View pattern);
    auto operator<=>(const Entry&) const = default;
  };

  std::set<Entry> entries_;
};

// Finds the patterns that match one channel, a slice at a time. The index may change in between.
class PatternSearch {
 public:
  // Adds its work to `steps`, and returns false if that came to `steps_max` before the end. Once it has returned true,
  // it is ready for another channel.
  bool run(const PatternIndex& patterns, View channel, uint64_t& steps, uint64_t steps_max, Visitor<void(View)> found);

  bool begun() const { return last_.has_value(); }
  // The pattern that has taken the last slice whole, if one has.
  std::optional<View> stuck_on() const { return stuck_ ? std::optional<View>(last_) : std::nullopt; }

 private:
  std::optional<Bytes> last_;       // that it has tried
  std::optional<GlobMatch> match_;  // of that one, unless it is done
  bool stuck_ = false;
};

}  // namespace lockstep::server
