#include "node/server/connection/pending_writes.h"

#include "node/machine/run/named_keys.h"
#include "node/resp/request_parser.h"

namespace lockstep::server {
namespace {

using Growth = PendingWrites::Growth;

constexpr size_t kKeysMax = 16;         // a write with more counts for all
constexpr uint32_t kModestWrites = 64;  // after a read that would have gained by one

Growth growth_by(const commands::Command& command) {
  constexpr auto kBounded = std::to_array<View>(
      {"set", "setex", "psetex", "mset", "msetex", "msetnx", "del", "unlink", "linsert", "lset", "geoadd"});
  if (command.has(commands::kFast) && command.has(commands::kGrows)) return Growth::kByArguments;
  if (std::ranges::find(kBounded, command.name) != kBounded.end()) return Growth::kByArguments;
  if (command.has(commands::kRemoves)) return Growth::kUncovers;
  const bool only_marks = command.has(commands::kFast) && !command.has(commands::kHidden) && command.name != "move";
  return only_marks ? Growth::kByArguments : Growth::kAny;
}

// Fast commands look up single elements, and these others give a whole value.
bool reads_range(const machine::Step& step) {
  constexpr auto kWhole = std::to_array<View>({"mget", "hgetall", "hkeys", "hvals", "smembers", "getrange", "dump"});
  const commands::Command& command = *step.command;
  if (command.has(commands::kFast) || std::ranges::find(kWhole, command.name) != kWhole.end()) return false;
  const bool takes_indexes = command.name == "lrange" || command.name == "zrange" || command.name == "zrevrange";
  return !takes_indexes || step.args[2] != "0" || step.args[3] != "-1";
}

bool is_always_short(const machine::Request& read, View reply) {
  constexpr auto kNumberOrNull = std::to_array<View>({"zscore", "zrank", "zrevrank"});
  if (read.steps.size() != 1 || !read.steps[0].command->has(commands::kFast)) return false;
  return reply.starts_with(':') || std::ranges::find(kNumberOrNull, read.steps[0].command->name) != kNumberOrNull.end();
}

}  // namespace

// A script that declares keys is taken at its word.
PendingWrites::Effect PendingWrites::effect_of(const machine::Request& write) {
  Effect effect;
  for (const machine::Step& step : write.steps) {
    if (!step.command->has(commands::kWrite)) continue;
    const Growth growth = growth_by(*step.command);
    const size_t keys_before = effect.keys.size();
    machine::add_key_hashes(step, effect.keys);
    for (const View arg : step.args) effect.bytes += arg.size() + resp::kArgumentOverheadBytes;
    effect.growth = std::max(effect.growth, growth);
    if (growth == Growth::kAny && step.command->has(commands::kHidden) && effect.keys.size() == keys_before)
      effect.is_on_all_keys = true;
  }
  effect.is_on_all_keys = effect.is_on_all_keys || effect.keys.size() > kKeysMax;
  if (effect.is_on_all_keys) effect.keys.clear();
  if (effect.growth == Growth::kAny && modest_writes_left_ > 0) {
    --modest_writes_left_;
    effect.growth = Growth::kModest;
  }
  return effect;
}

void PendingWrites::add(Effect& effect) {
  effect.is_added = true;
  count(effect, 1);
}

void PendingWrites::Sum::count(const Effect& effect, int sign) {
  bytes += sign * int64_t{effect.bytes};
  writes[static_cast<size_t>(effect.growth)] += sign;
}

void PendingWrites::Sum::add(const Sum& other) {
  bytes += other.bytes;
  for (size_t growth = 0; growth < writes.size(); ++growth) writes[growth] += other.writes[growth];
}

void PendingWrites::count(const Effect& effect, int sign) {
  total_.count(effect, sign);
  if (effect.is_on_all_keys) on_all_keys_.count(effect, sign);
  for (const uint64_t key : effect.keys) {
    const auto entry = by_key_.try_emplace(key).first;
    entry->second.count(effect, sign);
    if (entry->second.bytes == 0) by_key_.erase(entry);
  }
  if (by_key_.empty()) by_key_ = {};
}

// A read that names no keys may see any.
PendingWrites::Bound PendingWrites::bound_of(const machine::Request& read, const machine::ReadStamp& stamp,
                                             View reply) {
  Sum sum = stamp.keys.empty() ? total_ : on_all_keys_;
  for (const uint64_t key : stamp.keys) {
    if (const auto entry = by_key_.find(key); entry != by_key_.end()) sum.add(entry->second);
  }
  if (sum.bytes == 0 || is_always_short(read, reply)) return {};
  if (machine::hides_keys(read)) return {Growth::kAny};  // any change may send a script another way
  const size_t bytes = std::min(sum.bytes, total_.bytes);
  if (!sum.has(Growth::kUncovers) && !sum.has(Growth::kModest) && !sum.has(Growth::kAny))
    return {Growth::kByArguments, bytes};
  if (std::ranges::any_of(read.steps, reads_range)) return {Growth::kAny};
  if (!sum.has(Growth::kModest) && !sum.has(Growth::kAny)) return {Growth::kByArguments, bytes};
  modest_writes_left_ = kModestWrites;
  return {sum.has(Growth::kAny) ? Growth::kAny : Growth::kModest, bytes};
}

}  // namespace lockstep::server
