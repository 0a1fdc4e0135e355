// What the three files of sorted set commands share.
#pragma once

#include "node/commands/collections.h"
#include "node/data/types/sorted_set.h"
#include "node/data/types/string_queue.h"

namespace lockstep::commands {

// A result that is gathered before it is sent or stored. Its members differ. Whoever adds one charges for it.
class Members {
 public:
  static void charge(cache::Txn& txn, View member) { txn.charge_bytes(overhead_bytes(txn) + member.size()); }

  size_t size() const { return scores_.size(); }
  View member(size_t index) const { return names_[index]; }
  double& score(size_t index) { return scores_[index]; }
  void each(types::SortedSet::Visit visit) const {
    for (size_t index = 0; index < size(); ++index) visit(member(index), scores_[index]);
  }

  void add(View member, double score) {
    names_.push_back(member);
    scores_.push_back(score);
  }
  void drop_first() {
    names_.pop_front();
    scores_.pop_front();
  }
  // Hands over all members, and frees and refunds each as it goes. Behaviour 4 refunds them only at the end.
  void drain(const keyspace::Context& context, types::SortedSet::Visit visit) {
    cache::Txn& txn = context.txn;
    size_t owed_bytes = 0;
    for (; size() > 0; drop_first()) {
      visit(member(0), score(0));
      owed_bytes += overhead_bytes(txn) + member(0).size();
      if (context.catalog.has(Feature::kMembersRefundedSingly)) txn.refund_bytes(std::exchange(owed_bytes, 0));
    }
    if (txn.prices().large_jobs) txn.refund_bytes(owed_bytes);
  }

 private:
  // With a place in a table.
  static size_t overhead_bytes(const cache::Txn& txn) { return txn.prices().large_jobs ? 48 : 64; }

  types::StringQueue names_;
  std::deque<double> scores_;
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
    result.fill([&](types::SortedSet::Visit add) { members.drain(call.context(), add); });
  });
}

}  // namespace lockstep::commands
