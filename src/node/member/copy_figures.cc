#include "node/member/copy_figures.h"

#include "node/machine/capacity.h"
#include "node/machine/run/work_limits.h"

namespace lockstep::node {
namespace {

// What FLUSHALL and FUNCTION FLUSH would leave.
uint64_t once_records(const keyspace::Catalog& catalog, const cache::Cache& cache) {
  cache::SpaceSizes sizes = cache.sizes();
  const keyspace::Space ids = catalog.since2.once.ids;
  return sizes[keyspace::kOnceSpace].records + (ids == 0 ? 0 : sizes[ids].records);
}

uint64_t lasting_bytes(const keyspace::Catalog& catalog, const cache::Cache& cache) {
  cache::SpaceSizes sizes = cache.sizes();
  uint64_t bytes = cache.stored_bytes() - sizes[catalog.functions].stored_bytes();
  for (const keyspace::Contents& contents : catalog.databases)
    bytes -= sizes[contents.keys].stored_bytes() + sizes[contents.pages].stored_bytes();
  return bytes;
}

}  // namespace

void add_copy_figures(Copy& copy, const machine::ColdReads::Shared& cold_reads, std::vector<machine::Figure>& figures) {
  const machine::Machine& machine = copy.machine();
  const machine::Applier& applier = machine.applier();
  const cache::Cache& cache = machine.cache();
  const keyspace::Catalog& catalog = machine.state().catalog;
  const store::Usage usage = machine.usage();
  figures.insert(figures.end(),
                 {
                     {"memory", "number_of_cached_scripts", cache.sizes()[machine.state().catalog.scripts].records},
                     {"stats", "keyspace_hits", machine.key_counts().hits, true},
                     {"stats", "keyspace_misses", machine.key_counts().misses, true},
                     {"stats", "expired_keys", machine.key_counts().expired, true},
                     {"lockstep", "members", machine.state().roster.seats().size()},
                     {"lockstep", "behaviour_version", machine.state().catalog.behaviour},
                     {"lockstep", "import_mode", catalog.settings.import_mode},
                     {"lockstep", "import_idle_seconds", machine.state().import_idle_seconds().value_or(0)},
                     {"lockstep", "purges", catalog.purge.count, true},
                     {"lockstep", "checkpoint_position", machine.checkpointed()},
                     {"lockstep", "checkpoints", machine.checkpoints(), true},
                     {"lockstep", "snapshot_bytes_sent", copy.donor().bytes_sent(), true},
                     {"lockstep", "audits_agreed", copy.audits_agreed(), true},
                     {"lockstep", "applied_operations", applier.counters().operations, true},
                     {"lockstep", "applied_writes", applier.counters().writes, true},
                     {"lockstep", "plain_operations", applier.counters().plain, true},
                     {"lockstep", "scouted_operations", applier.counters().prepared, true},
                     {"lockstep", "dry_runs", applier.counters().dry_runs, true},
                     {"lockstep", "rehearsals", applier.counters().rehearsals, true},
                     {"lockstep", "apply_stalls", applier.counters().stalls, true},
                     {"lockstep", "apply_wait_us", static_cast<uint64_t>(applier.counters().waited / 1us), true},
                     {"lockstep", "sliced_writes", applier.counters().sliced, true},
                     {"lockstep", "overflow_bytes_written", cache.overflow().bytes_written(), true},
                     {"lockstep", "pinned_reads", machine.long_reads_begun(), true},
                     {"lockstep", "apply_suspensions", applier.counters().suspensions, true},
                     {"lockstep", "bounced_writes", copy.machine().admission().counters().bounces, true},
                     {"lockstep", "heavy_writes", copy.machine().admission().counters().heavy_writes, true},
                     {"lockstep", "surveyed_writes", copy.machine().admission().preflights(), true},
                     {"lockstep", "apply_busy_us", static_cast<uint64_t>(applier.counters().busy.count()), true},
                     {"lockstep", "apply_lag_ms", static_cast<uint64_t>(copy.lag() / 1ms)},
                     {"lockstep", "apply_backlog_bytes", applier.backlog_bytes()},
                     {"lockstep", "stored_bytes", cache.stored_bytes()},
                     {"lockstep", "stored_limit_bytes", applier.capacity_bytes()},
                     {"lockstep", "lasting_bytes", lasting_bytes(catalog, cache)},
                     {"lockstep", "once_records", once_records(catalog, cache)},
                     {"lockstep", "once_ids_percent", machine::once_ids_percent(catalog, cache)},
                     {"lockstep", "has_small_node", !machine::small_nodes(catalog).empty()},
                     {"lockstep", "capacity_bytes", catalog.capacity.stored_bytes},
                     {"lockstep", "least_memory_bytes", catalog.capacity.memory_bytes},
                     {"lockstep", "databases", catalog.databases.size()},
                     {"lockstep", "work_limit_units", machine::usual_work_limit(catalog, cache.total()).units},
                     {"lockstep", "work_limit_bytes", machine::usual_work_limit(catalog, cache.total()).bytes},
                     {"lockstep", "cache_bytes", cache.memory_bytes()},
                     {"lockstep", "cache_lookups", cache.counters().lookups, true},
                     {"lockstep", "cache_misses", cache.counters().misses + cold_reads.misses, true},
                     {"lockstep", "cache_evictions", cache.counters().evictions, true},
                     {"lockstep", "store_memory_bytes", usage.memory_bytes},
                     {"lockstep", "disk_bytes", usage.disk_bytes},
                     {"lockstep", "disk_reads", usage.disk_reads + cold_reads.disk_reads, true},
                     {"lockstep", "disk_bytes_written", usage.bytes_written, true},
                     {"lockstep", "disk_bytes_removed", usage.bytes_removed, true},
                 });
}

}  // namespace lockstep::node
