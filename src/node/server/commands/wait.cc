// WAIT, which counts the nodes that have applied a connection's writes.
#include "node/commands/arguments.h"
#include "node/server/clients.h"
#include "node/server/commands/roll_job.h"

namespace lockstep::server {
namespace {

Flow wait_for_nodes(Call& call) {
  Clients& clients = call.clients;
  const auto plan = [&] {
    const auto enough = static_cast<size_t>(std::max<int64_t>(commands::to_integer(call.args[1]), 0));
    const Duration limit = commands::to_timeout_from_ms(call.args[2], clients.loop.wall_ms());
    return RollJob::Plan{.roll_call = &clients.pings,
                         .question = Ping{},
                         .asked = clients.backend.members(),
                         .limit = limit,
                         .enough = enough,
                         .blocking = true};
  };
  Flow flow{};
  if (const auto present = RollJob::of(call, plan).gather(call, flow)) {
    call.reply().integer(std::max<int64_t>(std::ssize(*present) - 1, 0));
  }
  return flow;
}

// A transaction cannot wait, and its writes have only just been applied here.
void wait_in_transaction(Call& call) {
  commands::to_integer(call.args[1]);
  commands::to_timeout_from_ms(call.args[2], call.clients.loop.wall_ms());
  call.reply().integer(0);
}

}  // namespace

std::vector<Handler> wait_handlers() {
  Handler wait("wait", wait_in_transaction);
  wait.stepwise = wait_for_nodes;
  return {wait};
}

}  // namespace lockstep::server
