#include "node/server/rebalancer.h"

#include "node/server/clients.h"

namespace lockstep::server {
namespace {

constexpr Duration kPeriod = 250ms;
constexpr Duration kPeriodPerMember = 500us;
constexpr Duration kTurnGap = 100ms;  // between one node's turn to survey and the next one's
constexpr Duration kIdlePeriod = 1s;
// A node is left out once its answer is this far behind the rebalancer's own. That is longer than a change of leader,
// and in log time, so that a rebalancer which lags blames nobody.
constexpr UnixMs kLateMs = 700;
constexpr size_t kAnswersKept = 1024;

}  // namespace

Rebalancer::Rebalancer(Clients& clients)
    : clients_(clients),
      map_(clients.slot_map),
      alarm_(clients.loop.alarm([this] { survey(); })),
      dealer_(clients.loop.alarm([this] { deal_if_changed(); })) {}

void Rebalancer::on_deal() {
  if (!alarm_->pending()) alarm_->after(kPeriod);
}

void Rebalancer::on_progress() {
  if (!alarm_->pending() && map_.lacks_deal()) alarm_->after(kPeriod);
}

bool Rebalancer::look_for_cluster_clients() {
  const bool any = std::ranges::any_of(clients_.connections(), [](const auto& entry) {
    const Session& session = entry.second.session();
    return session.slot_use && session.slot_use->follows_map();
  });
  map_.set_has_cluster_clients(any);
  return any;
}

void Rebalancer::survey() {
  const bool is_wanted = look_for_cluster_clients() || map_.lacks_deal();
  if (is_wanted && !clients_.backend.refusal()) clients_.announcer.post(Survey{});
  alarm_->after(kIdlePeriod);
}

void Rebalancer::on_survey(feed::Incarnation origin) {
  const feed::Incarnation self = clients_.backend.incarnation();
  const Position last_round = map_.roll_call.latest().position;
  map_.roll_call.on_question(origin);
  leads_ = origin == self;
  if (clients_.read_refusal()) return;
  look_for_cluster_clients();
  const auto goes_first = [&](const auto& entry) {
    return entry.first < self && entry.second.has_cluster_clients && entry.second.question >= last_round;
  };
  const int64_t turn = leads_ ? 0 : 1 + std::ranges::count_if(map_.standings(), goes_first);
  alarm_->after(kPeriod + kPeriodPerMember * clients_.backend.member_count() + kTurnGap * turn);
}

void Rebalancer::on_own_standing(const Standing& standing, UnixMs time) {
  if (answered_.size() < kAnswersKept) answered_.push_back({standing.question, time});
  while (answered_.size() > 1 && time - answered_[1].time >= kLateMs) answered_.pop_front();
  const bool deals = std::exchange(leads_, false) || map_.lacks_deal();
  if (deals && time - answered_.front().time >= kLateMs) dealer_->this_turn();
}

void Rebalancer::deal_if_changed() {
  // One that is out stays out until it has answered since, whatever it had answered before.
  std::set<feed::Incarnation> awaited;
  for (const feed::Member& member : map_.members_to_await()) awaited.insert(member.incarnation);
  const Deal deal = map_.propose([&](feed::Incarnation node) {
    return awaited.contains(node) && map_.roll_call.answered(node, {answered_.front().question});
  });
  if (deal.hands != map_.deal().hands) clients_.announcer.post(deal);
}

}  // namespace lockstep::server
