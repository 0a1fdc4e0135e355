#include "node/machine/behaviour.h"

#include "common/base/check.h"
#include "common/base/logging.h"
#include "node/data/types/sorted_set_repair.h"

namespace lockstep::machine {
namespace {

void enter_version_2(keyspace::Catalog& catalog, const cache::SpaceSizes& sizes) {
  if (sizes.contains(keyspace::kOnceSpace)) catalog.since2.once.converted_to = 0;
  uint64_t& work_bytes = catalog.settings.work.bytes;
  if (work_bytes == cache::WorkLimit().bytes) work_bytes = keyspace::kDefaultWorkBytes;
}

void make_limits_automatic(cache::WorkLimit& work) {
  if (work.units == cache::WorkLimit().units) work.units = keyspace::Settings::kAutomatic;
  if (work.bytes == keyspace::kDefaultWorkBytes) work.bytes = keyspace::Settings::kAutomatic;
}

}  // namespace

uint32_t known_to_all(const feed::Roster& roster) {
  uint32_t version = roster.seats().empty() ? 0 : UINT32_MAX;
  for (const auto& [incarnation, seat] : roster.seats()) version = std::min(version, seat.member.behaviour_version);
  return version;
}

bool can_upgrade(const Checkpoint& state) { return known_to_all(state.roster) > state.catalog.behaviour; }

void upgrade(Checkpoint& state, const cache::SpaceSizes& sizes) {
  if (!can_upgrade(state)) return;
  const uint32_t version = known_to_all(state.roster);
  if (version > kBehaviourVersion) {
    DIE(fmt::format("the cluster has gone on to behaviour version {}, and this program knows {}: upgrade it", version,
                    kBehaviourVersion));
  }
  if (!state.catalog.has(Feature::kCompactOnceRecords)) enter_version_2(state.catalog, sizes);
  if (state.catalog.has(Feature::kSortedSetBatches) && !state.catalog.has(Feature::kSoundSortedSetSplits))
    types::begin_repair(state.catalog, sizes);
  if (!state.catalog.has(Feature::kAutomaticWorkLimits) && has_feature(version, Feature::kAutomaticWorkLimits))
    make_limits_automatic(state.catalog.settings.work);
  state.catalog.behaviour = version;
  log_info("every node knows behaviour version {}, so it applies from position {}", version, state.position + 1);
}

}  // namespace lockstep::machine
