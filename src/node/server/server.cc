#include "node/server/server.h"

#include "node/server/clients.h"
#include "node/server/commands/info.h"

namespace lockstep::server {

Server::Server(io::Env& env, machine::Backend& backend, Options options)
    : clients_(std::make_unique<Clients>(env, backend, std::move(options))) {}

Server::~Server() = default;

Status Server::start() { return clients_->start(); }

void Server::drain(Task done) { clients_->drain(std::move(done)); }

feed::NodeState Server::state() const { return clients_->liveness.own_state(); }

std::vector<machine::Figure> Server::figures() const { return figures_of(*clients_); }

std::vector<std::pair<const commands::Command*, Tally>> Server::tallies() const {
  const ClientThreads::Hold hold(clients_->threads);
  std::vector<std::pair<const commands::Command*, Tally>> called;
  clients_->routes.each_tally([&](const commands::Command& command, const Tally& tally) {
    if (tally.calls + tally.rejected > 0) called.emplace_back(&command, tally);
  });
  return called;
}

}  // namespace lockstep::server
