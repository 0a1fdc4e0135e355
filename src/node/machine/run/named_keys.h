#pragma once

#include "node/machine/request.h"
#include "node/storage/cache/footprint.h"

namespace lockstep::machine {

inline bool hides_keys(const Request& request) {
  return std::ranges::any_of(request.steps, [](const Step& step) { return step.command->has(commands::kHidden); });
}

// It is flagged as a script is, but always ends.
inline bool is_commit(const commands::Command& command) { return command.name == "lockstep|commit"; }

inline bool has_script(const Request& request) {
  return std::ranges::any_of(request.steps, [](const Step& step) {
    return step.command->has(commands::kHidden) && step.command->has(commands::kNoScript) && !is_commit(*step.command);
  });
}

// Its keys and its watches.
template <typename Visit>
void for_each_declared_key(const Request& request, const keyspace::Catalog& catalog, Visit visit) {
  for (const keyspace::Watch& watch : request.watches) visit(catalog.keys_of(watch.database), watch.key);
  const store::Space space = catalog.keys_of(request.database);
  for (const Step& step : request.steps) {
    commands::for_each_key(*step.command, step.args, [&](size_t index) { visit(space, step.args[index]); });
  }
}

// The records that a request is known to need without running it: those, and the ones of its plan.
template <typename Visit>
void for_each_named_key(const Request& request, const keyspace::Catalog& catalog, Visit visit) {
  for_each_declared_key(request, catalog, visit);
  for (View rest = request.terms && request.terms->plan ? request.terms->plan->footprint : View(); !rest.empty();) {
    rest = cache::Footprint::read(rest, [&](const store::Key& key) { visit(key.space, key.name); }, [](const auto&) {});
  }
}

}  // namespace lockstep::machine
