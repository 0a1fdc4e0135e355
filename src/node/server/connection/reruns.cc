// How a read that lies between two requests in the log gets its answer, on this node alone.
//
// It may take effect anywhere between the two, and apply offers it two *points*: just after the first, and just before
// the second. At a point its early read's reply stands if nothing that it has seen has changed, and else it is run
// again at once. If that proves cold or long, the connection runs it in its own time, and starts nothing else
// meanwhile. Should the second point come first, the read is given a snapshot, so apply never waits. If it still cannot
// be answered in time or in memory it is in doubt, since the write behind it cannot be called back.
//
// A connection on a client thread hears of each point only when it is past, and so gets a snapshot with both.
#include "common/base/planted.h"
#include "node/server/clients.h"
#include "node/server/connection/pipeline.h"

namespace lockstep::server {
namespace {

using machine::Refusal;
using Read = machine::Backend::Read;
using Footing = machine::Backend::Footing;

constexpr Duration kSlice = 500us;

}  // namespace

// The first of the reads just ahead of it that depend on the live state. If there are none, itself.
Started& Pipeline::start_of_reads_before(InFlight& request) {
  Started* start = &request;
  while (EarlyRead* read = as_open_read(unanswered_.before(*start))) {
    if (read->waiter.snapshot) break;
    start = read;
  }
  return *start;
}

// Just after the operation with that version. No read may see an earlier state than the one before it, so this ends at
// the first that has to wait.
void Pipeline::settle_reads_from(Started* start, Point point, keyspace::Version version) {
  ReadsAtPoint reads;
  while (EarlyRead* read = as_open_read(start)) {
    start = unanswered_.after(*read);
    // It may have arrived when the point was past already, and after later writes were acknowledged.
    if (read->stamp.version >= version) point.snapshot.reset();
    if (read->awaits_point || !settle_at(point, *read, reads)) return wake();
  }
}

void Pipeline::before_apply(uint64_t number, const Point& point) {
  if (unanswered_.in_log().empty() || unanswered_.first().is_logged || unanswered_.in_log().front()->number != number)
    return;
  InFlight& request = *unanswered_.in_log().front();
  const bool is_passed = point.is_past || request.writes || &request != &unanswered_.last();
  machine::SnapshotPtr snapshot = point.snapshot;
  Started* const start = &start_of_reads_before(request);
  for (EarlyRead* read = as_open_read(start); read != nullptr; read = as_open_read(unanswered_.after(*read))) {
    read->is_timely = true;
    read->awaits_point = false;
  }
  ReadsAtPoint reads;
  for (Started* next = is_passed ? start : nullptr; EarlyRead* read = as_open_read(next);) {
    next = unanswered_.after(*read);
    if (!read->waiter.hold && settle_at(point, *read, reads)) continue;
    if (!snapshot && !point.is_past) snapshot = clients_.backend.snapshot();
    read->waiter.snapshot = snapshot;
    read->waiter.footing = Footing::kSnapshot;
    ++thread_->counters.snapshot_reads;
    if (snapshot) continue;
    if (!unanswered_.has_write_behind(*read)) next = nullptr;
    give_up(*read, next);
  }
  send_settled();
  wake();
}

bool Pipeline::settle_at(const Point& point, EarlyRead& read, ReadsAtPoint& reads) {
  if (reads.stands(read, unanswered_, *thread_)) {
    read.is_cached ? answer(read, read.reply.view(), nullptr, false) : settle(read, read.reply.view());
    return true;
  }
  machine::Outcome outcome;
  const std::optional<View> reply = reads.rerun(read, point, *thread_, clients_.coarse_now(), outcome);
  const size_t room = read.reply.size() + read.growth_bytes;
  if (!reply || (reply->size() > room && !window_takes(reply->size() - room))) return false;
  ++thread_->counters.repeated_reads;
  answer(read, *reply, outcome.trace, false);
  return true;
}

// `is_late`: writes may have been applied since the state that it has seen.
void Pipeline::answer(EarlyRead& read, View reply, const commands::ScriptTrace* trace, bool is_late) {
  const bool is_cached = read.is_cached && session_.tracking;
  const TrackedKeys none;  // nothing in it writes
  std::vector<Bytes> keys;
  if (is_cached) keys = Tracker::keys_of(read.kept_request(*thread_));
  const std::unique_ptr<machine::ReadHold> owner_of_trace = std::move(read.waiter.hold);
  settle(read, reply);
  if (is_cached) clients_.tracker.remember(session_.id, keys);
  if (trace != nullptr) follow_scripts(*trace, is_cached ? &none : nullptr);
  if (is_cached && is_late) clients_.tracker.invalidate_for(session_.id);
}

bool Pipeline::run_due_reads(bool is_cornered) {
  const Instant start = now();
  while (has_due_read()) {
    auto& read = static_cast<EarlyRead&>(unanswered_.first());
    // On a client thread, the latest state may already have the write behind it.
    const bool needs_point = read.awaits_point || (!thread_->is_loop() && !read.waiter.snapshot);
    if (needs_point && !unanswered_.in_log().empty()) return true;
    const Flow flow = thread_->loop.now() - start > kSlice ? wait(Wait::kSlice)
                      : read.awaits_point                  ? make_point()
                                                           : rerun(read, is_cornered);
    if (flow == Flow::kLater) return false;
    send_settled();
  }
  return true;
}

// The write that was expected to give the read its point has not gone to the log.
Flow Pipeline::make_point() {
  const std::optional<Refusal> cause = thread_->write_refusal();
  if (cause == Refusal::kTryAgain) return wait(Wait::kProgress);
  if (!cause) return submit({}, {.logged = true, .tells_time = true});
  give_up_first_read();
  return Flow::kDone;
}

Flow Pipeline::rerun(EarlyRead& read, bool is_cornered) {
  const bool is_out_of_service = thread_->is_loop() && clients_.backend.state() != feed::NodeState::kServing;
  // It cannot be refused any more, and a node that was only paused has its lease back in a moment.
  if (is_out_of_service && unanswered_.has_write_behind(read)) return wait(Wait::kProgress);
  if (is_cornered || is_out_of_service || (replies_.has_draft() && !replies_.find_room_for_draft())) {
    give_up_first_read();
    return Flow::kDone;
  }
  if (read.waits()) return wait(Wait::kDisk);
  const bool was_long = read.waiter.is_long();
  if (!was_long && !client_keeps_up()) return wait(Wait::kDrain);
  if (was_long) first_.needed_bytes = read.waiter.hold->ready_bytes();
  if (!has_room_for(first_.needed_bytes)) return wait(Wait::kMemory);
  first_.needed_bytes = 0;

  Bytes reply;
  resp::Reply writer(replies_.has_draft() ? replies_.draft() : reply, read.protocol);
  machine::Outcome outcome;
  read.waiter.takes_parts = !read.parts_failed;
  const Read result = thread_->read(read.kept_request(*thread_), writer, read.waiter, outcome);
  if (result == Read::kLong && !require_loop()) return Flow::kLater;
  if (result == Read::kPart && !replies_.has_draft()) replies_.begin_draft(reply, 0);
  if (result == Read::kPart || result == Read::kCold) return wait(Wait::kDisk);
  if (result != Read::kDone) return rerun_afresh(read, result, was_long);
  // If it has missed its snapshot, no answer would be right.
  if (outcome.version >= read.must_precede && !strikes(clients_.threads.writes.has_planted_bug())) {
    give_up_first_read();
    return Flow::kDone;
  }
  if (!was_long && !has_room_for(reply.size())) {
    first_.needed_bytes = reply.size();
    return wait(Wait::kMemory);
  }
  if (replies_.has_draft()) replies_.send_draft();
  ++thread_->counters.repeated_reads;
  answer(read, reply, outcome.trace, was_long || read.waiter.snapshot);
  return Flow::kDone;
}

Flow Pipeline::rerun_afresh(EarlyRead& read, Read cause, bool was_long) {
  replies_.drop_draft();
  read.waiter.hold.reset();
  if (cause == Read::kNeedsLog) {
    read.awaits_point = !read.is_timely;
  } else if (cause == Read::kBroken && !read.parts_failed) {
    read.parts_failed = true;
  } else if (cause == Read::kOvertaken && was_long && read.waiter.footing == Footing::kSnapshot) {
    // A checkpoint is of a later state, so it will do only if nothing can pass the read.
    if (!read.waiter.snapshot && unanswered_.in_log().empty()) read.waiter.footing = Footing::kCheckpoint;
  } else {
    give_up_first_read();
  }
  return Flow::kDone;
}

}  // namespace lockstep::server
