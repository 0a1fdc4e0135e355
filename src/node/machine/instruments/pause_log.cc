#include "node/machine/instruments/pause_log.h"

#include "common/base/logging.h"

namespace lockstep::machine {
namespace {

using Cause = PauseLog::Cause;

constexpr Duration kPauseMin = 900ms;  // a second, less what may pass before the first look sees it
constexpr Duration kAnnouncedAfter = 3s;
constexpr Duration kGapOfStandstill = 500ms;
constexpr Duration kSilenceOfLeader = 700ms;  // barriers come every 250 ms or sooner
constexpr Duration kStallMin = 100ms;

View text_of(Cause cause) {
  switch (cause) {
    case Cause::kOutOfService:
      return "this node was out of service";
    case Cause::kClocks:
      return "the clocks of the log replicas disagreed";
    case Cause::kLogFull:
      return "the log was full";
    case Cause::kOwnDisk:
      return "this node's disk was slow to take changed records";
    case Cause::kHeavyWrite:
      return "all nodes made way for a heavy write";
    case Cause::kOtherNodes:
      return "this node waited for others, which were behind or short of disk";
    case Cause::kStoodStill:
      return "this process stood still";
    case Cause::kNoLeader:
      return "no leader of the log answered";
    case Cause::kOperation:
      return "one operation held up all the others";
    case Cause::kBehind:
      return "this node was behind in applying the log";
    case Cause::kNoCommit:
      return "the log answered but did not commit, as when the replicas' disks are slow";
  }
  return {};
}

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// A script's hash and a function's name are the only arguments that cannot be data.
Bytes name_of(const Step& step) {
  const View name = step.command->name;
  const bool names_code = name.starts_with("evalsha") || name.starts_with("fcall");
  return names_code ? fmt::format("'{}' {}", name, quoted(step.args[1])) : fmt::format("'{}'", name);
}

Bytes describe(const Request& request) {
  if (request.steps.empty()) return "the nodes' own work, such as deleting expired keys";
  Bytes text = name_of(request.steps.front());
  if (request.transaction) text = fmt::format("a transaction of {} commands, from {} on,", request.steps.size(), text);
  return request.user.empty() ? text : fmt::format("{} by user {}", text, quoted(request.user));
}

}  // namespace

void PauseLog::Pause::add(Cause cause, Duration time) {
  time_by_cause[static_cast<size_t>(cause)] += time;
  length += time;
  // A leader's silence takes a while to show.
  if (cause == Cause::kNoLeader)
    time_by_cause[static_cast<size_t>(cause)] +=
        std::exchange(time_by_cause[static_cast<size_t>(Cause::kNoCommit)], {});
}

Bytes PauseLog::Pause::explanation() const {
  const View cause = text_of(static_cast<Cause>(std::ranges::max_element(time_by_cause) - time_by_cause.begin()));
  if (longest_stall < length / 5) return Bytes(cause);
  return fmt::format("{}; {} took {:.1f} s", cause, staller, seconds(longest_stall));
}

std::optional<Cause> PauseLog::cause_in(const Look& look, Instant now) const {
  if (look.answered != last_.answered) return std::nullopt;
  if (look.has_entries && last_.has_entries && look.applied == last_.applied)
    return look.hold == Cause::kOwnDisk ? Cause::kOwnDisk : Cause::kOperation;
  const bool is_stuck = look.oldest_proposal != 0 && look.oldest_proposal == last_.oldest_proposal;
  if (!look.hold && !is_stuck) return std::nullopt;
  if (now - barrier_at_ > kSilenceOfLeader) return Cause::kNoLeader;
  if (look.has_entries && (!look.hold || look.hold == Cause::kOtherNodes) && (is_stuck || last_.has_entries))
    return Cause::kBehind;
  return look.hold.value_or(Cause::kNoCommit);
}

void PauseLog::look(Instant now, const Look& look) {
  const Duration gap = now - std::exchange(looked_at_, now).value_or(now);
  const std::optional<Cause> cause = cause_in(look, now);
  last_ = look;
  if (gap > kGapOfStandstill) {
    pause_.add(Cause::kStoodStill, gap);
  } else if (cause) {
    pause_.add(*cause, gap);
  } else if (pause_.length > 0us) {
    pause_.length += gap;
  }
  if (cause) {
    if (pause_.length >= kAnnouncedAfter && !std::exchange(pause_.is_announced, true))
      log_warning("writes have been paused for {:.1f} s so far: {}", seconds(pause_.length), pause_.explanation());
    return;
  }
  if (pause_.length >= kPauseMin)
    log_warning("writes were paused for {:.1f} s: {}", seconds(pause_.length), pause_.explanation());
  pause_ = {};
}

void PauseLog::on_stall(const Request& request, Duration length) {
  if (length < std::max(kStallMin, pause_.longest_stall)) return;
  pause_.longest_stall = length;
  pause_.staller = describe(request);
}

}  // namespace lockstep::machine
