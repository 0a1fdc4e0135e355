// How a connection runs a read on this node's copy.
//
// A long reply comes in parts, and its read may yet fail: writes take its state, or it meets a deadline. So the parts
// gather in a *draft*, in memory or in the spool, and none leaves before the last has come. Nor does such a read then
// keep others waiting and hold its state for as long as its client takes. A read that writes have overtaken begins
// again on a checkpoint. So does one whose draft has no room: it is rehearsed there, and then leaves as it is made.
#include "node/server/clients.h"
#include "node/server/connection/pipeline.h"

namespace lockstep::server {
namespace {

using machine::Refusal;
using Read = machine::Backend::Read;
using Footing = machine::Backend::Footing;

constexpr size_t kQueuedReplyBytes = kMiB;
constexpr uint8_t kOvertakenMax = 3;
constexpr View kNoRoomForDraft = "this reply has no room in the spool; send the read with no write behind it";
constexpr View kNoRoomForCheckpoint =
    "this reply has no room in the spool, and the node's disk is too full to send it as it is made; read in ranges";

}  // namespace

Flow Pipeline::read(const machine::Request& request, const Intent& intent) {
  if (const auto cause = read_refusal()) return refuse(*cause);
  if (first_.first_try && now() - clock_start() >= kWriteWaitMax && is_late()) return refuse(Refusal::kTryAgain);
  const bool is_current = freshness_.is_current(end_of_first()) && !request.steps.empty();
  if (intent.strict && !is_current && !strict_barrier_passed())
    return wait_in_time(Wait::kBarrier, "the log's leader is slow to answer");
  if (intent.strict && !request.steps.empty()) session_.on_strict_read();
  if (first_.early_read && use_early_read(request)) return Flow::kDone;
  if (replies_.has_draft() && !replies_.find_room_for_draft()) {
    // Once a part has left, the write could be neither refused nor, if this read failed, answered.
    if (preview_.write_may_follow()) return refuse(Refusal::kTryAgain, kNoRoomForDraft);
    first_.waiter.footing = Footing::kRehearsed;
    return begin_again(Read::kPart, request);
  }
  if (first_.waiter.is_long()) first_.needed_bytes = first_.waiter.hold->ready_bytes();
  if (first_.needed_bytes > 0 && !has_room_for(first_.needed_bytes)) return wait_in_time(Wait::kMemory, kNoMemory);
  return first_.waiter.hold && first_.waiter.hold->waiting() ? await_hold() : run_read(request);
}

Flow Pipeline::await_hold() {
  return wait_in_time(Wait::kDisk,
                      first_.waiter.is_long() ? "this long read, or the others on its node, take too long" : kSlowDisk);
}

Flow Pipeline::run_read(const machine::Request& request) {
  warm_next_keys();
  Bytes answer;
  Bytes& bytes = first_.asking ? answer : replies_.has_draft() ? replies_.draft() : out();
  const size_t start = bytes.size();
  resp::Reply writer(bytes, request.protocol);
  machine::Outcome outcome;
  Diagnostics::Stopwatch stopwatch(clients_.diagnostics, thread_->own(*session_.tally),
                                   request.steps.size() == 1 && request.steps[0].command->has(commands::kFast));
  const bool was_long = first_.waiter.is_long();
  first_.waiter.takes_parts = !first_.asking && !first_.parts_failed && session_.reply_mode == ReplyMode::kOn;
  machine::Request own = request;
  own.timely = is_timely();
  const Read result = thread_->read(own, writer, first_.waiter, outcome);
  if (!was_long && first_.waiter.is_long()) note_read(request, {}, false);  // so later changes invalidate its reply
  if (result != Read::kDone) return on_unfinished_read(result, request, bytes, start);
  if (first_.waiter.is_long()) require_loop();
  if (!replies_.has_draft() && bytes.size() - start > Budget::kLeastBytes && !admit_reply(bytes, start))
    return wait_in_time(Wait::kMemory, kNoMemory);
  if (!first_.first_try && !first_.asking) stopwatch.count_wait_since(clock_start());
  if (!outcome.blocked) stopwatch.stop(connection_, request);
  end_read(request, outcome, bytes, start, was_long);
  return Flow::kDone;
}

// What it has written, if anything, is the end of `bytes`.
Flow Pipeline::on_unfinished_read(Read result, const machine::Request& request, Bytes& bytes, size_t start) {
  if ((result == Read::kLong || first_.waiter.is_long()) && !require_loop()) return Flow::kLater;
  if (result == Read::kCrowded) return refuse(Refusal::kTryAgain, kNoRoomForCheckpoint);
  first_.mid_reply = result == Read::kPart && first_.waiter.footing == Footing::kRehearsed;
  if (first_.mid_reply) return wait(Wait::kDisk);
  if (result == Read::kPart && !replies_.has_draft()) replies_.begin_draft(bytes, start);
  return result == Read::kPart || result == Read::kCold ? await_hold() : begin_again(result, request);
}

// Its reply is the end of `bytes`.
void Pipeline::end_read(const machine::Request& request, const machine::Outcome& outcome, Bytes& bytes, size_t start,
                        bool was_long) {
  replies_.has_draft() && !first_.asking ? replies_.send_draft() : end_reply(bytes, start);
  if (first_.asking) keep_answer(std::move(bytes), outcome);
  note_read(request, outcome, was_long);
}

void Pipeline::end_reply(Bytes& bytes, size_t start) {
  if (bytes[start] == '-') {
    const View error = View(bytes).substr(start + 1);
    thread_->count_error(error, session_.tally);
    clients_.denials.on_error(connection_, session_.last_command, error);
  }
  const size_t size = bytes.size() - start;
  // What lies in the socket's buffer cannot be spooled, and the client may have much more to send before it reads.
  if (size > Budget::kSmallBytes && (size > kQueuedReplyBytes || !clients_.memory.budget().calm()) && !first_.asking &&
      (wrote_ || inbox_.rest().size() > first_.bytes)) {
    replies_.queue_reply(bytes, start);
  }
}

Flow Pipeline::begin_again(Read cause, const machine::Request& request) {
  replies_.drop_draft();
  first_.waiter.hold.reset();
  first_.needed_bytes = 0;
  if (std::exchange(first_.waiter.snapshot, nullptr)) return wait(Wait::kSlice);
  if (cause == Read::kNeedsLog) return learn_time(request);
  first_.parts_failed = first_.parts_failed || cause == Read::kBroken;
  if (cause == Read::kOvertaken) {
    if (++first_.times_overtaken == kOvertakenMax)
      return refuse(Refusal::kTryAgain, "writes needed the disk space that this read held");
    first_.waiter.footing = std::max(first_.waiter.footing, Footing::kCheckpoint);
  }
  return wait(Wait::kSlice);
}

// Or else it reads nothing until it has sent more, and what it is owed can go to the spool.
bool Pipeline::client_keeps_up() {
  replies_.flush();
  if (replies_.unsent() <= Budget::kSmallBytes) return true;
  if (!is_jammed()) return false;
  replies_.start_queue();
  return replies_.queue_has_room();
}

// Nothing but the rest of the reply may follow its first part, so it is never refused.
Flow Pipeline::continue_reply() {
  if (first_.waiter.hold->waiting()) return wait(Wait::kDisk);
  if (!client_keeps_up()) return wait(Wait::kDrain);
  first_.needed_bytes = first_.waiter.hold->ready_bytes();
  if (!has_room_for(first_.needed_bytes)) return wait(Wait::kMemory);
  resp::Reply writer(out(), session_.protocol);
  machine::Outcome outcome;
  const Read result = thread_->read({}, writer, first_.waiter, outcome);
  if (result != Read::kDone && result != Read::kPart && result != Read::kCold) {
    ++thread_->counters.evicted;
    close();  // the replies before it still leave
  }
  first_.mid_reply = result != Read::kDone;
  return first_.mid_reply ? wait(Wait::kDisk) : Flow::kDone;
}

void Pipeline::note_read(const machine::Request& request, const machine::Outcome& outcome, bool is_long) {
  Tracker& tracker = clients_.tracker;
  const bool cached = session_.tracking && tracker.caches(session_.id);
  if (cached) tracker.remember(session_.id, Tracker::keys_of(request));
  if (outcome.trace == nullptr) return;
  const TrackedKeys none;  // nothing in it writes
  follow_scripts(*outcome.trace, cached ? &none : nullptr);
  if (cached && is_long) tracker.invalidate_for(session_.id);  // what its scripts read may have changed meanwhile
}

bool Pipeline::has_room_for(size_t reply_bytes, size_t written_bytes) const {
  const ClientMemory& memory = clients_.memory;
  if (memory.budget().admits(reply_bytes, input_bytes())) return true;
  // Not for a draft, nor for a client that leaves replies unread, since those would only put the spool further behind.
  return thread_->is_loop() && output_bytes() <= written_bytes && unanswered_.empty() && !first_.waiter.is_long() &&
         memory.budget().admits_past_spool(reply_bytes, memory.spool().unwritten_bytes());
}

// A reply's size is known only once it is there. If memory is short it is dropped, and made again when there is room.
bool Pipeline::admit_reply(Bytes& out, size_t start) {
  first_.needed_bytes = out.size() - start;
  if (has_room_for(first_.needed_bytes, first_.needed_bytes)) return true;
  out.resize(start);
  out.shrink_to_fit();
  first_.waiter.hold.reset();
  return false;
}

}  // namespace lockstep::server
