// TLS around another network. A listener hands over a connection only once its handshake has succeeded; until then
// it gets a few seconds and a few kilobytes. The files are read again when they change.
#pragma once

#include "common/io/env.h"

namespace lockstep::tls {

// Between members: TLS 1.3, in which both ends prove that they hold a secret, with no certificates. The file has one
// secret a line. The first is used to connect and all are accepted; a connection ends when its secret is removed.
// A peer that lacks the secret is reported as PermissionDenied.
Result<std::unique_ptr<io::Network>> make_member_network(io::Env& env, View secret_file);

// For clients: listeners for Traffic::kClients show a certificate, with TLS 1.2 or later. The rest passes through.
// Their handshakes are computed on a worker. `on_loaded` is told when each new chain's first certificate to expire
// does.
Result<std::unique_ptr<io::Network>> make_client_network(io::Env& env, View certificate_file, View key_file,
                                                         Callback<void(UnixMs)> on_loaded = nullptr);

// For a client: connections use TLS 1.2 or later, and the server must show a certificate for the address's host that
// an authority in this PEM file has signed. Addresses must be well formed. Given a certificate, it shows that in turn.
Result<std::unique_ptr<io::Network>> make_dialing_network(io::Env& env, View authority_file, View certificate_file = {},
                                                          View key_file = {});

}  // namespace lockstep::tls
