#include "sim/cluster/large_jobs.h"

namespace lockstep::sim {
namespace {

constexpr Duration kPeriod = 5ms;
constexpr Duration kPatience = 3s;
constexpr uint64_t kKeys = 100;
constexpr View kJob = R"(
  local before = redis.call('GET', 'large:0')
  local after = string.rep(string.format('%8d', before and before:sub(1, 8) + 1 or 1), 1000)
  for i = 1, ARGV[1] + 10 do
    local key = 'large:' .. (i + ARGV[2]) % ARGV[1]
    local expected = i <= ARGV[1] + 0 and (before or '') or after
    if redis.call('GETRANGE', key, -8, -1) ~= expected:sub(-8) then return key .. ' is of another generation' end
    redis.call('SET', key, after)
  end
  return #string.rep('x', ARGV[3]))";

}  // namespace

LargeJobs::LargeJobs(Cluster& cluster, Verdict& verdict)
    : cluster_(cluster),
      verdict_(verdict),
      rng_(cluster.world().rng()()),
      is_on_(rng_.chance(0.2)),
      alarm_(cluster.clients().loop.alarm([this] { step(); })) {}

bool LargeJobs::is_ready(std::optional<Connection>& connection) {
  if (!connection || !connection->sound() || connection->waited() > kPatience ||
      (connection->idle() && rng_.chance(0.05)))
    connection.emplace(cluster_, verdict_, rng_.below(cluster_.nodes().size()));
  return connection->idle();
}

void LargeJobs::step() {
  alarm_->after(kPeriod);
  if (rng_.chance(0.02) && is_ready(writer_)) write();
  if (is_ready(reader_)) read();
}

void LargeJobs::write() {
  const bool fails = rng_.chance(0.25);
  writer_->send({"CONFIG", "SET", "work-limit-bytes", "1mb"});
  writer_->send(
      {"EVAL", Bytes(kJob), "0", std::to_string(kKeys), std::to_string(rng_.below(kKeys)), fails ? "900000000" : "0"},
      [this](const Answer& answer) {
        verdict_.require(!answer.is(resp::Type::kBulk), "a large job found that {}", answer.value.text);
      });
}

void LargeJobs::read() {
  const auto any_key = [&] { return fmt::format("large:{}", rng_.below(kKeys)); };
  reader_->send({"MGET", any_key(), any_key()}, [this](const Answer& answer) {
    if (!answer.is(resp::Type::kArray)) return;
    verdict_.require(answer.value.items.at(0).text == answer.value.items.at(1).text, "a read saw part of a large job");
  });
}

}  // namespace lockstep::sim
