// Runs a *plain* request: one command on the keys that it names, with no transaction, script, watch, plan or ONCE.
//
// That is nearly all that applications send, and it needs few of the Runner's questions. Commands, limits and charges
// are the same, so nodes may take different ways through one log. There is one exit: whatever is unusual undoes the run
// and leaves the request to the Runner. Nothing that is rare may be added here.
#pragma once

#include "node/machine/run/runner.h"
#include "node/machine/run/work_limits.h"

namespace lockstep::machine {

inline bool is_plain(const commands::Command& command) {
  constexpr uint32_t kUnusual = commands::kHidden | commands::kBlocking | commands::kAdmin | commands::kNoScript;
  return command.keys.first > 0 && (command.flags & kUnusual) == 0;
}

inline bool is_plain_read(const commands::Command& command) {
  return is_plain(command) &&
         (command.flags & (commands::kRead | commands::kWrite | commands::kLocal)) == commands::kRead;
}

class PlainRunner {
 public:
  enum class End : uint8_t {
    kDone,
    kCold,     // undone; the hold that `make_hold` gave is now waiting
    kGaveUp,   // undone; it ran out of patience, or was cold on a client thread
    kUnusual,  // undone; it is for the Runner
  };
  struct Run {
    const Step& step;
    int database = 0;
    commands::Privilege privilege = commands::Privilege::kAdmin;
    cache::WorkLimit allowance{UINT64_MAX, UINT64_MAX};  // these three: see Runner::Run
    cache::WorkLimit patience;
    cache::Hold* hold = nullptr;
    uint64_t reply_room = 0;
  };
  using MakeHold = Visitor<cache::Hold&()>;

  // It shares that runner's transaction and fingerprint, and so must each context.
  explicit PlainRunner(Runner& runner) : runner_(runner), txn_(runner.txn()) {}

  // As Runner::run, to which it passes any read that is not plain.
  Runner::End read(const Request& request, const Runner::Run& how, resp::Reply& reply, Outcome& outcome,
                   MakeHold make_hold);
  End try_read(const Run& how, keyspace::Context& context, resp::Reply& reply, MakeHold make_hold);
  End apply(const Run& how, keyspace::Context& context, resp::Reply& reply, MakeHold make_hold);
  // Returns whether the key is in memory. If not, the hold is now waiting for it.
  bool load_key(store::Space space, View key, MakeHold make_hold);
  End run_dry(const Run& how, keyspace::Context& context, MakeHold make_hold);

  // These are of the last run that was done.
  void report(const Run& how, const keyspace::Context& context, Outcome& outcome) const;
  uint64_t changed_bytes() const { return changed_bytes_; }

 private:
  void begin(const Run& how, keyspace::Context& context, const cache::WorkLimit& limit);
  bool run_command(const Run& how, keyspace::Context& context, resp::Reply& reply);  // false: it has met a limit
  End undo(keyspace::Context& context, MakeHold make_hold);

  Runner& runner_;
  cache::Txn& txn_;
  resp::Reply::Growing reply_grows_ = [this](size_t bytes) { make_room_for_reply(txn_, bytes); };
  bool has_failed_ = false;
  bool has_drawn_ = false;  // of reads only
  uint64_t reply_weight_ = 0;
  uint64_t changed_bytes_ = 0;
};

}  // namespace lockstep::machine
