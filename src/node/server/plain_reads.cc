#include "node/server/plain_reads.h"

#include "node/server/clients.h"

namespace lockstep::server {

bool has_plain_reads(const Clients& clients, const Session& session) {
  const bool plain = session.logged_in && session.port != Port::kSentinel && !session.strict &&
                     !clients.defaults_to_strict(session) && !session.in_multi() && !session.subscribed &&
                     !session.tracking && session.reply_mode == ReplyMode::kOn;
  const bool watched = clients.diagnostics.monitored() || clients.diagnostics.notes_fast_commands();
  const bool held = clients.pause.active() || clients.waiters.handing_over(clients.coarse_now());
  return plain && !watched && !held && !clients.draining() && !clients.memory.budget().crowded();
}

bool is_plain_read(const Clients& clients, const commands::Command* command) {
  return command != nullptr && command->keys.first > 0 && command->has(commands::kRead) &&
         !command->has(commands::kWrite) && !command->has(commands::kHidden) &&
         !clients.routes.of(*command).handler.exists();
}

}  // namespace lockstep::server
