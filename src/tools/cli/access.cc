#include "tools/cli/access.h"

#include "common/tls/tls.h"
#include "tools/cli/password.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {

void Access::declare(Flags& flags, View prefix, View server) {
  flags.text(fmt::format("--{}user", prefix), user, fmt::format("Who to log in to {} as.", server));
  flag_prefix = fmt::format("--{}", prefix);
  flags.path(flag_prefix + "password-file", password_file,
             fmt::format("Holds the password for {}; a file like a node's will do.", server));
  // Gains a verified, private connection; not measured. Off, as a server without TLS would refuse it. Turn it on when
  // that server speaks TLS (journal/operating.md).
  flags.path(fmt::format("--{}tls-ca-file", prefix), authority_file,
             fmt::format("Speak TLS to {}, whose certificate an authority in this PEM file has signed.", server));
}

void Access::declare_certificate(Flags& flags, View server) {
  flags.path(flag_prefix + "tls-cert-file", certificate_file, fmt::format("The certificate to show {} (PEM).", server));
  flags.path(flag_prefix + "tls-key-file", key_file, "That certificate's private key (PEM).");
}

Result<transfer::Login> Access::open(io::Env& env) const {
  if (certificate_file.empty() != key_file.empty() || (!key_file.empty() && authority_file.empty()))
    return misuse("{0}tls-cert-file and {0}tls-key-file go together, and with {0}tls-ca-file", flag_prefix);
  transfer::Login login{.user = user, .password_flag = flag_prefix + "password-file"};
  const auto last = std::make_shared<Bytes>();
  RETURN_IF_ERROR(assign(*last, read_password(env.disk, password_file, user)));
  login.password = [&disk = env.disk, path = password_file, name = user, last] {
    return *last = read_password(disk, path, name).value_or(*last);
  };
  if (authority_file.empty()) return login;
  Result<std::unique_ptr<io::Network>> network =
      tls::make_dialing_network(env, authority_file, certificate_file, key_file);
  RETURN_IF_ERROR(network.status());
  login.tls = *std::move(network);
  return login;
}

}  // namespace lockstep::cli
