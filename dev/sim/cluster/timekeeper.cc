#include "sim/cluster/timekeeper.h"

namespace lockstep::sim {
namespace {

using std::chrono::milliseconds;

constexpr Duration kEarlyMax = 250ms;
constexpr Duration kLateMax = 2s;
constexpr Duration kPatience = 1s;
constexpr View kReadStamp =
    "redis.call('SET', KEYS[1], 1) local time = redis.call('TIME') return time[1] * 1000 + math.floor(time[2] / 1000)";

}  // namespace

Timekeeper::Timekeeper(Cluster& cluster, Verdict& verdict)
    : cluster_(cluster),
      verdict_(verdict),
      rng_(cluster.world().rng()()),
      origin_(milliseconds(cluster.clients().loop.wall_ms()) - cluster.world().now()),
      interval_(10ms + rng_.below(80) * 1ms),
      connections_(cluster.nodes().size()),
      alarm_(cluster.clients().loop.alarm([this] { probe(); })) {}

void Timekeeper::set_running(bool running) { running ? alarm_->this_turn() : alarm_->cancel(); }

void Timekeeper::probe() {
  alarm_->after(interval_);
  for (const Member& member : cluster_.replicas()) {
    if (member.replica() == nullptr) continue;
    const Duration lead = milliseconds(member.replica()->standing(false).log_time) - origin_ - cluster_.world().now();
    verdict_.require(lead <= kEarlyMax, "log time is {} ms ahead on {}", lead / 1ms, member.machine.name());
  }
  const size_t node = rng_.below(connections_.size());
  std::optional<Connection>& connection = connections_[node];
  if (!connection || !connection->sound() || connection->waited() > kPatience)
    connection.emplace(cluster_, verdict_, node);
  if (!connection->idle()) return;
  connection->send({"EVAL", Bytes(kReadStamp), "1", "stamp"}, [this](const Answer& answer) {
    if (answer.is(resp::Type::kInteger)) judge(milliseconds(answer.value.number) - origin_, answer.sent);
  });
}

void Timekeeper::judge(Duration stamp, Duration sent) {
  const Duration lag = sent - stamp;
  const Duration lead = stamp - cluster_.world().now();
  // Lifetimes that are given as a date count from true time, which is why both maxima start at zero.
  verdict_.require(lag_max_ + std::max(lead, 0us) <= kEarlyMax, "a key could expire {} + {} ms early", lag_max_ / 1ms,
                   lead / 1ms);
  verdict_.require(lead_max_ + lag <= kLateMax, "a key could expire {} + {} ms late", lead_max_ / 1ms, lag / 1ms);
  lag_max_ = std::max(lag_max_, lag);
  lead_max_ = std::max(lead_max_, lead);
}

}  // namespace lockstep::sim
