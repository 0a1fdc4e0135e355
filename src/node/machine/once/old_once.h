// What ONCE remembers under behaviour 1. Later behaviours only read it, and take it over (once.h).
//
// Each client has one record: the lowest number that it may still send, and for each number from there on whether it
// ran and where its reply is. Replies of all clients lie in one run of chunks, whose oldest are dropped when the run is
// too long.
#pragma once

#include "node/machine/once/once_id.h"

namespace lockstep::machine {

class OldOnceLedger {
 public:
  OldOnceLedger(cache::Txn& txn, View record_name) : txn_(txn), client_(txn.find(keyspace::kOnceSpace, record_name)) {}

  static Bytes record_name(View client);
  static std::optional<OnceName> id_of(View record_name);  // nothing if the record is not a client's
  static bool holds_replies(View record_name) { return record_name.starts_with('r'); }

  bool knows_client() const { return client_.exists(); }
  // Nothing if the number may still run. Else its reply as `KeptReply::encode` made it, or an empty view if forgotten.
  std::optional<View> find(uint64_t sequence);
  void remember(uint64_t sequence, View reply, uint64_t kept_bytes_max);  // an empty reply is forgotten at once

  std::vector<uint64_t> numbers_run() const;  // in order
  void erase() { client_.erase(); }

 private:
  uint64_t append_reply(View reply, uint64_t kept_bytes_max);
  cache::Record chunk(uint64_t number);

  cache::Txn& txn_;
  cache::Record client_;
};

}  // namespace lockstep::machine
