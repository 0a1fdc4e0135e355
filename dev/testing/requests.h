#pragma once

#include <fmt/format.h>

#include "node/resp/request_parser.h"

namespace lockstep::testing {

// What a request parser finds when it is given `input` in pieces of this size: "[GET|k]oversized[PING]ERR ...".
inline Bytes requests_in(View input, size_t piece_bytes, const resp::RequestLimits& limits) {
  using Found = resp::RequestParser::Found;
  resp::RequestParser parser;
  resp::Arguments arguments;
  Bytes pending;
  Bytes story;
  for (size_t at = 0; at < input.size(); at += piece_bytes) {
    pending.append(input.substr(at, piece_bytes));
    for (Found last = Found::kRequest; last != Found::kNothing;) {
      const auto [found, consumed] = parser.parse(pending, limits, arguments);
      if (found == Found::kMalformed) return story + parser.error();
      if (found == Found::kOversized) story += "oversized";
      if (found == Found::kRequest && !arguments.views.empty())
        story += fmt::format("[{}]", fmt::join(arguments.views, "|"));
      pending.erase(0, consumed);
      last = found;
    }
  }
  return story;
}

}  // namespace lockstep::testing
