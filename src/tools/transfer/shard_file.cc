#include "tools/transfer/shard_file.h"

#include <cmath>

namespace lockstep::transfer {
namespace {

constexpr double kChanceMax = 1e-9;

}  // namespace

void ShardFile::note_key(uint64_t database, View name) {
  used_.set(server::slot_of(name));
  has_other_databases_ = has_other_databases_ || database != 0;
}

void ShardFile::note_property(View name) { says_so_ = says_so_ || name == "slot-info"; }

// Up to Redis 7.2 a file does not say so. But a whole keyspace is spread over all slots, and leaves no long run empty.
Source::Slots ShardFile::foreign_slots() const {
  if (says_so_) return ~used_;
  Source::Slots foreign;
  if (has_other_databases_ || used_.none()) return foreign;
  const auto used = static_cast<double>(used_.count());
  size_t first = 0;
  while (!used_[first]) ++first;
  for (size_t last_used = first, slot = first + 1; slot <= first + used_.size(); ++slot) {
    if (!used_[slot % used_.size()]) continue;
    const double share = static_cast<double>(slot - last_used - 1) / static_cast<double>(used_.size());
    const bool is_by_chance = used * std::pow(1 - share, used - 1) > kChanceMax;
    for (size_t empty = last_used + 1; empty < slot && !is_by_chance; ++empty) foreign.set(empty % used_.size());
    last_used = slot;
  }
  return foreign;
}

}  // namespace lockstep::transfer
