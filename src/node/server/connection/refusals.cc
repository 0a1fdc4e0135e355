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
constexpr uint8_t kOverlapsMax = 8;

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

void Refusals::on_input(uint64_t from, size_t bytes, bool idle, bool overlaps, bool filled_buffer,
                        Visitor<Instant()> now) {
  if (overlaps && overlaps_ < kOverlapsMax) ++overlaps_;
  if (idle && !more_expected_) {
    // Refusals keep up with a slow link, and now and then a packet ends just where a command does.
    const bool goes_on =
        overlaps_ > kOverlapsMax / 2 && refused_until_ == from && now() - last_refused_at_ < kRefusalSpan;
    overlaps_ = goes_on ? overlaps_ - 1 : 0;
    if (!goes_on) burst_writes_ = 0;
  } else if (refused_until_ == from && now() - refused_at_ < kRefusalSpan) {
    refused_until_ += bytes;
  }
  more_expected_ = filled_buffer;
}

void Refusals::on_write_logged(uint64_t sweeps) {
  ++burst_writes_;
  closable_at_ = sweeps + kPipelineSweeps;
}

void Refusals::cover(Refusal cause, uint64_t received) {
  cause_ = cause;
  refused_until_ = received;
}

Bytes Refusals::refuse(Refusal cause, View reason, Resend resend, uint64_t offset, uint64_t received, Instant now) {
  if (offset >= refused_until_) refused_at_ = now;
  last_refused_at_ = now;
  refused_until_ = received;
  cause_ = cause;
  const Wording wording = wording_of(cause);
  if (reason.empty()) reason = wording.reason;
  if (follows_write()) return fmt::format("NOTRUN {}; other writes of this pipeline may have run", reason);
  if (resend == Resend::kNothing) return fmt::format("NOTRUN {}", reason);
  invited_resend_ = true;
  return fmt::format("{} {}", wording.prefix, reason);
}

}  // namespace lockstep::server
