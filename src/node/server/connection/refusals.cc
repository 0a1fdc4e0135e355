#include "node/server/connection/refusals.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "node/server/limits.h"

namespace lockstep::server {
namespace {

using machine::Refusal;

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

void Refusals::on_write_answered(uint64_t received, Duration now) {
  --writes_in_log_;
  behind_write_until_ = received;
  replied_at_ = now;
  holds_reply_to_write_ = true;
}

void Refusals::on_replies_unsent(Duration now) {
  if (holds_reply_to_write_) replied_at_ = now;
}

// Either time may be off by one step.
bool Refusals::has_written_lately(Duration now) const {
  return writes_in_log_ > 0 || (replied_at_ && now - *replied_at_ < kWriterSpan + 2 * kRunningStepMax);
}

void Refusals::cover(Refusal cause, uint64_t end) {
  cause_ = cause;
  covered_until_ = is_ordered_ ? UINT64_MAX : end;
}

Bytes Refusals::marked(View error) const { return Bytes(error) + (is_ordered_ ? " (connect again)" : ""); }

Bytes Refusals::refuse(Refusal cause, View reason, Resend resend) {
  const Wording wording = wording_of(cause);
  if (resend == Resend::kAnything) invited_resend_ = true;
  return marked(fmt::format("{} {}", resend == Resend::kAnything ? wording.prefix : "NOTRUN",
                            reason.empty() ? wording.reason : reason));
}

}  // namespace lockstep::server
