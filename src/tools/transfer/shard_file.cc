#include "tools/transfer/shard_file.h"

#include <absl/strings/str_split.h>

#include "common/base/numbers.h"

namespace lockstep::transfer {
namespace {

bool is_at_least(View version, int64_t major, int64_t minor) {
  const std::pair<Bytes, Bytes> parts = absl::StrSplit(to_absl(version), '.');
  return std::pair(parse_integer(parts.first).value_or(0), parse_integer(parts.second).value_or(0)) >=
         std::pair(major, minor);
}

// Calls `visit` with the first slot and the length of each run of unused slots. One may go round the end.
void for_each_gap(const Source::Slots& used, Visitor<void(size_t first, size_t length)> visit) {
  for (size_t slot = 0; slot < used.size(); ++slot) {
    if (!used[slot]) continue;
    size_t length = 0;
    while (!used[(slot + 1 + length) % used.size()]) ++length;
    visit(slot + 1, length);
  }
}

// Whether most of the others lie in one gap, and too many for chance. The hash is linear, so numbered keys come in
// clumps, and chance alone would often be ruled out for a whole server's.
bool crowd_into_one_gap(const Source::Slots& others, const Source::Slots& used) {
  constexpr double kShareMin = 0.75;
  constexpr double kChanceMax = 1e-9;
  double most = 0;
  for_each_gap(used, [&](size_t first, size_t length) {
    double count = 0;
    for (size_t slot = first; slot < first + length; ++slot) count += others[slot % others.size()] ? 1 : 0;
    most = std::max(most, count);
  });
  const auto all = static_cast<double>(others.count());
  const auto gaps = static_cast<int>(used.count());
  double chance = gaps;  // that any gap has so many, if every order of the slots is as likely
  for (int gap = 1; gap < gaps; ++gap) chance *= (all - most + gap) / (all + gap);
  return most > 0 && most >= kShareMin * all && chance <= kChanceMax;
}

}  // namespace

void ShardFile::note_key(const rdb::Key& key) {
  used_.set(server::slot_of(key.name));
  is_unsharded_ = is_unsharded_ || key.database != 0;
}

void ShardFile::note_property(View name, View value) {
  if (name == "slot-info") lists_slots_ = true;
  if (name == "lockstep-slots") is_unsharded_ = true;
  if ((name == "redis-ver" && is_at_least(value, 7, 4)) || (name == "valkey-ver" && is_at_least(value, 8, 0)))
    would_list_slots_ = true;
}

Source::Slots ShardFile::long_gaps() const {
  constexpr size_t kMissedSlotsMin = 250;  // of used ones, were they spread evenly. Numbered keys have missed 152
  Source::Slots gaps;
  const size_t used = used_.count();
  for_each_gap(used_, [&](size_t first, size_t length) {
    if (length * used < kMissedSlotsMin * used_.size()) return;
    for (size_t slot = first; slot < first + length; ++slot) gaps.set(slot % gaps.size());
  });
  return gaps;
}

bool ShardFile::lies_apart_from(const Source::Slots& held) const {
  constexpr size_t kCommonSlotsMin = 20;  // where chance would give so many, it gives none about once in 10^9 times
  return ((held & used_).none() && held.count() * used_.count() >= kCommonSlotsMin * used_.size()) ||
         crowd_into_one_gap(held & ~used_, used_);
}

}  // namespace lockstep::transfer
