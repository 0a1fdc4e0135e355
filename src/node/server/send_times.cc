#include "node/server/send_times.h"

#include "node/server/limits.h"

namespace lockstep::server {
namespace {

constexpr Duration kGrain = 25ms;
// A socket that holds less has told the client's kernel that it may send, so that holds nothing back.
constexpr size_t kFullSocketBytesMin = 32 * kKiB;
constexpr Duration kPaceSpan = 250ms;
constexpr Duration kHiddenWaitMax = 1s;

}  // namespace

void SendTimes::stamp(uint64_t received, Instant now) {
  if (covers(received)) return;
  if (!marks_.empty() && now - marks_.back().at < kGrain) {
    marks_.back().until = received;
    return;
  }
  // Past every deadline, one time is as good as another.
  if (marks_.size() > 1 && now - marks_[1].at > kReplyMax) marks_.erase(marks_.begin());
  marks_.push_back({received, now});
}

Instant SendTimes::of(uint64_t end) {
  forget_through(end - 1);
  return marks_.front().at;
}

void SendTimes::forget_through(uint64_t offset) {
  if (marks_.empty() || marks_.front().until > offset) return;
  marks_.erase(marks_.begin(), std::ranges::upper_bound(marks_, offset, {}, &Mark::until));
  if (marks_.empty()) marks_.shrink_to_fit();
}

void SendTimes::fall_behind(uint64_t received, Instant now) {
  behind_from_ = received;
  stamp(kOpen, now);
}

void SendTimes::sample(const Sample& sample, Instant now) {
  const bool could_not_read_on = slow_ && !sample.reading;
  const bool moved = std::exchange(sampled_offset_, sample.offset) != sample.offset;
  note_pace(sample.offset, now);
  const bool full = behind() && sample.unread >= kFullSocketBytesMin;
  // Its end may have been read since the last sample, and it is a bulk load until that has been dealt with.
  const uint64_t unbroken_until = behind() ? sample.received + sample.unread : caught_up_at_;
  if ((full && could_not_read_on) || unbroken_until >= behind_from_ + kSenderBytes || bulk_until_ > behind_from_)
    bulk_until_ = std::max(bulk_until_, unbroken_until);
  if (sample.received - sample.offset >= kSenderBytes) bulk_until_ = std::max(bulk_until_, sample.received);
  if (moved && sample.offset < bulk_until_) restart(now);
  if (!behind()) return;
  catch_up(sample.received + sample.unread + (full ? kSenderBytes : 0));
  if (full || !sample.reading) stamp(kOpen, now);
}

void SendTimes::catch_up(uint64_t received) {
  caught_up_at_ = received;
  const auto* last = std::ranges::lower_bound(marks_, received, {}, &Mark::until);
  if (last == marks_.end()) return;
  marks_.erase(last + 1, marks_.end());
  marks_.back().until = received;
}

void SendTimes::note_pace(uint64_t offset, Instant now) {
  if (pace_.at > now - kPaceSpan) return;
  const bool unbroken = pace_.at > now - 2 * kPaceSpan;
  slow_ = unbroken && (offset - pace_.until) * (kHiddenWaitMax / kPaceSpan) < kSenderBytes;
  pace_ = {offset, now};
}

void SendTimes::restart(Instant now) {
  if (!marks_.empty()) marks_ = {{marks_.back().until, now}};
}

void SendTimes::excuse(Duration length, Instant now) {
  for (Mark& mark : marks_) mark.at = std::min(mark.at + length, now);
}

}  // namespace lockstep::server
