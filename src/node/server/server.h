// A data node's face to Redis clients: everything between their sockets and the Backend.
#pragma once

#include "common/io/env.h"
#include "node/machine/backend.h"
#include "node/server/options.h"
#include "node/server/tally.h"

namespace lockstep::server {

class Clients;

// `env` and `backend` must outlive it, and `backend` must call nothing that was attached once it is gone.
class Server {
 public:
  Server(io::Env& env, machine::Backend& backend, Options options);
  ~Server();

  // Reads the password file, attaches to the backend and listens. Whether an address may be used without a password
  // is for the caller to check.
  Status start();

  // For a clean stop: stops listening, answers what was already taken on, and closes each connection as it falls
  // idle. Calls `done` when none is left, or after a few seconds.
  void drain(Task done);

  feed::NodeState state() const;  // as in INFO

  // For metrics: its own numbers in INFO, and those of each command that has been called.
  std::vector<machine::Figure> figures() const;
  std::vector<std::pair<const commands::Command*, Tally>> tallies() const;

 private:
  std::unique_ptr<Clients> clients_;
};

}  // namespace lockstep::server
