// What a client has chosen for its connection.
#pragma once

#include "common/io/loop.h"
#include "node/commands/rules.h"
#include "node/server/port.h"
#include "node/server/routing/redirection.h"
#include "node/server/tally.h"
#include "node/server/transactions/transaction.h"

namespace lockstep::server {

enum class ReplyMode : uint8_t { kOn, kOff, kSkipNext, kSkipping };

// What a connection's writes in flight may bring to waiters: see hand_over.h.
struct OwnPushes {
  std::vector<uint64_t> keys;  // sorted hashes of the awaited keys that its commands add to
  bool are_hidden = false;     // there is a script or the like, which may add to any key
  uint64_t guessed_until = 0;  // an offset in its input, up to which no more commands wait for a mere guess
};

struct Session {
  resp::Protocol protocol = resp::Protocol::kResp2;
  commands::Privilege privilege = commands::Privilege::kReadOnly;
  const commands::Rules* rules = nullptr;  // its user's, if that has any
  bool logged_in = false;
  bool strict = false;
  bool chose_consistency = false;
  bool has_local_reads = false;  // its user has that rule, so `strict` lasts for one read
  ReplyMode reply_mode = ReplyMode::kOn;
  bool subscribed = false;
  bool monitoring = false;
  bool tracking = false;
  Port port = Port::kPlain;
  bool rdb_only = false;  // so it is no replica, and may SYNC
  bool is_import_source = false;
  int database = 0;
  std::unique_ptr<Transaction> transaction;  // from WATCH or MULTI on
  std::unique_ptr<TransactionHistory> transaction_history;
  std::unique_ptr<Redirection> redirection;  // on the cluster port
  const commands::Command* last_command = nullptr;
  Tally* tally = nullptr;  // of that command
  Instant last_active;
  uint64_t commands = 0;
  OwnPushes pushes;
  uint64_t subscribed_by = 0;            // a barrier, before which a message may be older than its last subscription
  std::optional<uint64_t> messages_due;  // its first request waits for those before this number

  uint64_t id = 0;
  Instant created;
  Bytes user;
  Bytes name;
  Bytes library;
  Bytes library_version;

  // The NOPERM error, unless its user may run that now.
  std::optional<Bytes> denial(const commands::Command& command, resp::Args args) const {
    return rules != nullptr ? rules->forbidden(command, args) : commands::forbidden(command, privilege);
  }
  // The node now has all that this client wrote before it logged in, through whichever node.
  void on_strict_read() {
    if (has_local_reads && !chose_consistency) strict = false;
  }
  // Each request gets one reply, and nothing else is sent.
  bool is_ordinary() const {
    return logged_in && port != Port::kSentinel && reply_mode == ReplyMode::kOn && !subscribed && !monitoring &&
           !tracking && !rdb_only;
  }
  bool is_watching() const { return transaction && transaction->bound; }
  // After each request, for CLIENT REPLY SKIP.
  void count_down_skip() {
    if (reply_mode >= ReplyMode::kSkipNext)
      reply_mode = reply_mode == ReplyMode::kSkipNext ? ReplyMode::kSkipping : ReplyMode::kOn;
  }
  bool in_multi() const { return transaction && transaction->open; }
};

}  // namespace lockstep::server
