// Keeps passwords out of error messages.
#pragma once

#include "common/base/bytes.h"

namespace lockstep {

// Whether what was given for an address has the form of a URL or of `user:password@host`, and so must not be repeated.
inline bool may_hold_password(View address) {
  const size_t at = address.rfind('@');
  return address.find("://") != View::npos || (at != View::npos && address.find(':') != View::npos);
}

// What may be shown of a server's answer to a login. One that does not know AUTH quotes its arguments, or their starts.
inline View without_password(View answer, View password) {
  constexpr size_t kTellingBytes = 8;
  if (password.empty()) return answer;
  for (const View ends : {"'`\"", " "}) {
    answer = answer.substr(0, answer.find_first_of(ends));
    if (answer.find(password.substr(0, kTellingBytes)) == View::npos) return answer;
  }
  return {};
}

}  // namespace lockstep
