// A read that a client thread has the loop run, so that apply need not publish snapshots.
#pragma once

#include "node/machine/backend.h"

namespace lockstep::server {

struct RelayedRead {
  Bytes operation;
  resp::Protocol protocol = resp::Protocol::kResp2;
  bool timely = false;

  // Only the client thread uses these.
  machine::Backend::Wake wake = nullptr;  // null once nobody waits
  void* owner = nullptr;
  bool is_back = false;

  // The loop's, until it is back.
  machine::Backend::Waiter waiter;
  Task on_warm;
  bool is_done = false;
  Bytes reply;
  keyspace::Version version = 0;
  UnixMs time = 0;
};
using RelayedReadPtr = std::shared_ptr<RelayedRead>;

struct RelayHold final : machine::ReadHold {
  ~RelayHold() override { read->wake = nullptr; }
  bool waiting() const override { return !read->is_back; }

  const RelayedReadPtr read = std::make_shared<RelayedRead>();
};

}  // namespace lockstep::server
