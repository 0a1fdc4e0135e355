// The bounds and deadlines that clients can run into. docs/reference/limits.md explains them.
#pragma once

#include "node/machine/request.h"
#include "node/resp/request_parser.h"

namespace lockstep::server {

constexpr resp::RequestLimits limits_of(size_t bytes) {
  constexpr size_t kBytesPerArgument = 24;
  return {.arguments = bytes / kBytesPerArgument, .bytes = bytes};
}
constexpr resp::RequestLimits kRequestLimits = limits_of(machine::kRequestBytesMax);  // of one that fits a log entry
// Every node receives every write, so these follow the smallest. A value that can be sent can also be read back.
constexpr resp::RequestLimits request_limits_in(uint64_t memory_bytes) {
  return limits_of(std::min<uint64_t>(kRequestLimits.bytes, keyspace::work_bytes_in(memory_bytes) / 2 - kKiB));
}
// A larger request goes through the log in parts. A single command has to fit half of the client buffers.
constexpr resp::RequestLimits command_limits_in(uint64_t memory_bytes) {
  return limits_of(std::max<uint64_t>(request_limits_in(memory_bytes).bytes, memory_bytes / 32));
}
constexpr resp::RequestLimits transaction_limits_in(uint64_t memory_bytes) {
  if (memory_bytes < keyspace::kMemoryBytesMin) return request_limits_in(memory_bytes);
  return {.arguments = command_limits_in(memory_bytes).arguments,
          .bytes = keyspace::work_bytes_in(memory_bytes) / 2 - kKiB};
}
constexpr resp::RequestLimits kLimitsOfAccepted = limits_of(SIZE_MAX / 2);  // for parsing a request a second time
constexpr resp::RequestLimits kAnonymousLimits{.arguments = 16, .bytes = kKiB};
constexpr size_t kNameBytesMax = 256;         // of a connection or its library
constexpr size_t kOnceClientBytesMax = kMiB;  // so that it fits a log entry beside the largest transaction
constexpr uint64_t kMatchStepsMax = 1 << 22;  // for a pattern that the server matches itself: a few milliseconds

constexpr size_t kUnsentBytes = 64 * kKiB;  // of replies, produced ahead of a client that is slow to read

// Requests in the log and not yet applied. Further ones wait in their sockets.
constexpr size_t kInFlightPerConnectionMax = 2048;
constexpr size_t kInFlightMax = 16384;
// While the node's way to the log is crowded, a connection may still send this much, so that none is shut out.
constexpr size_t kInFlightWhileCrowded = 16;
constexpr size_t kRequestBytesWhileCrowded = 4 * kKiB;

// These run from when a request was sent, or from later headway (reply_clock.h), and are noticed up to one tick late.
constexpr Duration kDeadlineTick = 50ms;    // how often a busy thread looks over its connections' deadlines and buffers
constexpr Duration kWriteWaitMax = 1500ms;  // a write that is not in the log by then is refused
constexpr Duration kWriteReplyMax = 1800ms;  // and one that is, but has not been applied, is in doubt
constexpr Duration kReplyMax = 4500ms;       // for everything else
// See ServingThread::haste. It grows by steps, since a write that admission holds has to be refused there before it is
// in doubt.
constexpr Duration kHasteOfWaitingMax = 1200ms;
constexpr Duration kHasteInFlightMax = 600ms;
constexpr Duration kHasteStepMax = kWriteReplyMax - kWriteWaitMax - kDeadlineTick;
static_assert(kWriteReplyMax + 2 * kDeadlineTick < 2s && kReplyMax + 2 * kDeadlineTick < 5s);
// After the reply to a write, a client of the strict or cluster port is not led to send anything again for so long.
constexpr Duration kWriterSpan = 10s;
constexpr Duration kRunningStepMax = 4 * kDeadlineTick;  // see Clients::running_time

constexpr Duration kForever = 24h * 365 * 100;  // longer timeouts are cut to this
constexpr Duration kLoginMax = 30s;
// A connection that holds memory and has all but stopped moving bytes gives it up after the first time if others
// wait for it. After the second it is closed anyway, if it can go on in neither direction.
constexpr Duration kStall = 1s;
constexpr Duration kDeadlock = 10s;

}  // namespace lockstep::server
