// Machines, their network and their time, all on one thread and all following from one seed.
//
//   sim::World world(seed);
//   sim::Machine& machine = world.add_machine("log0");
//   machine.boot([](io::Env& env) { return std::make_unique<Replica>(env, "log0:7000"); });
//   world.run_for(1s);
//   machine.power_off();
//   machine.start();
//   EXPECT_TRUE(world.run_until([&] { return machine.program<Replica>()->leads(); }, 15s));
#pragma once

#include "sim/chaos.h"
#include "sim/machine.h"

namespace lockstep::sim {

class World {
 public:
  explicit World(uint64_t seed) : timeline_(seed), chaos_(timeline_.rng()()), network_(timeline_) {}
  ~World() { kill_all(); }

  Machine& add_machine(View name);
  Machine& machine(View name);
  std::deque<Machine>& machines() { return machines_; }
  Network& network() { return network_; }
  Chaos& chaos() { return chaos_; }
  void kill_all();  // for a test whose programs refer to things that end before the world does

  Duration now() const { return timeline_.now(); }  // true time, since the world began
  Rng& rng() { return timeline_.rng(); }
  Duration between(Duration least, Duration most) { return timeline_.draw({least, most}); }
  void after(Duration delay, Task event) { timeline_.after(delay, std::move(event)); }  // outside every machine

  void set_observer(Task observer) { observer_ = std::move(observer); }  // is called after every event
  void run_for(Duration length);
  // Asks `done` after every event. False if `limit` passes first.
  bool run_until(Visitor<bool()> done, Duration limit);
  uint64_t fingerprint() const { return timeline_.fingerprint(); }  // of every event's time and every byte sent

 private:
  Timeline timeline_;
  Chaos chaos_;
  Network network_;
  std::deque<Machine> machines_;
  Task observer_;
};

}  // namespace lockstep::sim
