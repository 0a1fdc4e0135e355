// What a connection does with the requests that come back from the log, and with those that do not.
#include "node/server/clients.h"
#include "node/server/connection/pipeline.h"

namespace lockstep::server {
namespace {

using machine::Refusal;

constexpr Duration kSlowWrite = 20ms;  // as the metrics count it
constexpr View kNoTurn =
    "this command is waiting for its turn, for its data to be read, or for room for its reply; send it again";
constexpr View kWriteInDoubt =
    "INDOUBT the write was sent to the log and its fate is unknown: it takes effect once or not at all";
constexpr View kReadInDoubt = "INDOUBT this read waited for a write whose fate is unknown; it had no effect";

}  // namespace

void Pipeline::on_applied(InFlight& request, View reply, const machine::Outcome& outcome) {
  while (request.connection != nullptr && &unanswered_.first() != &request) on_lost(unanswered_.first());  // skipped
  if (request.connection == nullptr) return;
  if (outcome.bounced) {
    for (InFlight* at = &request; at != nullptr; at = unanswered_.after(*at)) {
      if (at->writes) refusals_.on_write_without_effect();
    }
    const bool watched = holds_watched_exec();
    while (!unanswered_.empty()) fail_first(refusal_reply(Refusal::kTryAgain, kNoTurn, watched));
    return;
  }
  if (request.tells_time) {
    timely_until_ = time_asked_until_;
    clients_.in_flight.last_applied = clients_.loop.now();
    return complete_first({}, {});
  }
  const Duration waited = clients_.diagnostics.note_applied(connection_, request, outcome.blocked.has_value());
  clients_.in_flight.last_applied = request.arrival + waited;
  Counters& counters = clients_.counters;
  if (request.writes) {
    ++counters.writes;
    counters.write_wait_us += waited.count();
    counters.slow_writes += waited > kSlowWrite ? 1 : 0;
  } else if (!request.asked) {
    ++counters.logged_reads;
  }
  if (request.writes && request.asked && outcome.blocked) refusals_.on_write_without_effect();
  reply_room_.on_reply(outcome.reply_weight, clients_.coarse_now());
  if (request.receivers && reply.starts_with(':')) {
    complete_first(fmt::format(":{}\r\n", *request.receivers), outcome);
  } else {
    complete_first(reply, outcome);
  }
}

bool Pipeline::holds_watched_exec() {
  InFlight* at = &unanswered_.first();
  while (at != nullptr && !at->watched) at = unanswered_.after(*at);
  return at != nullptr;
}

// A read is given up only when the write behind it has to be answered.
void Pipeline::end_overdue(Instant now) {
  const auto is_overdue = [&](const InFlight& request) { return start_of(request) + request.patience <= now; };
  while (!unanswered_.empty() && is_overdue(unanswered_.first())) {
    const InFlight* write = unanswered_.next_write(unanswered_.first());
    if (write != nullptr && !is_overdue(*write)) return;
    on_lost(unanswered_.first());
  }
}

// Ends the request, and those before it, without the command's own reply. A refusal speaks for all that is behind it.
// So a read shares the doubt of the next write, and takes that along; or if there is none, all the reads behind it.
void Pipeline::on_lost(InFlight& request) {
  const InFlight* write = unanswered_.next_write(request);
  const InFlight& last = write != nullptr ? *write : unanswered_.last();
  const Refusal cause = clients_.write_refusal().value_or(Refusal::kTryAgain);
  while (last.connection != nullptr) {
    InFlight& first = unanswered_.first();
    if (first.writes) {
      refusals_.cover(cause, inbox_.received());  // it cannot be placed before or after this write any more
      doubted_ = true;
      ++clients_.counters.in_doubt;
      clients_.watch_keeper.on_doubt(connection_);
      fail_first(error_reply(kWriteInDoubt));
    } else {
      fail_first(unanswered_.next_write(first) != nullptr ? error_reply(kReadInDoubt) : refusal_reply(cause, {}));
    }
  }
}

void Pipeline::fail_first(View error) {
  const InFlight& request = unanswered_.first();
  if (request.muted) close();                               // nothing else would tell its client
  complete_first(request.tells_time ? View() : error, {});  // its read is refused in its turn
}

void Pipeline::complete_first(View reply, const machine::Outcome& outcome) {
  InFlight& request = unanswered_.first();
  unanswered_.remove_first();
  if (!request.asked && !request.tells_time && is_headway(reply)) note_headway(clients_.loop.now());
  if (reply.starts_with('-')) clients_.count_error(reply.substr(1), request.tally);
  if (request.asked) keep_answer(Bytes(reply), outcome);
  const bool should_spool = replies_.complete(request, reply);
  if (outcome.trace != nullptr) follow_scripts(outcome, request.tracked_keys.get());
  if (request.tracked_keys) clients_.tracker.on_reply(session_.id, *std::exchange(request.tracked_keys, nullptr));
  if (should_spool) replies_.spool();
  if (reply.size() > Budget::kLeastBytes) account();
  if (wait_ == Wait::kReplies || wait_ == Wait::kInput || refusals_.covering(inbox_.offset())) wake();
}

void Pipeline::follow_scripts(const machine::Outcome& outcome, const TrackedKeys* cached) {
  if (clients_.diagnostics.monitored()) clients_.diagnostics.show(connection_, *outcome.trace);
  if (cached != nullptr) clients_.tracker.remember(session_.id, *outcome.trace, cached->read);
}

void Pipeline::keep_answer(Bytes reply, const machine::Outcome& outcome) {
  first_.set_back = !is_headway(reply);
  first_.answer = std::make_unique<Answer>(Answer{.reply = std::move(reply),
                                                  .step_ends = {outcome.step_ends.begin(), outcome.step_ends.end()},
                                                  .blocked = outcome.blocked,
                                                  .version = outcome.version,
                                                  .time = outcome.time});
  if (first_.job) first_.job->on_answer(*first_.answer);
}

}  // namespace lockstep::server
