// How a connection runs a read on this node's copy.
//
// A long reply comes in parts, and its read may yet fail: writes take its state, or it meets a deadline. So the parts
// gather in a *draft*, in memory or in the spool, and none leaves before the last has come. Nor does such a read then
// keep its turn and its state for as long as its client takes. A read that writes have overtaken begins again on a
// checkpoint. So does one whose draft has no room: it is rehearsed there, and then leaves as it is made.
#include "node/server/clients.h"
#include "node/server/connection.h"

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

Flow Connection::read(const machine::Request& request, const Intent& intent) {
  if (const auto cause = read_refusal()) return refuse(*cause);
  if (first_try_ && now() - clock_start() >= kWriteWaitMax && is_late()) return refuse(Refusal::kTryAgain);
  if (intent.strict && !strict_barrier_passed())
    return wait_in_time(Wait::kBarrier, "the log's leader is slow to answer");
  if (replies_.has_draft() && !replies_.find_room_for_draft()) {
    // Once a part has left, the write could be neither refused nor, if this read failed, answered.
    if (preview_.write_may_follow()) return refuse(Refusal::kTryAgain, kNoRoomForDraft);
    waiter_.footing = Footing::kRehearsed;
    return begin_again(Read::kPart, request);
  }
  if (waiter_.is_pinned()) needed_bytes_ = waiter_.hold->ready_bytes();
  if (needed_bytes_ > 0 && !clients_.memory.budget().admits(needed_bytes_))
    return wait_in_time(Wait::kMemory, kNoMemory);
  if (!waiter_.hold || !waiter_.hold->waiting()) {
    if (const std::optional<Flow> flow = run_read(request)) return *flow;
  }
  preview_.prefetch(session_);
  return wait_in_time(Wait::kDisk,
                      waiter_.is_pinned() ? "this long read, or the others on its node, take too long" : kSlowDisk);
}

// Returns nothing if it has to wait for its hold.
std::optional<Flow> Connection::run_read(const machine::Request& request) {
  if (inbox_.rest().size() > request_bytes_) preview_.warm(session_);
  Bytes answer;
  Bytes& bytes = asking_ ? answer : replies_.has_draft() ? replies_.draft() : out();
  const size_t start = bytes.size();
  resp::Reply writer(bytes, request.protocol);
  machine::Outcome outcome;
  Diagnostics::Stopwatch stopwatch(clients_.diagnostics, *session_.tally,
                                   request.steps.size() == 1 && request.steps[0].command->has(commands::kFast));
  const bool was_pinned = waiter_.is_pinned();
  waiter_.takes_parts = !asking_ && !parts_failed_ && session_.reply_mode == ReplyMode::kOn;
  machine::Request own = request;
  own.timely = is_timely();
  const Read result = clients_.backend.read(own, writer, waiter_, outcome);
  if (!was_pinned && waiter_.is_pinned()) note_read(request, {}, false);  // so later changes invalidate its reply
  if (result == Read::kCrowded) return refuse(Refusal::kTryAgain, kNoRoomForCheckpoint);
  mid_reply_ = result == Read::kPart && waiter_.footing == Footing::kRehearsed;
  if (mid_reply_) return wait(Wait::kDisk);
  if (result == Read::kPart && !replies_.has_draft()) replies_.begin_draft(bytes, start);
  if (result == Read::kPart || result == Read::kCold) return std::nullopt;
  if (result != Read::kDone) return begin_again(result, request);

  if (!replies_.has_draft() && bytes.size() - start > Budget::kLeastBytes && !admit_reply(bytes, start))
    return wait_in_time(Wait::kMemory, kNoMemory);
  if (!first_try_ && !asking_) stopwatch.count_wait_since(clock_start());
  if (!outcome.blocked) stopwatch.stop(*this, request);
  if (!replies_.has_draft() && bytes[start] == '-') clients_.count_error(View(bytes).substr(start + 1), session_.tally);
  if (asking_) {
    keep_answer(std::move(answer), outcome);
  } else if (replies_.has_draft()) {
    replies_.send_draft();
  } else if (bytes.size() - start > (clients_.memory.budget().calm() ? kQueuedReplyBytes : Budget::kSmallBytes) &&
             (wrote_ || inbox_.rest().size() > request_bytes_)) {
    // What lies in the socket's buffer cannot be spooled, and the client may have much more to send before it reads.
    replies_.queue_reply(bytes, start);
  }
  note_read(request, outcome, was_pinned);
  return Flow::kDone;
}

Flow Connection::begin_again(Read cause, const machine::Request& request) {
  replies_.drop_draft();
  waiter_.hold.reset();
  needed_bytes_ = 0;
  if (cause == Read::kNeedsLog) return learn_time(request);
  parts_failed_ = parts_failed_ || cause == Read::kBroken;
  if (cause == Read::kOvertaken) {
    if (++times_overtaken_ == kOvertakenMax)
      return refuse(Refusal::kTryAgain, "writes needed the disk space that this read held");
    waiter_.footing = std::max(waiter_.footing, Footing::kCheckpoint);
  }
  return wait(Wait::kTurn);
}

// Nothing but the rest of the reply may follow its first part, so it is never refused.
Flow Connection::continue_reply() {
  if (waiter_.hold->waiting()) return wait(Wait::kDisk);
  replies_.flush();
  if (replies_.unsent() > Budget::kSmallBytes) {
    if (!jammed()) return wait(Wait::kDrain);
    replies_.start_queue();
    if (!replies_.queue_has_room()) return wait(Wait::kDrain);
  }
  needed_bytes_ = waiter_.hold->ready_bytes();
  if (!clients_.memory.budget().admits(needed_bytes_)) return wait(Wait::kMemory);
  resp::Reply writer(out(), session_.protocol);
  machine::Outcome outcome;
  const Read result = clients_.backend.read({}, writer, waiter_, outcome);
  if (result != Read::kDone && result != Read::kPart && result != Read::kCold) {
    ++clients_.counters.evicted;
    close();  // the replies before it still leave
  }
  mid_reply_ = result != Read::kDone;
  return mid_reply_ ? wait(Wait::kDisk) : Flow::kDone;
}

void Connection::note_read(const machine::Request& request, const machine::Outcome& outcome, bool pinned) {
  Tracker& tracker = clients_.tracker;
  if (session_.tracking) tracker.remember(session_.id, tracker.keys_read(session_.id, request));
  if (outcome.trace == nullptr) return;
  const bool cached = session_.tracking && tracker.caches(session_.id);
  const TrackedKeys none;  // nothing in it writes
  follow_scripts(outcome, cached ? &none : nullptr);
  if (cached && pinned) tracker.invalidate_for(session_.id);  // what its scripts read may have changed meanwhile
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

}  // namespace lockstep::server
