#include "node/server/watch_inquiry.h"

namespace lockstep::server {
namespace {

constexpr size_t kAskedAtOnce = 3;
constexpr Duration kPeriod = 100ms;
constexpr Duration kPatience = 700ms;  // transactions wait meanwhile, and are refused after kWriteWaitMax

}  // namespace

void WatchInquiry::pursue() {
  if (!is_over_ && !alarm_->pending()) ask();
}

void WatchInquiry::begin_again() {
  end();
  is_over_ = false;
}

void WatchInquiry::end() {
  is_over_ = true;
  alarm_->cancel();
  first_.reset();
  answered_.clear();
  withdrawn_.clear();
}

std::vector<feed::Incarnation> WatchInquiry::yet_to_answer() const {
  std::vector<feed::Incarnation> nodes;
  for (const feed::Member& member : backend_.members()) {
    if (member.incarnation != backend_.incarnation() && !answered_.contains(member.incarnation))
      nodes.push_back(member.incarnation);
  }
  return nodes;
}

void WatchInquiry::ask() {
  if (backend_.state() != feed::NodeState::kServing) return begin_again();  // so the others get their full time
  const std::vector<feed::Incarnation> nodes = yet_to_answer();
  if (nodes.empty()) return end();
  WatchesWanted question;
  while (question.nodes.size() < std::min(nodes.size(), kAskedAtOnce))
    question.nodes.push_back(nodes[(backend_.incarnation() + next_to_ask_++) % nodes.size()]);
  announcer_.post(question);
  alarm_->after(kPeriod);
}

void WatchInquiry::on_own_question() {
  if (is_over_) return;
  if (!first_) first_ = {backend_.shown(), loop_.now()};
  if (loop_.now() >= first_->applied + kPatience) end();
}

void WatchInquiry::on_withdrawal(feed::Incarnation node, uint64_t client) {
  if (first_) withdrawn_.emplace(node, client);
}

bool WatchInquiry::awaits(const KnownWatches& answer) const {
  return answer.asker == backend_.incarnation() && first_ && answer.question >= first_->position;
}

void WatchInquiry::on_answer(feed::Incarnation origin, const KnownWatches& answer) {
  answered_.insert(origin);
  if (answer.is_complete || yet_to_answer().empty()) end();
}

}  // namespace lockstep::server
