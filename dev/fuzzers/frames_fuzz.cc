// Any bytes, in any pieces, at a member's port: before its greeting, or after a good one.
#include "common/wire/framed_link.h"
#include "sim/world.h"
#include "testing/quiet.h"
#include "testing/recorder.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace lockstep;
  if (size == 0) return 0;
  testing::quiet_logs();
  sim::World world(data[0]);
  world.network().timing().split_chance = 0.8;
  io::Env& env = world.add_machine("m").env();
  const auto endpoint = wire::make_endpoint(env.loop, env.network);
  std::optional<testing::LinkRecorder> accepted;
  endpoint->serve(wire::Service::kRaft, [&](auto link) { accepted.emplace(std::move(link)); });
  CHECK(endpoint->listen("m:1").ok());

  std::unique_ptr<io::Socket> socket = env.network.connect("m:1");
  io::Socket& raw = *socket;
  const ClusterId cluster = 0;
  wire::FramedLink link(env.loop, std::move(socket), cluster);
  const View input(reinterpret_cast<const char*>(data + 1), size - 1);
  const bool polite = data[0] % 2 == 0;
  if (polite) {
    link.greet(wire::Service::kRaft, "m:1");
    link.send({input});
  }
  raw.output() += input;
  world.run_for(1s);
  CHECK(!polite || (accepted && accepted->messages.at(0) == input && accepted->closings.size() <= 1));
  return 0;
}
