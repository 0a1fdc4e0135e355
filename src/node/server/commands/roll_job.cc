#include "node/server/commands/roll_job.h"

#include "node/server/clients.h"

namespace lockstep::server {

RollJob::RollJob(Call& call, Visitor<Plan()> plan)
    : plan_(plan()), alarm_(call.clients.loop.alarm([&c = call.connection] { c.wake(); })) {}

bool RollJob::unblock(bool /*with_error*/) {
  if (!blocks()) return false;
  alarm_->this_turn();
  return true;
}

std::optional<std::vector<feed::Member>> RollJob::gather(Call& call, Flow& flow) {
  flow = Flow::kLater;
  if (!round_ && !begin(call, flow)) return std::nullopt;
  if (const auto cause = call.connection.read_refusal()) {
    flow = call.connection.refuse(*cause);
    return std::nullopt;
  }
  if (plan_.blocking) repeat_question(call.clients);
  const auto silent = [&](const feed::Member& member) {
    return !plan_.roll_call->answered(member.incarnation, *round_);
  };
  const auto missing = static_cast<size_t>(std::ranges::count_if(plan_.asked, silent));
  if (missing > 0 && plan_.asked.size() - missing <= plan_.enough && alarm_->pending() && !call.connection.hung_up()) {
    call.connection.restart_clock();
    call.connection.wait(Wait::kProgress);
    return std::nullopt;
  }
  flow = Flow::kDone;
  std::erase_if(plan_.asked, silent);
  return std::move(plan_.asked);
}

// A node answers only what it applies while it serves, and one that has started again is a new member. An answer to a
// later question counts for this one too.
void RollJob::repeat_question(Clients& clients) {
  constexpr Duration kPeriod = 500ms;
  const Instant now = clients.loop.now();
  if (now - asked_at_ < kPeriod) return;
  asked_at_ = now;
  plan_.asked = clients.backend.members();
  if (plan_.roll_call->claim_question(kPeriod)) clients.announcer.post(plan_.question);
}

bool RollJob::begin(Call& call, Flow& flow) {
  io::Loop& loop = call.clients.loop;
  const Bytes note = serialize(plan_.question);
  const std::optional<Answer> answer = call.connection.ask({.note = note}, {.logged = true});
  if (answer && answer->failed()) flow = call.forward(*answer);
  if (!answer || answer->failed()) return false;
  round_ = plan_.roll_call->latest_own();
  asked_at_ = loop.now();
  const Duration limit = plan_.limit == Duration::zero() ? kForever : std::min(plan_.limit, kForever);
  if (const Duration left = limit - (loop.now() - round_->began); left > Duration::zero()) alarm_->after(left);
  return true;
}

}  // namespace lockstep::server
