#include "common/io/address.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include "common/base/passwords.h"

namespace lockstep::io {

Result<Address> Address::parse(View text) {
  constexpr size_t kHostBytesMax = 253;
  if (may_hold_password(text)) return failure("an address is HOST:PORT, with no scheme, user or password");
  const size_t colon = text.rfind(':');
  if (colon == View::npos) return failure("that is not an address: write HOST:PORT");

  View host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const bool ipv6 = bracketed && host.find(':') != View::npos;
  const auto allowed = [&](char c) {
    return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_' || (ipv6 && (c == ':' || c == '%'));
  };
  if (host.empty() || host.size() > kHostBytesMax || !std::all_of(host.begin(), host.end(), allowed)) {
    return failure("the address has no valid host: write HOST:PORT, or [IPV6]:PORT");
  }

  Address address{.host = Bytes(host)};
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, address.port);
  if (error != std::errc() || stop != end) return failure("the address has no valid port: the highest is 65535");
  return address;
}

Bytes Address::text() const {
  return host.find(':') == Bytes::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

bool Address::is_loopback() const {
  in_addr number{};
  if (inet_pton(AF_INET, host.c_str(), &number) == 1) return ntohl(number.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  return host == "localhost" || host == "::1";
}

}  // namespace lockstep::io
