// How a pipeline takes its input, and goes from one request to the next.
#include "node/server/clients.h"
#include "node/server/connection/pipeline.h"
#include "node/server/dispatch.h"

namespace lockstep::server {
namespace {

using Found = resp::RequestParser::Found;

constexpr Duration kSocketCost = 8us;  // of a receive and a send, roughly
constexpr Duration kWriteSliceWaitMax = kWriteWaitMax / 3 * 2;

}  // namespace

Pipeline::Pipeline(Clients& clients, Connection& connection, ReplyBuffer& replies)
    : clients_(clients),
      thread_(&clients),
      connection_(connection),
      replies_(replies),
      unanswered_(clients.in_flight),
      keeps_old_clocks_(clients.threads.chaos().planted("lone-read-keeps-old-clocks")) {
  first_.waiter.wake = [](void* owner) { static_cast<Pipeline*>(owner)->wake(); };
  first_.waiter.owner = this;
}

void Pipeline::receive(View bytes, bool filled_buffer, Duration age) {
  now_.reset();
  note_if_settled();
  take_input(bytes, filled_buffer, age);
}

void Pipeline::take_input(View bytes, bool filled_buffer, Duration age) {
  thread_->counters.input_bytes += bytes.size();
  session_.last_active = clients_.coarse_now();
  if (inbox_.rest().empty() && !parser_.skipping()) clock_.on_end_of_requests();
  clock_.on_input(inbox_.received(), wait_ == Wait::kInput, filled_buffer, now(), age);
  inbox_.add(bytes, parser_.awaited_bytes());
  // What was in the socket at a refusal was counted with its TLS framing.
  if (refusals_.covered_until() > inbox_.received() && bytes_in_socket() == 0)
    refusals_.cover(refusals_.cause(), inbox_.received());
}

bool Pipeline::require_loop(Wait reason) {
  connection_.note_need_of_loop();
  if (!thread_->is_loop()) wait(reason);
  return thread_->is_loop();
}

bool Pipeline::is_ordinary() const {
  const Transaction* transaction = session_.transaction.get();
  return session_.is_ordinary() &&
         (transaction == nullptr || (!transaction->logged_watch && !transaction->is_large())) &&
         !refusals_.bars_writes() && !covering() && !first_.job && !first_.answer && !first_.waiter.hold &&
         wait_ != Wait::kBarrier && !has_due_read();
}

// Holds and barriers belong to one thread, so its reads begin again on the next.
void Pipeline::forget_thread() {
  preview_.drop_early_reads();
  if (first_.early_read) first_.waiter.seed = std::exchange(first_.early_read, nullptr)->waiter.seed;
  first_.waiter.hold.reset();
  if (has_due_read()) static_cast<EarlyRead&>(unanswered_.first()).waiter.hold.reset();
  freshness_.forget_barrier();
}

void Pipeline::on_reading_resumed(bool input_was_left) {
  clock_.on_reading_resumed(inbox_.received(), input_was_left, thread_->loop.now());
}

void Pipeline::end_wait(bool can_read_on) {
  set_shut_out(false);
  recheck_lease();
  if (std::exchange(wait_, Wait::kInput) != Wait::kPause) return;
  restart_clock();
  // It would not learn that its client has gone, and would keep its memory for the whole pause.
  if (!can_read_on && clients_.pause.lasts_long()) refuse_received();
}

size_t Pipeline::request_held_bytes() const {
  return inbox_.held_bytes() + first_.held_bytes() + preview_.held_bytes() + unanswered_.reserved_bytes() +
         (session_.transaction ? session_.transaction->held_bytes() : 0);
}

Instant Pipeline::read_clock() {
  untimed_reads_ = 0;
  return now_.emplace(thread_->loop.now());
}

// Of the first request, which is sent with its last byte.
Instant Pipeline::clock_start() {
  return clock_.start_of_byte(first_.bytes > 0 ? inbox_.offset() + first_.bytes - 1 : inbox_.offset());
}

// A node that is stopping has to come to an end, so there the time runs on.
void Pipeline::note_headway(Instant now) {
  if (!clients_.refuses_all()) clock_.on_headway(now);
}

// The wait behind costly connections has no bound, so one whose deadline is near has to pass them.
bool Pipeline::is_pressed() {
  if (inbox_.rest().empty() || !session_.logged_in) return false;
  const Duration age = now() - clock_start();
  if (age < kWriteSliceWaitMax) return false;
  return preview_.write_may_follow() || (age >= kReplyMax && !preview_.begins_with_slow_local());
}

inline resp::RequestParser::Result Pipeline::restore_first(const commands::Command*& command) {
  first_.places.restore(inbox_.rest(), thread_->arguments.views);
  command = first_.command;
  return {Found::kRequest, first_.bytes};
}

resp::RequestParser::Result Pipeline::parse_first(const commands::Command*& command) {
  if (!first_.places.empty()) return restore_first(command);
  // One that has been found whole may be in the log by now, so it is not held to limits that have fallen since.
  const resp::RequestLimits& limits = first_.bytes > 0     ? kLimitsOfAccepted
                                      : session_.logged_in ? clients_.options.request_limits
                                                           : kAnonymousLimits;
  if (Preview::Parsed* parsed = first_.bytes == 0 && !parser_.skipping() ? preview_.next() : nullptr) {
    first_.early_read = std::move(parsed->early_read);
    if (!parsed->places.empty() &&
        parsed->bytes + parsed->places.size() * resp::kArgumentOverheadBytes <= limits.bytes) {
      first_.bytes = parsed->bytes;
      first_.command = parsed->command;
      first_.places = parsed->places;
      return restore_first(command);
    }
  }
  const resp::RequestParser::Result result = parser_.parse(inbox_.rest(), limits, thread_->arguments);
  result.found == Found::kRequest ? void(command = commands::lookup(thread_->arguments.views))
                                  : first_.early_read.reset();
  return result;
}

bool Pipeline::run_next() {
  if (first_.is_oversized) return answer_oversized();
  const commands::Command* command = nullptr;
  const auto [found, consumed] = parse_first(command);
  if (found != Found::kRequest) {
    inbox_.take(consumed);
    if (found == Found::kMalformed) {
      reply().error(parser_.error());
      close();
    }
    return found == Found::kOversized && answer_oversized();
  }
  first_.bytes = consumed;
  if (thread_->arguments.views.empty()) {
    inbox_.take(std::exchange(first_.bytes, 0));
    return true;
  }
  was_let_in_ = was_let_in_ || session_.logged_in;
  if (const std::optional<Flow> flow = run_if_plain({command, thread_->arguments.views})) return flow == Flow::kDone;
  first_.is_dispatched = true;
  if (first_.waiter.hold && first_.waiter.hold->is_huge()) restart_clock();  // it takes as long as it needs
  const bool is_covered = covering().has_value();
  const bool is_only_queued =
      !unanswered_.empty() && first_.early_read && first_.early_read->verdict == EarlyRead::Verdict::kShort;
  const bool hands_over = first_.answer && replies_.unsent() + first_.answer->reply.size() > kUnsentBytes;
  if (hands_over) replies_.start_queue();
  const Flow flow = first_.mid_reply ? continue_reply() : dispatch(connection_, command, thread_->arguments.views);
  first_.first_try = flow == Flow::kDone || wait_ == Wait::kPause || (first_.first_try && wait_ == Wait::kLoopToBegin);
  if (flow == Flow::kDone) {
    // Neither takes much longer than reading the clock would. Nor may a pipeline that is overdue wait for more time
    // slices to be refused in.
    if (!is_only_queued && !(is_covered && first_.set_back)) now_.reset();
    finish_request();
  }
  if (!defers_pushes()) replies_.release_late_pushes();
  replies_.recount();
  if (hands_over && clients_.memory.budget().crowded()) replies_.spool();
  return flow == Flow::kDone;
}

// A node that is catching up may not know the cluster's limits yet. If they may be higher, the request is worth sending
// again.
bool Pipeline::answer_oversized() {
  const resp::RequestLimits& limits = clients_.options.request_limits;
  const bool may_rise = limits.bytes < command_limits_in(clients_.options.memory_bytes).bytes;
  first_.is_oversized = true;
  if (session_.logged_in && may_rise && !require_loop()) return false;
  if (!session_.logged_in) {
    reply().error("NOAUTH Authentication required. A request this long is not read before that.");
  } else if (!may_rise || clients_.read_refusal() != machine::Refusal::kLoading) {
    reject(connection_, fmt::format("ERR request too large: the limits are {} bytes and {} arguments", limits.bytes,
                                    limits.arguments));
  } else if (refuse_skipped(machine::Refusal::kLoading, {}) != Flow::kDone) {
    return false;
  }
  first_.is_oversized = false;
  session_.count_down_skip();
  return true;
}

// In a transaction, it is left to EXEC to say so.
Flow Pipeline::refuse_skipped(machine::Refusal cause, View text) {
  if (session_.in_multi()) {
    session_.transaction->shed();
    reply().status("QUEUED");
    return Flow::kDone;
  }
  const Flow flow = refuse(cause, text);
  first_.set_back = false;  // the request ends here
  return flow;
}

void Pipeline::finish_request() {
  // Behind a request in flight its reply has yet to be given, and in a transaction it has only been queued.
  if (!first_.set_back && unanswered_.empty() && !session_.in_multi()) note_headway(now());
  inbox_.take(std::exchange(first_.bytes, 0));
  ++session_.commands;
  session_.messages_due.reset();
  ++thread_->counters.commands;
  clients_.memory.end_upload(connection_);
  replies_.drop_draft();
  first_.clear();
  // CLIENT CACHING holds for the next command, or the next transaction.
  if (session_.tracking && !session_.in_multi() && !session_.last_command->name.starts_with("client|")) {
    clients_.tracker.find(session_.id)->exception = false;
  }
  session_.count_down_skip();
}

void Pipeline::abandon_upload() {
  if (!parser_.abandon()) {
    refuse(machine::Refusal::kTryAgain, kNoMemory);
    return close();
  }
  clock_.on_backlog_refused(inbox_.received(), now());
  refuse_skipped(machine::Refusal::kTryAgain, kNoMemory);
  wake();
}

Bytes& Pipeline::out() {
  if (session_.reply_mode == ReplyMode::kOn) return stream();
  thread_->discarded.clear();
  return thread_->discarded;
}

void Pipeline::note_if_settled() {
  if (!replies_.settle()) return;
  refusals_.on_replies_sent();
  wrote_ = wrote_ && (!inbox_.rest().empty() || refusals_.has_written_lately(clients_.running_time()));
}

void Pipeline::note_replies_unsent() { refusals_.on_replies_unsent(clients_.running_time()); }

// A write's reply may be all that is left of what it popped, and libraries resend a whole pipeline after a close.
bool Pipeline::owes_write() {
  const bool first_writes =
      first_.bytes > 0 && session_.last_command != nullptr && session_.last_command->has(commands::kWrite);
  return wrote_ || (session_.logged_in && (first_writes || preview_.write_may_follow()));
}

void Pipeline::charge(Duration work) {
  thread_->spend(work);
  connection_.placement.account.charge(work + kSocketCost);
}

Flow Pipeline::wait(Wait reason) {
  wait_ = reason;
  thread_->enqueue(connection_, reason);
  return Flow::kLater;
}

void Pipeline::wake() { thread_->wake(connection_); }

}  // namespace lockstep::server
