// A set of glob patterns that finds those which may match a channel without trying the rest. Patterns are ordered by
// the literal text that they begin and end with.
#pragma once

#include <optional>
#include <set>

#include "common/base/bytes.h"

namespace lockstep::server {

class PatternIndex {
 public:
  // The caller keeps the pattern's bytes in place until it erases it.
  void insert(View pattern) { entries_.insert(Entry::of(pattern)); }
  void erase(View pattern) { entries_.erase(Entry::of(pattern)); }

  // Visits the patterns that begin and end as the channel does, in a fixed order, from just behind `after`. It adds its
  // own work to `steps`. Returns false if `visit` stopped it by doing so.
  bool each_candidate(View channel, std::optional<View> after, uint64_t& steps, Visitor<bool(View)> visit) const;

  // A pattern that takes more than kMatchStepsMax steps does not match.
  static bool matches(View pattern, View channel, uint64_t& steps);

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

}  // namespace lockstep::server
