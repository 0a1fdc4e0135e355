// What a connection may run when, and what it says when it cannot.
//
// Writes go to the log without waiting for each other. A read behind them is run early (early_reads.cc). If it proves
// short, the requests behind it may *pass* it: they start, and it is answered once the writes ahead of it have been
// applied (reruns.cc). Any other read waits until it is first, and all behind it waits too, where it can still be
// refused.
#include "node/server/connection/pipeline.h"

#include "node/commands/arguments.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

using machine::Refusal;

constexpr uint32_t kConnectionNumbers = 2'000'000;  // short in the log. Two that share one only wait for each other
constexpr Duration kGivenUpAfter = 3s;
constexpr Duration kForgottenAfter = 12s;
constexpr size_t kRecountedChannelBytesMax = 256;
constexpr View kBarred = "an earlier command on this connection got TRYAGAIN; send this one on a new connection";
constexpr View kBarredWhileWatching =
    "an earlier command on this connection was refused; end the transaction by EXEC or UNWATCH, and begin it again";

}  // namespace

Bytes Pipeline::error_reply(View text) {
  Bytes out;
  resp::Reply(out, resp::Protocol::kResp2).error(text);
  return out;
}

Flow Pipeline::execute(const machine::Request& request, const Intent& intent) {
  if (const auto cause = covering()) return refuse(*cause);
  if (intent.writes || intent.logged) {
    if (const std::optional<Flow> flow = hold_back(intent)) return *flow;
    return submit(request, intent);
  }
  return unanswered_.empty() ? read(request, intent) : read_behind_writes(request, intent);
}

// Only the log can say whether a deadline has passed. One answer serves all that had arrived when it was asked for.
Flow Pipeline::learn_time(const machine::Request& request) {
  const Intent intent{.logged = true, .tells_time = true};
  if (const std::optional<Flow> flow = hold_back(intent)) return *flow;
  submit({.database = request.database, .privilege = request.privilege}, intent);
  return wait(Wait::kReplies);
}

std::optional<Answer> Pipeline::ask(const machine::Request& request, const Intent& intent) {
  if (unanswered_.empty() && !first_.answer) {
    first_.asking = true;
    first_.asked_write = intent.writes;
    execute(request, intent);
    first_.asking = false;
  }
  if (!unanswered_.empty()) wait(Wait::kReplies);
  if (!first_.answer) return std::nullopt;
  first_.waiter.hold.reset();
  first_.waiter.snapshot.reset();
  return std::move(*std::exchange(first_.answer, nullptr));
}

std::optional<Refusal> Pipeline::read_refusal() {
  if (const auto cause = covering()) return cause;
  if (blocked() && is_deaf()) return Refusal::kTryAgain;
  if (serving_) return std::nullopt;
  const std::optional<Refusal> cause = thread_->read_refusal();
  serving_ = !cause;
  return cause;
}

bool Pipeline::can_be_held() {
  if (hung_up() || clients_.draining()) refuse_received();
  return !covering();
}

bool Pipeline::strict_barrier_passed() {
  if (freshness_.needs_new_barrier(end_of_first()))
    freshness_.on_barrier_requested(thread_->request_barrier(), inbox_.received());
  return freshness_.barrier() <= thread_->barrier_passed();
}

// Waits or refuses, unless the first request may go to the log now.
std::optional<Flow> Pipeline::hold_back(const Intent& intent) {
  if (unanswered_.in_log().size() >= kInFlightPerConnectionMax) return wait(Wait::kReplies);
  // Those reads could otherwise no longer be refused, and the refusal behind them would wait for this write too.
  if (!unanswered_.empty() && unanswered_.first().place <= refused_behind_read_) return wait(Wait::kReplies);
  const std::optional<Refusal> cause = thread_->write_refusal();
  if (cause && *cause != Refusal::kTryAgain) return refuse(*cause);
  if (intent.writes && refusals_.bars_writes()) return refuse_barred();
  // What is in flight is no younger. So it is answered in time, and that may yet be headway.
  if (has_waited(kWriteWaitMax)) return unanswered_.empty() ? refuse(Refusal::kTryAgain) : wait(Wait::kReplies);
  if (cause || (intent.writes && thread_->gives_way(write_bytes()))) return wait(Wait::kRoom);
  if (must_make_way()) {
    set_shut_out(unanswered_.empty());
    return wait(unanswered_.empty() ? Wait::kProgress : Wait::kReplies);
  }
  if (!room_for_reply(0)) return wait(Wait::kReplies);
  return std::nullopt;
}

// A long pipeline would take all the room that its own replies free, so it lets those go first who have nothing there.
bool Pipeline::must_make_way() {
  if (unanswered_.in_log().size() < kInFlightWhileCrowded && first_.bytes <= kRequestBytesWhileCrowded) return false;
  return (!unanswered_.empty() && clients_.in_flight.shut_out > 0) || thread_->log_is_crowded();
}

void Pipeline::set_shut_out(bool shut_out) {
  if (std::exchange(shut_out_, shut_out) == shut_out) return;
  shut_out ? clients_.in_flight.shut_out += 1 : clients_.in_flight.shut_out -= 1;
}

std::optional<size_t> Pipeline::room_for_reply(size_t needed) {
  const ClientMemory& memory = clients_.memory;
  return reply_room_.choose({.needed = needed,
                             .promised = unanswered_.promised_bytes(),
                             .unsent = output_bytes(),
                             .free = memory.reply_room(thread_->spool_room()),
                             .in_flight = thread_->requests_in_flight(),
                             .calm = memory.budget().calm()},
                            clients_.coarse_now());
}

std::optional<uint64_t> Pipeline::promise_room(uint64_t number, size_t needed) {
  InFlight* request = unanswered_.find(number);
  if (request == nullptr) return 0;
  // A modest write is sent again with a larger allowance, so a read behind it has become unbounded.
  if (unanswered_.must_await_reads(*request)) return std::nullopt;
  return promise_room(*request, needed);
}

std::optional<uint64_t> Pipeline::promise_room(InFlight& request, size_t needed) {
  reply_room_.on_reply(needed, clients_.coarse_now());
  const std::optional<size_t> bytes = room_for_reply(needed);
  unanswered_.promise(request, bytes.value_or(0));
  return bytes;
}

void Pipeline::release_room(uint64_t number) {
  unanswered_.pending_writes().on_bounce();
  if (InFlight* request = unanswered_.find(number)) unanswered_.promise(*request, 0);
}

Instant Pipeline::renewed_expiry(uint64_t number) const {
  const InFlight* request = unanswered_.find(number);
  if (request == nullptr) return Instant::min();
  return start_of(*request) + kWriteWaitMax - std::min(thread_->haste, kHasteInFlightMax);
}

Flow Pipeline::submit(const machine::Request& request, const Intent& intent) {
  std::unique_ptr<InFlight> logged(new (arena_) InFlight);
  logged->asked = first_.asking && !intent.tells_time;
  logged->muted = session_.reply_mode != ReplyMode::kOn;
  logged->tally = session_.tally;
  logged->arrival = clock_start();
  logged->patience = intent.patience;
  logged->received = inbox_.received();
  logged->receivers = intent.receivers;
  if (intent.receivers && request.steps[0].args[1].size() <= kRecountedChannelBytesMax) {
    const machine::Step& step = request.steps[0];
    logged->publication = std::make_unique<Publication>(step.command, Bytes(step.args[1]), clients_.census.changes());
  }
  logged->writes = intent.writes;
  logged->watched = request.transaction && session_.is_watching();
  logged->tells_time = intent.tells_time;
  logged->effect = unanswered_.pending_writes().effect_of(request);
  logged->brief = Brief(request, clients_.diagnostics.notes_fast_commands());
  const bool follows_reads = !unanswered_.empty() && !unanswered_.last().is_logged;
  InFlight& submitted = unanswered_.add(std::move(logged));
  if (intent.writes) refusals_.on_write_logged();
  wrote_ = wrote_ || intent.writes;
  machine::Request own = request;
  own.reply_room = promise_room(submitted, 0).value_or(Budget::kLeastBytes);
  own.is_modest = submitted.effect.growth == PendingWrites::Growth::kModest;
  own.follows_reads = follows_reads;
  own.connection = 1 + session_.id % kConnectionNumbers;
  own.expires = submitted.arrival + kWriteWaitMax;
  session_.tracking ? submit_tracked(own, submitted) : thread_->submit(connection_, own, submitted.number);
  return Flow::kDone;
}

Flow Pipeline::refuse_barred() {
  // Its library would connect again in silence, and go on to EXEC where nothing is watched.
  if (session_.is_watching()) return refuse(Refusal::kTryAgain, kBarredWhileWatching);
  // Only LOCKSTEP AWAIT bars a connection that has written. It has to be closed some time, on the plain port too.
  if (refusals_.has_written_lately(clients_.running_time())) return refuse(Refusal::kTryAgain, kBarred);
  close();
  return Flow::kLater;
}

// Its keys are remembered now, in case the request itself changes them, and again once it has run.
void Pipeline::submit_tracked(machine::Request request, InFlight& submitted) {
  Tracker& tracker = clients_.tracker;
  const auto may_read = [](const machine::Step& step) {
    return !step.command->has(commands::kWrite) || runs_script(*step.command);
  };
  submitted.is_cached = tracker.caches(session_.id) && std::ranges::any_of(request.steps, may_read);
  if (submitted.is_cached)
    submitted.tracked_keys = std::make_unique<TrackedKeys>(tracker.on_submit(session_.id, request));
  const Bytes author = serialize(Note(Author{session_.id}));
  if (submitted.writes && request.note.empty() && tracker.find(session_.id)->ignores_own_writes) request.note = author;
  thread_->submit(connection_, request, submitted.number);
}

Duration Pipeline::waited() { return thread_->loop.now() - clock_start(); }

bool Pipeline::has_waited(Duration length) { return now() - clock_start() + thread_->haste >= length; }

Flow Pipeline::wait_in_time(Wait reason, View refusal_text) {
  return is_overdue() ? refuse(Refusal::kTryAgain, refusal_text) : wait(reason);
}

bool Pipeline::is_late() {
  const Duration age = waited() + thread_->haste;
  if (age < kWriteWaitMax) return false;
  return age >= kReplyMax || preview_.write_may_follow() || has_unread_input();
}

// In an outage, some libraries ask a sentinel or the map for another node only when they lose their connection. But on
// a new one, they would go on with a transaction that has lost its WATCH, unless they are just beginning it again. A
// program that has no watch, and sends other commands seconds after its WATCH was refused, has given it up. One that
// has a watch, and goes on for long after an error, has skipped UNWATCH. Its watch is left behind.
bool Pipeline::can_move() {
  Transaction* transaction = session_.transaction.get();
  if (transaction == nullptr || (!transaction->bound && !transaction->lacks_watch())) return refusals_.bars_writes();
  if (transaction->refused_at <= clients_.served_at()) transaction->refused_at = now();
  const Duration refused_for = transaction->open ? 0us : now() - transaction->refused_at;
  const bool is_watch = session_.last_command->name == "watch";
  if (is_watch && transaction->was_turned_down)
    return !transaction->repeats_further_watch() || refused_for >= kGivenUpAfter;
  if (transaction->bound) return refused_for >= kForgottenAfter;
  return refusals_.bars_writes() && (is_watch || refused_for >= kGivenUpAfter);
}

bool Pipeline::is_writer() const { return refusals_.has_written(session_.port, clients_.running_time()); }

Flow Pipeline::refuse(Refusal cause, View text) {
  if (cause != Refusal::kTryAgain && !require_loop()) return Flow::kLater;  // only the loop knows the node's state
  const bool has_written = is_writer();
  if (cause != Refusal::kTryAgain && can_move() && is_routed(session_.port) && !has_written && !covering() &&
      unanswered_.empty() && clients_.backend.state() != feed::NodeState::kServing) {
    close();
    return Flow::kLater;
  }
  return refuse_first(cause, text, has_written);
}

Flow Pipeline::refuse_with_tryagain(View text) { return refuse_first(Refusal::kTryAgain, text, false); }

Flow Pipeline::refuse_first(Refusal cause, View text, bool forbids_resend) {
  wrote_ = owes_write();
  first_.set_back = true;
  if (!unanswered_.empty() && !unanswered_.last().is_logged) refused_behind_read_ = unanswered_.last().place;
  Bytes refusal = refusal_reply(cause, text, forbids_resend);
  thread_->count_error(View(refusal).substr(1), nullptr);
  if (first_.asking) {
    keep_answer(std::move(refusal), {});
  } else {
    out().append(refusal);
  }
  if (session_.reply_mode != ReplyMode::kOn) close();  // nothing else would tell its client
  return Flow::kDone;
}

// Under a watch no resend is invited. A library might send EXEC again on another connection, where nothing is watched.
// And this one would be barred from writing, yet could not be closed, although many programs forget UNWATCH.
Bytes Pipeline::refusal_reply(Refusal cause, View text, bool forbids_resend) {
  using Resend = Refusals::Resend;
  const Resend resend = forbids_resend || session_.is_watching() ? Resend::kNothing : Resend::kAnything;
  ++thread_->counters.refused;
  if (text.empty() && cause == Refusal::kTryAgain) text = thread_->hindrance();
  cover_received(cause);
  return error_reply(refusals_.refuse(cause, text, resend));
}

// With what waits in its socket. A refusal that only follows from an earlier one leaves that out, or a client that
// keeps its socket full would be refused for ever.
void Pipeline::cover_received(Refusal cause) {
  const bool is_new = !covering() && refusals_.covered_until() < inbox_.received();
  refusals_.cover(cause, std::max(refusals_.covered_until(), inbox_.received() + (is_new ? bytes_in_socket() : 0)));
}

}  // namespace lockstep::server
