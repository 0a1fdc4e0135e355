// What a verb that talks to a cluster stands on: the real Env, an Endpoint, and the flags that say who may connect.
// Keep it as a member of the verb; whatever is made from it must be destroyed first, as locals of `run` are.
#pragma once

#include <optional>

#include "common/io/system.h"
#include "common/wire/link.h"
#include "node/monitor/http_server.h"
#include "tools/cli/advertised.h"
#include "tools/cli/flags.h"

namespace lockstep::cli {

// For a member, before all else. It has nothing to load again, and systemd takes an end by SIGHUP for a wanted one.
void ignore_hangups();

class Process {
 public:
  enum class Role : uint8_t {
    kAdmin,    // --log, --secret-file, --no-auth
    kReplica,  // and --advertise, --http-listen
    kNode,     // and --password-file, and the certificate with which `env` then serves clients
  };

  void declare(Flags& flags, Role role);
  Status open();  // first thing in `run`

  io::Env& env() { return *env_; }
  io::System& system() { return *system_; }
  wire::Endpoint& endpoint() { return *endpoint_; }
  const std::vector<Bytes>& replicas() const { return replicas_; }
  const Bytes& password_file() const { return password_file_; }
  bool serves_tls() const { return !certificate_file_.empty(); }
  const std::optional<UnixMs>& certificate_expiry() const { return certificate_expiry_; }

  // Each refuses an address that may not be listened on with these flags, and otherwise gives the address by which
  // others know it. Neither listens. Without --advertise, 0.0.0.0 stands for the host of an earlier address.
  Result<Bytes> member_address(View listen);
  Result<Bytes> client_address(View listen);

  // Serves these at --http-listen, if that was given, for as long as the result is kept.
  Result<std::unique_ptr<monitor::HttpServer>> serve_http(monitor::HttpServer::Pages pages);
  const bool& stopping() const { return stopping_; }

  // Runs the loop, and returns the status given to `Loop::stop`. SIGINT or SIGTERM runs `wind_down`, which should lead
  // there; a second signal stops at once. Without `wind_down` the first does, with the shell's status for a signal.
  int run(Task wind_down = nullptr);
  // Runs the loop until the callback that `start` is given gets a Status or Result, and returns that.
  template <typename T>
  T await(Visitor<void(Callback<void(T)>)> start) {
    T outcome = absl::CancelledError("interrupted");
    start([&](T value) {
      outcome = std::move(value);
      env().loop.stop(0);
    });
    run();
    return outcome;
  }

 private:
  Status check_guarded(View listen, View flag, View file) const;
  Result<Bytes> public_address(View listen);

  std::vector<Bytes> replicas_;
  Bytes secret_file_;
  Bytes password_file_;
  Bytes certificate_file_;
  Bytes key_file_;
  std::optional<UnixMs> certificate_expiry_;
  Advertised advertise_;
  Bytes known_host_;
  Bytes http_listen_;
  bool no_auth_ = false;
  bool stopping_ = false;
  Task wind_down_;

  std::unique_ptr<io::System> system_;
  std::unique_ptr<io::Network> member_tls_;
  std::unique_ptr<io::Network> client_tls_;
  std::optional<io::Env> env_;
  std::unique_ptr<wire::Endpoint> endpoint_;
};

}  // namespace lockstep::cli
