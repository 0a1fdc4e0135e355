#include "sim/cluster/queue.h"

namespace lockstep::sim {
namespace {

constexpr View kJobPrefix = "job-";
constexpr Duration kKeepAlive = 1s;

}  // namespace

Queue::Queue(Cluster& cluster, Verdict& verdict)
    : cluster_(cluster),
      verdict_(verdict),
      rng_(cluster.world().rng()()),
      kind_(static_cast<Kind>(rng_.below(4))),
      once_(rng_.chance(0.6)),
      pause_max_(20ms + rng_.below(400) * 1ms),
      prepared_(kind_ != Kind::kStream) {
  for (uint64_t index = 0, workers = 1 + rng_.below(4); index <= workers; ++index) {
    Client& client = clients_.emplace_back();
    client.id = fmt::format("worker{}", index);
    client.alarm = cluster.clients().loop.alarm([this, &client, index] {
      client.alarm->after(1us + Duration(rng_.below(pause_max_.count())));
      if (ready(client)) index == 0 ? produce(client) : work(client);
    });
    client.alarm->this_turn();
  }
}

void Queue::set_running(bool running) { running_ = running; }

bool Queue::drained() const {
  const std::optional<Connection>& producer = clients_.front().connection;
  return (!producer || producer->idle()) && owed_.size() <= pops_in_doubt_;
}

bool Queue::ready(Client& client) {
  std::optional<Connection>& connection = client.connection;
  // A machine without power closes nothing, and a client that blocks learns of it as TCP's keep-alive would tell it.
  if (connection && connection->waited() > kKeepAlive &&
      cluster_.node(connection->node()).disturbed_since(connection->opened())) {
    connection->close();
  }
  if (connection && !connection->idle()) return false;
  if (!connection || connection->closed() || connection->was_refused() || rng_.chance(0.05)) {
    connection.emplace(cluster_, verdict_, rng_.below(cluster_.nodes().size()));
  }
  return true;
}

Words Queue::push_of(const Bytes& job) {
  const Bytes key = kind_ == Kind::kMove || rng_.chance(0.5) ? "jobs:a" : "jobs:b";
  if (kind_ == Kind::kStream) return {"XADD", "jobs:a", "*", "name", job};
  return kind_ == Kind::kSortedSet ? Words{"ZADD", key, "0", job} : Words{"RPUSH", key, job};
}

Words Queue::pop_of(const Client& client) {
  const uint64_t timeout_ms = running_ && rng_.chance(0.7) ? 1 + rng_.below(300) : 0;
  const Bytes seconds = fmt::format("0.{:03}", timeout_ms);
  switch (kind_) {
    case Kind::kList:
      return {"BLPOP", "jobs:a", "jobs:b", seconds};
    case Kind::kMove:
      return {"BLMOVE", "jobs:a", "jobs:b", "LEFT", "RIGHT", seconds};
    case Kind::kSortedSet:
      return {"BZPOPMIN", "jobs:a", "jobs:b", seconds};
    case Kind::kStream:
      break;
  }
  return {"XREADGROUP", "GROUP",  "workers", client.id, "COUNT", "1", "BLOCK", std::to_string(timeout_ms),
          "STREAMS",    "jobs:a", ">"};
}

void Queue::produce(Client& client) {
  if (!prepared_) {
    return client.connection->send({"XGROUP", "CREATE", "jobs:a", "workers", "0", "MKSTREAM"},
                                   [this](const Answer& answer) { prepared_ = answer.kind == Answer::Kind::kReply; });
  }
  for (uint64_t left = running_ ? 1 + (rng_.chance(0.2) ? rng_.below(4) : 0) : 0; left > 0; --left) {
    const Bytes job = fmt::format("{}{}", kJobPrefix, ++jobs_);
    client.connection->send(push_of(job), [this, job](const Answer& answer) {
      if (answer.kind == Answer::Kind::kRefused) refused_.insert(job);
      if (answer.kind == Answer::Kind::kReply && !delivered_.contains(job)) owed_.insert(job);
      verdict_.require(!refused_.contains(job) || !delivered_.contains(job), "{} was delivered, and then refused", job);
    });
  }
}

void Queue::work(Client& client) {
  if (!prepared_) return;
  if (client.pop.empty()) {
    client.first_sent.reset();
    client.pop = pop_of(client);
    if (once_) client.pop.insert(client.pop.begin(), {"ONCE", client.id, std::to_string(++client.sequence)});
  }
  client.connection->send(client.pop, [this, &client, sent = cluster_.clients().loop.now()](const Answer& answer) {
    const bool is_purged =
        client.first_sent && *client.first_sent < cluster_.purged_until && answer.value.text.starts_with("STALESEQ");
    if (answer.kind != Answer::Kind::kRefused) client.first_sent = client.first_sent.value_or(sent);
    verdict_.require(!answer.is(resp::Type::kError) || is_purged, "a blocking pop failed: {}", answer.value.text);
    pops_in_doubt_ += is_purged ? 1 : 0;
    if (!once_ || answer.kind == Answer::Kind::kReply) client.pop.clear();
    if (!once_ && answer.kind == Answer::Kind::kUnknown) ++pops_in_doubt_;
    take_jobs(answer.value);
    if (answer.kind == Answer::Kind::kReply && (!running_ || rng_.chance(0.5))) client.alarm->this_turn();
  });
}

void Queue::take_jobs(const resp::Value& value) {
  for (const resp::Value& item : value.items) take_jobs(item);
  if (!value.text.starts_with(kJobPrefix)) return;
  const Bytes job(value.text);
  verdict_.require(delivered_.insert(job).second, "{} was delivered twice", job);
  verdict_.require(!refused_.contains(job), "{} was refused, and then delivered", job);
  owed_.erase(job);
}

}  // namespace lockstep::sim
