#include "node/resp/request_parser.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <charconv>
#include <utility>

namespace lockstep::resp {
namespace {

// Redis's own bounds. What exceeds them is taken for garbage, and not skipped.
constexpr int64_t kCountMax = INT32_MAX;
constexpr int64_t kLengthMax = 512 * kMiB;
constexpr size_t kDigitsMax = 10;
constexpr size_t kShortCountMax = 64;

enum class Line : uint8_t { kRead, kIncomplete, kMalformed };

// Reads the number in the line "<type><number>\r\n" at `at`, and steps over the line.
[[gnu::always_inline]] inline Line read_number(View input, size_t& at, int64_t& number) {
  size_t next = at + 1;
  const bool negative = next < input.size() && input[next] == '-';
  const size_t first = next += negative ? 1 : 0;
  int64_t value = 0;
  for (; next < input.size() && input[next] >= '0' && input[next] <= '9'; ++next) {
    if (next - first == kDigitsMax) return Line::kMalformed;
    value = value * 10 + (input[next] - '0');
  }
  if (next == input.size()) return Line::kIncomplete;
  if (next == first || input[next] != '\r') return Line::kMalformed;
  if (next + 1 == input.size()) return Line::kIncomplete;
  if (input[next + 1] != '\n') return Line::kMalformed;
  number = negative ? -value : value;
  at = next + 2;
  return Line::kRead;
}

// As `read_number`, for a line of that type with up to four digits. Returns false for any other, or an incomplete one.
[[gnu::always_inline]] inline bool read_short_number(const char*& at, const char* end, char type, size_t& number) {
  const auto digit_at = [](const char* place) -> size_t { return static_cast<uint8_t>(*place - '0'); };
  if (end - at < 4 || at[0] != type || digit_at(at + 1) > 9) return false;
  number = digit_at(at + 1);
  const char* const digits_end = std::min(end - at, ptrdiff_t{7}) - 2 + at;
  for (at += 2; at < digits_end && digit_at(at) <= 9; ++at) number = (number * 10) + digit_at(at);
  at += 2;
  return View(at - 2, 2) == "\r\n";
}

bool is_space(char character) { return absl::ascii_isspace(static_cast<unsigned char>(character)); }

// `line` starts behind a backslash in double quotes, and is not empty.
char take_escape(View& line) {
  uint8_t code = 0;
  if (line.size() >= 3 && line[0] == 'x' &&
      std::from_chars(&line[1], line.data() + 3, code, 16).ptr == line.data() + 3) {
    line.remove_prefix(3);
    return static_cast<char>(code);
  }
  const char letter = line.front();
  line.remove_prefix(1);
  const size_t known = View("nrtba").find(letter);
  return known == View::npos ? letter : View("\n\r\t\b\a")[known];
}

// Appends the word at the front of `line`. False if a quote is left open, or closed in the middle of a word.
bool take_word(View& line, Bytes& out) {
  char quote = 0;
  while (!line.empty() && (quote != 0 || !is_space(line.front()))) {
    char character = line.front();
    line.remove_prefix(1);
    if (quote == 0 && (character == '"' || character == '\'')) {
      quote = character;
      continue;
    }
    if (quote != 0 && character == quote) return line.empty() || is_space(line.front());
    if (character == '\\' && !line.empty() && (quote == '"' || (quote == '\'' && line.front() == quote))) {
      character = take_escape(line);
    }
    out.push_back(character);
  }
  return quote == 0;
}

}  // namespace

size_t parse_short_request(View input, const RequestLimits& limits, std::vector<View>& views) {
  const char* at = input.data();
  const char* const end = at + input.size();
  size_t count = 0;
  if (!read_short_number(at, end, '*', count) || count > std::min(kShortCountMax, limits.arguments)) return 0;
  views.clear();
  size_t weight = count * kArgumentOverheadBytes;
  for (size_t length = 0; count > 0; --count, at += length + 2) {
    if (!read_short_number(at, end, '$', length) || std::cmp_less(end - at, length + 2)) return 0;
    if (View(at + length, 2) != "\r\n") return 0;
    views.emplace_back(at, length);
    weight += length;
  }
  return weight <= limits.bytes ? at - input.data() : 0;
}

RequestParser::Result RequestParser::parse(View input, const RequestLimits& limits, Arguments& out) {
  if (is_between_requests()) {
    if (const size_t bytes = parse_short_request(input, limits, out.views)) return {Found::kRequest, bytes};
  }
  out.views.clear();
  if (skipping_) return skip(input);
  if (input.empty()) return {};
  if (input.front() != '*') return parse_inline(input, limits, out);
  if (scanned_ > 0) {
    // Views cannot be kept while the input grows and moves, so they are gathered in a second pass, once all is here.
    const Result rest = parse_array(input, limits, nullptr);
    if (rest.found != Found::kRequest) return rest;
  }
  return parse_array(input, limits, &out.views);
}

RequestParser::Result RequestParser::parse_array(View input, const RequestLimits& limits, std::vector<View>* views) {
  size_t at = scanned_;
  size_t missing = missing_;
  size_t weight = weight_;
  if (at == 0) {
    int64_t count = 0;
    const Line line = read_number(input, at, count);
    if (line == Line::kIncomplete) return {};
    if (line == Line::kMalformed || count > kCountMax) return fail(Fault::kCount);
    missing = std::max<int64_t>(count, 0);
    skipping_ = missing > limits.arguments;
  }
  for (; missing > 0 && !skipping_; --missing) {
    size_t start = at;
    size_t length = 0;
    if (!read_length(input, start, length)) break;
    const size_t end = start + length + 2;
    if (weight + length + kArgumentOverheadBytes > limits.bytes) {
      skipping_ = true;
      break;
    }
    if (end > input.size()) {
      awaited_ = end;
      break;
    }
    if (input[end - 2] != '\r' || input[end - 1] != '\n') return fail(Fault::kLineEnd);
    if (views != nullptr) views->emplace_back(input.data() + start, length);
    weight += length + kArgumentOverheadBytes;
    at = end;
  }
  if (missing == 0) return finish(at);
  scanned_ = at;
  missing_ = missing;
  weight_ = weight;
  return skipping_ ? Result{Found::kOversized, 0} : stopped(0);
}

// False if the line at `at` is incomplete or, with `fault_` set, is not the length of an argument.
inline bool RequestParser::read_length(View input, size_t& at, size_t& length) {
  if (at == input.size()) return false;
  if (input[at] != '$') {
    unexpected_ = input[at];
    fault_ = Fault::kNotBulk;
    return false;
  }
  int64_t number = 0;
  const Line line = read_number(input, at, number);
  if (line == Line::kMalformed || number < 0 || number > kLengthMax) {
    fault_ = Fault::kLength;
    return false;
  }
  length = number;
  return line == Line::kRead;
}

RequestParser::Result RequestParser::skip(View input) {
  size_t at = std::exchange(scanned_, 0);
  awaited_ = 0;
  for (;;) {
    const size_t passed = std::min<size_t>(unskipped_, input.size() - at);
    at += passed;
    unskipped_ -= passed;
    if (unskipped_ == 0 && missing_ == 0) return finish(at);
    size_t length = 0;
    if (!read_length(input, at, length)) return stopped(at);
    unskipped_ = length + 2;
    --missing_;
  }
}

RequestParser::Result RequestParser::parse_inline(View input, const RequestLimits& limits, Arguments& out) {
  const size_t end = input.find('\n', scanned_);
  if (std::min(end, input.size()) > std::min(kInlineBytesMax, limits.bytes)) return fail(Fault::kLongInline);
  if (end == View::npos) {
    scanned_ = input.size();
    return {};
  }
  View line = input.substr(0, end);
  out.unquoted.clear();
  out.unquoted.reserve(line.size());  // so that earlier words stay in place
  for (;;) {
    while (!line.empty() && is_space(line.front())) line.remove_prefix(1);
    if (line.empty()) return finish(end + 1);
    const size_t start = out.unquoted.size();
    if (!take_word(line, out.unquoted)) return fail(Fault::kQuotes);
    out.views.push_back(View(out.unquoted).substr(start));
  }
}

bool RequestParser::abandon() {
  if (skipping_ || missing_ == 0) return false;
  skipping_ = true;
  return true;
}

RequestParser::Result RequestParser::fail(Fault fault) {
  fault_ = fault;
  return stopped(0);
}

RequestParser::Result RequestParser::finish(size_t consumed) {
  *this = {};
  return {Found::kRequest, consumed};
}

Bytes RequestParser::error() const {
  switch (fault_) {
    case Fault::kCount:
      return "ERR Protocol error: invalid multibulk length";
    case Fault::kLength:
      return "ERR Protocol error: invalid bulk length";
    case Fault::kNotBulk:
      return fmt::format("ERR Protocol error: expected '$', got '{}'", unexpected_);
    case Fault::kLineEnd:
      return "ERR Protocol error: an argument is longer than its stated length";
    case Fault::kLongInline:
      return "ERR Protocol error: too big inline request";
    case Fault::kQuotes:
      return "ERR Protocol error: unbalanced quotes in request";
    case Fault::kNone:
      break;
  }
  return {};
}

}  // namespace lockstep::resp
