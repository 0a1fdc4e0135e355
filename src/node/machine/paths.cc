#include "node/machine/paths.h"

#include "node/machine/depths.h"
#include "node/machine/named_keys.h"

namespace lockstep::machine {
namespace {

constexpr uint64_t kOthersMax = 128;  // read one by one from a slow disk, they take under a second
constexpr int kStraysOfRestless = 2;
constexpr Duration kRemembered = 30s;

}  // namespace

void Paths::hold_to(const DryRun::Findings& found, const keyspace::Catalog& catalog, Instant now, Request& request) {
  if (!hides_keys(request)) return;
  const Strays& strays = strays_[Depths::kind_of(request)];
  const bool restless = strays.count >= kStraysOfRestless && now < strays.forgotten_at;
  if (restless && !found.one_by_one) return;  // what it meets instead can be read side by side too

  Terms::Plan& plan = *request.terms->plan;
  const View logged = std::exchange(plan.footprint, found.footprint);
  size_t names = 0;
  for_each_named_key(request, catalog, [&](store::Space /*space*/, View /*name*/) { ++names; });
  names_.emplace(names);
  for_each_named_key(request, catalog,
                     [&](store::Space space, View name) { names_->add(store::Key::of(space, name).hash); });
  plan.footprint = logged;
  plan.names = names_->bytes();
  plan.others_max = Allowances::unforeseen_records(request, catalog.behaviour) +
                    std::min(found.records / 8, restless ? UINT64_MAX : kOthersMax);
}

void Paths::on_strayed(const Request& request, Instant now) {
  if (!request.terms || !request.terms->plan) return;
  Strays& strays = strays_[Depths::kind_of(request)];
  strays = {now < strays.forgotten_at ? std::min(strays.count + 1, kStraysOfRestless) : 1, now + kRemembered};
}

}  // namespace lockstep::machine
