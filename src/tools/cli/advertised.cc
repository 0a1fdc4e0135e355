#include "tools/cli/advertised.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <span>

#include "common/base/logging.h"
#include "common/base/numbers.h"
#include "common/io/address.h"

namespace lockstep::cli {
namespace {

std::optional<uint16_t> port_in(absl::string_view text) {
  const int64_t port = parse_integer(from_absl(text)).value_or(0);
  return port > 0 && port <= UINT16_MAX ? std::optional<uint16_t>(port) : std::nullopt;
}

}  // namespace

Result<Advertised> Advertised::parse(View text) {
  const std::vector<absl::string_view> parts = absl::StrSplit(to_absl(text), ',');
  const View host = from_absl(parts.front());
  Advertised advertised;
  Result<io::Address> address = io::Address::parse(host);
  if (address.ok() && parts.size() == 1) {
    advertised.only_port = address->port;
  } else {
    const bool bare_ipv6 = std::ranges::count(host, ':') > 1 && !host.starts_with('[');
    address = io::Address::parse(bare_ipv6 ? fmt::format("[{}]:1", host) : fmt::format("{}:1", host));
  }
  if (!address.ok() || address->is_wildcard()) return failure("{} is not one machine's name or number", quoted(host));
  advertised.host = address->host;
  for (const absl::string_view part : std::span(parts).subspan(1)) {
    const std::pair<absl::string_view, absl::string_view> sides = absl::StrSplit(part, absl::MaxSplits('=', 1));
    const std::optional<uint16_t> listening = port_in(sides.first);
    const std::optional<uint16_t> published = port_in(sides.second);
    if (!listening || !published || !advertised.ports.emplace(*listening, *published).second) {
      return failure("{} is not LISTENING=PUBLISHED, for a port not named before", quoted(from_absl(part)));
    }
  }
  return advertised;
}

uint16_t Advertised::port_for(uint16_t listening) const {
  const auto found = ports.find(listening);
  return found == ports.end() ? only_port.value_or(listening) : found->second;
}

}  // namespace lockstep::cli
