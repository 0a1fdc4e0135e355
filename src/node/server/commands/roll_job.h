// A command's wait for the other nodes' answers to a roll call.
#pragma once

#include "node/server/roll_call.h"
#include "node/server/routes.h"

namespace lockstep::server {

constexpr Duration kAnswerTime = 300ms;  // a node that takes longer counts as away

class RollJob final : public Job {
 public:
  struct Plan {
    RollCall* roll_call = nullptr;
    Note question;
    std::vector<feed::Member> asked;
    Duration limit = kAnswerTime;  // 0: none
    size_t enough = SIZE_MAX;      // answers of other nodes
    bool blocking = false;         // the client asked to wait, also for nodes that are away now
  };
  // The job of the running command, which makes its plan on the first try.
  static RollJob& of(Call& call, Visitor<Plan()> plan) { return call.connection.job<RollJob>(call, plan); }
  RollJob(Call& call, Visitor<Plan()> plan);

  bool blocks() const override { return plan_.blocking && round_; }
  bool unblock(bool with_error) override;

  // The members that have answered, once the plan is met. Until then nothing, and `flow` is what the
  // command returns.
  std::optional<std::vector<feed::Member>> gather(Call& call, Flow& flow);

 private:
  bool begin(Call& call, Flow& flow);
  void repeat_question(Clients& clients);

  Plan plan_;
  Instant asked_at_;
  std::unique_ptr<io::Alarm> alarm_;
  std::optional<RollCall::Round> round_;
};

}  // namespace lockstep::server
