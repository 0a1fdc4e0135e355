#include "node/member/other_copies.h"

#include "log/replica/census.h"

namespace lockstep::node {
namespace {

constexpr Duration kBetweenQuestions = 500ms;

OtherCopies::Count count_in(const log::Standing& leader, View own_address) {
  std::vector<Position> checkpoints(leader.dropped ? leader.dropped->size() : 0);
  for (const log::NodeStanding& node : leader.nodes) {
    const bool serves = node.member.peer_address != own_address && node.vitals &&
                        node.vitals->report.state == feed::NodeState::kServing &&
                        std::chrono::milliseconds(node.silent_ms) < log::Census::kUnreachableAfter;
    if (node.holder) checkpoints.push_back(serves ? node.vitals->report.checkpointed : 0);
  }
  if (checkpoints.empty()) return {};
  std::ranges::sort(checkpoints, std::greater());
  const Position by_most = checkpoints[checkpoints.size() / 2];
  const Position by_enough = checkpoints.size() == 2 ? checkpoints.front() : by_most;
  return {checkpoints.front(), by_most, by_enough > 0 && by_enough + 1 >= leader.first};
}

}  // namespace

void OtherCopies::count(const std::vector<Bytes>& replicas, Callback<void(Count)> done) {
  if (loop_.now() < asks_again_at_) return;
  asks_again_at_ = Instant::max();
  admin_.emplace(loop_, endpoint_, replicas).survey([this, done = std::move(done)](const log::Survey& survey) mutable {
    asks_again_at_ = loop_.now() + kBetweenQuestions;
    if (const log::Standing* leader = log::leader_in(survey)) done(count_in(*leader, own_address_));
  });
}

}  // namespace lockstep::node
