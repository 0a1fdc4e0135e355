#include "node/server/commands/merge.h"

#include <absl/cleanup/cleanup.h>

#include "node/commands/arguments.h"
#include "node/server/clients.h"
#include "node/server/dispatch.h"

namespace lockstep::server {
namespace {

using machine::Step;
using Steps = std::span<const Step>;

// The node's own commands are not counted as work. The first few run however long they take.
constexpr size_t kLocalStepsUntimed = 16;
constexpr Duration kLocalStepsTimeMax = 250ms;

bool is_local(const Step& step) { return step.command->has(commands::kLocal); }
bool selects(const Step& step) { return step.command->name == "select"; }
bool publishes(const Step& step) { return step.command->name.ends_with("publish"); }
bool changes_subscriptions(const Step& step) { return step.command->name.ends_with("subscribe"); }
bool subscribes(const Step& step) {
  return changes_subscriptions(step) && !step.command->name.ends_with("unsubscribe");
}
bool is(const Step& step, View name, View last_word) {
  return step.command->name == name && commands::is_word(step.args.back(), last_word);
}

bool has_run(const Answer& answer) { return answer.reply.starts_with('*') && !answer.reply.starts_with("*-"); }

// The node's own commands run after the others, so these orders would give a wrong answer.
void check_order(const Call& call, Steps steps) {
  const bool notifies = call.clients.backend.settings().notified_events != 0;
  bool logged_in = false;
  bool subscribed = false;
  for (const Step& step : steps) {
    const commands::Command& command = *step.command;
    if (logged_in && !is_local(step) && !selects(step))
      refuse(discarded_for("ERR AUTH and HELLO go before MULTI, or after the commands on data"));
    if (subscribed && command.has(commands::kWrite) && (notifies || publishes(step) || runs_script(command)))
      refuse(discarded_for("ERR a subscription goes before MULTI, or after the commands that may publish"));
    logged_in = logged_in || command.name == "auth" || (command.name == "hello" && step.args.size() > 1);
    subscribed = subscribed || subscribes(step);
  }
}

// By the commands and not by the outcome, since a reply that ONCE has kept comes with none.
void follow_selects(Call& call, Steps steps) {
  for (const Step& step : steps) {
    const int64_t index = selects(step) ? parse_integer(step.args[1]).value_or(-1) : -1;
    if (index >= 0 && index < call.clients.backend.settings().databases)
      call.session.database = static_cast<int>(index);
  }
}

class MergeJob final : public Job {
 public:
  MergeJob(const Call& call, bool subscriptions)
      : connection_(call.connection), changes_subscriptions_(subscriptions) {}

  // Subscriptions change before the next operation is applied, so that no message falls in between.
  void on_answer(const Answer& answer) override {
    if (!changes_subscriptions_ || !has_run(answer)) return;
    std::vector<View> args;
    for (const Step& step : connection_.session().transaction->steps(args)) {
      if (changes_subscriptions(step)) run_local(step, early_replies_.emplace_back(), 0);
    }
  }

  // Puts the replies of the commands that the server runs itself among those that the backend gave.
  Bytes merge(Steps steps, const Answer& answer) {
    Bytes merged;
    resp::Reply(merged, connection_.session().protocol).array(steps.size());
    size_t start = answer.reply.find('\n') + 1;
    auto end = answer.step_ends.begin();
    auto early_reply = early_replies_.begin();
    for (const Step& step : steps) {
      if (changes_subscriptions(step)) {
        merged.append(*early_reply++);
        continue;
      }
      if (is_local(step)) {
        run_local(step, merged, merged.size() - std::min(merged.size(), start));
        continue;
      }
      merged.append(View(answer.reply).substr(start, *end - start));
      start = *end++;
    }
    return merged;
  }

 private:
  void run_local(const Step& step, Bytes& out, size_t held_bytes) {
    Call call{connection_, connection_.clients(), connection_.session(), step.args, step.command};
    call.inside = &out;
    try {
      const Instant now = call.clients.loop.now();
      if (++local_steps_ > kLocalStepsUntimed && spent_ > kLocalStepsTimeMax)
        refuse("ERR not run: this transaction's commands for the node itself have taken too long");
      if (const auto error = call.session.denial(*step.command, step.args)) refuse(*error);
      const absl::Cleanup count_time = [&] { spent_ += call.clients.loop.now() - now; };
      call.run(call.clients.routes.of(*step.command).handler.at_once, held_bytes);
    } catch (const CommandError& error) {
      resp::Reply(out, call.session.protocol).error(error.text);
    }
  }

  Connection& connection_;
  const bool changes_subscriptions_;
  std::vector<Bytes> early_replies_;
  size_t local_steps_ = 0;
  Duration spent_{0};
};

}  // namespace

bool needs_merging(const Call& call, Steps steps) {
  return call.connection.has_job() ||
         std::ranges::any_of(steps, [&](const Step& step) { return is_local(step) || selects(step); });
}

Flow run_and_merge(Call& call, machine::Request request, Intent intent) {
  const Steps steps = request.steps;
  const auto has = [&](View name, View last_word) {
    return std::ranges::any_of(steps, [&](const Step& step) { return is(step, name, last_word); });
  };
  std::vector<Step> logged;
  std::ranges::remove_copy_if(steps, std::back_inserter(logged), is_local);
  if (call.once && logged.size() < steps.size()) {
    refuse("EXECABORT Transaction discarded: ONCE cannot wrap commands that belong to the connection or the node");
  }
  if (!call.connection.has_written()) check_order(call, steps);
  request.steps = logged;

  // Tracking a read needlessly, or making it strict, does no harm. So these hold for the reads before them too.
  Tracker& tracker = call.clients.tracker;
  if (Tracker::Client* client = tracker.find(call.session.id);
      client != nullptr && client->mode == Tracker::Mode::kOptIn)
    client->exception = client->exception || has("client|caching", "yes");
  intent.strict = intent.strict || has("consistency", "strict");
  // A change of subscriptions needs a place among the messages, and takes effect there as a write does.
  const bool subscriptions = std::ranges::any_of(steps, changes_subscriptions);
  intent.writes = intent.writes || subscriptions;

  auto& job = call.connection.job<MergeJob>(call, subscriptions);
  const std::optional<Answer> answer = call.connection.ask(request, intent);
  if (!answer) return Flow::kLater;
  const std::unique_ptr<Transaction> kept = std::move(call.session.transaction);  // `steps` point into it
  if (has_run(*answer)) follow_selects(call, steps);
  if (!has_run(*answer) || answer->step_ends.size() != logged.size()) return call.forward(*answer);
  const Bytes merged = job.merge(steps, *answer);
  call.connection.out().append(merged);
  // Its reads ran before the tracking that it has asked for began.
  const auto tracks = [](const Step& step) { return step.command->name == "client|tracking"; };
  if (call.session.tracking && !logged.empty() && std::ranges::any_of(steps, tracks))
    tracker.invalidate_for(call.session.id);
  return Flow::kDone;
}

}  // namespace lockstep::server
