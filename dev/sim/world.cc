#include "sim/world.h"

namespace lockstep::sim {

Machine& World::add_machine(View name) { return machines_.emplace_back(timeline_, network_, chaos_, name); }

Machine& World::machine(View name) {
  const auto found = std::ranges::find(machines_, name, &Machine::name);
  CHECK(found != machines_.end());
  return *found;
}

void World::kill_all() {
  for (Machine& machine : machines_) machine.halt();
}

void World::run_for(Duration length) {
  run_until([] { return false; }, length);
}

bool World::run_until(Visitor<bool()> done, Duration limit) {
  const Duration end = now() + limit;
  while (!done()) {
    if (!timeline_.step(end)) return done();
    if (observer_) observer_();
  }
  return true;
}

}  // namespace lockstep::sim
