// Addresses as operators write them: "host:port", with an IPv6 host in brackets.
#pragma once

#include "common/base/status.h"

namespace lockstep::io {

struct Address {
  Bytes host;  // without brackets
  uint16_t port = 0;

  static Result<Address> parse(View text);
  Bytes text() const;
  bool is_loopback() const;  // by its spelling: "localhost" or a loopback number
  bool is_wildcard() const { return host == "0.0.0.0" || host == "::"; }
};

}  // namespace lockstep::io
