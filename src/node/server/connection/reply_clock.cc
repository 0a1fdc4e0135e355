#include "node/server/connection/reply_clock.h"

#include "node/server/connection/refusals.h"
#include "node/server/limits.h"

namespace lockstep::server {
namespace {

constexpr Duration kGrain = 25ms;
// A client has nothing old on the way once its socket has stayed empty for a round trip, or nearly so for longer.
constexpr Duration kRoundTrip = 1ms;
constexpr Duration kTrickleMax = 50ms;
constexpr Duration kRefusedBacklogMax = 800ms;  // or a stream that has no breaks would be refused for ever

}  // namespace

bool is_headway(View reply) {
  if (!reply.starts_with('-')) return true;
  return !is_refusal(reply) && !reply.starts_with("-INDOUBT ") && !reply.starts_with("-OOM ") &&
         !reply.starts_with("-STALESEQ ");
}

Instant ReplyClock::start_of_byte(uint64_t offset) {
  while (marks_.size() > 1 && marks_[1].from <= offset) marks_.erase(marks_.begin());
  return marks_.front().at;
}

void ReplyClock::excuse(Duration length, Instant now) {
  for (Mark& mark : marks_) mark.at = std::min(mark.at + length, now);
}

void ReplyClock::on_input(uint64_t offset, bool is_awaited, bool filled_buffer, Instant now) {
  if (is_old_input(filled_buffer, now) || now < refused_backlog_until_) return;
  if (is_awaited) return restart(now);
  if (now - marks_.back().at < kGrain) return;
  // Past every deadline, one time is as good as another.
  if (marks_.size() > 1 && now - marks_[1].at > kReplyMax) marks_.erase(marks_.begin());
  marks_.push_back({offset, now});
}

bool ReplyClock::is_old_input(bool filled_buffer, Instant now) {
  if (!backlog_) return false;
  const bool has_ended =
      now - backlog_->flowed_at >= kTrickleMax || (backlog_->emptied_at && now - *backlog_->emptied_at >= kRoundTrip);
  *backlog_ = filled_buffer ? Backlog{now} : Backlog{backlog_->flowed_at, now};
  if (has_ended) backlog_.reset();
  return !has_ended;
}

void ReplyClock::on_backlog_refused(Instant now) {
  if (refused_backlog_until_ <= now) refused_backlog_until_ = now + kRefusedBacklogMax;
}

void ReplyClock::on_reading_resumed(bool input_was_left, Instant now) {
  backlog_ = input_was_left ? std::optional(Backlog{now}) : std::nullopt;
}

}  // namespace lockstep::server
