// Looks at the requests that wait behind a connection's first one. Each question goes on from where it last stopped, so
// a long pipeline is parsed once for each.
#pragma once

#include <array>

#include "node/server/connection/inbox.h"
#include "node/server/session.h"

namespace lockstep::server {

class Clients;

class Preview {
 public:
  // `first_bytes` is the length of the first request in the inbox.
  Preview(Clients& clients, const Inbox& inbox, const uint32_t& first_bytes)
      : clients_(clients), inbox_(inbox), first_bytes_(first_bytes) {}

  static constexpr size_t kWritesCounted = 4;
  size_t writes_behind();   // up to that many
  bool write_may_follow();  // also in a request that is too long to be seen whole
  // One for the node itself, which may take long. Before the first is parsed.
  bool begins_with_slow_local();

  void warm(const Session& session);      // has the processor fetch the keys of the next reads
  void prefetch(const Session& session);  // starts their disk reads
  void on_request_done() { prefetched_ -= prefetched_ > 0 ? 1 : 0; }

 private:
  uint64_t start() const { return inbox_.offset() + first_bytes_; }
  void visit_from(uint64_t& offset, Visitor<bool(const commands::Command*, resp::Args)> visit);

  Clients& clients_;
  const Inbox& inbox_;
  const uint32_t& first_bytes_;
  // Offsets in the inbox.
  uint64_t warmed_until_ = 0;
  uint64_t prefetched_until_ = 0;
  uint64_t searched_until_ = 0;                        // for writes
  std::array<uint64_t, kWritesCounted> write_ends_{};  // of the last ones found, the latest first
  uint16_t prefetched_ = 0;                            // requests
};

}  // namespace lockstep::server
