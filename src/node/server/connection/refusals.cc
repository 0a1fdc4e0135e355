#include "node/server/connection/refusals.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "node/server/limits.h"

namespace lockstep::server {
namespace {

using machine::Refusal;

// Input that follows a refusal without a break is refused with it for this long, so that a pipeline has no holes.
constexpr Duration kRefusalSpan = 250ms;

// A node keeps up with a slow link, and a packet may end just where a command does. So a burst of several requests may
// be a part of a pipeline, if it is as long as a packet or has come in many pieces.
constexpr uint64_t kPacketBytesMin = 512;
constexpr uint64_t kManyArrivals = 5;
constexpr Duration kGapMax = 250ms;
constexpr Duration kSlowGapMax = kWriteWaitMax - kGapMax;  // the longest that the node can listen through
constexpr Duration kGapAfterRefusalMax = 1s;
constexpr uint64_t kLoneBurstsMax = 4;
// Libraries write each long request of a pipeline by itself, so that it may well be a burst of its own.
constexpr uint64_t kLongRequestBytes = 4 * kKiB;
// A client that sends one short pipeline after another looks the same, and has to leave a node that does not serve.
constexpr Duration kShortBurstMax = 100ms;
constexpr Duration kMoveAfter = 8s;
constexpr Duration kPauseMax = 10s;     // in a pipeline, after which the node still listens for its rest
constexpr Duration kListeningMax = 4s;  // a client that shares one connection never waits either, and has to move too
constexpr Duration kSlowPieceMin = 1ms;

struct Wording {
  View prefix;
  View reason;
};

Wording wording_of(Refusal cause) {
  switch (cause) {
    case Refusal::kLoading:
      return {"LOADING", "this node is catching up with the log"};
    case Refusal::kClusterDown:
      return {"CLUSTERDOWN", "this node cannot reach a majority of the log replicas"};
    case Refusal::kTryAgain:
      break;
  }
  return {"TRYAGAIN", "the cluster is overloaded"};
}

}  // namespace

bool is_refusal(View reply) {
  return std::ranges::any_of(std::array<View, 4>{"-LOADING ", "-CLUSTERDOWN ", "-TRYAGAIN ", "-NOTRUN "},
                             [&](View code) { return reply.starts_with(code); });
}

void Refusals::on_input(const Input& input, Instant now) {
  if (input.finds_idle && !more_expected_) {
    if (burst_.writes > 0 || burst_.sequel != Sequel::kNone) writes_seen_at_ = active_at_;
    if (burst_.is_listened_to && refused_until_ == input.from) writes_seen_at_.reset();  // its client did wait
    const Duration gap = looks_like_packet(input.from) ? now - active_at_ : 0us;
    burst_ = {input.from, now, sequel_of_burst(input, now), gap};
    if (burst_.sequel != Sequel::kToRefusal) lone_bursts_left_ = 0;
  } else if (refused_until_ == input.from) {
    if (now - refused_at_ < kRefusalSpan) {
      refused_until_ += input.bytes;
    } else if (input.continues && !more_expected_) {
      refused_until_ = *input.continues;  // or each refusal would take in the head of the next request, without end
    }
  }
  if (input.continues && burst_.requests > 0 && !more_expected_ && now - active_at_ >= kSlowPieceMin) {
    if (now - std::exchange(slow_piece_at_, now) >= kGapMax) slow_pieces_ = 0;
    pace_ = std::max<Duration>(now - active_at_, slow_pieces_ > 0 ? pace_ * 3 / 4 : 0us);
    if (slow_pieces_ < kManyArrivals) ++slow_pieces_;
  }
  if (burst_.is_listened_to) overhear(now);
  ++burst_.arrivals;
  active_at_ = now;
  more_expected_ = input.filled_buffer;
}

Refusals::Sequel Refusals::sequel_of_burst(const Input& next, Instant now) {
  const bool is_refused = refused_until_ == next.from;
  const bool has_writes = burst_.writes > 0 || burst_.sequel != Sequel::kNone;
  if (!has_writes || now - active_at_ >= (is_refused ? kGapAfterRefusalMax : kGapMax)) return Sequel::kNone;
  const bool goes_on = burst_.sequel == Sequel::kToRefusal;
  const bool may_be_part = burst_.requests > 1 &&
                           (goes_on || next.from - burst_.start >= kPacketBytesMin || burst_.arrivals >= kManyArrivals);
  if (!is_refused) return may_be_part ? Sequel::kToWrites : Sequel::kNone;
  // A client that writes one large value after another leaves its link idle between them, which a pipeline does not.
  const bool is_unbroken = burst_.requests > 1 || now - active_at_ <= kShortBurstMax;
  const bool fills_link = burst_.requests == 1 && burst_.arrivals > 1 && now - active_at_ <= active_at_ - burst_.began;
  if (!goes_on || fills_link || (is_unbroken && active_at_ - burst_.began > kShortBurstMax)) streamed_at_ = now;
  if (next.may_move && now - streamed_at_ >= kMoveAfter) {
    writes_seen_at_.reset();
    return Sequel::kNone;
  }
  if (may_be_part) lone_bursts_left_ = std::clamp<uint64_t>(burst_.requests - 1, lone_bursts_left_, kLoneBurstsMax);
  const bool is_long = burst_.arrivals > 1 || next.from - burst_.start >= kLongRequestBytes;
  if (goes_on && is_long) lone_bursts_left_ = kLoneBurstsMax;
  if (lone_bursts_left_ == 0) return Sequel::kNone;
  --lone_bursts_left_;
  return Sequel::kToRefusal;
}

bool Refusals::is_worth_listening(bool may_move) const {
  return !invited_resend_ && burst_.writes == 0 && burst_.sequel == Sequel::kNone && writes_seen_at_ &&
         burst_.began - *writes_seen_at_ < kPauseMax &&
         !(may_move && overheard_at_ && burst_.began - *overheard_at_ >= kListeningMax);
}

void Refusals::overhear(Instant now) {
  burst_.is_listened_to = false;
  burst_.sequel = Sequel::kToRefusal;
  if (!overheard_at_) overheard_at_ = streamed_at_ = now;
}

// A slow pipeline has shown its pace with its last packet.
Duration Refusals::listening_time() const {
  return burst_.gap < kSlowGapMax ? burst_.gap + std::max(kGapMax - burst_.gap, kGapMax / 2) : kGapMax;
}

bool Refusals::listens(bool may_move, Instant now) {
  burst_.is_listened_to = is_worth_listening(may_move);
  return burst_.is_listened_to && now - active_at_ < listening_time();
}

bool Refusals::looks_like_packet(uint64_t end) const {
  return burst_.requests > 1 && end - burst_.start >= kPacketBytesMin;
}

bool Refusals::is_amid_pipeline(bool is_amid_request, Instant now) const {
  const bool has_written = burst_.writes > 0 || burst_.sequel != Sequel::kNone;
  return has_written && slow_pieces_ == kManyArrivals && now - slow_piece_at_ < kGapMax &&
         (is_amid_request || now - active_at_ < 2 * pace_);
}

void Refusals::on_timeout_ahead_of_input(bool may_move, Instant now) {
  if (burst_.arrivals > 1 && is_worth_listening(may_move)) overhear(now);
}

void Refusals::on_write_logged(uint64_t sweeps) {
  ++burst_.writes;
  burst_.is_listened_to = false;
  overheard_at_.reset();
  closable_at_ = sweeps + kPipelineSweeps;
}

void Refusals::cover(Refusal cause, uint64_t received) {
  cause_ = cause;
  refused_until_ = is_ordered_ ? UINT64_MAX : received;
}

Bytes Refusals::marked(View error) const { return Bytes(error) + (is_ordered_ ? " (connect again)" : ""); }

Bytes Refusals::refuse(Refusal cause, View reason, Resend resend, uint64_t offset, uint64_t received, Instant now) {
  if (offset >= refused_until_) refused_at_ = now;
  active_at_ = now;
  cover(cause, received);
  const Wording wording = wording_of(cause);
  if (reason.empty()) reason = wording.reason;
  const bool ends_pipeline = burst_.is_listened_to && overheard_at_;
  if (burst_.writes > 0 || burst_.sequel != Sequel::kNone || ends_pipeline)
    return fmt::format("NOTRUN {}; other writes of this pipeline may have run", reason);
  if (resend == Resend::kNothing) return fmt::format("NOTRUN {}", reason);
  // Its client may have been waiting, so that was no time for sending.
  if (std::exchange(burst_.is_listened_to, false)) closable_at_ += listening_time() / kSweepPeriod;
  invited_resend_ = true;
  return fmt::format("{} {}", wording.prefix, reason);
}

}  // namespace lockstep::server
