// Keeps passwords out of error messages.
#pragma once

#include "common/base/bytes.h"

namespace lockstep {

// As in `host,password=...`, which some clients take.
inline bool has_password_option(View address) {
  return address.find("password=") != View::npos || address.find("Password=") != View::npos;
}

// Whether what was given for an address has that form, or a URL's, or is `user:password@host`. It must not be repeated.
inline bool may_hold_password(View address) {
  return address.find("://") != View::npos || address.find('@') != View::npos || has_password_option(address);
}

// What may be shown of a faulty address. Some clients take a password behind the port, so it ends where that does.
inline Bytes start_of_address(View address) {
  const size_t host_end = address.find_first_of(":,;=?/ ", address.starts_with('[') ? address.find(']') : 0);
  const bool has_port = host_end != View::npos && address[host_end] == ':';
  const size_t end = has_port ? address.find_first_not_of("0123456789", host_end + 1) : host_end;
  return Bytes(address.substr(0, end)) + (end == View::npos ? "" : "...");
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
