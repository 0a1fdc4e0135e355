#include "sim/cluster/reconnectors.h"

#include "common/base/numbers.h"

namespace lockstep::sim {
namespace {

constexpr int kClients = 4;
constexpr Duration kPauseMax = 60ms;
constexpr Duration kPatience = 400ms;
constexpr Duration kTransactionMax = 30s;  // well within the time for which a watch guards

}  // namespace

Reconnectors::Reconnectors(Cluster& cluster, Verdict& verdict)
    : cluster_(cluster),
      verdict_(verdict),
      machine_(cluster.world().add_machine("reconnectors")),
      env_(machine_.env()),
      rng_(cluster.world().rng()()),
      counters_(1 + rng_.below(3)) {
  for (int index = 0; index < kClients; ++index) {
    Client& client = clients_.emplace_back();
    client.alarm = env_.loop.alarm([this, &client] {
      client.alarm->after(1us + Duration(rng_.below(kPauseMax.count())));
      if (running_) act(client);
    });
    client.alarm->this_turn();
  }
}

void Reconnectors::connect(Client& client) {
  const size_t node = rng_.below(cluster_.nodes().size());
  client.connection.emplace(cluster_, verdict_, node, server::Port::kStrict, &env_).may_be_closed = [] { return true; };
}

// A break is made at both ends, since nothing is promised while a node that answers has not seen it.
void Reconnectors::act(Client& client) {
  std::optional<Connection>& connection = client.connection;
  const bool gives_up = connection && (connection->waited() > kPatience || connection->was_refused());
  if (connection && !connection->closed() && (gives_up || rng_.chance(0.03))) {
    cluster_.world().network().reset(machine_.name(), cluster_.node(connection->node()).machine.name());
    connection->close();
  }
  if (!connection || connection->closed()) connect(client);
  if (!connection->idle()) return;
  if (cluster_.world().now() - client.began > kTransactionMax) {
    connect(client);  // or it would keep its old watch
    client.step = Step::kWatch;
  }
  switch (client.step) {
    case Step::kWatch:
      client.began = cluster_.world().now();
      client.counter = fmt::format("counter:{}", rng_.below(counters_));
      return connection->send({"WATCH", client.counter}, [&client](const Answer& answer) {
        if (answer.is(resp::Type::kStatus)) client.step = Step::kRead;
      });
    case Step::kRead:
      return connection->send({"GET", client.counter}, [this, &client](const Answer& answer) {
        client.number = parse_integer(answer.value.text).value_or(0) + 1;
        if (answer.kind == Answer::Kind::kReply) client.step = rng_.chance(0.3) ? Step::kWatchAnother : Step::kCommit;
      });
    case Step::kWatchAnother:
      return connection->send({"WATCH", "counter:another"}, [&client](const Answer& answer) {
        if (answer.is(resp::Type::kStatus)) client.step = Step::kCommit;
      });
    case Step::kCommit:
      return commit(client);
  }
}

// It is sent again until it gets a reply. A refusal ends the watch, so the client then begins again.
void Reconnectors::commit(Client& client) {
  client.connection->send({"MULTI"});
  client.connection->send({"SET", client.counter, std::to_string(client.number)});
  client.connection->send({"EXEC"}, [this, &client](const Answer& answer) {
    const bool has_run = answer.is(resp::Type::kArray);
    verdict_.require(!has_run || confirmed_.emplace(client.counter, client.number).second,
                     "an update was lost: two transactions set {} to {}", client.counter, client.number);
    const bool resends = answer.kind == Answer::Kind::kUnknown && (!answer.bytes || rng_.chance(0.5));
    if (!resends) client.step = Step::kWatch;
  });
}

}  // namespace lockstep::sim
