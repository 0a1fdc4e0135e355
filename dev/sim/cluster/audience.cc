#include "sim/cluster/audience.h"

#include "common/base/numbers.h"

namespace lockstep::sim {
namespace {

constexpr Duration kLookEvery = 200ms;

}  // namespace

Audience::Audience(Cluster& cluster, Verdict& verdict)
    : cluster_(cluster),
      verdict_(verdict),
      subscribers_(cluster.nodes().size()),
      alarm_(cluster.clients().loop.alarm([this] {
        for (size_t node = 0; node < subscribers_.size(); ++node) {
          const std::optional<Connection>& connection = subscribers_[node].connection;
          if (!connection || !connection->sound()) subscribe(subscribers_[node], node);
        }
        alarm_->after(kLookEvery);
      })) {
  alarm_->this_turn();
}

void Audience::subscribe(Subscriber& subscriber, size_t node) {
  subscriber.last = 0;
  subscriber.connection.emplace(cluster_, verdict_, node).send({"SUBSCRIBE", "news"});
  const auto snapshots = [this, node] { return cluster_.node(node).figure("snapshots_installed"); };
  const auto unplaced = [this, node] { return cluster_.node(node).server_figure("unplaced_subscriptions"); };
  subscriber.connection->may_be_closed = [&subscriber, snapshots, unplaced,
                                          before = std::pair(snapshots(), unplaced())] {
    return snapshots() > before.first || (subscriber.last == 0 && unplaced() > before.second);
  };
  subscriber.connection->on_push = [this, &subscriber, node](const resp::Value& message) {
    const int64_t number = parse_integer(message.items.at(2).text).value_or(0);
    const int64_t last = std::exchange(subscriber.last, number);
    const Member& member = cluster_.node(node);
    const bool may_skip = last == 0 || member.node() == nullptr || member.started >= subscriber.connection->opened();
    verdict_.require(number == last + 1 || (may_skip && number > last), "node {} published {} after {}", node, number,
                     last);
  };
}

}  // namespace lockstep::sim
