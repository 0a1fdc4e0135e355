#pragma once

#include "node/machine/request.h"
#include "node/storage/cache/footprint.h"

namespace lockstep::machine {

inline bool hides_keys(const Request& request) {
  return std::ranges::any_of(request.steps, [](const Step& step) { return step.command->has(commands::kHidden); });
}

// The records that a request is known to need without running it: its keys, its watches, and those of its plan.
template <typename Visit>
void for_each_named_key(const Request& request, const keyspace::Catalog& catalog, Visit visit) {
  for (const keyspace::Watch& watch : request.watches) visit(catalog.databases[watch.database].keys, watch.key);
  for (View rest = request.terms && request.terms->plan ? request.terms->plan->footprint : View(); !rest.empty();) {
    rest = cache::Footprint::read(rest, [&](const store::Key& key) { visit(key.space, key.name); }, [](const auto&) {});
  }
  const store::Space space = catalog.databases[request.database].keys;
  for (const Step& step : request.steps) {
    commands::for_each_key(*step.command, step.args, [&](size_t index) { visit(space, step.args[index]); });
  }
}

}  // namespace lockstep::machine
