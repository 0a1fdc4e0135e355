// The commands that make one share of the `game` data.
#pragma once

#include "tools/bench/ledger.h"
#include "tools/bench/request.h"

namespace lockstep::bench {

// The kinds of operation stand for what is loaded: a player's own keys, a guild's scores, or the counters.
class Loader {
 public:
  Loader(const Dataset& data, Share share) : data_(data), share_(share), counters_due_(share.index == 0) {}

  bool next(Op& op);  // false at the end
  void write(const Op& op, Request& request) const;

 private:
  void write_player(Player player, Request& request) const;
  void write_scores(Aspect aspect, Player first, size_t size, Request& request) const;

  const Dataset& data_;
  Share share_;
  bool counters_due_;
  uint64_t guild_ = 0;
  uint32_t loaded_ = 0;
};

}  // namespace lockstep::bench
