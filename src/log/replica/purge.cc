#include "log/replica/purge.h"

#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include <ranges>

#include "common/base/logging.h"

namespace lockstep::log {
namespace {

constexpr size_t kCallsMax = 64;
constexpr Duration kBetweenRounds = 200ms;
constexpr Duration kBetweenRoundsPerMember = 2ms;
constexpr Duration kPatienceAtFirst = 5s;
constexpr Duration kPatience = 30s;  // twice what the cluster may take to recover
constexpr std::chrono::minutes kStandstillMax = 10min;

Bytes silence_of(View address, const Status& cause) {
  const Bytes prefix = fmt::format("{}: ", address);
  return fmt::format("{} ({})", address, from_absl(absl::StripPrefix(cause.message(), prefix)));
}

}  // namespace

Purge::Call::Call(Purge& owner, const raft::Address& to, const PurgeOrder& order)
    : purge(owner),
      callee(to),
      channel(owner.endpoint_.connect(to, wire::Service::kPurge), *this),
      limit(owner.loop_.alarm([this] { purge.on_report(*this, absl::UnavailableError("no reply in time")); })) {
  channel.send(order);
  limit->after(feed::kDialPatienceMax);
}

void Purge::Call::on_message(View head, raft::Slice /*bulk*/) {
  std::optional<PurgeReport> report = deserialize<PurgeReport>(head);
  if (!report) return purge.on_report(*this, feed::garbled());
  if (report->address != callee) return purge.on_report(*this, failure("{} answers there", quoted(report->address)));
  purge.on_report(*this, *std::move(report));
}

Purge::Purge(io::Loop& loop, wire::Endpoint& endpoint, std::vector<raft::Address> replicas,
             Callback<void(View)> progress, Callback<void(Result<Success>)> done)
    : loop_(loop),
      endpoint_(endpoint),
      admin_(loop, endpoint, std::move(replicas)),
      progress_(std::move(progress)),
      done_(std::move(done)),
      next_round_(loop.alarm([this] { admin_.survey([this](const Survey& survey) { on_survey(survey); }); })) {
  admin_.beware_of_strangers();
  next_round_->next_turn();
}

// A deposed leader could lack writes, and members.
void Purge::on_survey(const Survey& survey) {
  const Standing* leader = leader_in(survey);
  if (leader == nullptr || !is_followed(*leader, survey)) return on_no_leader(survey);
  led_at_ = loop_.now();
  endpoint_.set_cluster(leader->cluster);
  if (const Status fit = check(*leader); !fit.ok()) return fail(message_of(fit));
  if (!after_) after_ = leader->last.position;

  Members members;
  for (const raft::Address& address : leader->replicas) members[address] = {.is_replica = true};
  for (const raft::Address& address : leader->dropped.value_or(std::vector<raft::Address>())) members[address] = {};
  for (const NodeStanding& node : leader->nodes) members[node.member.peer_address] = {false, node.member.incarnation};
  const bool are_the_same = std::exchange(members_, members) == members;
  const auto addresses = members_ | std::views::keys;
  unasked_.assign(addresses.begin(), addresses.end());
  if (all_were_done_ && are_the_same) return done_(Success{*after_, unasked_});
  reports_.clear();
  ask_more();
}

void Purge::on_no_leader(const Survey& survey) {
  all_were_done_ = false;
  if (loop_.now() - led_at_ < patience()) {
    progress_("there is no leader");
    return next_round_->after(kBetweenRounds);
  }
  std::vector<Bytes> silent;
  for (const auto& [address, standing] : survey) {
    if (!standing.ok()) silent.push_back(silence_of(address, standing.status()));
  }
  const Status lack = lack_of_leader(survey);
  fail(silent.empty() ? message_of(lack)
                      : fmt::format("cannot reach {}: {}", fmt::join(silent, ", "), message_of(lack)));
}

Status Purge::check(const Standing& leader) const {
  if (leader.nodes.empty()) return failure("the cluster has no data node");
  std::vector<View> older;
  for (const NodeStanding& node : leader.nodes) {
    if (node.member.behaviour_version < kBehaviourWithPurges) older.push_back(node.member.peer_address);
  }
  return older.empty() ? Status() : failure("first upgrade {} to 0.7.0 or later", fmt::join(older, ", "));
}

void Purge::ask_more() {
  for (; !unasked_.empty() && calls_.size() < kCallsMax; unasked_.pop_back()) {
    const bool acts = members_.at(unasked_.back()).is_replica ? replicas_act_ : nodes_act_;
    calls_.emplace_back(*this, unasked_.back(), PurgeOrder{after_.value_or(0), acts, trim_through_});
  }
  if (calls_.empty()) end_round();
}

void Purge::on_report(Call& call, Result<PurgeReport> report) {
  reports_.emplace(call.callee, std::move(report));
  calls_.remove_if([&](const Call& other) { return &other == &call; });
  ask_more();
}

void Purge::end_round() {
  const Instant now = loop_.now();
  const std::map<raft::Address, Instant> silent_before = std::exchange(silent_since_, {});
  std::vector<Bytes> silent;
  std::vector<Bytes> awaited;
  bool nodes_have_begun = true;
  trim_through_ = UINT64_MAX;
  for (const auto& [address, report] : reports_) {
    if (!report.ok()) {
      silent_since_[address] = silent_before.contains(address) ? silent_before.at(address) : now;
      silent.push_back(silence_of(address, report.status()));
    } else if (!report->activity.empty()) {
      awaited.push_back(fmt::format("{} is {}", address, report->activity));
    }
    trim_through_ = std::min(trim_through_, report.ok() ? report->needs_log_after : 0);
    nodes_have_begun &= report.ok() && (report->has_begun || members_.at(address).is_replica);
  }
  if (std::ranges::any_of(silent_since_, [&](const auto& since) { return now - since.second >= patience(); })) {
    return fail(
        fmt::format("cannot reach {}. Start or upgrade each, or remove it if it is gone for good and destroy "
                    "its disk",
                    fmt::join(silent, ", ")));
  }
  if (std::exchange(awaited_, awaited) != awaited) moved_at_ = now;
  if (now - moved_at_ >= kStandstillMax)
    return fail(fmt::format("nothing has moved for {} minutes: {}", kStandstillMax.count(), fmt::join(awaited, "; ")));

  nodes_act_ |= silent.empty();
  replicas_act_ |= nodes_have_begun;
  all_were_done_ = silent.empty() && awaited.empty();
  if (!all_were_done_) {
    const Bytes first = silent.empty() ? awaited.front() : "cannot reach " + silent.front();
    progress_(fmt::format("{} of {} members are not done: {}", silent.size() + awaited.size(), members_.size(), first));
  }
  next_round_->after(all_were_done_ ? 0us : kBetweenRounds + kBetweenRoundsPerMember * std::ssize(members_));
}

Duration Purge::patience() const { return nodes_act_ ? kPatience : kPatienceAtFirst; }

void Purge::fail(View cause) {
  done_(failure("{}: {}", nodes_act_ ? "it is not finished, and has to be run again" : "nothing was purged", cause));
}

}  // namespace lockstep::log
