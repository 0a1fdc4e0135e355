// The files that people write by hand: settings, passwords and secrets.
#pragma once

#include <vector>

#include "common/base/status.h"

namespace lockstep {

View trimmed(View text);  // of white space

struct Line {
  size_t number = 0;  // from 1
  View text;
};

// Trimmed, and without a byte order mark, the empty lines and the comments, which start with `#`. Fails on UTF-16, and
// on a line with a character that cannot be seen. An error names the line and never quotes it.
Result<std::vector<Line>> lines_of(View text);

// Whether a line must be marked as a password or secret to be taken for one. Alone in its file, that is a rule or a
// heading. Beside other lines no shape tells a word from a note, so it is anything but 32 or more hexadecimal digits.
bool may_be_stray(View line, bool alone);

}  // namespace lockstep
