#include "node/data/keyspace/upkeep.h"

#include "node/data/keyspace/garbage.h"

namespace lockstep::keyspace {
namespace {

constexpr uint64_t kFreedBytesOfFullStep = 3 * kMiB / 2;
constexpr uint64_t kItemStepsOfLaterPass = 4;  // since nobody has read ahead for it

void expire_within(Context& context, SweepWidth width) {
  std::vector<Contents>& databases = context.catalog.databases;
  // The most overdue database goes first, so that none starves.
  size_t keys_left = SweepPace::kKeysPerStep * width.items;
  for (int round = 0; round < context.catalog.database_count() && keys_left > 0 && !context.txn.cold(); ++round) {
    const auto first = std::ranges::min_element(databases, {}, &Contents::first_indexed);
    if (first->first_indexed >= context.now) break;
    keys_left -= Database(context, static_cast<int>(first - databases.begin())).expire_due(keys_left, width);
    if (first->first_indexed < context.now) break;  // it had more than one step may do
  }
}

void sweep_within(Context& context, SweepWidth width) {
  if (!context.catalog.settings.import_mode) expire_within(context, width);
  std::vector<Contents>& databases = context.catalog.databases;
  const auto littered = std::ranges::max_element(databases, {}, &Contents::garbage);
  if (littered->garbage > 0) reclaim_garbage(Database(context, static_cast<int>(littered - databases.begin())), width);
}

}  // namespace

void sweep(Context& context) { sweep_pass(context, 0); }

bool sweep_pass(Context& context, uint32_t pass) {
  Catalog& catalog = context.catalog;
  SweepPace& pace = catalog.since3.sweeps;
  SweepWidth width = pace.width(catalog.capacity.memory_bytes);
  if (pass > 0) width.items = std::min(width.items, kItemStepsOfLaterPass);
  if (pass == 0 && catalog.has(Feature::kPacedSweeps)) pace.on_sweep(context.txn, context.now, catalog.last_id);
  const uint64_t stored_bytes = context.txn.total().bytes;
  sweep_within(context, width);
  return pass + 1 < pace.passes(catalog.capacity.memory_bytes) &&
         context.txn.total().bytes + kFreedBytesOfFullStep * width.bytes <= stored_bytes;
}

std::optional<UnixMs> next_sweep(const Catalog& catalog) {
  UnixMs first =
      catalog.since2.once.converted_to || catalog.since3.repair.under_way() ? 0 : catalog.brief_once.first_until;
  for (const Contents& contents : catalog.databases) {
    if (contents.garbage > 0) first = 0;
    if (!catalog.settings.import_mode) first = std::min(first, contents.first_indexed);
  }
  if (first == kNever) return std::nullopt;
  return first + 1;
}

bool changed_since(Context& context, const Watch& watch) {
  if (watch.version == Watch::kOfOtherHistory) return true;
  return Database(context, watch.database).changed_since(watch.key, watch.version, watch.time);
}

}  // namespace lockstep::keyspace
