// Lua 5.1's patterns. Its own matcher can backtrack for hours, or overflow the C stack, without a call that could be
// metered; this one charges every step.
#pragma once

#include <array>
#include <optional>

#include "node/script/vm/lua.h"

namespace lockstep::script {

class Matcher {
 public:
  // A pattern ends at its first zero byte. A malformed one raises an error when the match gets that far.
  Matcher(lua_State* lua, View subject, View pattern);

  // Where a match that starts at `offset` ends.
  std::optional<size_t> match_at(size_t offset);

  // Of the last match. With no captures in the pattern, the whole match counts as the first.
  int captures() const { return captures_; }
  void push_capture(int index);
  int push_captures();

 private:
  static constexpr size_t kFailed = SIZE_MAX;
  struct Capture {
    enum class Kind : uint8_t { kOpen, kText, kPosition };
    Kind kind;
    size_t begin;
    size_t end;
  };

  // `at` is an offset in the subject and `item` one in the pattern. Each returns the end of the match, or kFailed.
  size_t match(size_t at, size_t item);
  size_t match_items(size_t at, size_t item);
  size_t open_capture(size_t at, size_t item);
  size_t close_capture(size_t at, size_t item);
  size_t longest(size_t at, View set, size_t rest);
  size_t shortest(size_t at, View set, size_t rest);
  // For %b, %f and %1 to %9: matches only that item, and moves `item` past it.
  size_t match_special(size_t at, size_t& item);
  size_t balanced(size_t at, char opening, char closing);

  char pattern_at(size_t item) const { return item < pattern_.size() ? pattern_[item] : '\0'; }
  View set_at(size_t item) const;  // the text of a character, a class or a bracketed set
  bool accepts(View set, size_t at) const;

  lua_State* lua_;
  View subject_;
  View pattern_;
  View matched_;
  Nesting nesting_;
  int captures_ = 0;
  std::array<Capture, LUA_MAXCAPTURES> capture_;
};

}  // namespace lockstep::script
