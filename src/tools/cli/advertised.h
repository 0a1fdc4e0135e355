// The value of --advertise: a host, and then for each port that a container publishes under another number
// `,LISTENING=PUBLISHED`. A process with a single such port may write HOST:PORT.
#pragma once

#include <map>
#include <optional>

#include "common/base/status.h"

namespace lockstep::cli {

struct Advertised {
  Bytes host;
  std::map<uint16_t, uint16_t> ports;
  std::optional<uint16_t> only_port;

  static Result<Advertised> parse(View text);
  uint16_t port_for(uint16_t listening) const;
};

}  // namespace lockstep::cli
