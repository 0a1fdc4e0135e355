#include "tools/cli/access.h"

#include "common/tls/tls.h"
#include "tools/cli/password.h"

namespace lockstep::cli {

void Access::declare(Flags& flags, View prefix, View server) {
  flags.text(fmt::format("--{}user", prefix), user, fmt::format("Who to log in to {} as.", server));
  password_flag = fmt::format("--{}password-file", prefix);
  flags.path(password_flag, password_file,
             fmt::format("Holds the password for {}; a file like a node's will do.", server));
  // Gains a verified, private connection; not measured. Off, as a server without TLS would refuse it. Turn it on when
  // that server speaks TLS (journal/operating.md).
  flags.path(fmt::format("--{}tls-ca-file", prefix), authority_file,
             fmt::format("Speak TLS to {}, whose certificate an authority in this PEM file has signed.", server));
}

Result<transfer::Login> Access::open(io::Env& env) const {
  transfer::Login login{.user = user, .password_flag = password_flag};
  RETURN_IF_ERROR(assign(login.password, read_password(password_file, user)));
  if (authority_file.empty()) return login;
  Result<std::unique_ptr<io::Network>> network =
      tls::make_dialing_network(env, authority_file, certificate_file, key_file);
  RETURN_IF_ERROR(network.status());
  login.tls = *std::move(network);
  return login;
}

}  // namespace lockstep::cli
