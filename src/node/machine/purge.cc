#include "node/machine/purge.h"

#include "node/data/keyspace/garbage.h"
#include "node/data/values/scrub.h"
#include "node/machine/once/brief_once.h"

namespace lockstep::machine {
namespace {

using keyspace::Contents;
using keyspace::Context;
using keyspace::Purge;
using Stage = Purge::Stage;

constexpr View kOrder = "purge ";

// In import mode no key expires. Trees that await their repair may break the rules that scrubbing relies on.
bool may_scrub_trees(const keyspace::Catalog& catalog, UnixMs begun_at) {
  const auto has_overdue = [&](const Contents& contents) { return contents.first_indexed < begun_at; };
  return !catalog.since3.repair.under_way() &&
         (catalog.settings.import_mode || std::ranges::none_of(catalog.databases, has_overdue));
}

// Returns whether each database has been seen without any.
bool reclaim_garbage(Context& context, Purge& state) {
  const std::vector<Contents>& databases = context.catalog.databases;
  const auto place = [&](const Contents& contents) {
    return contents.garbage > 0 && contents.pages >= state.space ? uint64_t{contents.pages} : UINT64_MAX;
  };
  const auto next = std::ranges::min_element(databases, {}, place);
  if (place(*next) == UINT64_MAX) return true;
  state.space = next->pages;
  keyspace::reclaim_garbage(keyspace::Database(context, static_cast<int>(next - databases.begin())), {});
  if (next->garbage == 0) ++state.space;
  return false;
}

// Returns whether its stage is over.
bool take_step(Context& context, Purge& state) {
  switch (state.stage) {
    case Stage::kBeginning:
      ++state.count;
      drop_once_shelves(context);
      drop_brief_once_replies(context);
      return true;
    case Stage::kOldReplies:
      return (state.cursor = erase_old_once_replies(context, state.cursor)) == 0;
    case Stage::kReplies:
      return (state.cursor = erase_purged_once_replies(context, state.cursor)) == 0;
    case Stage::kExpiry:
      state.last_space = context.catalog.last_space;
      return may_scrub_trees(context.catalog, state.time);
    case Stage::kTrees:
      return values::scrub_trees(context, state);
    case Stage::kGarbage:
    case Stage::kOver:
      return reclaim_garbage(context, state);
  }
  return true;
}

}  // namespace

Bytes order_to_purge(Position after) { return Bytes(kOrder) + serialize(after); }

void begin_purge_if_ordered(Checkpoint& state, View place_detail) {
  if (!state.catalog.has(Feature::kPurges) || !place_detail.starts_with(kOrder)) return;
  const std::optional<Position> after = deserialize<Position>(place_detail.substr(kOrder.size()));
  Purge& purge = state.catalog.purge;
  if (after && purge.position <= *after)
    purge = {.stage = Stage::kBeginning, .count = purge.count, .position = state.position + 1, .time = state.time};
}

void advance_purge(Context& context) {
  if (!context.catalog.purge.under_way() || context.txn.cold()) return;
  Purge state = context.catalog.purge;
  ++state.steps;
  if (take_step(context, state)) {
    state.stage = static_cast<Stage>(static_cast<uint32_t>(state.stage) + 1);
    state.cursor = state.space = 0;
  }
  keyspace::assign(context.txn, context.catalog.purge, state);
}

}  // namespace lockstep::machine
