#include "node/machine/work_limits.h"

#include "node/machine/request.h"

namespace lockstep::machine {
namespace {

// A logged operation holds up all others, for its own work and then until the disk has taken what it changed.
constexpr cache::WorkLimit kLoggedLimit{.bytes = 128 * kMiB};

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

}  // namespace

cache::WorkLimit work_limit_of(const keyspace::Context& context) {
  const keyspace::Catalog& catalog = context.catalog;
  cache::WorkLimit limit = catalog.settings.work;
  if (catalog.behaviour >= 2) limit.bytes = catalog.work_bytes();
  if (context.stretch != nullptr) return limit_of_lone_read(limit, catalog);
  if (catalog.behaviour < 3 || !context.writable) return limit;
  return {std::min(limit.units, kLoggedLimit.units), std::min(limit.bytes, kLoggedLimit.bytes)};
}

Bytes over_limit_error(const keyspace::Context& context) {
  const cache::WorkLimit limit = work_limit_of(context);
  const bool capped = context.writable && context.catalog.behaviour >= 3;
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
  if (catalog.behaviour < 2 || !context.writable || context.has_room || txn.cold()) return std::nullopt;
  const uint64_t bytes_max = catalog.capacity.share(keyspace::Share::kOneWrite).stored_bytes;
  const bool too_large = catalog.settings.work.bytes > bytes_max && txn.changed_bytes() > bytes_max;
  before.add(context.room_for_removals.value_or(cache::SpaceSize()));
  if (!too_large && !catalog.capacity.is_outgrown(before, txn.total())) return std::nullopt;
  context.met_full = true;
  return too_large ? large_write_error(bytes_max) : Bytes(commands::kFullError);
}

}  // namespace lockstep::machine
