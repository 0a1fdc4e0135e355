// Turns one thread's operations into commands, judges their replies, and keeps its ledger.
#pragma once

#include "tools/bench/connection.h"
#include "tools/bench/mix.h"
#include "tools/bench/stats.h"

namespace lockstep::bench {

// The promise: a plain read shows what was acknowledged anywhere this long before it was sent.
constexpr Duration kStalenessMax = 2s;

struct Verdict {
  Outcome outcome = Outcome::kDone;
  bool again = false;  // it needs another round trip on the same connection, so there is no outcome yet
  Bytes complaint;
};

class Game {
 public:
  Game(const Dataset& data, const Mix& mix, Ledger& ledger, bool strict);

  void write(Op& op, Stamp now, Request& request);
  // Its connection must carry nothing else until its next step: another EXEC would end its WATCH.
  static bool is_watching(const Op& op) { return op.kind == Kind::kTradeWatch && op.step == 0; }

  // Exactly one of these follows each `write`.
  Verdict judge(Op& op, const Replies& replies, Stamp now);
  void lose(const Op& op);

 private:
  void write_change(Op& op, Request& request);
  void write_trade(const Op& op, Request& request);
  template <typename... Args>
  void command(const Op& op, Request& request, const Args&... args);

  Verdict judge_error(Op& op, const Replies& replies);
  Verdict judge_read(const Op& op, Tokens reply, Stamp now);
  Verdict judge_change(const Op& op, Tokens replies, Stamp now);
  Verdict judge_custom(const Op& op, Tokens replies);
  Verdict wrong(const Op& op, View what, Tokens reply) const;
  bool in_ledger(const Op& op) const;

  const Dataset& data_;
  const Mix& mix_;
  Ledger& ledger_;
  Stamp staleness_us_;
  Bytes scratch_;
};

}  // namespace lockstep::bench
