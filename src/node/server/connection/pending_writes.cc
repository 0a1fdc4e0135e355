#include "node/server/connection/pending_writes.h"

#include "node/resp/request_parser.h"

namespace lockstep::server {
namespace {

using Growth = PendingWrites::Growth;

constexpr size_t kKeysMax = 16;  // a write with more counts for all
constexpr uint32_t kUnboundedReadsMax = 256;

Growth growth_by(const commands::Command& command) {
  constexpr auto kBounded = std::to_array<View>(
      {"set", "setex", "psetex", "mset", "msetex", "msetnx", "del", "unlink", "linsert", "lset", "geoadd"});
  if (command.has(commands::kFast) && command.has(commands::kGrows)) return Growth::kByArguments;
  if (std::ranges::find(kBounded, command.name) != kBounded.end()) return Growth::kByArguments;
  if (command.has(commands::kRemoves)) return Growth::kUncovers;
  const bool only_marks = command.has(commands::kFast) && !command.has(commands::kHidden) && command.name != "move";
  return only_marks ? Growth::kByArguments : Growth::kAny;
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
  return effect;
}

void PendingWrites::add(Effect& effect) {
  effect.is_added = true;
  count(effect, 1);
}

void PendingWrites::count(const Effect& effect, int sign) {
  const auto count_in = [&](Sum& sum) {
    sum.bytes += sign * int64_t{effect.bytes};
    sum.writes += sign;
    sum.uncovering += effect.growth == Growth::kUncovers ? sign : 0;
    sum.unbounded += effect.growth == Growth::kAny ? sign : 0;
  };
  bytes_ += sign * effect.bytes;
  if (effect.is_on_all_keys) count_in(on_all_keys_);
  for (const uint64_t key : effect.keys) {
    const auto entry = by_key_.try_emplace(key).first;
    count_in(entry->second);
    if (entry->second.writes == 0) by_key_.erase(entry);
  }
  if (by_key_.empty()) by_key_ = {};
}

// A fast command looks up single elements, so no removal adds to its reply. If that is a number, nothing does.
std::optional<size_t> PendingWrites::growth_of(const machine::Request& read, const machine::Sight& sight,
                                               View reply) const {
  const bool is_fast =
      std::ranges::all_of(read.steps, [](const machine::Step& step) { return step.command->has(commands::kFast); });
  if (is_fast && reply.starts_with(':')) return 0;
  if (!is_fast && !sight.is_complete) return std::nullopt;
  const auto is_bounded = [&](const Sum& sum) { return sum.unbounded == 0 && (is_fast || sum.uncovering == 0); };
  if (!is_bounded(on_all_keys_)) return std::nullopt;
  size_t bytes = on_all_keys_.bytes;
  for (const uint64_t key : sight.keys) {
    const auto entry = by_key_.find(key);
    if (entry == by_key_.end()) continue;
    if (!is_bounded(entry->second)) return std::nullopt;
    bytes += entry->second.bytes;
  }
  return std::min<size_t>(bytes, bytes_);
}

void PendingWrites::on_unbounded_read(bool was_small) {
  unbounded_reads_max_ = was_small ? std::min(unbounded_reads_max_ + 1, kUnboundedReadsMax) : 0;
}

}  // namespace lockstep::server
