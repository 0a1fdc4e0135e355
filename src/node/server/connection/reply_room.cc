#include "node/server/connection/reply_room.h"

#include "node/server/buffers/budget.h"

namespace lockstep::server {
namespace {

constexpr Duration kHalfLife = 100ms;
constexpr size_t kShortReplyBytes = 128;  // no longer than a refusal
constexpr size_t kGenerousShare = 8;      // of what is free, for all requests in flight together
constexpr size_t kHeldPerFree = 4;        // so any number of clients that do not read leave some for a newcomer

}  // namespace

std::optional<size_t> ReplyRoom::choose(const Situation& situation, Instant now) const {
  const size_t held = situation.promised + situation.unsent;
  // A client that reads gets what its socket takes at once.
  const size_t certain = held == 0 ? Budget::kSmallBytes : Budget::kLeastBytes;
  // Replies of nearly that size add up, so unless its replies are short, only one at a time is certain.
  const bool has_certain = situation.promised == 0 || largest_ <= kShortReplyBytes;
  const auto fits = [&](size_t bytes) {
    return (has_certain && bytes <= certain) ||
           (bytes <= situation.free && held <= kHeldPerFree * (situation.free - bytes));
  };
  const size_t least = std::max(situation.needed, certain);
  const size_t likely = std::max(least, expected(now));
  const size_t generous =
      std::max({least, 2 * expected(now), situation.free / kGenerousShare / std::max<size_t>(situation.in_flight, 1)});
  if (fits(generous)) return generous;
  if (fits(likely)) return likely;
  if (situation.promised > 0) return std::nullopt;  // those come back within a round
  if (fits(least)) return least;
  // One reply at a time may be as large as any.
  return held == 0 && situation.calm && situation.free > 0 ? std::optional(least) : std::nullopt;
}

void ReplyRoom::on_reply(size_t weight, Instant now) {
  if (weight <= expected(now)) return;
  largest_ = weight;
  largest_at_ = now;
}

size_t ReplyRoom::expected(Instant now) const {
  return largest_ >> std::clamp<int64_t>((now - largest_at_) / kHalfLife, 0, 63);
}

}  // namespace lockstep::server
