#include "node/machine/run/work_limits.h"

#include "node/machine/request_parts.h"
#include "node/machine/run/named_keys.h"

namespace lockstep::machine {
namespace {

// A logged operation holds up all others. This was the most that it could be given in behaviour 3.
constexpr cache::WorkLimit kLoggedLimit{.bytes = 128 * kMiB};

// A script may never end, and a write holds up all others. So they get only what takes Valkey about a second, however
// large the nodes are, unless the setting gives them more. Until behaviour 6 that held only for scripts.
constexpr uint64_t kDefaultUnits = 5'000'000;
constexpr uint64_t kUnboundedUnits = UINT64_MAX / 2;
// A unit of work may leave a few bytes that are not charged, such as those of an event.
constexpr uint64_t kMemoryBytesPerUnit = 48;
// On a smaller node the program and its buffers leave an operation no more than `work_bytes_in`.
constexpr uint64_t kRoomyMemoryBytes = 136 * kMiB;
constexpr uint64_t kUsualMemoryBytes = 256 * kMiB;

uint64_t or_automatic(uint64_t setting, uint64_t automatic) {
  return setting == keyspace::Settings::kAutomatic ? automatic : setting;
}

cache::WorkLimit automatic_limit(const keyspace::Capacity& capacity, cache::SpaceSize total) {
  const bool is_known = capacity.memory_bytes >= keyspace::kMemoryBytesMin && capacity.memory_bytes != UINT64_MAX;
  const uint64_t memory_bytes = is_known ? capacity.memory_bytes : kUsualMemoryBytes;
  const uint64_t sure_bytes = keyspace::work_bytes_in(memory_bytes);
  const uint64_t index_bytes = total.index_bytes() / (16 * kMiB) * (16 * kMiB);  // in steps, so that it seldom moves
  const uint64_t spare_bytes = memory_bytes - std::min(memory_bytes, kRoomyMemoryBytes + index_bytes);
  return {.units = (memory_bytes - (16 * kMiB)) / kMemoryBytesPerUnit,
          .bytes = sure_bytes + std::min(sure_bytes, spare_bytes / 5 * 2)};
}

Bytes large_write_error(uint64_t bytes_max) {
  return fmt::format(
      "OOM one command, transaction or script may change at most {} bytes, an eighth of the smallest --disk, so it had "
      "no effect. Split it, or raise --disk on every node",
      bytes_max);
}

// A value stays readable under a lower limit than it was stored under, be that a setting or a smaller node's memory.
// Such a read runs in slices and only on its own node, so it holds up nobody.
cache::WorkLimit limit_of_lone_read(const cache::WorkLimit& limit, const keyspace::Catalog& catalog) {
  const uint64_t largest_record = keyspace::record_bytes_max(catalog.capacity.memory_bytes);
  const uint64_t bytes_min = 2 * std::min(largest_record, keyspace::kDefaultWorkBytes / 2);  // a reply may take half
  return {std::max(limit.units, cache::WorkLimit().units), std::max(limit.bytes, bytes_min)};
}

cache::WorkLimit limit_by_settings(const keyspace::Catalog& catalog, cache::SpaceSize total) {
  const cache::WorkLimit& setting = catalog.settings.work;
  if (!catalog.has(Feature::kLimitsFollowMemory)) return setting;
  if (!catalog.has(Feature::kAutomaticWorkLimits))
    return {or_automatic(setting.units, kLoggedLimit.units), catalog.work_bytes()};
  const cache::WorkLimit automatic = automatic_limit(catalog.capacity, total);
  const uint64_t bytes = std::min(or_automatic(setting.bytes, automatic.bytes), automatic.bytes);
  return {or_automatic(setting.units, automatic.units), std::max(bytes, catalog.work_bytes())};
}

bool has_default_for_writes(const keyspace::Catalog& catalog) {
  return catalog.has(Feature::kDefaultUnitsForAllWrites) &&
         catalog.settings.work.units == keyspace::Settings::kAutomatic;
}

}  // namespace

cache::WorkLimit usual_work_limit(const keyspace::Catalog& catalog, cache::SpaceSize total) {
  cache::WorkLimit limit = limit_by_settings(catalog, total);
  if (has_default_for_writes(catalog)) limit.units = std::min(limit.units, kDefaultUnits);
  return limit;
}

// A RESTORE's value may be compressed, a commit's commands lie in a list, and an import source cannot split the writes
// that it repeats. So the size of those says nothing.
uint64_t units_for_data_of(const Request& request) {
  const bool copies = request.is_import_source || std::ranges::any_of(request.steps, [](const Step& step) {
                        return is_commit(*step.command) || step.command->name == "restore";
                      });
  return copies ? kUnboundedUnits : argument_bytes(request);
}

cache::WorkLimit work_limit_of(const keyspace::Context& context) {
  const keyspace::Catalog& catalog = context.catalog;
  cache::WorkLimit limit = limit_by_settings(catalog, context.total_before);
  if (context.stretch != nullptr) return limit_of_lone_read(limit, catalog);
  if (catalog.has(Feature::kAutomaticWorkLimits)) {
    if (context.has_script) {
      limit.units = or_automatic(catalog.settings.work.units, std::min(limit.units, kDefaultUnits));
    } else if (context.writable && has_default_for_writes(catalog)) {
      limit.units = std::min(limit.units, kDefaultUnits + context.data_units);
    }
    if (context.writable && catalog.settings.work.units != keyspace::Settings::kAutomatic)
      limit.units = std::min(limit.units, automatic_limit(catalog.capacity, {}).units);
    return limit;
  }
  if (!catalog.has(Feature::kLoggedWorkCapped) || !context.writable) return limit;
  return {std::min(limit.units, kLoggedLimit.units), std::min(limit.bytes, kLoggedLimit.bytes)};
}

void choose_accounting(const keyspace::Context& context, bool may_give_up) {
  cache::Txn& txn = context.txn;
  if (!context.catalog.has(Feature::kLargeJobs)) return;
  if (may_give_up) return txn.overcount_up_to(cache::WorkingSet::surely_within(txn.limit().bytes));
  // One file may be drained while the next write and a preflight fill two more.
  const uint64_t disk_bytes = context.catalog.capacity.share(keyspace::Share::kOneWrite).stored_bytes / 2;
  txn.track_working_set({.memory_bytes = work_limit_of(context).bytes, .disk_bytes = disk_bytes});
}

Bytes over_limit_error(const keyspace::Context& context) {
  const cache::WorkLimit limit = work_limit_of(context);
  if (context.catalog.has(Feature::kDefaultUnitsForAllWrites)) {
    return fmt::format(
        "ERR too much work for one command, transaction or script (the limit is {} units and {} bytes held at once, "
        "half of them for the reply), so it had no effect. Split it, or read with SCAN or in ranges. An operator can "
        "change work-limit-units and work-limit-bytes, as far as the smallest --memory allows",
        limit.units, limit.bytes);
  }
  if (context.catalog.has(Feature::kAutomaticWorkLimits)) {
    return fmt::format(
        "ERR too much work for one command, transaction or script (the limit is {} units and {} bytes held at once, "
        "half of "
        "them for the reply{}), so it had no effect. Split it, or read with SCAN or in ranges. The limit follows the "
        "smallest "
        "--memory, unless work-limit-units or work-limit-bytes is set",
        limit.units, limit.bytes, context.has_script ? "; a script that calls few commands gets fewer units" : "");
  }
  const bool capped = context.writable && context.catalog.has(Feature::kLoggedWorkCapped);
  const Bytes cap =
      fmt::format(". Only reads can be given over {} units or {} bytes", kLoggedLimit.units, kLoggedLimit.bytes);
  return fmt::format(
      "ERR too much work for one command, transaction or script (the limit is {} units and {} bytes, half of them for "
      "the reply), so it had no effect. Split it, read with SCAN or in ranges, or raise work-limit-units or "
      "work-limit-bytes with CONFIG SET{}",
      limit.units, limit.bytes, capped ? cap : "");
}

std::optional<Bytes> lack_of_room(cache::SpaceSize before, keyspace::Context& context) {
  const keyspace::Catalog& catalog = context.catalog;
  const cache::Txn& txn = context.txn;
  if (context.met_full) return Bytes(commands::kFullError);
  if (!catalog.has(Feature::kCapacityShares) || !context.writable || context.has_room || txn.cold())
    return std::nullopt;
  const uint64_t bytes_max = catalog.capacity.share(keyspace::Share::kOneWrite).stored_bytes;
  const bool may_be_large = catalog.has(Feature::kLargeJobs) ? txn.bytes() > bytes_max || txn.tracks_working_set()
                                                             : catalog.settings.work.bytes > bytes_max;
  const bool too_large = may_be_large && txn.changed_bytes() > bytes_max;
  before.add(context.room_for_removals.value_or(cache::SpaceSize()));
  if (!too_large && !catalog.capacity.is_outgrown(before, txn.total())) return std::nullopt;
  context.met_full = true;
  return too_large ? large_write_error(bytes_max) : Bytes(commands::kFullError);
}

}  // namespace lockstep::machine
