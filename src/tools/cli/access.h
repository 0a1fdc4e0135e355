// The flags that say how to get into a server of the Redis protocol.
#pragma once

#include "tools/cli/flags.h"
#include "tools/transfer/client.h"

namespace lockstep::cli {

struct Access {
  Bytes user = "default";
  Bytes flag_prefix;
  Bytes password_file;
  Bytes authority_file;
  Bytes certificate_file;
  Bytes key_file;

  void declare(Flags& flags, View prefix, View server);
  void declare_certificate(Flags& flags, View server);  // for a server that asks its clients for one
  Result<transfer::Login> open(io::Env& env) const;
};

}  // namespace lockstep::cli
