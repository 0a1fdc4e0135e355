#include "node/member/own_copy_check.h"

#include "log/replica/census.h"
#include "node/storage/store/inspect.h"

namespace lockstep::node {
namespace {

bool may_have_a_copy(const log::NodeStanding& node) {
  if (!node.vitals) return node.admitted;
  return node.vitals->report.checkpointed > 0 ||
         std::chrono::milliseconds(node.silent_ms) >= log::Census::kUnreachableAfter;
}

bool is_whole(const Result<store::Inspection>& store) {
  const auto intact = [](const auto& run) {
    return std::ranges::all_of(run, [](const auto& table) { return table.damage.ok(); });
  };
  return store.ok() && store->checkpoint != store::kUnfinished && std::ranges::all_of(store->runs, intact);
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

void OwnCopyCheck::consider() {
  if (std::exchange(busy_, true)) return;
  admin_.survey([this](const log::Survey& survey) {
    const log::Standing* leader = log::leader_in(survey);
    busy_ = leader != nullptr && std::ranges::none_of(leader->nodes, [&](const log::NodeStanding& node) {
              return node.member.peer_address != own_address_ && may_have_a_copy(node);
            });
    if (busy_) check_files();
  });
}

void OwnCopyCheck::check_files() {
  auto whole = std::make_shared<bool>();
  worker_->run([this, whole] { *whole = is_whole(store::inspect(disk_, store_directory_)); },
               [this, whole] {
                 busy_ = false;
                 on_yes_(*whole);
               });
}

}  // namespace lockstep::node
