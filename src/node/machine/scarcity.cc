#include "node/machine/scarcity.h"

#include "node/machine/allowances.h"
#include "node/machine/once.h"
#include "node/machine/precedent.h"

namespace lockstep::machine {
namespace {

using keyspace::Share;

constexpr size_t kOnceIdsCountedMax = 100'000;
constexpr uint64_t kOnceIdBytesMax = kKiB + 2 * OnceLedger::kSmallReplyBytesMax;

// Of the commands that add data, those that store only their arguments.
constexpr auto kPlainCommands = std::to_array<View>(
    {"append",     "decr",   "decrby", "geoadd", "getset",      "hincrby", "hincrbyfloat", "hmset",  "hset",
     "hsetex",     "hsetnx", "incr",   "incrby", "incrbyfloat", "linsert", "lmove",        "blmove", "rpoplpush",
     "brpoplpush", "lpush",  "lpushx", "lset",   "mset",        "msetnx",  "psetex",       "rpush",  "rpushx",
     "sadd",       "set",    "setex",  "setnx",  "xadd",        "zadd",    "zincrby"});

bool multiplies(const Step& step) {
  const commands::Command& command = *step.command;
  if (!command.has(commands::kWrite)) return false;
  return command.has(commands::kHidden) ||
         (command.has(commands::kGrows) && std::ranges::find(kPlainCommands, command.name) == kPlainCommands.end());
}

// A request seldom stores over twice its own bytes, or adds more than one record for each 16 of them.
cache::SpaceSize size_for(uint64_t request_bytes) {
  return {.records = request_bytes / 16, .bytes = 2 * request_bytes};
}

}  // namespace

void Scarcity::note(const Request& request, size_t bytes, bool is_vague) {
  has_vague_requests_ = has_vague_requests_ || is_vague;
  bytes_ += bytes;
  largest_bytes_ = std::max<uint64_t>(largest_bytes_, bytes);
  multipliers_ += std::ranges::any_of(request.steps, multiplies) ? 1 : 0;
  if (request.once && once_ids_.size() < kOnceIdsCountedMax) once_ids_.insert(hash64(request.once->client));
  for (const Step& step : request.steps) {
    const View name = step.command->name;
    const bool changes_functions = name.starts_with("function|") && step.command->has(commands::kWrite);
    const bool may_fare_otherwise = changes_functions || (step.command->has(commands::kBlocking) && writes(request)) ||
                                    (touches_functions_ && name.starts_with("fcall")) ||
                                    (touches_scripts_ && calls_by_hash(step));
    has_vague_uses_ = has_vague_uses_ || (is_vague && may_fare_otherwise);
    touches_functions_ = touches_functions_ || changes_functions;
    touches_scripts_ = touches_scripts_ || script_in(step) || name == "script|flush";
  }
}

bool Scarcity::is_possible(const keyspace::Catalog& catalog, const cache::Cache& cache) const {
  if (!has_vague_requests_) return false;
  const keyspace::Capacity& capacity = catalog.capacity;
  cache::SpaceSize ids = cache.sizes()[catalog.since2.once.ids];
  ids.add({once_ids_.size(), once_ids_.size() * kOnceIdBytesMax});
  const bool ids_fit = once_ids_.size() < kOnceIdsCountedMax && capacity.share(Share::kNewOnceIds).holds(ids);
  const uint64_t write_bytes_max = catalog.behaviour >= 2 ? catalog.work_bytes() : catalog.settings.work.bytes;
  cache::SpaceSize total = cache.total();
  total.add(size_for(bytes_));
  total.add({.records = multipliers_ * Allowances::kOrdinaryRecords, .bytes = multipliers_ * write_bytes_max});
  const uint64_t largest = std::max(size_for(largest_bytes_).bytes, multipliers_ > 0 ? write_bytes_max : 0);
  return has_vague_uses_ || !capacity.holds(total) || largest > capacity.share(Share::kOneWrite).stored_bytes ||
         (!once_ids_.empty() && !ids_fit);
}

}  // namespace lockstep::machine
