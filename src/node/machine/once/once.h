// What ONCE remembers, as records that go cold like any other and outlive FLUSHALL.
//
// Each id has one small record for good (once_id.h), which also holds its latest small reply. Other replies lie on two
// *shelves*, one for small and one for large replies, so that the large cannot push out the small. A shelf is two
// spaces: when the newer is full the older is dropped whole, which reads nothing. Ids and shelves each have a share of
// the cluster's capacity, so they never leave it without room for data.
#pragma once

#include "node/machine/once/old_once.h"
#include "node/machine/request.h"

namespace lockstep::machine {

uint64_t fingerprint_of(const Request& request);  // of its commands and its database. A client can make two alike
StrongHash strong_hash_of(const Request& request);
// For a number that has run. `kept` is empty if its reply has been forgotten.
void give_kept_reply(View kept, const Request& request, resp::Reply& reply);

class OnceLedger {
 public:
  static constexpr size_t kSmallReplyBytesMax = kKiB;
  static constexpr size_t kReplyBytesMax = kMiB;  // a larger reply is given once and then forgotten
  static constexpr View kReusedError = "ERR this ONCE id and number were already used for another command";
  static constexpr View kOthersError = "NOPERM this ONCE id belongs to another user";

  OnceLedger(keyspace::Context& context, const Request& request, const Once& once);

  // If the number has been used, or the id is another user's, writes the first reply or an error, and returns true.
  bool replay(resp::Reply& reply);
  // Both throw CommandError if the ids' share has no room. The caller then undoes the operation.
  void admit() const;
  void remember(View resp2, View resp3, const Outcome& outcome);

 private:
  void open_record();
  std::optional<View> find();

  keyspace::Context& context_;
  uint64_t sequence_;
  std::optional<Once::User> user_;
  const Request& request_;
  std::optional<StrongHash> identity_;  // from behaviour 5
  OnceName name_;
  std::optional<OldOnceLedger> old_;
  std::optional<cache::Record> record_;
  OnceId id_;
};

// Behaviour 1 spent up to 8 KB on an id. While its records take more than their share, each sweep converts some.
void convert_old_once_ids(keyspace::Context& context);

// For a purge. Which numbers have run stays known. The last two take a step from that hash, and return the next, or 0.
void drop_once_shelves(keyspace::Context& context);
uint64_t erase_old_once_replies(keyspace::Context& context, uint64_t cursor);
uint64_t erase_purged_once_replies(keyspace::Context& context, uint64_t cursor);  // those in the records of ids

}  // namespace lockstep::machine
