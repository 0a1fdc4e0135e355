#include "node/server/connection/coming_reads.h"

#include "common/base/hash.h"
#include "node/machine/run/plain_runner.h"
#include "node/resp/request_parser.h"
#include "node/server/limits.h"

namespace lockstep::server {
namespace {

constexpr size_t kKeysMax = 128;  // more would push each other out of the processor's cache

}  // namespace

void ComingReads::note(View input, int database) {
  if (hashes_.empty()) database_ = database;
  if (database != database_ || resp::parse_short_request(input, kRequestLimits, args_) == 0) return;
  const commands::Command* command = commands::lookup(args_);
  if (command == nullptr || !machine::is_plain_read(*command)) return;
  const size_t end = end_of_likely_keys(*command, args_.size());
  for (size_t key = 1; key < end && hashes_.size() < kKeysMax; ++key) hashes_.push_back(hash64(args_[key]));
}

}  // namespace lockstep::server
