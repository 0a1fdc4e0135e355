// What a connection may run when, and what it says when it cannot.
//
// Writes go to the log without waiting for each other. A read behind them waits for their replies and then runs here,
// unless a write follows it: then it rides on that write (machine/outbox.h), so that the write need not wait. Nothing
// passes a read that waits for the disk or a barrier.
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

constexpr size_t kQueuedReplyBytes = kMiB;
constexpr Duration kWritePromise = 2s;
constexpr Duration kSlowWrite = 20ms;  // as the metrics count it
// If no request of this node has come back from the log for this long, the log may have stopped.
constexpr Duration kLogSilence = 50ms;

constexpr uint32_t kConnectionNumbers = 2'000'000;  // short in the log. Two that share one only wait for each other
constexpr View kNoTurn = "this costly write is waiting for its turn, or its data is still being read; send it again";
constexpr View kBarred = "an earlier command on this connection was refused; send this one again";

Bytes error_reply(View text) {
  Bytes out;
  resp::Reply(out, resp::Protocol::kResp2).error(text);
  return out;
}

}  // namespace

Flow Connection::execute(const machine::Request& request, const Intent& intent) {
  if (const auto cause = refusals_.covering(inbox_.offset())) return refuse(*cause);
  if (intent.writes || intent.logged) return submit(request, intent);
  if (unanswered_.empty()) return read(request, intent);
  if (const std::optional<Flow> flow = ride(request, intent)) return *flow;
  if (intent.strict) strict_barrier_passed();  // asked for now, so that the two waits overlap
  return wait(Wait::kReplies);
}

// Submits a read that has writes in flight before it, if another write follows.
std::optional<Flow> Connection::ride(const machine::Request& request, const Intent& intent) {
  if (now() >= clients_.in_flight.last_applied + kLogSilence) return std::nullopt;
  if (preview_.has_searched() && !preview_.write_follows()) return std::nullopt;  // so a pipeline's end is parsed once
  const size_t plain_bytes = clients_.bundler.parse(session_, request, inbox_.rest().substr(request_bytes_));
  preview_.skip_reads(plain_bytes);
  if (!preview_.write_follows()) return std::nullopt;
  return submit(request, intent, plain_bytes > 0);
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
  if (paused_ && blocked()) return Refusal::kTryAgain;  // it could not tell whether its client is still there
  if (serving_) return std::nullopt;
  const std::optional<Refusal> cause = clients_.read_refusal();
  serving_ = !cause;
  return cause;
}

Flow Connection::read(const machine::Request& request, const Intent& intent) {
  if (const auto cause = read_refusal()) return refuse(*cause);
  if (intent.strict && !strict_barrier_passed())
    return wait_in_time(Wait::kBarrier, "the log's leader is slow to answer");
  if (waiter_.is_pinned()) needed_bytes_ = waiter_.hold->ready_bytes();
  if (needed_bytes_ > 0 && !clients_.memory.budget().admits(needed_bytes_))
    return wait_in_time(Wait::kMemory, kNoMemory);
  if (!waiter_.hold || !waiter_.hold->waiting()) {
    if (inbox_.rest().size() > request_bytes_) preview_.warm(session_);
    Bytes answer;
    Bytes& bytes = asking_ ? answer : out();
    const size_t start = bytes.size();
    resp::Reply writer(bytes, request.protocol);
    machine::Outcome outcome;
    Diagnostics::Stopwatch stopwatch(clients_.diagnostics, *session_.tally,
                                     request.steps.size() == 1 && request.steps[0].command->has(commands::kFast));
    const bool was_pinned = waiter_.is_pinned();
    waiter_.takes_parts = !asking_;
    const Read result = clients_.backend.read(request, writer, waiter_, outcome);
    if (!was_pinned && waiter_.is_pinned()) pinned_at_ = clients_.loop.now();
    if (result == Read::kNeedsLog) return submit(request, intent);
    if (result == Read::kOvertaken) return refuse(Refusal::kTryAgain, "too much was changed while this read ran");
    if (result == Read::kDone) {
      if (bytes.size() - start > Budget::kLeastBytes && !admit_reply(bytes, start)) {
        return wait_in_time(Wait::kMemory, kNoMemory);
      }
      if (!first_try_ && !asking_) stopwatch.count_wait_since(sent_at());
      if (!outcome.blocked) stopwatch.stop(*this, request);
      if (bytes[start] == '-') clients_.count_error(View(bytes).substr(start + 1), session_.tally);
      if (asking_) {
        keep_answer(std::move(answer), outcome);
      } else if (bytes.size() - start > kQueuedReplyBytes && inbox_.rest().size() > request_bytes_ && !queue_ &&
                 &bytes == &outgoing()) {
        // What lies in the socket's buffer cannot be spooled, and the client may have much more to send before it
        // reads.
        start_queue();
        queue_->tail().assign(bytes, start);
        bytes.resize(start);
        bytes.shrink_to_fit();
      }
      note_read(request, outcome, was_pinned);
      return Flow::kDone;
    }
    mid_reply_ = result == Read::kPart;
    if (mid_reply_) return wait(Wait::kDisk);
    if (waiter_.is_pinned()) note_read(request, {}, false);  // so that changes from now on invalidate its reply
  }
  preview_.prefetch(session_);
  return wait_in_time(Wait::kDisk, waiter_.is_pinned() ? "the node is busy with other long reads"
                                                       : "the node's disk is slow to answer");
}

void Connection::note_read(const machine::Request& request, const machine::Outcome& outcome, bool pinned) {
  Tracker& tracker = clients_.tracker;
  if (session_.tracking) tracker.remember(session_.id, tracker.keys_read(session_.id, request));
  if (outcome.trace == nullptr) return;
  const bool cached = session_.tracking && tracker.caches(session_.id);
  follow_scripts(outcome, cached);
  if (cached && pinned) tracker.invalidate_for(session_.id);  // what its scripts read may have changed meanwhile
}

// Nothing but the rest of the reply may follow its first part, so it is never refused.
Flow Connection::continue_reply() {
  if (waiter_.hold->waiting()) return wait(Wait::kDisk);
  flush();
  if (unsent() > Budget::kSmallBytes) {
    if (!jammed()) return wait(Wait::kDrain);
    start_queue();
    if (queue_->tail().size() > Budget::kSmallBytes) return wait(Wait::kDrain);
  }
  needed_bytes_ = waiter_.hold->ready_bytes();
  if (!clients_.memory.budget().admits(needed_bytes_)) return wait(Wait::kMemory);
  resp::Reply writer(out(), session_.protocol);
  machine::Outcome outcome;
  const Read result = clients_.backend.read({}, writer, waiter_, outcome);
  if (result == Read::kBroken) {
    ++clients_.counters.evicted;
    phase_ = Phase::kDead;
  }
  mid_reply_ = result != Read::kDone;
  return mid_reply_ ? wait(Wait::kDisk) : Flow::kDone;
}

// A reply's size is known only once it is there. If memory is short it is dropped, and made again when there is room.
bool Connection::admit_reply(Bytes& out, size_t start) {
  needed_bytes_ = out.size() - start;
  if (clients_.memory.budget().admits(needed_bytes_)) return true;
  out.resize(start);
  out.shrink_to_fit();
  waiter_.hold.reset();
  return false;
}

// One barrier serves all that had arrived when it was asked for.
bool Connection::strict_barrier_passed() {
  if (inbox_.offset() + request_bytes_ > barrier_until_) {
    barrier_ = clients_.backend.request_barrier();
    barrier_until_ = inbox_.received();
  }
  return barrier_ <= clients_.barrier_passed();
}

Flow Connection::submit(const machine::Request& request, const Intent& intent, bool bundles) {
  if (unanswered_.size() >= kInFlightPerConnectionMax) return wait(Wait::kReplies);
  const std::optional<Refusal> cause = clients_.write_refusal();
  if (cause && *cause != Refusal::kTryAgain) return refuse(*cause);
  if (intent.writes && refusals_.bars_writes()) return turn_away();
  const Instant arrival = sent_at();
  if (now() - arrival >= kWriteWaitMax) return refuse(Refusal::kTryAgain);
  if (cause) return wait(Wait::kRoom);
  if ((unanswered_.size() >= kInFlightWhileCrowded || request_bytes_ > kRequestBytesWhileCrowded) &&
      clients_.backend.crowded()) {
    return wait(!unanswered_.empty() ? Wait::kReplies : Wait::kProgress);
  }

  Bundler::Bundle bundle = bundles ? clients_.bundler.take(session_) : Bundler::Bundle{.steps = request.steps};
  request_bytes_ += bundle.bytes;
  const uint64_t ticket = unanswered_.add({.connection = this,
                                           .tally = session_.tally,
                                           .arrival = arrival,
                                           .deadline = arrival + intent.patience,
                                           .receivers = intent.receivers,
                                           .writes = intent.writes,
                                           .asked = asking_,
                                           .muted = session_.reply_mode != ReplyMode::kOn,
                                           .brief = Brief(request, clients_.diagnostics.notes_fast_commands()),
                                           .bundled = std::move(bundle.tallies)});
  if (intent.writes) refusals_.on_write_logged(now());
  machine::Request own = request;
  own.steps = bundle.steps;
  own.connection = 1 + session_.id % kConnectionNumbers;
  own.expires = arrival + kWriteWaitMax;
  session_.tracking ? submit_tracked(own, ticket) : clients_.backend.submit(own, ticket);
  return Flow::kDone;
}

Flow Connection::turn_away() {
  if (!refusals_.may_close(clients_.loop.now())) return refuse(Refusal::kTryAgain, kBarred);
  close();
  return Flow::kLater;
}

// Its keys are remembered now, in case the request itself changes them, and again once it has run.
void Connection::submit_tracked(machine::Request request, uint64_t ticket) {
  Tracker& tracker = clients_.tracker;
  InFlight& submitted = clients_.in_flight.at(ticket);
  if (tracker.caches(session_.id)) {
    submitted.tracked_keys = std::make_unique<std::vector<Bytes>>(tracker.keys_read(session_.id, request));
    tracker.remember(session_.id, *submitted.tracked_keys);
  }
  const Bytes author = serialize(Note(Author{session_.id}));
  if (submitted.writes && request.note.empty() && tracker.find(session_.id)->ignores_own_writes) request.note = author;
  clients_.backend.submit(request, ticket);
}

Duration Connection::waited() { return clients_.loop.now() - sent_at(); }

Flow Connection::wait_in_time(Wait reason, View refusal_text) {
  if (first_try_) return wait(reason);
  const Duration age = waited();
  const bool late = age >= kReplyMax || (age >= kWriteWaitMax && preview_.write_may_follow());
  return late ? refuse(Refusal::kTryAgain, refusal_text) : wait(reason);
}

Flow Connection::refuse(Refusal cause, View text) {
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

Bytes Connection::refusal_reply(Refusal cause, View text) {
  ++clients_.counters.refused;
  return error_reply(refusals_.refuse(cause, text, inbox_.offset(), inbox_.received(), clients_.loop.now()));
}

// A refusal says that nothing behind it runs either. Where something may, this is an ordinary error, as in Redis.
Bytes Connection::late_refusal(const InFlight& request, View text) {
  if (unanswered_.is_followed_by_write(request)) return error_reply(fmt::format("OOM {}", text));
  refused_through_ticket_ = unanswered_.last().ticket;
  return refusal_reply(Refusal::kTryAgain, text);
}

// A write's reply may be all that is left of what it popped, so a client that reads must not lose it to those that
// don't. If it can be spooled, it holds memory only until then, and apply waits for that.
bool Connection::keeps_reply(const InFlight& request, size_t bytes) {
  const Budget& budget = clients_.memory.budget();
  if (budget.fits(bytes / request.requests())) return true;
  if (!request.writes) return false;
  if (budget.may_overdraw(0) && clients_.memory.spool().has_room(bytes)) return true;
  flush();
  return (bytes <= Budget::kSmallBytes && unsent() == 0) ||
         (unsent() <= budget.total() / 8 && budget.may_overdraw(bytes));
}

// It and all behind it. What is still before it are late reads, which have had their place and may finish.
void Connection::refuse_from(InFlight& first) {
  for (InFlight* request = &first; request != nullptr; request = unanswered_.after(*request)) {
    if (request->writes) refusals_.on_write_without_effect();
  }
  for (InFlight* next = &first; next != nullptr;) {
    InFlight& request = *std::exchange(next, unanswered_.after(*next));
    fail(request, refusal_reply(Refusal::kTryAgain, kNoTurn));
  }
}

void Connection::on_applied(InFlight& request, View reply, const machine::Outcome& outcome) {
  if (outcome.bounced) return refuse_from(request);
  const Duration waited = clients_.diagnostics.note_applied(*this, request, outcome.blocked.has_value());
  clients_.in_flight.last_applied = request.arrival + waited;
  for (Tally* tally : request.bundled) tally->add_time(waited, 1);
  if (request.writes) {
    Counters& counters = clients_.counters;
    ++counters.writes;
    counters.write_wait_us += waited.count();
    counters.slow_writes += waited > kSlowWrite ? 1 : 0;
  }
  if (request.writes && request.asked && outcome.blocked) refusals_.on_write_without_effect();
  // An earlier read may finish later, but an earlier write has been skipped.
  for (InFlight* next = &unanswered_.first(); next != &request;) {
    InFlight& earlier = *std::exchange(next, unanswered_.after(*next));
    if (earlier.writes) on_lost(earlier);
  }
  if (!request.writes && request.ticket <= refused_through_ticket_ && !unanswered_.is_followed_by_write(request)) {
    complete(request, refusal_reply(Refusal::kTryAgain, {}), {});
  } else if (!keeps_reply(request, reply.size())) {
    complete(request,
             request.writes ? error_reply(fmt::format("ERR the command ran, but its reply was dropped: {}", kNoMemory))
                            : late_refusal(request, kNoMemory),
             {});
  } else if (request.receivers && reply.starts_with(':')) {
    complete(request, fmt::format(":{}\r\n", *request.receivers), outcome);
  } else {
    complete(request, reply, outcome);
  }
}

// A read is given up only when a write behind it has to be answered.
void Connection::end_overdue(Instant now, Duration period) {
  while (!unanswered_.empty()) {
    InFlight& first = unanswered_.first();
    if (first.deadline > now) return;
    // The writes behind have run, and a pause of the node has made them late anyway. The read gets that time back.
    if (!first.writes && now - first.deadline > kWritePromise - kWriteReplyMax &&
        unanswered_.next_write(first) == nullptr && unanswered_.is_followed_by_write(first)) {
      first.deadline += period - kSweepPeriod;
      if (first.deadline > now) return;
    }
    if (const InFlight* write = first.writes ? nullptr : unanswered_.next_write(first);
        write != nullptr && write->deadline > now)
      return;
    on_lost(first);
  }
}

// A refusal would speak for the writes behind it too.
void Connection::fail_read(InFlight& read, bool shares_doubt) {
  if (!unanswered_.is_followed_by_write(read))
    return fail(read, refusal_reply(clients_.write_refusal().value_or(Refusal::kTryAgain), {}));
  View text = machine::kOvertakenError;
  if (clients_.backend.state() == feed::NodeState::kDiverged)
    text = "ERR this node's copy is damaged, and the writes behind this read ran; send it to another node";
  if (shares_doubt) text = "INDOUBT this read waited for a write whose fate is unknown; it had no effect";
  complete(read, error_reply(text), {});
}

// Ends the request, and those before it, without the command's own reply. A read takes the write behind it along.
void Connection::on_lost(InFlight& request) {
  if (InFlight* write = request.writes ? nullptr : unanswered_.next_write(request)) return on_lost(*write);
  for (InFlight* first = nullptr; (first = &unanswered_.first()) != &request;) {
    first->writes ? on_lost(*first) : fail_read(*first, unanswered_.next_write(*first) != nullptr);
  }
  if (!request.writes) return fail_read(request, false);
  const Refusal cause = clients_.write_refusal().value_or(Refusal::kTryAgain);
  refusals_.on_write_in_doubt(cause, inbox_.received());
  doubted_ = true;
  ++clients_.counters.in_doubt;
  fail(
      request,
      error_reply("INDOUBT the write was sent to the log and its fate is unknown: it takes effect once or not at all"));
}

void Connection::fail(InFlight& request, View error) {
  if (request.muted) close();  // nothing else would tell its client
  complete(request, error, {});
}

void Connection::complete(InFlight& request, View reply, const machine::Outcome& outcome) {
  InFlight* previous = unanswered_.remove(request);
  const bool large =
      previous == nullptr && !request.asked && unsent() + reply.size() + request.held_back.size() > unsent_bytes_max();
  if (large) start_queue();
  Bytes& bytes = previous != nullptr ? previous->held_back : outgoing();
  if (reply.starts_with('-')) clients_.count_error(reply.substr(1), request.tally);
  // Unless the reply is all of a bundle's, it is an error, which each of its reads gets.
  for (Tally* tally : std::span(request.bundled).subspan(outcome.requests - 1)) {
    clients_.count_error(reply.substr(1), tally);
    bytes.append(reply);
  }
  if (request.asked) {
    keep_answer(Bytes(reply), outcome);
  } else if (!request.muted) {
    bytes.append(reply);
  }
  if (!request.held_back.empty()) {
    (request.asked ? late_pushes_ : bytes).append(request.held_back);
    Bytes().swap(request.held_back);
  }
  if (previous != nullptr) unanswered_.recount(*previous);
  if (outcome.trace != nullptr) follow_scripts(outcome, request.tracked_keys != nullptr);
  if (request.tracked_keys) clients_.tracker.remember(session_.id, *std::exchange(request.tracked_keys, nullptr));
  if (large && clients_.memory.budget().crowded(reply.size())) spool_output();
  if (reply.size() > Budget::kLeastBytes) account();
  if (wait_ == Wait::kReplies || wait_ == Wait::kInput || refusals_.covering(inbox_.offset())) wake();
}

void Connection::follow_scripts(const machine::Outcome& outcome, bool cached) {
  if (clients_.diagnostics.monitored()) clients_.diagnostics.show(*this, *outcome.trace);
  if (cached) clients_.tracker.remember(session_.id, *outcome.trace);
}

void Connection::keep_answer(Bytes reply, const machine::Outcome& outcome) {
  answer_ = std::make_unique<Answer>(Answer{.reply = std::move(reply),
                                            .step_ends = {outcome.step_ends.begin(), outcome.step_ends.end()},
                                            .database = outcome.database,
                                            .blocked = outcome.blocked,
                                            .version = outcome.version,
                                            .time = outcome.time});
}

}  // namespace lockstep::server
