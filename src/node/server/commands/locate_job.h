// A command's wait to learn which node it may name.
#pragma once

#include "node/server/clients.h"

namespace lockstep::server {

class LocateJob final : public Job {
 public:
  explicit LocateJob(const Call& call) : host(host_of(call.connection.socket())), inquiry(call.clients.locator) {}

  static LocateJob& of(Call& call) { return call.connection.job<LocateJob>(call); }
  static Flow wait(Call& call) {
    return call.connection.wait_in_time(Wait::kProgress, "other nodes are slow to answer");
  }

  const Bytes host;
  Locator::Inquiry inquiry;
};

}  // namespace lockstep::server
