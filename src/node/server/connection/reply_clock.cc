#include "node/server/connection/reply_clock.h"

#include "node/server/connection/refusals.h"
#include "node/server/limits.h"

namespace lockstep::server {
namespace {

constexpr Duration kGrain = 25ms;
// A client has nothing old on the way once its socket has stayed empty for a round trip, or nearly so for longer.
constexpr Duration kRoundTrip = 1ms;
constexpr Duration kTrickleMax = 50ms;
// Old input can take long to read on a busy node, so there it ends only past what the two kernels may have held.
constexpr uint64_t kBacklogBytesMax = 8 * kMiB;
constexpr Duration kRefusedBacklogMin = 800ms;  // a stream that has no breaks must not be refused for ever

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

void ReplyClock::on_input(uint64_t offset, bool is_awaited, bool filled_buffer, Instant now, Duration age) {
  filled_buffer_ = filled_buffer;
  if (is_old_input(offset, filled_buffer, now) || follows_refusal(offset, now)) return;
  const Instant arrival = std::max(now - age, std::min(marks_.back().at, now));
  if (is_awaited) return restart(arrival);
  if (arrival - marks_.back().at < kGrain) return;
  // Past every deadline, one time is as good as another.
  if (marks_.size() > 1 && now - marks_[1].at > kReplyMax) marks_.erase(marks_.begin());
  marks_.push_back({offset, arrival});
}

bool ReplyClock::is_old_input(uint64_t offset, bool filled_buffer, Instant now) {
  if (!backlog_) return false;
  const auto [from, flowed_at, emptied_at] = *backlog_;
  const bool was_left = !emptied_at && filled_buffer && offset < from + kBacklogBytesMax;
  const bool has_ended =
      (!was_left && now - flowed_at >= kTrickleMax) || (emptied_at && now - *emptied_at >= kRoundTrip);
  *backlog_ = filled_buffer ? Backlog{from, now} : Backlog{from, flowed_at, now};
  if (has_ended) backlog_.reset();
  return !has_ended;
}

bool ReplyClock::follows_refusal(uint64_t offset, Instant now) const {
  return refused_ && now - refused_->at < (offset < refused_->from + kBacklogBytesMax ? kReplyMax : kRefusedBacklogMin);
}

void ReplyClock::on_backlog_refused(uint64_t offset, Instant now) {
  if (!follows_refusal(offset, now)) refused_ = {offset, now};
}

void ReplyClock::on_reading_resumed(uint64_t offset, bool input_was_left, Instant now) {
  backlog_ = input_was_left ? std::optional(Backlog{offset, now}) : std::nullopt;
}

}  // namespace lockstep::server
