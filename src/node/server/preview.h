// Looks at the requests that wait behind a connection's first one. Each question goes on from where it last stopped, so
// a long pipeline is parsed once for each.
#pragma once

#include "node/server/inbox.h"
#include "node/server/session.h"

namespace lockstep::server {

class Clients;

class Preview {
 public:
  // `first_bytes` is the length of the first request in the inbox.
  Preview(Clients& clients, const Inbox& inbox, const uint32_t& first_bytes)
      : clients_(clients), inbox_(inbox), first_bytes_(first_bytes) {}

  bool write_follows();
  bool write_may_follow();  // also in a request that is too long to be seen whole
  bool has_searched() const { return searched_until_ > start(); }
  void skip_reads(size_t bytes) { searched_until_ = std::max(searched_until_, start() + bytes); }  // just behind it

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
  uint64_t searched_until_ = 0;  // for a write
  uint64_t write_until_ = 0;     // the end of the last one found
  uint16_t prefetched_ = 0;      // requests
};

}  // namespace lockstep::server
