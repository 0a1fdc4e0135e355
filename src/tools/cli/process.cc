#include "tools/cli/process.h"

#include <csignal>

#include "common/base/logging.h"
#include "common/io/address.h"
#include "common/tls/tls.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

constexpr int kSignalStatusBase = 128;

bool is_loopback(View address) { return io::Address::parse(address).value_or(io::Address{}).is_loopback(); }

}  // namespace

void ignore_hangups() { std::ignore = std::signal(SIGHUP, SIG_IGN); }

void Process::declare(Flags& flags, Role role) {
  flags.addresses("--log", replicas_, "The log replicas' addresses.").required();
  if (role != Role::kAdmin) {
    // Gains metrics and a readiness probe; not measured, and with no journal entry. Off, as the port asks for no
    // password. Turn it on for a monitor or a load balancer.
    flags.address("--http-listen", http_listen_, "For /metrics and /ready, which anyone who reaches it may read.");
    flags.custom("--advertise", "HOST[,PORT=PUBLISHED...]", "",
                 "The name by which others reach this process, if it listens on 0.0.0.0, and the ports that they know "
                 "by other numbers.",
                 [this, role](View text) {
                   RETURN_IF_ERROR(assign(advertise_, Advertised::parse(text)));
                   if (role == Role::kReplica || !advertise_.only_port) return Status();
                   return failure("a node has several ports, so name each: HOST,6379=16379,7100=17100");
                 });
  }
  // This and the password file keep strangers out. They are off only on loopback, where a trial needs neither, and are
  // required beyond it (journal/members-secret.md). What they cost was measured only together with TLS.
  flags.path("--secret-file", secret_file_, "Holds the secret that the cluster's members and admin commands share.");
  if (role == Role::kNode) {
    flags.path("--password-file", password_file_, "Holds the passwords that clients log in with.");
    // Gains private client traffic. Off, as it needs a certificate and clients that speak TLS, and a node of 256mb then
    // takes only 4,096 connections (journal/bugs/tls-connections-pass-the-memory.md). With all security on, the highest
    // rate was 1,456,000 a second, in one run with none to compare on those machines (journal/main-job.md). Turn it on
    // when others can read the clients' network.
    flags.path("--tls-cert-file", certificate_file_, "Makes the client ports speak TLS, with this certificate (PEM).");
    flags.path("--tls-key-file", key_file_, "The certificate's private key (PEM).");
  }
  // Gains a start beyond loopback with no files to hand out; any gain in speed was not measured. Off, as anyone who
  // reaches a port can then read and change everything. Turn it on only in a closed network
  // (journal/members-secret.md).
  flags.toggle("--no-auth", no_auth_, "Do without secrets and passwords, for a closed network.");
}

Status Process::open() {
  if (certificate_file_.empty() != key_file_.empty()) return misuse("--tls-cert-file and --tls-key-file go together");
  system_ = io::make_system();
  io::Env& plain = system_->env();
  if (!secret_file_.empty()) RETURN_IF_ERROR(assign(member_tls_, tls::make_member_network(plain, secret_file_)));
  if (!key_file_.empty()) {
    const auto on_loaded = [this](UnixMs expiry) { certificate_expiry_ = expiry; };
    RETURN_IF_ERROR(assign(client_tls_, tls::make_client_network(plain, certificate_file_, key_file_, on_loaded)));
  }
  env_.emplace(plain.loop, client_tls_ ? *client_tls_ : plain.network, plain.disk, plain.chaos);
  endpoint_ = wire::make_endpoint(plain.loop, member_tls_ ? *member_tls_ : plain.network);
  return absl::OkStatus();
}

Status Process::check_guarded(View listen, View flag, View file) const {
  if (is_loopback(listen) || !file.empty() || no_auth_) return absl::OkStatus();
  return misuse("{} can be reached from other machines: give {}, or --no-auth on a closed network", listen, flag);
}

Result<Bytes> Process::member_address(View listen) {
  RETURN_IF_ERROR(check_guarded(listen, "--secret-file", secret_file_));
  return public_address(listen);
}

Result<Bytes> Process::client_address(View listen) {
  RETURN_IF_ERROR(check_guarded(listen, "--password-file", password_file_));
  return member_address(listen);
}

Result<std::unique_ptr<monitor::HttpServer>> Process::serve_http(monitor::HttpServer::Pages pages) {
  auto server = std::make_unique<monitor::HttpServer>(env(), std::move(pages));
  if (http_listen_.empty()) return server;
  RETURN_IF_ERROR(check_guarded(http_listen_, "--secret-file", secret_file_));
  RETURN_IF_ERROR(server->listen(http_listen_));
  return server;
}

Result<Bytes> Process::public_address(View listen) {
  Result<io::Address> address = io::Address::parse(listen);
  RETURN_IF_ERROR(address.status());
  if (!address->is_wildcard()) {
    if (!advertise_.host.empty() && !address->is_loopback()) address->host = advertise_.host;
    known_host_ = address->host;
  } else if (!advertise_.host.empty() || !known_host_.empty()) {
    address->host = advertise_.host.empty() ? known_host_ : advertise_.host;
  } else if (std::ranges::all_of(replicas_, is_loopback)) {
    address->host = "127.0.0.1";  // the whole log is on this machine, and so is the cluster
  } else {
    return misuse("{} does not tell others where to find this process: give --advertise HOST", listen);
  }
  address->port = advertise_.port_for(address->port);
  return address->text();
}

int Process::run(Task wind_down) {
  wind_down_ = std::move(wind_down);
  for (const int signal : {SIGINT, SIGTERM}) {
    system_->on_signal(signal, [this, signal] {
      if (!wind_down_) return env().loop.stop(kSignalStatusBase + signal);
      log_info("stopping");
      stopping_ = true;
      std::exchange(wind_down_, nullptr)();
    });
  }
  return system_->run();
}

}  // namespace lockstep::cli
