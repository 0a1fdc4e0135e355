#include "tools/bench/crew.h"

#include <algorithm>
#include <thread>

#include "common/base/logging.h"

namespace lockstep::bench {
namespace {

constexpr Duration kPollPeriod = 50ms;
constexpr std::chrono::seconds kWaitMax = 15min;  // one part may load or verify for much longer than another

}  // namespace

// Every part reads every other's messages, so each asks another server first.
Crew::Crew(Target target, CrewOptions options) : target_(std::move(target)), options_(std::move(options)) {
  std::vector<Bytes>& servers = target_.endpoints;
  std::ranges::rotate(servers, servers.begin() + static_cast<ptrdiff_t>(options_.part % servers.size()));
}

Bytes Crew::key(uint32_t part) const { return fmt::format("bench:crew:{}:{}:{}", options_.name, meeting_, part); }

Status Crew::assemble(View job) {
  if (options_.part >= options_.parts) return failure("--part counts from 0, so it must be below --parts");
  if (alone()) return {};
  if (options_.name.empty()) return failure("parts find each other by --name: give all of them the same new one");
  const Result<Answer> earlier = ask_any(target_, {"GET", key(options_.part)});
  RETURN_IF_ERROR(earlier.status());
  if (earlier->text()) return failure("a job called {} ran here lately; choose a new --name", quoted(options_.name));
  const Bytes mine = fmt::format("{}, {} parts of {} threads", job, options_.parts, options_.threads);
  const Result<std::vector<Bytes>> jobs = gather(mine);
  RETURN_IF_ERROR(jobs.status());
  for (const Bytes& theirs : *jobs) {
    if (theirs != mine) return failure("the parts were given different jobs: {} and {}", quoted(mine), quoted(theirs));
  }
  return {};
}

Result<std::vector<Bytes>> Crew::exchange(const Bytes& mine) {
  const Bytes lifetime_s = std::to_string(2 * kWaitMax.count());
  RETURN_IF_ERROR(ask_any(target_, {"SET", key(options_.part), mine, "EX", lifetime_s}).status());
  const auto deadline = std::chrono::steady_clock::now() + kWaitMax;
  std::vector<Bytes> messages;
  while (messages.size() < options_.parts) {
    const Result<Answer> answer = ask_any(target_, {"GET", key(messages.size())});
    RETURN_IF_ERROR(answer.status());
    if (std::optional<Bytes> message = answer->text()) {
      messages.push_back(*std::move(message));
    } else if (std::chrono::steady_clock::now() > deadline) {
      return failure("part {} has not been heard from", messages.size());
    } else {
      std::this_thread::sleep_for(kPollPeriod);
    }
  }
  ++meeting_;
  return messages;
}

}  // namespace lockstep::bench
