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

constexpr size_t kQueuedReplyBytes = kMiB;
// If no request of this node has come back from the log for this long, the log may have stopped.
constexpr Duration kLogSilence = 50ms;
constexpr Duration kHoldUpMax = 20ms;  // of fewer writes than Preview counts

constexpr uint32_t kConnectionNumbers = 2'000'000;  // short in the log. Two that share one only wait for each other
constexpr View kSlowDisk = "the node's disk is slow to answer";
constexpr View kBarred = "an earlier command on this connection was refused; send this one again";

}  // namespace

Bytes Connection::error_reply(View text) {
  Bytes out;
  resp::Reply(out, resp::Protocol::kResp2).error(text);
  return out;
}

Flow Connection::execute(const machine::Request& request, const Intent& intent) {
  if (const auto cause = refusals_.covering(inbox_.offset())) return refuse(*cause);
  if (intent.writes || intent.logged) {
    const std::optional<Flow> flow = hold_back(intent);
    return flow ? *flow : submit(request, intent);
  }
  if (unanswered_.empty()) return read(request, intent);
  if (!runs_alone_ && holds_up_writes()) return log_read(request, intent);
  if (intent.strict) strict_barrier_passed();  // asked for now, so that the two waits overlap
  return wait(Wait::kReplies);
}

bool Connection::holds_up_writes() {
  if (now() >= clients_.in_flight.last_applied + kLogSilence || read_refusal()) return false;
  const size_t writes = preview_.writes_behind();
  return writes == Preview::kWritesCounted || (writes > 0 && now() - sent_at() >= kHoldUpMax);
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
    machine::Request own = request;
    own.timely = inbox_.offset() + request_bytes_ <= timely_until_;
    const Read result = clients_.backend.read(own, writer, waiter_, outcome);
    if (!was_pinned && waiter_.is_pinned()) pinned_at_ = clients_.loop.now();
    if (result == Read::kNeedsLog) return learn_time(request);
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
      } else if (bytes.size() - start > (clients_.memory.budget().calm() ? kQueuedReplyBytes : Budget::kSmallBytes) &&
                 (wrote_ || inbox_.rest().size() > request_bytes_) && !queue_ && &bytes == &outgoing()) {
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
  return wait_in_time(Wait::kDisk, waiter_.is_pinned() ? "the node is busy with other long reads" : kSlowDisk);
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
    close();  // the replies before it still leave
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

// Waits or refuses, unless the first request may go to the log now.
std::optional<Flow> Connection::hold_back(const Intent& intent) {
  if (unanswered_.size() >= kInFlightPerConnectionMax) return wait(Wait::kReplies);
  const std::optional<Refusal> cause = clients_.write_refusal();
  if (cause && *cause != Refusal::kTryAgain) return refuse(*cause);
  if (intent.writes && refusals_.bars_writes()) return turn_away();
  if (now() - sent_at() >= kWriteWaitMax) return refuse(Refusal::kTryAgain);
  if (cause) return wait(Wait::kRoom);
  if ((unanswered_.size() >= kInFlightWhileCrowded || request_bytes_ > kRequestBytesWhileCrowded) &&
      clients_.backend.crowded()) {
    return wait(!unanswered_.empty() ? Wait::kReplies : Wait::kProgress);
  }
  if (!room_for_reply(0)) return wait(Wait::kReplies);
  return std::nullopt;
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
  const Instant arrival = sent_at();
  const uint64_t ticket = unanswered_.add({.connection = this,
                                           .tally = session_.tally,
                                           .arrival = arrival,
                                           .deadline = arrival + intent.patience,
                                           .receivers = intent.receivers,
                                           .writes = intent.writes,
                                           .asked = asking_ && !intent.tells_time,
                                           .muted = session_.reply_mode != ReplyMode::kOn,
                                           .tells_time = intent.tells_time,
                                           .brief = Brief(request, clients_.diagnostics.notes_fast_commands())});
  if (intent.writes) refusals_.on_write_logged(now());
  wrote_ = wrote_ || intent.writes;
  machine::Request own = request;
  own.reply_room = promise_room(unanswered_.last(), 0).value_or(Budget::kLeastBytes);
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

}  // namespace lockstep::server
