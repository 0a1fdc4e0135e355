// The names for which a sentinel gives a node. `lockstep` goes by the client's address alone. `lockstep-0`,
// `lockstep-1` and so on each prefer one node, so that the programs of one address can spread over several.
#pragma once

#include <fmt/format.h>

#include "common/base/numbers.h"
#include "node/server/routing/locator.h"

namespace lockstep::server {

struct MasterName {
  static constexpr View kPlain = "lockstep";
  static constexpr int64_t kNumbers = 1000;

  std::optional<size_t> number;

  static std::optional<MasterName> parse(View text) {
    if (text == kPlain) return MasterName{};
    const int64_t number = parse_integer(text.substr(text.find('-') + 1)).value_or(-1);
    if (number < 0 || number >= kNumbers || MasterName{number}.text() != text) return std::nullopt;
    return MasterName{number};
  }
  Bytes text() const { return number ? fmt::format("{}-{}", kPlain, *number) : Bytes(kPlain); }
  Locator::Query query(View host) const { return {.host = host, .port = Port::kStrict, .preferred = number}; }
  auto operator<=>(const MasterName&) const = default;
};

}  // namespace lockstep::server
