#include "common/base/lines.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>

namespace lockstep {
namespace {

// The first and last of each run of spaces, controls and marks beyond ASCII that editors show as a blank or not at all.
constexpr std::array<std::pair<View, View>, 7> kUnseen{{{"\u0080", "\u00a0"},
                                                        {"\u00ad", "\u00ad"},
                                                        {"\u2000", "\u200f"},
                                                        {"\u2028", "\xe2\x80\xaf"},
                                                        {"\u205f", "\u206f"},
                                                        {"\u3000", "\u3000"},
                                                        {"\ufeff", "\ufeff"}}};

bool has_control(View text) {
  return std::ranges::any_of(text, [](char c) { return c != '\t' && absl::ascii_iscntrl(c); });
}

bool has_unseen(View text) {
  for (; !text.empty(); text.remove_prefix(1)) {
    for (const auto& [first, last] : kUnseen) {
      if (const View next = text.substr(0, first.size()); first <= next && next <= last) return true;
    }
  }
  return false;
}

}  // namespace

View trimmed(View text) { return from_absl(absl::StripAsciiWhitespace(to_absl(text))); }

Result<std::vector<Line>> lines_of(View text) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff") || text.substr(0, 2).find('\0') != View::npos) {
    return failure("line 1 is in UTF-16; save the file as UTF-8");
  }
  std::vector<Line> lines;
  size_t number = 0;
  for (const absl::string_view raw : absl::StrSplit(absl::StripPrefix(to_absl(text), "\xef\xbb\xbf"), '\n')) {
    const Line line{++number, trimmed(from_absl(raw))};
    // In a comment too, where a lone CR would hide the lines after it.
    if (has_control(line.text)) {
      return failure("line {} has a control character; save the file as UTF-8 text with LF or CRLF line ends", number);
    }
    if (line.text.empty() || line.text.starts_with('#')) continue;
    if (has_unseen(line.text)) return failure("line {} has a no-break space or another invisible character", number);
    lines.push_back(line);
  }
  return lines;
}

bool may_be_stray(View line, bool alone) {
  constexpr size_t kDigitsLeast = 32;
  if (!alone) return line.size() < kDigitsLeast || !std::ranges::all_of(line, absl::ascii_isxdigit);
  const bool rule = std::ranges::all_of(line, [](char c) { return c == ' ' || c == '\xa0' || absl::ascii_ispunct(c); });
  return rule || (line.starts_with('[') && line.ends_with(']')) || line.ends_with(':');
}

}  // namespace lockstep
