#include "node/commands/receivers.h"

#include "node/commands/arguments.h"

namespace lockstep::commands {

uint64_t Receivers::of(keyspace::Context& context, keyspace::TopicKind kind, View channel) {
  if (asked_ && asked_->first == kind && asked_->second == channel) return count_;
  const auto matches = [&](View pattern) {
    context.txn.charge(1);
    return matches_pattern(context.txn, pattern, channel);
  };
  count_ = count_subscribers(context, kind, channel);
  if (kind == keyspace::TopicKind::kChannel) count_ += count_pattern_subscribers(context, matches, channel);
  asked_.emplace(kind, channel);
  return count_;
}

}  // namespace lockstep::commands
