// What a connection does with the requests that come back from the log, and with those that do not.
#include "node/machine/instruments/instruments.h"
#include "node/machine/once/once.h"
#include "node/server/clients.h"
#include "node/server/connection/pipeline.h"

namespace lockstep::server {
namespace {

using machine::Refusal;

// The metrics count a write as slow if it takes this much longer than two trips to a majority of the log's replicas.
constexpr Duration kSlowWrite = 20ms;
constexpr View kNotAdmitted =
    "this command is waiting for its turn, for its data to be read, or for room for its reply; send it again";
constexpr View kWriteInDoubt =
    "INDOUBT the write was sent to the log and its fate is unknown: it takes effect once or not at all";
constexpr View kReadInDoubt =
    "INDOUBT this read had no effect, and could not be answered before the writes behind it; see their replies";

// A script that has run may reply with an error of its own that looks like a refusal.
bool is_headway(View reply, const machine::Outcome* outcome) {
  return server::is_headway(reply) ||
         (outcome != nullptr && outcome->failed && !outcome->turned_down && !outcome->refused_as_full);
}

// A blocking pop makes tries of its own. One may find nothing, or under ONCE find its other form remembered.
bool had_no_effect(const InFlight& write, View reply, const machine::Outcome& outcome) {
  if (outcome.refused_as_full) return true;
  return write.asked && (outcome.blocked ||
                         (reply.starts_with('-') && reply.substr(1).starts_with(machine::OnceLedger::kReusedError)));
}

}  // namespace

void Pipeline::on_applied(uint64_t number, View reply, const machine::Outcome& outcome, const Point& point) {
  give_up_logged_before(number);  // they were skipped
  if (InFlight* request = unanswered_.find(number))
    outcome.bounced ? refuse_from(*request, Refusal::kTryAgain, kNotAdmitted)
                    : complete(*request, reply, outcome, point);
  go_on_after_replies();
}

void Pipeline::on_lost(uint64_t number) {
  give_up_logged_before(number + 1);
  go_on_after_replies();
}

void Pipeline::on_all_refused(Refusal cause) {
  if (!unanswered_.in_log().empty()) refuse_from(*unanswered_.in_log().front(), cause, {});
  go_on_after_replies();
}

void Pipeline::end_overdue(Instant now) {
  if (has_due_read()) {
    // The time does not run while the client keeps it waiting, nor for a huge read.
    const machine::ReadHold* hold = static_cast<EarlyRead&>(unanswered_.first()).waiter.hold.get();
    if (wait_ == Wait::kDrain || (hold != nullptr && hold->is_huge())) note_headway(now);
  }
  while (!unanswered_.empty()) {
    const bool is_read = has_due_read();
    const Started& first = is_read ? unanswered_.first() : *unanswered_.in_log().front();
    if (now + std::min(thread_->haste, kHasteInFlightMax) < start_of(first) + first.patience) return;
    is_read ? give_up_first_read() : give_up_logged_before(unanswered_.in_log().front()->number + 1);
    go_on_after_replies();
  }
}

void Pipeline::complete(InFlight& request, View reply, const machine::Outcome& outcome, const Point& point) {
  if (request.writes) {
    unanswered_.note_irrevocable(request);
    unanswered_.note_version(request, outcome.version);
    if (had_no_effect(request, reply, outcome)) {
      refusals_.on_write_without_effect();
    } else {
      refusals_.on_write_answered(inbox_.received(), clients_.running_time());
    }
  }
  freshness_.on_applied(request.received, request.tells_time);
  Bytes receivers;
  if (!request.tells_time) {
    note_applied(request, outcome);
    if (const Publication* publication = request.publication.get();
        publication != nullptr && thread_->is_loop() && publication->counted_at != clients_.census.changes()) {
      if (const auto count = clients_.census.count_quickly(*publication->command, publication->channel))
        request.receivers = count;
    }
    if (request.receivers && reply.starts_with(':')) reply = receivers = fmt::format(":{}\r\n", *request.receivers);
  }
  Started* next = unanswered_.after(request);
  const std::unique_ptr<TrackedKeys> tracked = std::move(request.tracked_keys);
  settle(request, reply, &outcome);
  if (outcome.trace != nullptr) follow_scripts(*outcome.trace, tracked.get());
  if (tracked) clients_.tracker.on_reply(session_.id, *tracked);
  settle_reads_from(next, point, outcome.version);
}

void Pipeline::note_applied(const InFlight& request, const machine::Outcome& outcome) {
  const Duration waited = clients_.diagnostics.note_applied(connection_, request, outcome);
  Counters& counters = thread_->counters;
  if (request.writes) {
    ++counters.writes;
    counters.write_wait_us += waited.count();
    if (waited > kSlowWrite && waited > kSlowWrite + 2 * clients_.backend.instruments().distance.round_trip())
      ++counters.slow_writes;
  }
  reply_room_.on_reply(outcome.reply_weight, clients_.coarse_now());
}

// It never takes effect, and nor does anything behind it.
void Pipeline::refuse_from(InFlight& request, Refusal cause, View text) {
  bool watched = false;
  for (const InFlight* at : unanswered_.in_log()) {
    if (at->writes) refusals_.on_write_without_effect();
    watched = watched || at->watched;
  }
  Started* next = &unanswered_.begin_refusal(request);
  while (next != nullptr) {
    Started& refused = *std::exchange(next, unanswered_.after(*next));
    refused.is_in_doubt = false;
    fail(refused, refusal_reply(cause, text, watched || is_writer()));
  }
}

// The reads on either side of such a request can no longer be placed before or after it.
void Pipeline::give_up_logged_before(uint64_t number) {
  while (!unanswered_.in_log().empty() && unanswered_.in_log().front()->number < number) {
    InFlight& lost = *unanswered_.in_log().front();
    Started* next = unanswered_.has_write_behind(lost) ? unanswered_.after(lost) : nullptr;
    while (next != nullptr && !next->is_logged) next = unanswered_.after(*next);
    give_up(start_of_reads_before(lost), next);
  }
}

void Pipeline::give_up_first_read() {
  Started& read = unanswered_.first();
  give_up(read, unanswered_.has_write_behind(read) ? unanswered_.after(read) : nullptr);
}

// Ends these requests without their commands' own replies. One with no write behind it is refused, and since a refusal
// speaks for all that is behind it, `end` must then be null.
void Pipeline::give_up(Started& start, const Started* end) {
  const Refusal cause = thread_->write_refusal().value_or(Refusal::kTryAgain);
  for (Started* next = &start; next != end;) {
    Started& request = *std::exchange(next, unanswered_.after(*next));
    if (request.is_settled) continue;
    if (request.is_logged && static_cast<InFlight&>(request).writes) {
      refusals_.on_write_answered(inbox_.received(), clients_.running_time());
      cover_received(cause);  // it cannot be placed before or after this write any more
      unanswered_.note_irrevocable(static_cast<InFlight&>(request));
      doubted_ = true;
      ++thread_->counters.in_doubt;
      clients_.watch_keeper.on_doubt(connection_);
      fail(request, error_reply(refusals_.marked(kWriteInDoubt)));
    } else if (unanswered_.has_write_behind(request)) {
      request.is_in_doubt = !request.is_logged;
      fail(request, error_reply(refusals_.marked(kReadInDoubt)));
    } else {
      fail(request, refusal_reply(cause, {}, is_writer()));
    }
  }
}

void Pipeline::fail(Started& request, View error) {
  if (request.muted) close();  // nothing else would tell its client
  if (!request.is_logged && &request == &unanswered_.first()) {
    replies_.drop_draft();
    first_.needed_bytes = 0;
    wake();
  }
  // What has asked for the time is refused when it is next dispatched.
  settle(request, request.is_logged && static_cast<InFlight&>(request).tells_time ? View() : error);
}

// If it is the first, its reply leaves at once, and it is destroyed.
void Pipeline::settle(Started& request, View reply, const machine::Outcome* outcome) {
  unanswered_.settle(request);
  request.is_headway = is_headway(reply, outcome);
  if (&request == &unanswered_.first() && !unanswered_.awaits_fate(request)) return send_first(reply, outcome);
  if (!request.is_logged) static_cast<EarlyRead&>(request).waiter = {};
  if (reply.data() != request.reply.data()) request.reply = {arena_, reply};
  unanswered_.recount(request);
  if (reply.size() > Budget::kLeastBytes) account();
}

void Pipeline::send_first(View reply, const machine::Outcome* outcome) {
  const std::unique_ptr<Started> request = unanswered_.take_first();
  if (reply.starts_with('-')) {
    thread_->count_error(reply.substr(1), request->tally);
    clients_.denials.on_error(connection_, nullptr, reply.substr(1));
  }
  if (request->is_in_doubt) ++thread_->counters.reads_in_doubt;
  const bool is_silent = request->asked || (request->is_logged && static_cast<InFlight&>(*request).tells_time);
  if (!is_silent && request->is_headway) made_headway_ = true;
  if (request->asked) keep_answer(Bytes(reply), outcome != nullptr ? *outcome : machine::Outcome());
  if (replies_.complete(*request, reply)) replies_.spool();
  if (reply.size() > request->counted_bytes + Budget::kLeastBytes) account();
}

// A reply that has waited may be older than an invalidation that has left meanwhile.
void Pipeline::send_settled() {
  bool may_be_stale = false;
  while (!unanswered_.empty() && unanswered_.first().is_settled && !unanswered_.awaits_fate(unanswered_.first())) {
    may_be_stale = may_be_stale || unanswered_.first().is_cached;
    send_first(unanswered_.first().reply.view(), nullptr);
  }
  if (may_be_stale && session_.tracking) clients_.tracker.invalidate_for(session_.id);
  if (std::exchange(made_headway_, false)) note_headway(thread_->loop.now());
}

void Pipeline::go_on_after_replies() {
  send_settled();
  if (wait_ == Wait::kReplies || wait_ == Wait::kInput || covering()) wake();
}

void Pipeline::follow_scripts(const commands::ScriptTrace& trace, const TrackedKeys* cached) {
  if (clients_.diagnostics.monitored()) clients_.diagnostics.show(connection_, trace);
  if (cached != nullptr) clients_.tracker.remember(session_.id, trace, cached->read);
}

void Pipeline::keep_answer(Bytes reply, const machine::Outcome& outcome) {
  first_.set_back = !is_headway(reply, &outcome);
  first_.answer = std::make_unique<Answer>(Answer{.reply = std::move(reply),
                                                  .step_ends = {outcome.step_ends.begin(), outcome.step_ends.end()},
                                                  .blocked = outcome.blocked,
                                                  .version = outcome.version,
                                                  .time = outcome.time});
  if (first_.job) first_.job->on_answer(*first_.answer);
}

}  // namespace lockstep::server
