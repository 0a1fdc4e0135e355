// What the three files of sorted set commands share.
#pragma once

#include "node/commands/collections.h"
#include "node/data/types/sorted_set.h"

namespace lockstep::commands {

// A result that is gathered before it is sent or stored. Its members differ. Whoever adds one charges for it.
class Members {
 public:
  static void charge(cache::Txn& txn, View member) { txn.charge_bytes(overhead_bytes(txn) + member.size()); }
  void free(cache::Txn& txn) {
    if (txn.prices().large_jobs) txn.refund_bytes((size() * overhead_bytes(txn)) + names_.size());
    std::exchange(*this, {});
  }

  size_t size() const { return scores_.size(); }
  View member(size_t index) const { return View(names_).substr(starts_[index], starts_[index + 1] - starts_[index]); }
  double& score(size_t index) { return scores_[index]; }
  void each(types::SortedSet::Visit visit) const {
    for (size_t index = 0; index < size(); ++index) visit(member(index), scores_[index]);
  }

  void add(View member, double score) {
    starts_.push_back(names_.append(member).size());
    scores_.push_back(score);
  }

 private:
  // With a place in a table.
  static size_t overhead_bytes(const cache::Txn& txn) { return txn.prices().large_jobs ? 48 : 64; }

  Bytes names_;
  std::vector<size_t> starts_{0};
  std::vector<double> scores_;
};

inline void start_members(resp::Reply& reply, uint64_t count, bool with_scores) {
  if (with_scores) {
    reply.pairs(count);
  } else {
    reply.array(count);
  }
}

inline void reply_member(resp::Reply& reply, View member, double score, bool with_score) {
  if (with_score) reply.pair();
  reply.bulk(member);
  if (with_score) reply.real(score);
}

inline void store_members(Call& call, View event, Members members) {
  store_result<types::SortedSet>(call, event, [&](types::SortedSet& result) {
    result.fill([&](types::SortedSet::Visit add) {
      members.each(add);
      members.free(call.txn());
    });
  });
}

}  // namespace lockstep::commands
