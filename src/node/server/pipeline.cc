// What a connection may run when, and what it says when it cannot.
//
// Writes go to the log without waiting for each other. A read behind them waits for their replies and then runs here,
// and nothing passes it. That costs a round of the log for each change from writes to reads. So where more writes are
// waiting, a read that proves hot and short is logged like a write: every node runs it, and if it has become too
// costly by then, every node holds back what is behind it. No write ever takes effect behind a read that has no answer.
//
// What is in the log cannot be called back, so nothing before it can be refused any more. A write therefore does wait
// behind a read while the log is silent, since that read would have to be refused.
#include "node/commands/arguments.h"
#include "node/server/clients.h"
#include "node/server/connection.h"

namespace lockstep::server {
namespace {

using machine::Refusal;
using Read = machine::Backend::Read;

// If no request of this node has come back from the log for this long, the log may have stopped.
constexpr Duration kLogSilence = 50ms;
constexpr Duration kHoldUpMax = 20ms;  // of fewer writes than Preview counts

constexpr uint32_t kConnectionNumbers = 2'000'000;  // short in the log. Two that share one only wait for each other
constexpr View kBarred = "an earlier command on this connection was refused; send this one again";
constexpr View kBarredWhileWatching =
    "an earlier command on this connection was refused; end the transaction by EXEC or UNWATCH, and begin it again";

// A logged read waits for as long as the next write may. An earlier write's refusal must not wait with it.
bool holds_back_an_error(const InFlight& request) {
  return !request.writes && (request.held_back.starts_with('-') || request.held_back.find("\n-") != Bytes::npos);
}

}  // namespace

Bytes Connection::error_reply(View text) {
  Bytes out;
  resp::Reply(out, resp::Protocol::kResp2).error(text);
  return out;
}

Flow Connection::execute(const machine::Request& request, const Intent& intent) {
  if (const auto cause = refusals_.covering(inbox_.offset())) return refuse(*cause);
  if (intent.writes || intent.logged) {
    if (const std::optional<Flow> flow = hold_back(intent)) return *flow;
    return submit(request, intent);
  }
  if (unanswered_.empty()) return read(request, intent);
  if (!runs_alone_ && holds_up_writes()) return log_read(request, intent);
  if (intent.strict) strict_barrier_passed();  // asked for now, so that the two waits overlap
  return wait(Wait::kReplies);
}

bool Connection::holds_up_writes() {
  if (now() >= clients_.in_flight.last_applied + kLogSilence || read_refusal()) return false;
  const size_t writes = preview_.writes_behind();
  return writes == Preview::kWritesCounted || (writes > 0 && now() - clock_start() >= kHoldUpMax);
}

// The trial spares the other nodes most reads that are cold or long. Nothing else rests on it.
Flow Connection::log_read(const machine::Request& request, const Intent& intent) {
  if (const std::optional<Flow> flow = hold_back(intent)) return *flow;
  machine::Request trial = request;
  trial.trial = trial.timely = true;
  resp::Reply unwritten(nullptr, nullptr);
  machine::Outcome outcome;
  const bool waits = waiter_.hold && waiter_.hold->waiting();
  const Read result = waits ? Read::kCold : clients_.backend.read(trial, unwritten, waiter_, outcome);
  if (result == Read::kDone) return submit(request, intent);
  runs_alone_ = result != Read::kCold;
  if (runs_alone_) return wait(Wait::kReplies);
  preview_.prefetch(session_);
  return wait_in_time(Wait::kDisk, kSlowDisk);
}

// Only the log can say whether a deadline has passed. One answer serves all that had arrived when it was asked for.
Flow Connection::learn_time(const machine::Request& request) {
  const Intent intent{.logged = true, .tells_time = true};
  if (const std::optional<Flow> flow = hold_back(intent)) return *flow;
  submit({.database = request.database, .privilege = request.privilege}, intent);
  time_asked_until_ = inbox_.received();
  runs_alone_ = true;
  return wait(Wait::kReplies);
}

std::optional<Answer> Connection::ask(const machine::Request& request, const Intent& intent) {
  if (unanswered_.empty() && !answer_) {
    asking_ = true;
    asked_write_ = intent.writes;
    execute(request, intent);
    asking_ = false;
  }
  if (!unanswered_.empty()) wait(Wait::kReplies);
  if (!answer_) return std::nullopt;
  waiter_.hold.reset();
  return std::move(*std::exchange(answer_, nullptr));
}

std::optional<Refusal> Connection::read_refusal() {
  if (const auto cause = refusals_.covering(inbox_.offset())) return cause;
  if (paused_ && blocked() && !may_read()) return Refusal::kTryAgain;  // it could not tell if its client is still there
  if (serving_) return std::nullopt;
  const std::optional<Refusal> cause = clients_.read_refusal();
  serving_ = !cause;
  return cause;
}

bool Connection::can_be_held() {
  if (hung_up() || clients_.draining()) refusals_.cover(Refusal::kTryAgain, inbox_.received());
  return !refusals_.covering(inbox_.offset());
}

// One barrier serves all that had arrived when it was asked for.
bool Connection::strict_barrier_passed() {
  if (inbox_.offset() + request_bytes_ > barrier_until_) {
    barrier_ = clients_.backend.request_barrier();
    barrier_until_ = inbox_.received();
  }
  return barrier_ <= clients_.barrier_passed();
}

std::optional<Flow> Connection::await_barrier_for_write(bool is_ready) {
  if (const auto cause = read_refusal()) return refuse(*cause);
  const bool has_passed = strict_barrier_passed();
  if (has_passed && is_ready) return std::nullopt;
  return waited() >= kWriteWaitMax ? refuse(Refusal::kTryAgain) : wait(has_passed ? Wait::kProgress : Wait::kBarrier);
}

// Waits or refuses, unless the first request may go to the log now.
std::optional<Flow> Connection::hold_back(const Intent& intent) {
  if (unanswered_.size() >= kInFlightPerConnectionMax) return wait(Wait::kReplies);
  if (!unanswered_.empty() && holds_back_an_error(unanswered_.last())) return wait(Wait::kReplies);
  const std::optional<Refusal> cause = clients_.write_refusal();
  if (cause && *cause != Refusal::kTryAgain) return refuse(*cause);
  if (intent.writes && refusals_.bars_writes()) return turn_away();
  // What is in flight is no younger. So it is answered in time, and that may yet be headway.
  if (now() - clock_start() >= kWriteWaitMax)
    return unanswered_.empty() ? refuse(Refusal::kTryAgain) : wait(Wait::kReplies);
  if (cause || (intent.writes && clients_.backend.gives_way(write_bytes()))) return wait(Wait::kRoom);
  if (must_make_way()) {
    set_shut_out(unanswered_.empty());
    return wait(unanswered_.empty() ? Wait::kProgress : Wait::kReplies);
  }
  if (!room_for_reply(0)) return wait(Wait::kReplies);
  return std::nullopt;
}

// A long pipeline would take all the room that its own replies free, so it lets those go first who have nothing there.
bool Connection::must_make_way() {
  if (unanswered_.size() < kInFlightWhileCrowded && request_bytes_ <= kRequestBytesWhileCrowded) return false;
  return (!unanswered_.empty() && clients_.in_flight.shut_out > 0) || clients_.backend.crowded();
}

void Connection::set_shut_out(bool shut_out) {
  if (std::exchange(shut_out_, shut_out) == shut_out) return;
  shut_out ? ++clients_.in_flight.shut_out : --clients_.in_flight.shut_out;
}

std::optional<size_t> Connection::room_for_reply(size_t needed) {
  const ClientMemory& memory = clients_.memory;
  return reply_room_.choose({.needed = needed,
                             .promised = unanswered_.promised_bytes(),
                             .unsent = output_bytes(),
                             .free = memory.reply_room(),
                             .in_flight = clients_.in_flight.size(),
                             .calm = memory.budget().calm()},
                            clients_.coarse_now());
}

std::optional<uint64_t> Connection::promise_room(InFlight& request, size_t needed) {
  reply_room_.on_reply(needed, clients_.coarse_now());
  const std::optional<size_t> bytes = room_for_reply(needed);
  unanswered_.promise(request, bytes.value_or(0));
  return bytes;
}

Flow Connection::submit(const machine::Request& request, const Intent& intent) {
  const Instant arrival = clock_start();
  const uint64_t ticket = unanswered_.add({.connection = this,
                                           .tally = session_.tally,
                                           .arrival = arrival,
                                           .patience = intent.patience,
                                           .receivers = intent.receivers,
                                           .writes = intent.writes,
                                           .asked = asking_ && !intent.tells_time,
                                           .muted = session_.reply_mode != ReplyMode::kOn,
                                           .watched = request.transaction && session_.is_watching(),
                                           .tells_time = intent.tells_time,
                                           .brief = Brief(request, clients_.diagnostics.notes_fast_commands())});
  if (intent.writes) refusals_.on_write_logged(clients_.note_write());
  wrote_ = wrote_ || intent.writes;
  machine::Request own = request;
  own.reply_room = promise_room(unanswered_.last(), 0).value_or(Budget::kLeastBytes);
  own.connection = 1 + session_.id % kConnectionNumbers;
  own.expires = arrival + kWriteWaitMax;
  session_.tracking ? submit_tracked(own, ticket) : clients_.backend.submit(own, ticket);
  return Flow::kDone;
}

Flow Connection::turn_away() {
  // Its library would connect again in silence, and go on to EXEC where nothing is watched.
  if (session_.is_watching()) return refuse(Refusal::kTryAgain, kBarredWhileWatching);
  if (!refusals_.may_close(clients_.sweeps())) return refuse(Refusal::kTryAgain, kBarred);
  close();
  return Flow::kLater;
}

// Its keys are remembered now, in case the request itself changes them, and again once it has run.
void Connection::submit_tracked(machine::Request request, uint64_t ticket) {
  Tracker& tracker = clients_.tracker;
  InFlight& submitted = clients_.in_flight.at(ticket);
  if (tracker.caches(session_.id))
    submitted.tracked_keys = std::make_unique<TrackedKeys>(tracker.on_submit(session_.id, request));
  const Bytes author = serialize(Note(Author{session_.id}));
  if (submitted.writes && request.note.empty() && tracker.find(session_.id)->ignores_own_writes) request.note = author;
  clients_.backend.submit(request, ticket);
}

Duration Connection::waited() { return clients_.loop.now() - clock_start(); }

Flow Connection::wait_in_time(Wait reason, View refusal_text) {
  return !first_try_ && is_late() ? refuse(Refusal::kTryAgain, refusal_text) : wait(reason);
}

bool Connection::is_late() {
  const Duration age = waited();
  if (age < kWriteWaitMax) return false;
  return age >= kReplyMax || preview_.write_may_follow() || (paused_ && socket_->unread() > 0);
}

Flow Connection::refuse(Refusal cause, View text) {
  // Some libraries ask a sentinel or the map for another node only when they lose their connection. But on a new one,
  // they would go on with a transaction whose WATCH was refused.
  const bool has_watch = session_.is_watching() || (session_.transaction && session_.transaction->unguarded);
  if (cause != Refusal::kTryAgain && is_routed(session_.port) && refusals_.bars_writes() && !has_watch &&
      !refusals_.covering(inbox_.offset()) && refusals_.may_close(clients_.sweeps()) && unanswered_.empty() &&
      clients_.backend.state() != feed::NodeState::kServing) {
    close();
    return Flow::kLater;
  }
  wrote_ = owes_write();
  set_back_ = true;
  Bytes refusal = refusal_reply(cause, text);
  clients_.count_error(View(refusal).substr(1), nullptr);
  if (asking_) {
    keep_answer(std::move(refusal), {});
  } else {
    out().append(refusal);
  }
  if (session_.reply_mode != ReplyMode::kOn) close();  // nothing else would tell its client
  return Flow::kDone;
}

// Under a watch no resend is invited. A library might send EXEC again on another connection, where nothing is watched.
// And this one would be barred from writing, yet could not be closed, although many programs forget UNWATCH.
Bytes Connection::refusal_reply(Refusal cause, View text, bool watched) {
  using Resend = Refusals::Resend;
  const Resend resend = watched || session_.is_watching() ? Resend::kNothing : Resend::kAnything;
  ++clients_.counters.refused;
  if (text.empty() && cause == Refusal::kTryAgain) text = clients_.backend.hindrance();
  return error_reply(refusals_.refuse(cause, text, resend, inbox_.offset(), inbox_.received(), clients_.loop.now()));
}

}  // namespace lockstep::server
