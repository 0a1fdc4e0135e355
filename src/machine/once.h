// What ONCE remembers, as records that go cold like any other and outlive FLUSHALL.
//
// Each client has one record for good: the lowest number that it may still send, and for each number from there on
// whether it ran and where its reply is. Replies of all clients lie in one run of chunks, whose oldest are dropped
// when the run is too long, so a client that went away keeps no replies for ever.
#pragma once

#include "machine/request.h"

namespace lockstep::machine {

class OnceLedger {
 public:
  static constexpr uint64_t kWindow = 1024;
  static constexpr size_t kReplyBytesMax = kMiB;  // a larger reply is given once and then forgotten
  static constexpr View kReusedError = "ERR this ONCE id and number were already used for another command";

  OnceLedger(cache::Txn& txn, const Request& request, const Once& once);

  // If the number has been used, writes the first reply or the error that stands for it, and returns true.
  bool replay(resp::Reply& reply);
  void remember(View resp2, View resp3, uint64_t kept_bytes_max);

 private:
  uint64_t append_reply(View resp2, View resp3, uint64_t kept_bytes_max);
  cache::Record chunk(uint64_t number);

  cache::Txn& txn_;
  uint64_t sequence_;
  uint64_t fingerprint_;
  cache::Record client_;
};

}  // namespace lockstep::machine
