// What members show on their HTTP port: /metrics, in Prometheus's text format, and /ready. Neither holds users' data.
#pragma once

#include "log/replica/replica.h"
#include "node/monitor/http_server.h"
#include "node/server/server.h"

namespace lockstep::monitor {

// A node is ready while it answers reads and is not `stopping`.
HttpServer::Pages node_pages(machine::Backend& node, const server::Server& server, const bool& stopping,
                             const std::optional<UnixMs>& certificate_expiry);
// A replica is ready while it knows a leader and may vote, so that another can be spared.
HttpServer::Pages replica_pages(log::Replica& replica);

}  // namespace lockstep::monitor
