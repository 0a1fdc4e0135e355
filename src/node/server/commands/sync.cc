// As much of Redis's replication protocol as `redis-cli --rdb` speaks.
#include "common/base/logging.h"
#include "node/commands/arguments.h"
#include "node/machine/reads/dump.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

using commands::is_word;

// A real replica never says `rdb-only`. It would take the file, and then wait for writes that never come.
void replconf(Call& call) {
  const bool rdb_only = call.args.size() == 3 && is_word(call.args[1], "rdb-only") && call.args[2] == "1";
  if (!rdb_only && !is_word(call.args[1], "capa")) refuse("ERR REPLCONF takes only CAPA and RDB-ONLY 1");
  call.session.rdb_only = call.session.rdb_only || rdb_only;
  call.reply().ok();
}

struct SyncJob final : Job {
  std::shared_ptr<machine::Dump> dump;
  uint64_t sent_bytes = 0;
};

Flow sync(Call& call) {
  Connection& connection = call.connection;
  if (!call.session.rdb_only) refuse("ERR a node feeds no replica: SYNC is only for `redis-cli --rdb`");
  auto& job = connection.job<SyncJob>();
  if (!job.dump) {
    const std::optional<Answer> current = connection.ask(call.request(), {.strict = true});
    if (!current) return Flow::kLater;
    if (current->failed()) return call.forward(*current);
    auto dump = call.clients.backend.dump([&connection] { connection.wake(); });
    if (!dump.ok()) refuse(fmt::format("ERR {}", message_of(dump.status())));
    job.dump = *std::move(dump);
  }

  const auto piece = job.dump->take();
  if (!piece.ok() || connection.hung_up()) {
    log_warning("an RDB file was not sent whole: {}", piece.ok() ? "the client left" : message_of(piece.status()));
    connection.close();
    return Flow::kDone;
  }
  if (!*piece) return connection.wait(Wait::kSignal);
  const auto& [file_bytes, bytes] = **piece;
  if (job.sent_bytes == 0) connection.out() += bytes.empty() ? "\n" : fmt::format("${}\r\n", file_bytes);
  connection.out() += bytes;
  job.sent_bytes += bytes.size();
  if (bytes.empty() || job.sent_bytes < file_bytes) return connection.wait(Wait::kSignal);
  connection.close();
  return Flow::kDone;
}

}  // namespace

std::vector<Handler> sync_handlers() { return {{"replconf", replconf}, {"sync", sync}}; }

}  // namespace lockstep::server
