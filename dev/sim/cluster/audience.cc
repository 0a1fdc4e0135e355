#include "sim/cluster/audience.h"

#include "common/base/numbers.h"
#include "node/server/limits.h"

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
  const auto serves = [this, node] {
    node::Node* process = cluster_.node(node).node();
    return process != nullptr && process->state() == feed::NodeState::kServing;
  };
  subscriber.unplaced = !serves();
  subscriber.connection.emplace(cluster_, verdict_, node)
      .send({"SUBSCRIBE", "news"}, [this, &subscriber, serves](const Answer& answer) {
        const bool overdue = cluster_.world().now() - answer.sent >= server::kWriteWaitMax;
        subscriber.unplaced = subscriber.unplaced || !serves() || overdue;
      });
  const auto snapshots = [this, node] { return cluster_.node(node).figure("snapshots_installed"); };
  subscriber.connection->may_be_closed = [&subscriber, snapshots, before = snapshots()] {
    return snapshots() > before || (subscriber.unplaced && subscriber.last == 0);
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
