#include "node/member/own_copy_check.h"

#include "log/replica/census.h"
#include "node/storage/store/inspect.h"

namespace lockstep::node {
namespace {

bool may_have_a_copy(const log::NodeStanding& node, bool waits_for_diverged) {
  if (!node.vitals) return true;
  if (waits_for_diverged && node.vitals->report.state == feed::NodeState::kDiverged) return true;
  return node.vitals->report.checkpointed > 0 ||
         std::chrono::milliseconds(node.silent_ms) >= log::Census::kUnreachableAfter;
}

bool is_left_to_itself(const log::Standing& leader, View address, bool waits_for_diverged) {
  const auto is_other = [&](View member) { return member != address; };
  if (leader.dropped && std::ranges::any_of(*leader.dropped, is_other)) return false;
  return std::ranges::none_of(leader.nodes, [&](const log::NodeStanding& node) {
    return is_other(node.member.peer_address) && may_have_a_copy(node, waits_for_diverged);
  });
}

}  // namespace

OwnCopyCheck::OwnCopyCheck(io::Env& env, wire::Endpoint& endpoint, const Options& options, Bytes store_directory,
                           Callback<void(bool)> on_yes)
    : disk_(env.disk),
      own_address_(options.self.peer_address),
      store_directory_(std::move(store_directory)),
      on_yes_(std::move(on_yes)),
      admin_(env.loop, endpoint, options.replicas),
      worker_(env.loop.worker("own-copy-check", io::Urgency::kPrompt)) {}

void OwnCopyCheck::consider(bool waits_for_diverged) {
  if (std::exchange(busy_, true)) return;
  admin_.survey([this, waits_for_diverged](const log::Survey& survey) {
    const log::Standing* leader = log::leader_in(survey);
    busy_ = leader != nullptr && is_left_to_itself(*leader, own_address_, waits_for_diverged);
    if (busy_) check_files();
  });
}

void OwnCopyCheck::check_files() {
  auto whole = std::make_shared<bool>();
  worker_->run([this, whole] { *whole = store::check_whole(disk_, store_directory_).ok(); },
               [this, whole] {
                 busy_ = false;
                 on_yes_(*whole);
               });
}

}  // namespace lockstep::node
