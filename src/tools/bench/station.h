// One thread's loop, whose network reaches the servers as they need: by TLS, or not.
#pragma once

#include "common/io/system.h"
#include "common/tls/tls.h"
#include "tools/bench/connection.h"

namespace lockstep::bench {

class Station {
 public:
  Status open(const Target& target) {
    io::Env& plain = system_->env();
    if (!target.authority_file.empty()) {
      Result<std::unique_ptr<io::Network>> network = tls::make_dialing_network(plain, target.authority_file);
      RETURN_IF_ERROR(network.status());
      tls_ = *std::move(network);
    }
    env_.emplace(plain.loop, tls_ ? *tls_ : plain.network, plain.disk, plain.chaos);
    return {};
  }

  io::Env& env() { return *env_; }
  void run() { system_->run(); }

 private:
  std::unique_ptr<io::System> system_ = io::make_system();
  std::unique_ptr<io::Network> tls_;
  std::optional<io::Env> env_;
};

}  // namespace lockstep::bench
