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

// Whether a line that should be a bare password or secret could be something that a stranger can guess: a rule or a
// heading, and if it is not alone in its file, also a short or plain word, a phrase or another language's comment.
bool may_be_stray(View line, bool alone);

}  // namespace lockstep
