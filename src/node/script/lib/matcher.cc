#include "node/script/lib/matcher.h"

#include <absl/strings/ascii.h>

namespace lockstep::script {
namespace {

constexpr int kDepthMax = 400;

bool in_class(char name, uint8_t byte) {
  bool inside = false;
  switch (absl::ascii_tolower(name)) {
    case 'a':
      inside = absl::ascii_isalpha(byte);
      break;
    case 'c':
      inside = absl::ascii_iscntrl(byte);
      break;
    case 'd':
      inside = absl::ascii_isdigit(byte);
      break;
    case 'l':
      inside = absl::ascii_islower(byte);
      break;
    case 'p':
      inside = absl::ascii_ispunct(byte);
      break;
    case 's':
      inside = absl::ascii_isspace(byte);
      break;
    case 'u':
      inside = absl::ascii_isupper(byte);
      break;
    case 'w':
      inside = absl::ascii_isalnum(byte);
      break;
    case 'x':
      inside = absl::ascii_isxdigit(byte);
      break;
    case 'z':
      inside = byte == 0;
      break;
    default:
      return static_cast<uint8_t>(name) == byte;
  }
  return inside == absl::ascii_islower(name);
}

bool in_brackets(View set, uint8_t byte) {
  const bool negated = set[1] == '^';
  const size_t end = set.size() - 1;
  for (size_t i = negated ? 2 : 1; i < end; ++i) {
    const auto first = static_cast<uint8_t>(set[i]);
    bool inside = first == byte;
    if (first == '%') {
      inside = in_class(set[++i], byte);
    } else if (set[i + 1] == '-' && i + 2 < end) {
      i += 2;
      inside = first <= byte && byte <= static_cast<uint8_t>(set[i]);
    }
    if (inside) return !negated;
  }
  return negated;
}

}  // namespace

Matcher::Matcher(lua_State* lua, View subject, View pattern)
    : lua_(lua), subject_(subject), pattern_(pattern.substr(0, pattern.find('\0'))) {
  charge(8 + pattern.size() / 32);
}

std::optional<size_t> Matcher::match_at(size_t offset) {
  captures_ = 0;
  const size_t end = match(offset, 0);
  if (end == kFailed) return std::nullopt;
  matched_ = subject_.substr(offset, end - offset);
  return end;
}

void Matcher::push_capture(int index) {
  if (index >= captures_) {
    if (index != 0) raise(lua_, "invalid capture index");
    push(lua_, matched_);
    return;
  }
  const Capture& capture = capture_[index];
  switch (capture.kind) {
    case Capture::Kind::kOpen:
      raise(lua_, "unfinished capture");
    case Capture::Kind::kText:
      push(lua_, subject_.substr(capture.begin, capture.end - capture.begin));
      break;
    case Capture::Kind::kPosition:
      lua_pushnumber(lua_, static_cast<double>(capture.begin + 1));
      break;
  }
}

int Matcher::push_captures() {
  const int count = std::max(captures_, 1);
  luaL_checkstack(lua_, count, "too many captures");
  for (int index = 0; index < count; ++index) push_capture(index);
  return count;
}

View Matcher::set_at(size_t item) const {
  if (pattern_[item] == '%') {
    if (item + 1 == pattern_.size()) raise(lua_, "malformed pattern (ends with '%')");
    return pattern_.substr(item, 2);
  }
  if (pattern_[item] != '[') return pattern_.substr(item, 1);
  size_t end = item + (pattern_at(item + 1) == '^' ? 2 : 1);
  while (true) {  // the first character is a member even if it is ']'
    if (end >= pattern_.size()) raise(lua_, "malformed pattern (missing ']')");
    end += pattern_[end] == '%' ? 2 : 1;
    if (pattern_at(end) == ']') break;
  }
  charge((end - item) / 2);
  return pattern_.substr(item, end + 1 - item);
}

bool Matcher::accepts(View set, size_t at) const {
  charge(1 + set.size() / 2);
  if (at >= subject_.size()) return false;
  const auto byte = static_cast<uint8_t>(subject_[at]);
  switch (set[0]) {
    case '.':
      return true;
    case '%':
      return in_class(set[1], byte);
    case '[':
      return in_brackets(set, byte);
    default:
      return set[0] == subject_[at];
  }
}

size_t Matcher::match(size_t at, size_t item) {
  charge(2);
  if (nesting_.enter() > kDepthMax) raise(lua_, "pattern too complex");
  const size_t end = match_items(at, item);
  nesting_.leave();
  return end;
}

size_t Matcher::match_items(size_t at, size_t item) {
  while (at != kFailed && item < pattern_.size()) {
    const char first = pattern_[item];
    const char second = pattern_at(item + 1);
    if (first == '(') return open_capture(at, item);
    if (first == ')') return close_capture(at, item);
    if (first == '$' && second == '\0') return at == subject_.size() ? at : kFailed;
    if (first == '%' && (second == 'b' || second == 'f' || absl::ascii_isdigit(second))) {
      at = match_special(at, item);
      continue;
    }
    const View set = set_at(item);
    item += set.size();
    const char repeat = pattern_at(item);
    if (repeat == '*') return longest(at, set, item + 1);
    if (repeat == '-') return shortest(at, set, item + 1);
    const bool accepted = accepts(set, at);
    if (repeat == '?') {
      ++item;
      if (const size_t end = accepted ? match(at + 1, item) : kFailed; end != kFailed) return end;
    } else if (!accepted) {
      return kFailed;
    } else if (repeat == '+') {
      return longest(at + 1, set, item + 1);
    } else {
      ++at;
    }
  }
  return at;
}

size_t Matcher::open_capture(size_t at, size_t item) {
  if (captures_ == LUA_MAXCAPTURES) raise(lua_, "too many captures");
  const bool position = pattern_at(item + 1) == ')';
  capture_[captures_++] = {position ? Capture::Kind::kPosition : Capture::Kind::kOpen, at, at};
  const size_t end = match(at, item + (position ? 2 : 1));
  if (end == kFailed) --captures_;
  return end;
}

size_t Matcher::close_capture(size_t at, size_t item) {
  int index = captures_ - 1;
  while (index >= 0 && capture_[index].kind != Capture::Kind::kOpen) --index;
  if (index < 0) raise(lua_, "invalid pattern capture");
  Capture& capture = capture_[index];
  capture.kind = Capture::Kind::kText;
  capture.end = at;
  const size_t end = match(at, item + 1);
  if (end == kFailed) capture.kind = Capture::Kind::kOpen;
  return end;
}

size_t Matcher::longest(size_t at, View set, size_t rest) {
  size_t last = at;
  while (accepts(set, last)) ++last;
  for (;; --last) {
    const size_t end = match(last, rest);
    if (end != kFailed || last == at) return end;
  }
}

size_t Matcher::shortest(size_t at, View set, size_t rest) {
  for (;; ++at) {
    const size_t end = match(at, rest);
    if (end != kFailed || !accepts(set, at)) return end;
  }
}

size_t Matcher::match_special(size_t at, size_t& item) {
  charge(2);
  const char kind = pattern_[item + 1];
  item += 2;
  if (kind == 'b') {
    item += 2;
    if (item > pattern_.size()) raise(lua_, "unbalanced pattern");
    return balanced(at, pattern_[item - 2], pattern_[item - 1]);
  }
  if (kind == 'f') {
    if (pattern_at(item) != '[') raise(lua_, "missing '[' after '%f' in pattern");
    const View set = set_at(item);
    item += set.size();
    const auto byte_at = [&](size_t offset) { return offset < subject_.size() ? subject_[offset] : '\0'; };
    return !in_brackets(set, byte_at(at - 1)) && in_brackets(set, byte_at(at)) ? at : kFailed;
  }
  const int index = kind - '1';
  if (index < 0 || index >= captures_ || capture_[index].kind == Capture::Kind::kOpen) {
    raise(lua_, "invalid capture index");
  }
  const Capture& capture = capture_[index];
  const View text = subject_.substr(capture.begin, capture.end - capture.begin);
  charge(text.size() / 32);
  return capture.kind == Capture::Kind::kText && subject_.substr(at).starts_with(text) ? at + text.size() : kFailed;
}

size_t Matcher::balanced(size_t at, char opening, char closing) {
  if (at >= subject_.size() || subject_[at] != opening) return kFailed;
  for (size_t open = 1; ++at < subject_.size();) {
    charge(1);
    if (subject_[at] == closing) {
      if (--open == 0) return at + 1;
    } else if (subject_[at] == opening) {
      ++open;
    }
  }
  return kFailed;
}

}  // namespace lockstep::script
